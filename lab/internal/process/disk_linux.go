package process

import (
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A seccomp filter has the kernel ask us about each fsync and fdatasync. That needs no privileges,
// and costs other system calls nothing. See seccomp_unotify(2).

type notification struct {
	id         uint64
	pid, flags uint32
	call       [64]byte
}

type response struct {
	id    uint64
	value int64
	errno int32
	flags uint32
}

// interceptSyncs puts the filter on this thread for good, and so on the children that it starts.
func interceptSyncs() (listener int, err error) {
	const load, ifEqual, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET
	filter := []unix.SockFilter{
		{Code: load}, // the number of the call
		{Code: ifEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: ifEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
		{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, fmt.Errorf("disk faults need seccomp: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Without SPEC_ALLOW some kernels slow the child down against attacks that do not concern a lab.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	fd, _, errno := unix.Syscall(
		unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, fmt.Errorf("disk faults need seccomp's notifications, from Linux 5.5: %w", errno)
	}
	return int(fd), nil
}

// CanFaultDisks returns why a Disk cannot be used here, or nil.
func CanFaultDisks() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // and never unlocked, so that the filter ends with this goroutine
		listener, err := interceptSyncs()
		if err == nil {
			err = unix.Close(listener)
		}
		result <- err
	}()
	return <-result
}

// spawn calls start on a thread of its own, which answers the child's syncs until it has exited.
func (d *Disk) spawn(start func() error, exited <-chan struct{}) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // as above
		listener, err := interceptSyncs()
		if err != nil {
			started <- err
			return
		}
		defer unix.Close(listener)
		err = start()
		started <- err
		if err == nil {
			d.serve(listener, exited)
		}
	}()
	return <-started
}

func (d *Disk) serve(listener int, exited <-chan struct{}) {
	const timeoutMillis = 200
	var held sync.WaitGroup
	defer held.Wait()
	for {
		select {
		case <-exited:
			return
		default:
		}
		var asked notification
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, timeoutMillis)
		if ready < 1 || ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&asked)) != 0 {
			continue
		}
		state, changed := d.get()
		if state.Delay == 0 {
			respond(listener, asked.id, state.Err)
			continue
		}
		held.Go(func() {
			select {
			case <-time.After(state.Delay):
			case <-changed:
			case <-exited:
			}
			respond(listener, asked.id, state.Err)
		})
	}
}

// respond fails only if the child has died or been interrupted, and then it asks again or not at all.
func respond(listener int, id uint64, err syscall.Errno) {
	answer := response{id: id, errno: -int32(err)}
	if err == 0 {
		answer.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	_ = ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
}

func ioctl(fd int, request uintptr, argument unsafe.Pointer) syscall.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument))
	return errno
}
