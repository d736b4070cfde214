package liveness

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps the nodes' stays (plan.Stay), which the poll for the membership lease brings with it.
//
// A stay is the revision at which the system group last wrote the node's record. So of two lists of all the stays, the one
// with the highest is the later, and has no lower stay for any node.

// knownStays is a MemberLease's part in that.
type knownStays struct {
	stays     plan.Notes // of each node that has ever returned
	lastStay  plan.Stay  // the highest of those
	readStays bool       // see HasReadStays
	staysNews bool       // see TakeStaysNews
}

// LearnStays takes in all the stays that the system group had committed at some time.
func (l *MemberLease) LearnStays(all plan.Notes) {
	var last plan.Stay
	for _, n := range all {
		last = max(last, n.Stay)
	}
	if last > l.lastStay {
		l.stays, l.lastStay, l.staysNews = all, last, true
	}
}

// TakeStaysNews reports whether any stay has risen since it was last called.
func (l *MemberLease) TakeStaysNews() bool {
	news := l.staysNews
	l.staysNews = false
	return news
}

// TellStays adds the stays to a report, unless its receiver has them.
func (l *MemberLease) TellStays(report *wire.MemberReport) {
	if l.lastStay > report.Query.LastStay {
		report.Stays = l.stays
	}
}

// noteStaysRead follows each report to this boot.
func (l *MemberLease) noteStaysRead() {
	newest := plan.Plan{Voters: l.system.Voters, Outgoing: l.system.Outgoing}
	l.readStays = l.readStays || newest.Quorate(func(id plan.NodeID) bool { return l.answers[id].hadEveryStay })
}

// Stay implements View.
func (p *Peers) Stay(id plan.NodeID) plan.Stay {
	note, _ := p.Lease.stays.Of(id)
	return note.Stay
}

// HasReadStays implements View.
func (p *Peers) HasReadStays() bool { return p.Lease.readStays }
