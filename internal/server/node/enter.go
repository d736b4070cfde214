package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

const (
	// knockTimeout is longer than a member waits before it dials a dead peer again.
	knockTimeout   = 1200 * time.Millisecond
	inquiryTimeout = 2 * time.Second
	inquiryPause   = 200 * time.Millisecond
	// knockWarningAfter is longer than a takeover ordinarily takes.
	knockWarningAfter = 10 * time.Second
)

// errNoJoin refuses a node that others could join, but that has nobody to ask whether they have. With
// an empty or an old disk it would serve by itself, beside the cluster that it had been a part of.
var errNoJoin = errors.New("--listen-peer needs --join; name a few of the cluster's nodes, and if it is a new " +
	"cluster run `shapeshift init`. A store of one node needs neither")

// enter gives the incarnation an ID that it may use, and returns the membership to start from.
func (l *incarnation) enter(ctx context.Context) (*membership.View, error) {
	identity, err := l.dir.Identity(l.Name, l.site())
	if err != nil {
		return nil, err
	}
	if err := l.readNote(identity); err != nil {
		return nil, err
	}
	l.newcomer.SetNoted(l.note.Cluster)
	given := slices.DeleteFunc(slices.Clone(l.Join), func(a string) bool { return a == l.givenPeer || a == l.self.Peer })
	for _, address := range given {
		l.newcomer.Learn(address)
	}
	l.applicant = l.self
	l.identity.Store(&identity)
	l.cluster.Store(identity.Cluster)
	l.identified.Store(true)

	saved, err := l.dir.Membership()
	if err != nil {
		saved = new(membership.View)
	}
	fellows := registry.Addresses(saved, l.self)
	switch {
	case len(l.Join)+len(fellows) == 0 && l.self.Peer != "":
		return nil, errNoJoin
	case identity.ID == 0 && len(l.Join) == 0:
		return l.found()
	case identity.ID == 0:
		return l.awaitCluster(ctx)
	case len(fellows) == 0:
		if given = l.newcomer.Others(ctx, l.caller(aboutFounding), given); len(given) == 0 {
			given = l.awaitKnock(ctx)
		}
	}
	if why := l.dir.Retired(); (why == registry.ErrFenced.Error() || why == errReplaced.Error()) && l.neverUsed() {
		return l.applyAgain(ctx, identity, slices.Concat(fellows, given))
	}
	if l.dir.Retired() == registry.ErrFenced.Error() {
		// It must not ask for a new ID, which the other lost nodes might give it.
		return nil, registry.ErrFenced
	}
	unlisted := slices.DeleteFunc(slices.Clone(given), func(a string) bool { return slices.Contains(fellows, a) })
	if saved, err = l.catchUp(ctx, saved, unlisted); err != nil {
		return nil, err
	}
	if saved.Fenced.Has(identity.ID) && l.neverUsed() {
		return l.applyAgain(ctx, identity, slices.Concat(registry.Addresses(saved, l.self), given))
	}

	why := cmp.Or(l.dir.Retired(), l.behind)
	switch m, listed := saved.Member(identity.ID); {
	case why != "" && listed && len(registry.Addresses(saved, l.self))+len(unlisted) == 0:
		return nil, l.advise(fmt.Errorf("%s %w: %s", l.Data, durable.ErrDamaged, why), saved)
	case why != "":
	case !listed:
		return nil, fmt.Errorf("in %s, %w; restore it, or start with --join", l.Data, datadir.ErrNoMembership)
	case m.Standing == membership.Removed:
		why = errReplaced.Error()
	case l.self.Peer == "" && len(fellows) > 0:
		return nil, fmt.Errorf("%s belongs to a cluster of several nodes; give --listen-peer", l.Data)
	default:
		l.self.ID = identity.ID
		if len(fellows) > 0 {
			err = l.newcomer.CheckNoTwin(ctx, l.caller(aboutFounding), identity.Cluster, m, m.Peer != l.self.Peer)
		}
		return saved, err
	}
	return l.rejoin(ctx, identity, why, append(registry.Addresses(saved, l.self), unlisted...))
}

