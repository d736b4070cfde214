package bench

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const maxRSSUnit = 1024

// childAttributes keep Ctrl-C from reaching a child before we are done with it, and stop it if we die.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}

// alarm sleeps on a timerfd. Go's own timers wait in whole milliseconds when the process is idle,
// which is longer than a local read takes.
type alarm struct {
	fd   int
	file *os.File // reads fd through Go's poller
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &alarm{fd, os.NewFile(uintptr(fd), "timerfd")}, nil
}

// sleep needs a duration above 0, since 0 disarms the timer.
func (a *alarm) sleep(d time.Duration) {
	var expirations [8]byte
	err := unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	if err == nil {
		_, err = a.file.Read(expirations[:])
	}
	if err != nil {
		time.Sleep(d)
	}
}

func (a *alarm) close() { a.file.Close() }
