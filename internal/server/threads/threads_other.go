//go:build !linux

package threads

import "context"

// CalmMonitor does nothing on this system.
func CalmMonitor(context.Context) {}
