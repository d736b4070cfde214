//go:build !linux

package wan

import (
	"time"

	"golang.org/x/sys/unix"
)

func stampArrivals(int) error { return nil }

func receive(fd int, data []byte) (n int, waited time.Duration, err error) {
	n, err = unix.Read(fd, data)
	return n, 0, err
}
