package readlease

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A Gate is a reader's right to answer a read of the present from its own log. Every such read passes it, on the node's
// loop or off it, and then waits for the entries of that log which concern its keys. The zero value is shut.
//
// A Gate may be kept, and used from any goroutine, for as long as the table's Endings is what it was.
type Gate struct {
	Until clock.Instant // the end of the lease, by clock.Latest
	// Pledged says that the node's pledges may have stood in for entries which the log lacks, with at most this Reach.
	Pledged bool
	Reach   time.Duration
}

// Open reports whether a read may pass. The clock must have been read after the read arrived.
func (g Gate) Open(latest clock.Instant) bool { return latest < g.Until }

// Needs returns the revision that must be closed before the log has every entry that was stable when a read arrived, given
// the node's line at some instant since (package pledge). Only then may the read look for the entries on its keys.
func (g Gate) Needs(line kv.Revision) kv.Revision {
	if !g.Pledged || line == 0 {
		return 0
	}
	return line + clock.Revisions(g.Reach)
}

// Endings counts the times that this node has given up a lease or a ceiling before its term. It rises before any other
// node can hear of that. Unlike the table's other methods, it may be called from any goroutine.
func (t *Table) Endings() uint64 { return t.endings.Load() }
