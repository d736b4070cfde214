//go:build !linux

package machine

// Cores measures nothing on this system.
type Cores struct{}

// Taken returns zero.
func (*Cores) Taken() float64 { return 0 }
