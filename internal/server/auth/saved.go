package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A recovery may lose the system group's last changes, or all its records, which would open a protected store. So each
// node keeps its copy on disk too, and one that finds the records behind its copy writes that back before it serves.
// The recovery first has every survivor adopt the newest copy. A copy from the disk, or from a survivor, carries no lease.

// Code implements codec.Value.
func (s *records) Code(c *codec.Coder) {
	var all [][]byte
	if !c.Decoding() {
		all = s.buckets[:]
	}
	codec.Int(c, 1, &s.revision)
	codec.Bytes(c, 2, &s.head)
	codec.Slice(c, 3, &all, func(c *codec.Coder, b *[]byte) { codec.Bytes(c, 1, b) })
	if c.Decoding() {
		copy(s.buckets[:], all)
	}
}

// ErrLostCopy refuses the calls that go by a node's last rules, while it does not know what those were.
var ErrLostCopy = errors.New("this node's saved users and roles are damaged or missing, and it cannot reach the system " +
	"group; ask another node, or restart this one with another's current/auth. If none is left, creating the file " +
	"current/auth-off in its data directory before a restart has it go on with Auth off")

// lostRules stands in for a saved copy that cannot be read. It is never leased, saved or judged by.
var lostRules, _ = newIndex(records{})

func decodeCopy(data []byte) (*index, error) {
	var s records
	if err := codec.Unmarshal(data, &s); err != nil {
		return nil, err
	}
	return newIndex(s)
}

func (g *Guard) load(saved []byte) *index {
	x, err := decodeCopy(saved)
	if err != nil {
		g.logger.Warn("the saved copy of the users and roles is damaged or missing, and will be fetched again")
		return lostRules
	}
	return x
}

// newest returns the latest rules that the node knows of, or lostRules.
func (g *Guard) newest() *index {
	x, adopted := g.lease.Load().index, g.adopted.Load()
	if adopted != nil && (x == lostRules || adopted.Changes > x.Changes) {
		return adopted
	}
	return x
}

// Changes returns how many changes the node's copy of the rules has had, or false if it has lost that copy.
func (g *Guard) Changes() (uint64, bool) {
	x := g.newest()
	return x.Changes, x != lostRules
}

// Copy returns the node's copy of the rules, as NewGuard and Adopt take it.
func (g *Guard) Copy() ([]byte, error) {
	x := g.newest()
	if x == lostRules {
		return nil, ErrLostCopy
	}
	return codec.Marshal(&x.records), nil
}

// PresentCopy is Copy, of rules that were current during the call.
func (g *Guard) PresentCopy(ctx context.Context) ([]byte, error) {
	if _, err := g.refresh(ctx); err != nil {
		return nil, err
	}
	return g.Copy()
}

// Adopt saves another node's copy, if it is newer than this one's. The node then takes no lease on older records.
func (g *Guard) Adopt(data []byte) error {
	x, err := decodeCopy(data)
	if err != nil {
		return err
	}
	g.saving.Lock()
	if own := g.newest(); own == lostRules || own.Changes < x.Changes {
		g.adopted.Store(x)
	}
	g.saving.Unlock()
	return g.save()
}

func (g *Guard) save() error {
	g.saving.Lock()
	defer g.saving.Unlock()
	x := g.newest()
	if x == g.saved.Load() {
		return nil
	}
	if err := g.node.Save(codec.Marshal(&x.records)); err != nil {
		return err
	}
	g.saved.Store(x)
	return nil
}

// keepSaved runs apart from keepLeased, so that a slow disk ends no lease.
func (g *Guard) keepSaved(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
		err := g.save()
		if err != nil && !failing {
			g.logger.Warn("cannot save the users and roles; check the disk", "err", err)
		}
		failing = err != nil
	}
}

// lacks reports whether a recovery has left x without a change that a node has kept. It may have a rival in its place, which a
// deposed leader had logged and the recovery has applied.
func (x *index) lacks(kept *index) bool {
	if x == kept || kept == lostRules || x.Changes != kept.Changes {
		return x.Changes < kept.Changes
	}
	return x.Enabled != kept.Enabled || x.sum() != kept.sum()
}

// writeBack replaces records that a recovery has set back, unless another node just has.
func (g *Guard) writeBack(ctx context.Context, kept, recorded *index) error {
	rules := kept.clone()
	rules.Changes = max(kept.Changes, recorded.Changes+1)
	if rules.Enabled && (!recorded.Enabled || recorded.enabling != "") {
		rules.enabling = rand.Text()
	}
	next := encode(rules)
	done, err := g.store(ctx, &recorded.records, &next, false)
	if done {
		g.logger.Warn("the system group had lost changes to the users and roles; put back this node's copy",
			"changes", rules.Changes-recorded.Changes)
	}
	return err
}
