package machine

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Cores measures the use of the processors that this process may run on. The zero value is ready.
type Cores struct{ idle, all float64 }

// Taken returns the share of their time for which they have not been idle since the last call, or zero if that is not known.
// What a virtual machine's host withholds counts as taken.
func (c *Cores) Taken() float64 {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0
	}
	return c.advance(stat.CPU, allowed.IsSet)
}

func (c *Cores) advance(totals map[int64]procfs.CPUStat, allowed func(int) bool) (taken float64) {
	var now Cores
	for core, t := range totals {
		if allowed(int(core)) {
			now.idle += t.Idle + t.Iowait
			now.all += t.Idle + t.Iowait + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
		}
	}
	if c.all > 0 && now.all > c.all {
		taken = min(max(1-(now.idle-c.idle)/(now.all-c.all), 0), 1)
	}
	*c = now
	return taken
}
