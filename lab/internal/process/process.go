// Package process runs a child that logs to a file and, on Linux, cannot outlive its parent.
package process

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// Process is a started child. It is safe for concurrent use.
type Process struct {
	cmd    *exec.Cmd
	exited chan struct{}
}

// spawner runs functions on a thread that never ends. Linux kills a child when the *thread* that
// forked it exits, and Go may retire any other thread.
var spawner = sync.OnceValue(func() chan<- func() {
	calls := make(chan func())
	go func() {
		runtime.LockOSThread()
		for call := range calls {
			call()
		}
	}()
	return calls
})

// Start runs binary with env added to the environment, and appends its output to logPath.
func Start(binary string, args, env []string, logPath string) (*Process, error) {
	return StartOn(nil, binary, args, env, logPath)
}

// StartOn is Start for a child whose syncs go through disk, unless that is nil.
func StartOn(disk *Disk, binary string, args, env []string, logPath string) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	cmd := exec.Command(binary, args...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = childAttributes()
	fmt.Fprintf(log, "--- %s %s\n", time.Now().Format(time.RFC3339Nano), cmd)

	p := &Process{cmd: cmd, exited: make(chan struct{})}
	if disk != nil {
		err = disk.spawn(cmd.Start, p.exited)
	} else {
		started := make(chan error)
		spawner() <- func() { started <- cmd.Start() }
		err = <-started
	}
	if err != nil {
		return nil, err
	}
	go func() {
		_ = cmd.Wait() // Status reports the outcome
		close(p.exited)
	}()
	return p, nil
}

// PID returns the child's process id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Exited is closed once the child has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Status waits for the child to end, and says how it did.
func (p *Process) Status() *os.ProcessState {
	<-p.exited
	return p.cmd.ProcessState
}

// Kill sends SIGKILL and waits for the end.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM and waits for the end. After grace it kills the child, and returns false.
func (p *Process) Stop(grace time.Duration) bool {
	p.signal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.exited:
		return true
	case <-time.After(grace):
		p.Kill()
		return false
	}
}

// Pause sends SIGSTOP and waits until every thread of the child has stopped.
func (p *Process) Pause() {
	if p.cmd.Process.Signal(syscall.SIGSTOP) == nil {
		awaitStopped(p.PID())
	}
}

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

func (p *Process) signal(sig syscall.Signal) {
	_ = p.cmd.Process.Signal(sig) // fails only if the child has already ended
}

// Tail returns the last lines of a log, or why it cannot be read.
func Tail(logPath string, lines int) string {
	text, err := lastBytes(logPath)
	if err != nil {
		return err.Error()
	}
	all := bytes.Split(bytes.TrimRight(text, "\n"), []byte("\n"))
	return string(bytes.Join(all[max(0, len(all)-lines):], []byte("\n")))
}

// LastWords is like Tail, but if the latest run crashed it shows the start of the crash report:
// the cause is there, above the stacks.
func LastWords(logPath string, lines int) string {
	text, _ := lastBytes(logPath)
	text = text[max(0, bytes.LastIndex(text, []byte("\n--- "))):]
	for _, marker := range []string{"\nWARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
		if at := bytes.Index(text, []byte(marker)); at >= 0 {
			report := bytes.Split(text[at+1:], []byte("\n"))
			return string(bytes.Join(report[:min(lines, len(report))], []byte("\n")))
		}
	}
	return Tail(logPath, lines)
}

func lastBytes(path string) ([]byte, error) {
	const limit = 1 << 20
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-limit), limit))
}
