package auth

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A recovery may lose the system group's last changes, or all its records, which would open a protected store. So each
// node keeps its copy on disk too, and one that finds the records behind its copy writes that back before it serves.
// A copy from the disk carries no lease.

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

func (g *Guard) load(saved []byte) (x *index) {
	var s records
	err := codec.Unmarshal(saved, &s)
	if err == nil {
		x, err = newIndex(s)
	}
	if err != nil {
		g.logger.Warn("the saved copy of the users and roles is damaged, and will be fetched again", "err", err)
		return noRules
	}
	return x
}

// Copy returns the node's copy of the rules, as NewGuard takes it, or nil if there have never been any.
func (g *Guard) Copy() []byte {
	if x := g.lease.Load().index; x.revision != 0 {
		return codec.Marshal(&x.records)
	}
	return nil
}

func (g *Guard) save() error {
	g.saving.Lock()
	defer g.saving.Unlock()
	x := g.lease.Load().index
	if x == g.saved {
		return nil
	}
	if err := g.node.Save(codec.Marshal(&x.records)); err != nil {
		return err
	}
	g.saved = x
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

// writeBack replaces records that a recovery has set back, unless another node just has.
func (g *Guard) writeBack(ctx context.Context, kept, recorded *index) error {
	rules := kept.clone()
	if rules.Enabled && (!recorded.Enabled || recorded.enabling != "") {
		rules.enabling = rand.Text()
	}
	next := encode(rules)
	done, err := g.store(ctx, &recorded.records, &next)
	if done {
		g.logger.Warn("the system group had lost changes to the users and roles; put back this node's copy",
			"changes", kept.Changes-recorded.Changes)
	}
	return err
}
