package process

import (
	"sync"
	"syscall"
	"time"
)

// A Disk decides what becomes of its children's syncs, without their knowledge. The zero value is a
// healthy one. It is safe for concurrent use.
type Disk struct {
	mu      sync.Mutex
	state   DiskState
	changed chan struct{} // closed when state is next set; nil until somebody waits for that
}

// DiskState is how a disk behaves.
type DiskState struct {
	Delay time.Duration // before each sync
	Err   syscall.Errno // with which each sync then fails, unless it is zero
}

// Set changes the disk, and lets go of the syncs that it is delaying.
func (d *Disk) Set(state DiskState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changed != nil {
		close(d.changed)
	}
	d.state, d.changed = state, nil
}

func (d *Disk) get() (DiskState, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changed == nil {
		d.changed = make(chan struct{})
	}
	return d.state, d.changed
}