// A knock is a call from a member that expects a node at this address, while this node has no ID.
// It is all that can tell of the cluster if --join names no other node that has its disk.
type knock struct {
	transport.Refusal
	at time.Time
}

func (l *incarnation) knocked(r transport.Refusal) {
	if ours := l.clusterID(); ours != 0 && ours != r.Cluster {
		return
	}
	l.newcomer.Knocked(r.Peer)
	l.knock.Store(&knock{r, time.Now()})
}

// recentKnock returns the latest knock, unless the members have stopped calling.
func (l *incarnation) recentKnock() *knock {
	if k := l.knock.Load(); k != nil && time.Since(k.at) < 2*knockTimeout {
		return k
	}
	return nil
}

// awaitKnock returns the address of a member that knocks, if one does soon.
func (l *incarnation) awaitKnock(ctx context.Context) []string {
	for ; l.self.Peer != "" && ctx.Err() == nil; time.Sleep(host.TickInterval) {
		if k := l.knock.Load(); k != nil && k.Cluster == l.clusterID() {
			return []string{k.Peer.Peer}
		}
		if time.Since(l.began) > knockTimeout {
			break
		}
	}
	return nil
}

// catchUp asks addresses that the saved membership does not know for a newer view. A node whose membership
// has no other member would start without any peer's rollback check, so it waits until each has answered.
// That holds even of removed members' addresses: the cluster may have grown again since this disk was copied.
// It holds after a warm restart too, since a copy of the disk may have run on another machine.
func (l *incarnation) catchUp(ctx context.Context, saved *membership.View, addresses []string) (*membership.View, error) {
	alone := len(registry.Addresses(saved, l.self)) == 0
	left := slices.Concat(l.origin().Left, l.origin().Leaving)
	defer l.mayStartAlone.Store(false)
	defer l.waitsAlone.Store(false)
	defer l.heldUp.Store(nil)
	for round := 0; ctx.Err() == nil; round++ {
		asked := addresses
		if k := l.recentKnock(); alone && k != nil && k.Cluster == l.clusterID() && !slices.Contains(asked, k.Peer.Peer) {
			asked = append(slices.Clone(asked), k.Peer.Peer)
		}
		asking, cancel := context.WithTimeout(ctx, inquiryTimeout)
		inquiry := l.caller(aboutMembership).Inquire(asking, l.cluster.Load(), asked, left...)
		cancel()
		switch {
		case inquiry.Membership != nil && inquiry.Membership.Supersedes(saved):
			return inquiry.Membership, nil
		case inquiry.Superseded:
			return nil, registry.ErrFenced
		case inquiry.Foreign != "":
			return nil, fmt.Errorf("%s belongs to cluster %s, and the node at %s to another; correct --join, "+
				"or give an empty --data", l.Data, clusterName(l.cluster.Load()), inquiry.Foreign)
		case !alone:
			return saved, nil
		}
		doubt := l.doubtAlone(ctx, saved, inquiry.Silent, asked)
		switch {
		case doubt == "":
			return saved, nil
		case l.mayStartAlone.Load():
			l.Logger.Warn("starting alone, on an operator's word that this disk is not old")
			return saved, nil
		case round == 0:
			l.Logger.Warn("waiting to hear whether this disk is old", "because", doubt, "hint", aloneAdvice)
		}
		l.heldUp.Store(new(fmt.Sprintf("its disk knows of no other member, but may be an old copy, and %s; %s", doubt, aloneAdvice)))
		l.waitsAlone.Store(true)
		addresses = l.newcomer.Others(ctx, l.caller(aboutFounding), addresses)
		time.Sleep(inquiryPause)
	}
	return nil, ctx.Err()
}

