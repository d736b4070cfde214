package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxCall bounds the bytes of one system call, during which the goroutine cannot be preempted.
const maxCall = 256 << 10

// Quiet returns a connection that takes the place of c. One that is not TCP is returned as it is.
func Quiet(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	q := &quiet{Conn: c, raw: raw}
	q.in.attempt, q.out.attempt = q.in.read, q.out.write
	return q
}

type quiet struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
	backlog *Backlog // nil while writes may block
}

// A transfer is the read or the write that is under way. It is reused, so that neither allocates.
type transfer struct {
	sync.Mutex
	data    []byte
	done    int
	errno   syscall.Errno
	attempt func(fd uintptr) (finished bool)
}

func (q *quiet) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := q.in.run("read", q.raw.Read, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (q *quiet) Write(p []byte) (int, error) {
	if q.backlog != nil {
		return q.backlog.write(p)
	}
	return q.writeAll(p)
}

func (q *quiet) writeAll(p []byte) (int, error) { return q.out.run("write", q.raw.Write, p) }

func (q *quiet) neverBlock() *Backlog {
	once := new(transfer)
	once.attempt = func(fd uintptr) bool {
		if !once.write(fd) {
			once.errno = 0
		}
		return true
	}
	q.backlog = &Backlog{writeAll: q.writeAll, writeSome: func(p []byte) (int, error) { return once.run("write", q.raw.Write, p) }}
	return q.backlog
}

func (t *transfer) run(name string, untilFinished func(func(uintptr) bool) error, p []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.data, t.done, t.errno = p, 0, 0
	err := untilFinished(t.attempt)
	if err == nil && t.errno != 0 {
		err = os.NewSyscallError(name, t.errno)
	}
	t.data = nil
	return t.done, err
}

func (t *transfer) read(fd uintptr) bool { return t.call(unix.SYS_READ, fd) != unix.EAGAIN }

func (t *transfer) write(fd uintptr) bool {
	for t.done < len(t.data) {
		if errno := t.call(unix.SYS_WRITE, fd); errno != 0 {
			return errno != unix.EAGAIN
		}
	}
	return true
}

func (t *transfer) call(trap, fd uintptr) syscall.Errno {
	rest := t.data[t.done:]
	for {
		n, errno := systemCall(trap, fd, rest[:min(len(rest), maxCall)])
		if errno == 0 {
			t.done += n
		}
		t.errno = errno
		if errno != unix.EINTR {
			return errno
		}
	}
}
