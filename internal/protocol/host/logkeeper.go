package host

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// DefaultSegmentBytes is how much log is written between checkpoints.
const DefaultSegmentBytes = 128 << 20

const (
	defaultLogBytes = 192 << 20
	// minSpared bytes of log are kept behind a snapshot that is on its way, however short memory is.
	minSpared = 256 << 10
	// A log is worth its bytes unless they are this many more than a snapshot's, or fewer over a thin link.
	minForgone, minForgoneThin = 4 << 20, 512 << 10
	// A key takes about entryExcess more in a log than its size says.
	entryExcess = 200
)

// A logKeeper bounds the log file, and the logs in memory that are kept for replicas which lag.
type logKeeper struct {
	host                   *Host
	segmentBytes, logBytes int

	favoured       catchUp
	checkpointing  bool
	checkpointedAt clock.Instant
}

func newLogKeeper(h *Host, config Config) *logKeeper {
	return &logKeeper{
		host:         h,
		segmentBytes: cmp.Or(config.SegmentBytes, DefaultSegmentBytes),
		logBytes:     cmp.Or(config.LogBytes, defaultLogBytes),
	}
}

func (k *logKeeper) tick() {
	logs := k.host.node.Logs
	if !k.checkpointing && (logs.SegmentBytes() > k.segmentBytes || k.shortOfSpace()) {
		k.checkpoint()
	}
	if logs.Bytes() > k.logBytes {
		k.shed()
	}
}

// checkpoint lets the log file forget what has been applied. The store keeps no log of its own, so
// the old segments can go only once it has flushed every state.
func (k *logKeeper) checkpoint() {
	h, logs := k.host, k.host.node.Logs
	k.checkpointing, k.checkpointedAt = true, h.node.Clock.Now()
	h.SaveStates()
	logs.Rotate()
	var err error
	logs.AfterSync(func() {
		h.background(func() { err = h.store.FlushGently() }, func() {
			if err != nil {
				h.fail(err)
				return
			}
			logs.Retire()
			logs.AfterSync(func() { k.checkpointing = false })
		})
	})
}

// SaveStates gives the store every replica's state. Doing so and flushing the store before a shutdown
// makes the next start quicker.
func (h *Host) SaveStates() {
	unchanged := func(rep *localReplica) bool { return rep.saved == rep.state().Applied }
	h.save(mvcc.Change{}, slices.DeleteFunc(slices.Clone(h.replicas.All()), unchanged)...)
}

// shed gives up on the replicas that lag the most, until the logs in memory are well within bounds.
func (k *logKeeper) shed() {
	favoured, others := k.favour(), k.host.node.Logs.Bytes
	if favoured != nil {
		others = func() int { return k.host.node.Logs.Bytes() - favoured.replica.Log().Bytes() }
	}
	if others() <= k.logBytes {
		return
	}
	longest := slices.Clone(k.host.replicas.All())
	weight := func(rep *localReplica) int {
		if rep.replica.Leads() {
			return rep.replica.Log().Bytes() / 4 // a follower's log is needed only if the lead changes
		}
		return rep.replica.Log().Bytes()
	}
	slices.SortStableFunc(longest, func(a, b *localReplica) int { return weight(b) - weight(a) })
	for _, rep := range longest {
		if others() < k.logBytes*3/4 {
			return
		}
		if rep == favoured {
			continue
		}
		// A snapshot is of no use without the entries that follow it.
		if !rep.beingSent() || rep.replica.Log().Bytes() > max(k.logBytes/4, minSpared) {
			rep.replica.ShedLog()
			rep.drain()
		}
	}
}

// forgo gives up a log that has become dearer to send than a fresh snapshot, together with any snapshot
// that it follows. However long a flood of writes lasts, a site then has only the data to catch up on.
func (k *logKeeper) forgo(rep *localReplica) {
	log, usage := rep.replica.Log(), rep.size.usage
	overwritten := rep.size.measured && usage.TotalBytes > usage.LiveBytes*5/4 // or else the log is the data
	if int64(log.Bytes()) < minForgoneThin || !overwritten || !rep.replica.Leads() && !k.host.sender.Sending(rep.state().ID) {
		return
	}
	margin := int64(minForgone)
	if slices.ContainsFunc(rep.state().Plan.Replicas, k.host.node.LinkFull) {
		margin = minForgoneThin
	}
	size := usage.LiveBytes + usage.LiveKeys*entryExcess
	from, saved := log.Base().Index, size // what the log saves sending
	for d := range k.host.sender.Deliveries() {
		if d.Group == rep.state().ID {
			from, saved = max(from, d.Index), min(size, d.Bytes)
			break
		}
	}
	last := log.Last().Index
	owed := float64(log.Bytes()) * float64(last-from) / float64(last-log.Base().Index)
	if int64(owed) > saved+max(size/8, margin) && !rep.leftToOthers() {
		useless := from + 1
		if rep.replica.Leads() {
			rep.replica.ForgoLog()
			rep.drain()
			useless = log.Base().Index
		}
		k.host.sender.Abandon(rep.state().ID, useless)
	}
}

// A catchUp is a replica on another node that needs a snapshot, and then the log that follows it.
type catchUp struct {
	leader *localReplica
	snapshot.Delivery
}

// favour returns the one replica, if any, whose log is outside the budget. A replica can catch up only over
// a link that is quicker than its group's writes, and then less is written during its snapshot than
// the snapshot holds. So with that much log for one at a time, every replica that can catch up does.
func (k *logKeeper) favour() *localReplica {
	h := k.host
	if k.promising(k.favoured) {
		return k.favoured.leader
	}
	for delivery := range h.sender.Deliveries() {
		k.favoured = (catchUp{h.replicas.Get(delivery.Group), delivery})
		if k.promising(k.favoured) {
			return k.favoured.leader
		}
	}
	k.favoured = catchUp{}
	return nil
}

func (k *logKeeper) promising(c catchUp) bool {
	if c.leader == nil || c.leader.gone || !c.leader.replica.Leads() || !k.host.node.Peers.Alive(c.To) {
		return false
	}
	r, log := c.leader.replica, c.leader.replica.Log()
	// Twice, because an entry takes more room in memory than its keys do in a snapshot.
	if int64(log.Bytes()) > 2*c.leader.size.usage.LiveBytes {
		return false
	}
	if r.Holds(c.To, max(c.Index, log.Base().Index)) {
		_, caughtUp := r.Lag(c.To)
		return !caughtUp
	}
	return log.Base().Index <= c.Index && k.host.sender.Sending(c.Group)
}
