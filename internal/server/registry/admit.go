package registry

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// maxField bounds a member's name, site, addresses and mount point, which every node keeps for ever.
const maxField = 255

// Clip returns as much of the end of a mount point as a member's record holds.
func Clip(mount string) string { return mount[max(0, len(mount)-maxField):] }

// A nameRecord is the record of a name: its newest member, and the request that made it so.
type nameRecord struct {
	ID    plan.NodeID
	Token uint64
}

// Code implements codec.Value.
func (n *nameRecord) Code(c *codec.Coder) {
	codec.Uint(c, 1, &n.ID)
	codec.Uint(c, 2, &n.Token)
}

// newID draws an ID for a cluster that has given out so many. IDs are in every message, so they are
// kept small. They are random so that nodes joining at once seldom want the same one.
func newID(given int) plan.NodeID {
	const twoBytes = 1<<14 - 1
	return plan.NodeID(1 + rand.IntN(max(twoBytes, 4*given)))
}

// Validate returns what is wrong with a would-be member's description of itself.
func Validate(m membership.Member) error {
	if m.Name == "" || m.Site == "" {
		return refuse("a node needs a name and a site; give --name and --site")
	}
	for _, field := range []string{m.Name, string(m.Site), m.Peer, m.Client, m.Admin, m.Mount, m.Release} {
		if len(field) > maxField {
			return refuse("%.20q... is too long; use at most %d bytes", field, maxField)
		}
	}
	return nil
}

// admit gives a node a new ID and a slot, and in the same transaction removes any member of the same name,
// once no group needs that one.
// Asking again with the same token gives the same ID.
func (r Reception) admit(ctx context.Context, q question) (plan.NodeID, error) {
	g, m := Registry{r.Node}, q.Member
	if err := Validate(m); err != nil {
		return 0, err
	}
	if err := r.checkVouched(ctx, q); err != nil {
		return 0, err
	}
	if err := g.checkSite(ctx, m.Site); err != nil {
		return 0, err
	}
	for slots := new(slotPicker); ; {
		var held nameRecord
		heldAt, err := g.get(ctx, namePrefix+m.Name, &held)
		if err != nil {
			return 0, err
		}
		if heldAt != 0 && held.Token == q.Token {
			return held.ID, nil
		}
		m.ID, m.Standing = newID(len(g.Node.Membership().Members)), membership.Active
		conditions := []kv.Compare{modifiedAt(namePrefix+m.Name, heldAt), modifiedAt(memberKey(m.ID), 0)}
		writes := []kv.Op{put(namePrefix+m.Name, &nameRecord{m.ID, q.Token})}
		if heldAt != 0 {
			var old membership.Member
			oldAt, err := g.get(ctx, memberKey(held.ID), &old)
			if err != nil {
				return 0, err
			}
			if refusal := r.checkReplaceable(ctx, old, q); refusal != nil {
				// The holder may have been removed between the two reads, by this request sent another way.
				if again, err := g.get(ctx, namePrefix+m.Name, &held); err != nil || again == heldAt {
					return 0, cmp.Or(err, refusal)
				}
				continue
			}
			if old.Standing != membership.Removed {
				spared, err := r.mayReplace(ctx, old, q)
				if err != nil {
					return 0, err
				}
				conditions = append(conditions, spared...)
			}
			if old.Standing == membership.Draining {
				m.Standing = membership.Draining
			}
			old.Standing = membership.Removed
			conditions = append(conditions, modifiedAt(memberKey(old.ID), oldAt))
			writes = append(writes, putMember(old))
		}
		if m.ID == held.ID {
			continue // a transaction may not put one key twice
		}
		if done, err := g.enrol(ctx, m, slots, conditions, writes); done || err != nil {
			return m.ID, err
		}
	}
}

// checkVouched lets a member that has lost its disk return unaided, to its own address. Any other applicant is a new one.
func (r Reception) checkVouched(ctx context.Context, q question) error {
	returns := slices.ContainsFunc(r.Node.Membership().Members, func(m membership.Member) bool {
		// One that was removed, and still has its disk, gets a refusal that says more.
		return m.Name == q.Member.Name && m.Peer == q.Member.Peer && (m.Standing != membership.Removed || m.ID == q.Former)
	})
	if returns || r.Vouch == nil {
		return nil
	}
	return r.Vouch(ctx, q.User)
}

// enrol adds a member with the next slot on offer, and makes some other writes, if some conditions hold.
func (g Registry) enrol(
	ctx context.Context, m membership.Member, slots *slotPicker, conditions []kv.Compare, writes []kv.Op,
) (bool, error) {
	slot, stillFree, err := slots.pick(ctx, g)
	if err != nil {
		return false, err
	}
	sameVersion, err := g.checkVersion(ctx, m)
	if err != nil {
		return false, err
	}
	m.Slot = slot
	return g.commit(ctx, append(conditions, stillFree, sameVersion), append(writes, putMember(m), putSlot(slot)))
}

