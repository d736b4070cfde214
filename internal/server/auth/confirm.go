package auth

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is a member's part in another node's revocation (settle.go).

const (
	// drainWait is how long Confirm waits for writes to end, or for the fence, before it says that it has not done.
	drainWait = 500 * time.Millisecond
	drainPoll = 5 * time.Millisecond
	// formerSkew is how far apart version 14 takes the nodes' cluster times to be at most. Until the upgrade from that is
	// finalized, its nodes tell no fence and reach none, so this has to do instead.
	formerSkew = 100 * time.Millisecond
)

var (
	errWriting = errors.New("writes that the old rules permitted are still under way")
	errBehind  = errors.New("the cluster time has yet to pass the writes that the old rules permitted")
)

// Confirm returns the node's word. With no fence, it first goes by rules that were current during the call, has them on its
// disk, and has no write under way that they forbid. With a fence, it only waits for its cluster time to reach that.
func (g *Guard) Confirm(ctx context.Context, fence kv.Revision) (wire.RulesWord, error) {
	if fence != 0 {
		return g.awaitWord(ctx, errBehind, func(present kv.Revision) (wire.RulesWord, bool) {
			return wire.RulesWord{Reading: present}, present >= fence
		})
	}
	x, err := g.refresh(ctx)
	if err == nil {
		err = g.save()
	}
	if err != nil {
		return wire.RulesWord{}, err
	}
	return g.awaitWord(ctx, errWriting, func(present kv.Revision) (wire.RulesWord, bool) { return g.word(x, present) })
}

func (g *Guard) awaitWord(ctx context.Context, otherwise error, word func(present kv.Revision) (wire.RulesWord, bool)) (wire.RulesWord, error) {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < drainWait; time.Sleep(drainPoll) {
		if w, ready := word(g.node.Present(ctx)); ready {
			return w, nil
		}
	}
	return wire.RulesWord{}, otherwise
}

// word returns what the node can say of some rules that it has leased, or false if it cannot yet confirm them.
func (g *Guard) word(x *index, present kv.Revision) (wire.RulesWord, bool) {
	passed := present
	if !g.finalized() {
		passed -= clock.Revisions(formerSkew)
	}
	lastWrite, doubtful := g.writes.forget(passed)
	if doubtful && x.Enabled || g.saved.Load().Changes < x.Changes {
		return wire.RulesWord{}, false
	}
	return wire.RulesWord{Changes: x.Changes, LastWrite: lastWrite, Reading: present}, true
}