// doubtAlone returns why a disk that knows of no other member may be from before its cluster grew, or nothing.
func (l *incarnation) doubtAlone(ctx context.Context, saved *membership.View, silent string, addresses []string) string {
	if l.note.Cluster == l.clusterID() && l.note.Shared > int64(saved.Revision) {
		return "its --state-dir says that others have joined since, so check that the right volume is mounted"
	}
	if silent != "" {
		return silent + " of --join does not answer"
	}
	if empty := l.newcomer.Unmounted(ctx, l.caller(aboutFounding), l.clusterID(), addresses); empty != "" {
		return empty + " of --join has been a member and is now empty, so check that both volumes are mounted"
	}
	return ""
}

const aloneAdvice = "if this is the cluster's only node, and its disk is not old, run `shapeshift recover --yes` on it"

// startAlone ends the wait of catchUp, if the node is in it, and then returns once the node runs. It may not serve
// until a recovery has rebuilt its groups. It may be called on a nil incarnation.
func (l *incarnation) startAlone(ctx context.Context) error {
	if l == nil || !l.waitsAlone.Load() {
		return nil
	}
	l.mayStartAlone.Store(true)
	for ; ; time.Sleep(host.TickInterval) {
		if _, err := l.running(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (l *incarnation) rejoin(
	ctx context.Context, former datadir.Identity, why string, addresses []string,
) (*membership.View, error) {
	if len(addresses) == 0 || l.self.Peer == "" {
		return nil, fmt.Errorf("%s cannot be used: %s; restore it, or give --join to rebuild it from other nodes",
			l.Data, why)
	}
	l.Logger.Warn("asking for a new ID", "id", former.ID, "because", why)
	known, err := l.join(ctx, former, addresses)
	if err == nil {
		l.Logger.Info("set the old data aside", "in", l.dir.Previous())
	}
	return known, err
}

// join changes nothing on the disk until the cluster has admitted the node.
func (l *incarnation) join(ctx context.Context, former datadir.Identity, addresses []string) (*membership.View, error) {
	applicant := registry.Applicant{
		Member: l.self, Cluster: former.Cluster, Former: former.ID, Answers: true, Left: l.note.Left,
		User: l.User, Call: l.caller(aboutMembership), Logger: l.Logger,
		HeldUp: func(why string) { l.heldUp.Store(&why) },
	}
	l.applying.Store(true)
	defer l.applying.Store(false)
	defer l.heldUp.Store(nil)
	admission, err := applicant.Join(ctx, addresses)
	if err != nil {
		return nil, err
	}
	if l.joined = true; l.hasOldDisk(former.Cluster, former.ID) {
		l.foundOld.Store(uint64(former.ID))
	}
	return admission.Membership, l.begin(admission, (*mvcc.Store).Flush)
}

// begin makes the files of a new ID, with an empty log and whatever fill puts in the store.
func (l *incarnation) begin(admission registry.Admission, fill func(*mvcc.Store) error) error {
	l.admitted.Store(&admission)
	identity := datadir.Identity{Cluster: admission.Cluster, ID: admission.ID, Name: l.Name, Site: l.site()}
	identity.Refounded = admission.Refounded
	if former := l.identity.Load(); former != nil {
		identity.ClientPort = former.ClientPort
	}
	if l.note.Cluster != 0 && l.origin().Cluster == 0 { // or a crash could leave files that the note refuses
		if err := l.writeNote(identity.Origin()); err != nil {
			return err
		}
	}
	begin := l.dir.Begin
	if l.discards {
		begin = l.dir.BeginAgain
	}
	err := begin(identity, admission.Membership, admission.Auth, func(paths datadir.Paths) error {
		log, err := wal.Open(l.dir.FS(), paths.Log, func([]byte) error { return nil })
		if err != nil {
			return err
		}
		defer log.Close()
		store, err := mvcc.Open(paths.Store, l.storeOptions())
		if err != nil {
			return err
		}
		defer store.Close()
		return fill(store)
	})
	l.loadRules()
	if err != nil {
		return diskError(l.Data, err)
	}
	l.self.ID = admission.ID
	l.behind = ""
	l.unused.Store(!l.founded.Load())
	l.identity.Store(&identity)
	l.cluster.Store(admission.Cluster)
	return nil
}