// checkReplaceable refuses at once a request that no waiting would mend.
func (r Reception) checkReplaceable(ctx context.Context, old membership.Member, q question) error {
	switch {
	case old.Standing == membership.Removed && r.Node.Membership().Fenced.Has(q.Former):
		return ErrFenced
	case old.Standing == membership.Removed && q.Former != 0:
		return ErrRemoved
	case old.Standing == membership.Removed:
		return nil
	case old.Peer != q.Member.Peer: // even if the applicant has its ID, since a disk can be copied
		if err := r.checkGone(ctx, old); err != nil {
			return err
		}
	}
	if old.Site != q.Member.Site {
		return refuse("%s is a node of site %s, not %s; correct --name or --site, or `shapeshift remove` it first",
			old.Name, old.Site, q.Member.Site)
	}
	return nil
}

// mayReplace returns the conditions on which the name's holder may be removed. Finding them can take
// seconds, in which an applicant with an empty disk may have made way for the holder at its own address.
func (r Reception) mayReplace(ctx context.Context, old membership.Member, q question) ([]kv.Compare, error) {
	if was, is := old.Mount, q.Member.Mount; was != is && was != "" && is != "" {
		// Most likely its volume has not been mounted. Replacing it would make a sound disk useless.
		return nil, Needed{Text: fmt.Sprintf("the data directory of %s was on the mount %s, and this one is on %s; "+
			"mount its volume and restart it, or if that disk is gone, run `shapeshift replace %[1]s`", old.Name, was, is)}
	}
	spared, err := Registry{r.Node}.mayRemove(ctx, old, r.Census)
	if err == nil && old.ID != q.Former && old.Peer == q.Member.Peer {
		err = r.checkGone(ctx, old)
	}
	if err == nil && q.Answers {
		err = r.checkApplying(ctx, q.Member)
	}
	return spared, err
}

// checkApplying calls an applicant back. Its request can outlive it, and its machine may be starting with its disk by now.
func (r Reception) checkApplying(ctx context.Context, m membership.Member) error {
	ctx, cancel := context.WithTimeout(ctx, holderTimeout)
	defer cancel()
	if a, _ := r.Call.ask(ctx, m.Peer, question{}); a.Applicant != m.Name {
		return fmt.Errorf("no node at %s, the applicant's peer address, says that it is asking to be %s", m.Peer, m.Name)
	}
	return nil
}

// ForgetMount lets a member's name be taken over from any mount, unless the member returns first.
func (g Registry) ForgetMount(ctx context.Context, id plan.NodeID) error {
	_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
		m, _ := r.Member(id)
		if m.Mount == "" || m.Standing == membership.Removed {
			return nil, nil
		}
		m.Mount = ""
		return []kv.Op{putMember(m)}, nil
	})
	return err
}

// checkGone calls the name's holder, since this node may have no other dealings with it.
func (r Reception) checkGone(ctx context.Context, old membership.Member) error {
	ctx, cancel := context.WithTimeout(ctx, holderTimeout)
	defer cancel()
	if a, _ := r.Call.ask(ctx, old.Peer, question{Cluster: r.Cluster}); a.ID == old.ID || r.Node.Self() == old.ID {
		return errRunning(old)
	}
	return nil
}

func errRunning(m membership.Member) error {
	return refuse("a node named %s is running at %s; stop it, or give this one another --name and an empty disk",
		m.Name, m.Peer)
}

// ErrRemoved is the refusal of a node that an operator has removed.
const ErrRemoved = Refusal("this node has been removed from its cluster; to add it again, empty its data directory")

// ErrFenced is the refusal of a node that a recovery has given up for lost.
const ErrFenced = Refusal("this node has been removed from its cluster by a recovery, and may hold writes that the " +
	"cluster has lost; to add it again, move its data directory aside")

// Moved reports whether the membership has other addresses, another mount or another build for a member than its own.
func Moved(r *membership.View, m membership.Member) bool {
	known, found := r.Member(m.ID)
	m.Standing, m.Slot = known.Standing, known.Slot
	return found && known.Standing != membership.Removed && known != m
}

// Move publishes a member's addresses, mount and build.
func (g Registry) Move(ctx context.Context, m membership.Member) error {
	if err := Validate(m); err != nil {
		return err
	}
	for {
		var known membership.Member
		knownAt, err := g.get(ctx, memberKey(m.ID), &known)
		if err != nil || knownAt == 0 || known.Standing == membership.Removed {
			return err
		}
		moved := known
		moved.Peer, moved.Client, moved.Admin, moved.Mount = m.Peer, m.Client, m.Admin, m.Mount
		moved.Versions, moved.Release = m.Versions, m.Release
		if moved == known {
			return nil
		}
		done, err := g.commit(ctx, []kv.Compare{modifiedAt(memberKey(m.ID), knownAt)}, []kv.Op{putMember(moved)})
		if done || err != nil {
			return err
		}
	}
}

// get fills v from a record, and returns its revision, or zero if there is none.
func (g Registry) get(ctx context.Context, key string, v codec.Value) (kv.Revision, error) {
	if known := g.Node.Membership(); Unrecorded(known) || len(known.Fenced) > 0 { // the records may lag the membership
		if _, err := g.Refresh(ctx); err != nil {
			return 0, err
		}
	}
	result, err := g.Node.Txn(ctx, &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: keys.Point(key)}}})
	if err != nil || len(result.Ops[0].Records) == 0 {
		return 0, err
	}
	record := result.Ops[0].Records[0]
	return record.Modified, codec.Unmarshal(record.Value, v)
}
