package history

import (
	"fmt"
	"slices"
)

// A Watch is what one stream to one node gave of the changes to a span.
type Watch struct {
	Node  string `json:"node"`
	Span  Span   `json:"span"`
	After int64  `json:"after"` // it asked for the changes above this revision
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// Final says that it was given up long after the last fault and write, so it should have had every change.
	Final     bool     `json:"final,omitempty"`
	Notices   []Notice `json:"notices,omitempty"`
	Cancelled string   `json:"cancelled,omitempty"` // why, if the store ended it
}

// A Notice is one response to a watch, which claims to complete every revision up to its own.
type Notice struct {
	Revision int64  `json:"rev"`
	Events   []Read `json:"events,omitempty"` // each key as its change left it
}

// Reached returns the revision up to which the watch should have had every change.
func (w *Watch) Reached() int64 {
	if n := len(w.Notices); n > 0 {
		return w.Notices[n-1].Revision
	}
	return w.After
}

func (w *Watch) String() string {
	return fmt.Sprintf("watch of %s..%s at %s, %v to %v, from above %d up to %d",
		w.Span.Start, w.Span.End, w.Node, w.Start, w.End, w.After, w.Reached())
}

// A fact is a change that is known to have happened, to whoever knows of it.
type fact struct {
	Read
	era     int
	witness fmt.Stringer
}

// era returns how many recoveries that reported a loss came before a time, or -1 if one was under way during it.
func (h *History) era(start, end Time) (era int) {
	for _, f := range h.Faults {
		switch {
		case f.Loss == nil || end < f.Start:
		case start > f.Recovered:
			era++
		default:
			return -1
		}
	}
	return era
}

// checkWatches holds each watch to every change that was acknowledged, read, or given to another watch. A recovery may
// undo those, so only what was seen since the same recoveries is compared.
func (h *History) checkWatches(v *Verdict) {
	var facts []fact
	known, writers := make(map[Read]bool), make(map[Write][]*Op)
	learn := func(r Read, era int, witness fmt.Stringer) {
		if r.Puts = 0; r.Revision != 0 && era >= 0 && !known[r] {
			known[r], facts = true, append(facts, fact{r, era, witness})
		}
	}
	for i := range h.Ops {
		op := &h.Ops[i]
		era := h.era(op.Call, op.Return)
		for _, r := range op.Reads {
			learn(r, era, op)
		}
		for _, w := range op.Writes {
			if op.Outcome != NotApplied && !op.Declined {
				writers[w] = append(writers[w], op)
				learn(Read{Key: w.Key, Value: w.Value, Revision: op.Revision}, era, op)
			}
		}
	}
	for i := range h.Watches {
		w := &h.Watches[i]
		for _, notice := range w.Notices {
			for _, e := range notice.Events {
				learn(e, h.era(w.Start, w.End), w)
			}
		}
	}
	slices.SortStableFunc(facts, func(a, b fact) int { return int(a.Revision - b.Revision) })
	for i := range h.Watches {
		h.checkWatch(v, &h.Watches[i], facts, writers)
	}
}

func (h *History) checkWatch(v *Verdict, w *Watch, facts []fact, writers map[Write][]*Op) {
	era, given, reached := h.era(w.Start, w.End), make(map[Read]bool), w.After
	for _, notice := range w.Notices {
		last := reached + 1 // so a revision that is split between notices fails too
		for _, e := range notice.Events {
			if e.Puts = 0; e.Revision < last || e.Revision > notice.Revision || given[e] || !w.Span.contains(e.Key) {
				v.violate(fmt.Sprintf("%s@%d is repeated or out of place", e.Key, e.Revision), w.String())
			}
			made := func(op *Op) bool { return op.Outcome == Unknown || op.Revision == e.Revision }
			if era >= 0 && !slices.ContainsFunc(writers[Write{e.Key, e.Value}], made) {
				v.violate(fmt.Sprintf("no write made %s=%q@%d", e.Key, e.Value, e.Revision), w.String())
			}
			given[e], last = true, e.Revision
			v.Checked++
		}
		if notice.Revision < reached {
			v.violate(fmt.Sprintf("a notice of %d follows one of %d", notice.Revision, reached), w.String())
		}
		reached = notice.Revision
	}
	if w.Cancelled != "" && era == 0 && !h.FaultsUnknown {
		v.violate("a watch was cancelled: "+w.Cancelled, w.String())
	}
	first, _ := slices.BinarySearchFunc(facts, w.After+1, func(f fact, revision int64) int { return int(f.Revision - revision) })
	for _, f := range facts[first:] {
		if f.Revision > reached && !w.Final {
			break
		}
		if f.era == era && w.Span.contains(f.Key) && !given[f.Read] {
			v.violate(fmt.Sprintf("a watch missed %s=%q@%d", f.Key, f.Value, f.Revision), w.String(), f.witness.String())
			return
		}
	}
}
