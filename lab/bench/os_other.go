//go:build !linux

package bench

import (
	"errors"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

const maxRSSUnit = 1 // macOS counts in bytes

func childAttributes() *syscall.SysProcAttr { return nil }

// HoldToCores is only for Linux.
func HoldToCores([]cluster.Node, float64) error {
	return errors.New("nodes can be held to some cores only on Linux")
}

type alarm struct{}

func newAlarm() (*alarm, error)      { return &alarm{}, nil }
func (*alarm) sleep(d time.Duration) { time.Sleep(d) }
func (*alarm) close()                {}
