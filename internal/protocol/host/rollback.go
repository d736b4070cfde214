package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
)

// A node that boots may be on an old copy of its disk. There are two defences against that.
//
// The first detects it: during the rollback check, peers compare the disk with what they remember of it, and a
// node that they find old never takes part again. But the rollback check must end while a site is away, and that
// site may be the only one that knows. So the second makes an old disk harmless: each replica recovers
// what it may have promised from its group's other voters, and the lease table does likewise.

// checkDisk ends the rollback check, and then the checks of new replicas, once enough peers have been heard.
func (h *Host) checkDisk() {
	peers := h.node.Peers
	if peers.InRollbackCheck() {
		peers.CheckRollback(h.quorate())
	}
	if h.diskTrusted || peers.InRollbackCheck() || len(peers.Unconfirmed()) > 0 {
		return
	}
	h.node.Leases.RefusalsRecovered()
	// With every peer's word, the disk can lack only the last moments before a crash. Any group that was
	// made in those has split from one that the disk does have.
	unchecked := func(rep *localReplica) bool { return !rep.replica.RollbackCheck().Passed() }
	h.diskTrusted = len(h.replicas.Installing()) == 0 && !slices.ContainsFunc(h.replicas.All(), unchecked) && h.accountForKeys()
}

// accountForKeys reports whether each key that the node had at boot is in one of its replicas, or in a group
// that it is no part of. A snapshot can skip a split, and the node may then have forgotten the other half.
func (h *Host) accountForKeys() bool {
	h.doubted = h.doubted.Without(h.replicas.Keys())
	for len(h.doubted) > 0 {
		key := h.doubted[0].Start
		d, known := h.router.Directory.Lookup(key)
		if !known || d.Replicas.Has(h.node.Self) {
			h.router.Locate(key)
			return false
		}
		h.doubted = h.doubted.Without(keys.Set{d.Span})
	}
	return true
}

// incarnation returns the number that this boot puts in the IDs of its requests. Groups take a request
// with a known ID for a repeat, and answer it without applying it.
//
// The first session rises from boot to boot, unless the disk is put back to before a boot that no peer
// remembers. The low bits, which count quarter seconds for three days, tell those two boots apart. If they
// come out lower, groups refuse this node's writes until it restarts, which costs only time.
func (h *Host) incarnation() plan.Session {
	const timeBits, tickBits = 20, 18
	return h.heartbeater.session<<timeBits | plan.Session(h.node.Clock.Reading()>>tickBits)%(1<<timeBits)
}

// DiskTrusted reports whether every peer has accepted this boot, and every replica has passed its check.
func (h *Host) DiskTrusted() bool { return h.diskTrusted }

// newRollbackCheck returns the check for a replica of a group that this boot has had no dealings with.
func (h *Host) newRollbackCheck() rollback.Check {
	if h.diskTrusted {
		return rollback.Check{}
	}
	return rollback.NewCheck()
}

// ExcuseEmpty tells the host that a member's machine is running without a usable disk. Until that
// member is heard from, no rollback check waits for it to report. It could not be removed from
// the membership otherwise, since that needs every group to be up.
func (h *Host) ExcuseEmpty(id plan.NodeID) { h.node.Peers.NoteEmpty(id) }

// witnessesAwaited returns the voters whose reports are wanted by a replica's check, or before the node may
// vote in a group that it lacks.
func (h *Host) witnessesAwaited(blocked []Blocked) plan.Nodes {
	awaited := h.absent.Awaited()
	for _, b := range blocked {
		if b.Kind == plan.DiskCheck {
			awaited = append(awaited, b.Nodes...)
		}
	}
	return plan.NewNodes(awaited...)
}

// quorate reports whether most replicas of one of this node's groups have confirmed its boot, or, if
// it has no groups, whether anybody has.
func (h *Host) quorate() bool {
	confirmed := func(nodes plan.Nodes) (count int) {
		for _, id := range nodes {
			if h.node.Peers.Confirmed(id) {
				count++
			}
		}
		return count
	}
	for _, rep := range h.replicas.All() {
		if replicas := rep.state().Plan.Replicas; confirmed(replicas) >= replicas.Majority() {
			return true
		}
	}
	return len(h.replicas.All()) == 0 && confirmed(h.node.Peers.Linked()) > 0
}
