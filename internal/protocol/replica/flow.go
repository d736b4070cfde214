package replica

// A flow is how far a leader has got in sending its log to one follower. It is a pure state machine.
//
// It holds no entries, only indexes. An append is made from the log at the moment when there is room to send
// it, and entries are sent a second time only after restart, for which there must be evidence of a loss.
type flow struct {
	match uint64 // the follower has acknowledged the log up to here, in this term
	sent  uint64 // the next append follows this entry

	// While probing, the leader does not know that the follower has the entry at probeFrom, and so sends little.
	probing   bool
	probeFrom uint64
	asked     bool // an empty append has been sent to find out

	inflight []unacknowledged // bounded by Knobs.MaxInflightAppends
	bytes    int              // their sum
	earned   int              // the bytes acknowledged since the follower last had the whole log
}

type unacknowledged struct {
	last  uint64
	bytes int
}

// restart gives up on what is in flight, and goes on from an index.
func (f *flow) restart(after uint64) {
	*f = flow{match: f.match, sent: after, probing: true, probeFrom: after}
}

// rewind gives up on what is in flight, and goes on from the last entry that the follower is thought to have.
func (f *flow) rewind() {
	if f.match > 0 {
		f.restart(f.match)
	} else {
		f.restart(f.probeFrom)
	}
}

// noteAsked takes in that the follower has been asked whether it has an entry. The answer ends any probing.
func (f *flow) noteAsked(index uint64) {
	if f.probing && index == f.sent {
		f.probeFrom, f.asked = index, true
	}
}

func (f *flow) noteSent(last uint64, bytes int) {
	f.sent, f.bytes = last, f.bytes+bytes
	f.inflight = append(f.inflight, unacknowledged{last, bytes})
}

func (f *flow) noteAcknowledged(index uint64) {
	f.match, f.sent = max(f.match, index), max(f.sent, index)
	f.probing = f.probing && index < f.probeFrom
	done := 0
	for ; done < len(f.inflight) && f.inflight[done].last <= index; done++ {
		f.bytes, f.earned = f.bytes-f.inflight[done].bytes, f.earned+f.inflight[done].bytes
	}
	f.inflight = f.inflight[done:]
}

// noteRejected takes in that the follower lacks the entry at index, and may have the one at hint. It reports
// whether that is news. One lost append has all those behind it rejected too, and only the first is news.
func (f *flow) noteRejected(index, hint uint64) bool {
	if index <= f.match || f.probing && index != f.probeFrom {
		return false
	}
	f.restart(max(min(hint, index-1), f.match))
	return true
}
