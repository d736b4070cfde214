package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the node's part in last words. Package replica/rollback says what they are for.
//
// A word is true until a later boot of its giver counts in the group. That boot must ask the confidant that holds it,
// which then repeats it to no other, unless a recovery has given the confidant up. So a word is not kept for long, and
// a boot waits until the confidants that its disk names have met it, or for longer than that. A disk that is too old to
// name them is no matter: beside a voter that is given up, it may have lost writes already.

const (
	// LastWordLasts is for how long a last word is kept, from the heartbeat that it echoes.
	LastWordLasts = 20 * time.Second
	// outlastWord is longer by more than two clocks can differ.
	outlastWord = LastWordLasts + LastWordLasts/8
)

// Confidant returns the one of two peers to leave a last word with, or zero if both are well or neither would do.
func (p *Peers) Confidant(one, other plan.NodeID) plan.NodeID {
	a, b := p.peer(one), p.peer(other)
	if a.leaving || !b.leaving && b.echo > a.echo {
		a, b = b, a
	}
	if a.leaving || !p.answering(a) || !b.leaving && b.contact(p.now()) == Fresh {
		return 0
	}
	return a.id
}

// MayRepeat implements View. The word was spoken after the heartbeat that it echoes, so a word that comes late, after
// another boot has been met, makes its own boot the second.
func (p *Peers) MayRepeat(id plan.NodeID, word *wire.LastWord) bool {
	boot := p.Rollback.known(id)
	return word.EchoNonce == p.Rollback.boot.Nonce && boot.metBefore < word.Echo && word.Echo <= boot.metAt &&
		p.thawedAt < word.Echo && p.clock.Since(word.Echo) < LastWordLasts
}

// noteFreeze ends every last word if the wall clock shows that more time has passed than the monotonic one does.
func (p *Peers) noteFreeze() {
	missed := p.clock.Latest().Sub(p.clock.Now())
	if missed-p.missed > Interval {
		p.thawedAt = p.clock.Now()
	}
	p.missed = missed
}

// AwaitConfidants must be told at boot of those that the disk names.
func (r *RollbackCheck) AwaitConfidants(nodes plan.Nodes) { r.confidants = nodes }

func (p *Peers) awaitsConfidant() bool {
	unmet := func(id plan.NodeID) bool { return !p.Confirmed(id) }
	return p.clock.Since(p.Rollback.bootedAt) < outlastWord && slices.ContainsFunc(p.Rollback.confidants, unmet)
}
