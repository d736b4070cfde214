// Package ports reserves loopback ports for processes that will come and go.
//
// Asking the kernel for a free port and closing it again is a race, and a killed node's port could
// be taken by any outgoing connection. So ports come in blocks from outside the ephemeral range, and
// a block belongs to whoever listens on its first port: a lock that all labs on the machine can
// see, and that ends with its holder.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

const (
	blockSize = 32
	// Ephemeral ports begin at 32768 on Linux and at 49152 on macOS.
	lowest, highest = 10240, 32768
	blockCount      = (highest - lowest) / blockSize
)

// Pool is a set of reserved blocks. The zero value is empty and ready. It is not safe for
// concurrent use.
type Pool struct {
	locks     map[int]net.Listener // by the block's first port
	next, end int                  // the unused part of the newest block
}

// Take reserves a port and returns its address.
func (p *Pool) Take() (string, error) {
	for {
		if p.next == p.end {
			if err := p.grow(); err != nil {
				return "", err
			}
		}
		port := p.next
		p.next++
		// A program that knows nothing of blocks may be listening here.
		if free(port) {
			return address(port), nil
		}
	}
}

// free reports whether a port can be bound. No process is forked meanwhile: it would keep the socket until its exec,
// which on a busy machine can be after the port's own process has started.
func free(port int) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	probe, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(probe)
	return syscall.SetsockoptInt(probe, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil && // as net.Listen does
		syscall.Bind(probe, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}) == nil
}

// Retake reserves again an address that an earlier pool's Take returned.
func (p *Pool) Retake(addr string) error {
	parsed, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return err
	}
	first := parsed.Port - parsed.Port%blockSize
	if p.locks[first] != nil {
		return nil
	}
	if err := p.lock(first); err != nil {
		return fmt.Errorf("ports %d to %d are taken; stop the lab or program that holds them: %w",
			first, first+blockSize-1, err)
	}
	return nil
}

// Release gives up every block.
func (p *Pool) Release() {
	for _, lock := range p.locks {
		lock.Close()
	}
	*p = Pool{}
}

// grow starts from a random block, so that a stopped lab is likely to find its own still free.
func (p *Pool) grow() error {
	start := rand.IntN(blockCount)
	from, to := ephemeral()
	for i := range blockCount {
		first := lowest + (start+i)%blockCount*blockSize
		if (first+blockSize <= from || first > to) && p.lock(first) == nil {
			p.next, p.end = first+1, first+blockSize
			return nil
		}
	}
	return errors.New("no free ports are left on 127.0.0.1; stop another lab, or use fewer nodes")
}

// ephemeral returns the ports of outgoing connections, if Linux has been told to use some of ours for
// those, and has left enough.
func ephemeral() (from, to int) {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &from, &to); err != nil || (from < lowest+1024 && to > highest-1024) {
		return 0, 0
	}
	return from, to
}

func (p *Pool) lock(first int) error {
	lock, err := net.Listen("tcp", address(first))
	if err != nil {
		return err
	}
	if p.locks == nil {
		p.locks = map[int]net.Listener{}
	}
	p.locks[first] = lock
	return nil
}

func address(port int) string {
	return "127.0.0.1:" + strconv.Itoa(port)
}
