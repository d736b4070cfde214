//go:build !linux

package process

import "errors"

// CanFaultDisks returns why a Disk cannot be used here, or nil.
func CanFaultDisks() error { return errors.New("disk faults need Linux") }

func (*Disk) spawn(func() error, <-chan struct{}) error { return CanFaultDisks() }
