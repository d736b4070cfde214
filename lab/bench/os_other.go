//go:build !linux

package bench

import (
	"syscall"
	"time"
)

const maxRSSUnit = 1 // macOS counts in bytes

func childAttributes() *syscall.SysProcAttr { return nil }

type alarm struct{}

func newAlarm() (*alarm, error)      { return &alarm{}, nil }
func (*alarm) sleep(d time.Duration) { time.Sleep(d) }
func (*alarm) close()                {}
