package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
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

// An entrance gets the node into a cluster: by its saved ID, by joining, or by founding one. See also found.go and unused.go.
type entrance struct {
	*localMember
	notes      *noteKeeper
	newcomer   *registry.Newcomer
	applicant  membership.Member // self, without an ID; set before identified
	identified atomic.Bool       // applicant is set, and so is cluster if the disk has one

	knock    atomic.Pointer[knock] // the latest
	mayFound chan struct{}         // closed by init
	expected []plan.Site           // of each node that the new cluster is to have; set before that

	heldUp     atomic.Pointer[string] // why the cluster has not let the node in
	waitsAlone atomic.Bool            // a cluster's only member waits for its --join addresses, until mayStartAlone is set
	wanted     diskWanted

	applying atomic.Bool                        // the node asks for an ID, having no disk that it may use
	admitted atomic.Pointer[registry.Admission] // set before the files of its new ID are made
	discards bool                               // the present ID has never been used, and its files are not worth keeping
	foundOld atomic.Uint64                      // its last ID, if that one's disk was found old, for as long as any group counts on it
}

// whyWaiting explains a node that has no loop yet.
func (e *entrance) whyWaiting() error {
	if e.admitted.Load() != nil { // so it no longer asks for a recovery
		return errStarting
	}
	if why := e.wanted.reason(time.Now()); why != nil {
		return why
	}
	if why := e.heldUp.Load(); why != nil {
		return errors.New("the node is waiting to join its cluster: " + *why)
	}
	if e.applying.Load() && e.clusterID() == 0 {
		return errNoDisk
	}
	return errStarting
}

// enter gives the incarnation an ID that it may use, and returns the membership to start from.
func (e *entrance) enter(ctx context.Context) (*membership.View, error) {
	identity, given, err := e.readIdentity()
	if err != nil {
		return nil, err
	}
	saved, err := e.dir.Membership()
	if err != nil {
		saved = new(membership.View)
	}
	fellows := registry.Addresses(saved, e.self)
	switch {
	case len(e.Join)+len(fellows) == 0 && e.self.Peer != "":
		return nil, errNoJoin
	case identity.ID == 0 && len(e.Join) == 0:
		return e.found()
	case identity.ID == 0:
		return e.awaitCluster(ctx)
	case len(fellows) == 0:
		given = e.newcomer.Others(ctx, e.caller(aboutFounding), given)
		if len(given) == 0 {
			given = e.awaitKnock(ctx)
		}
	}
	return e.reenter(ctx, identity, saved, given)
}

// readIdentity reads the disk's identity and the note, and lets other nodes ask about them. It also returns the addresses
// of --join that are not the node's own.
func (e *entrance) readIdentity() (identity datadir.Identity, given []string, err error) {
	identity, err = e.dir.Identity(e.Name, e.site())
	if err != nil {
		return identity, nil, err
	}
	if err := e.notes.read(identity); err != nil {
		return identity, nil, err
	}
	e.newcomer.SetNoted(e.notes.note.Cluster)
	given = slices.DeleteFunc(slices.Clone(e.Join), func(a string) bool { return a == e.givenPeer || a == e.self.Peer })
	for _, address := range given {
		e.newcomer.Learn(address)
	}
	e.applicant = e.self
	e.identity.Store(&identity)
	e.cluster.Store(identity.Cluster)
	e.identified.Store(true)
	return identity, given, nil
}

// reenter is enter for a node whose disk has an ID. The node keeps that, unless it has been given up.
func (e *entrance) reenter(ctx context.Context, identity datadir.Identity, saved *membership.View, given []string) (*membership.View, error) {
	fellows := registry.Addresses(saved, e.self)
	retired := e.dir.Retired()
	givenUp := retired == registry.ErrFenced.Error() || retired == errReplaced.Error()
	if givenUp && e.neverUsed() {
		return e.applyAgain(ctx, identity, slices.Concat(fellows, given))
	}
	if e.dir.Retired() == registry.ErrFenced.Error() {
		// It must not ask for a new ID, which the other lost nodes might give it.
		return nil, registry.ErrFenced
	}
	unlisted := slices.DeleteFunc(slices.Clone(given), func(a string) bool { return slices.Contains(fellows, a) })
	saved, err := e.catchUp(ctx, saved, unlisted)
	if err != nil {
		return nil, err
	}
	if saved.Fenced.Has(identity.ID) && e.neverUsed() {
		return e.applyAgain(ctx, identity, slices.Concat(registry.Addresses(saved, e.self), given))
	}

	why := cmp.Or(e.dir.Retired(), e.behind)
	switch m, listed := saved.Member(identity.ID); {
	case why != "" && listed && len(registry.Addresses(saved, e.self))+len(unlisted) == 0:
		return nil, e.advise(fmt.Errorf("%s %w: %s", e.Data, durable.ErrDamaged, why), saved)
	case why != "":
	case !listed:
		return nil, fmt.Errorf("in %s, %w; restore it, or start with --join", e.Data, datadir.ErrNoMembership)
	case m.Standing == membership.Removed:
		why = errReplaced.Error()
	case e.self.Peer == "" && len(fellows) > 0:
		return nil, fmt.Errorf("%s belongs to a cluster of several nodes; give --listen-peer", e.Data)
	default:
		e.self.ID = identity.ID
		if len(fellows) > 0 {
			err = e.newcomer.CheckNoTwin(ctx, e.caller(aboutFounding), identity.Cluster, m, m.Peer != e.self.Peer)
		}
		return saved, err
	}
	return e.rejoin(ctx, identity, why, append(registry.Addresses(saved, e.self), unlisted...))
}

// A knock is a call from a member that expects a node at this address, while this node has no ID.
// It is all that can tell of the cluster if --join names no other node that has its disk.
type knock struct {
	transport.Refusal
	at time.Time
}

func (e *entrance) knocked(r transport.Refusal) {
	if ours := e.clusterID(); ours != 0 && ours != r.Cluster {
		return
	}
	e.newcomer.Knocked(r.Peer)
	e.knock.Store(&knock{r, time.Now()})
}

// recentKnock returns the latest knock, unless the members have stopped calling.
func (e *entrance) recentKnock() *knock {
	if k := e.knock.Load(); k != nil && time.Since(k.at) < 2*knockTimeout {
		return k
	}
	return nil
}

// awaitKnock returns the address of a member that knocks, if one does soon.
func (e *entrance) awaitKnock(ctx context.Context) []string {
	for ; e.self.Peer != "" && ctx.Err() == nil; time.Sleep(host.TickInterval) {
		if k := e.knock.Load(); k != nil && k.Cluster == e.clusterID() {
			return []string{k.Peer.Peer}
		}
		if time.Since(e.began) > knockTimeout {
			break
		}
	}
	return nil
}

// catchUp asks addresses that the saved membership does not know for a newer view. A node whose membership
// has no other member would start without any peer's rollback check, so it waits until each has answered.
// That holds even of removed members' addresses: the cluster may have grown again since this disk was copied.
// It holds after a warm restart too, since a copy of the disk may have run on another machine.
func (e *entrance) catchUp(ctx context.Context, saved *membership.View, addresses []string) (*membership.View, error) {
	alone := len(registry.Addresses(saved, e.self)) == 0
	left := slices.Concat(e.origin().Left, e.origin().Leaving)
	defer e.mayStartAlone.Store(false)
	defer e.waitsAlone.Store(false)
	defer e.heldUp.Store(nil)
	for round := 0; ctx.Err() == nil; round++ {
		asked := addresses
		k := e.recentKnock()
		knocked := k != nil && k.Cluster == e.clusterID()
		if alone && knocked && !slices.Contains(asked, k.Peer.Peer) {
			asked = append(slices.Clone(asked), k.Peer.Peer)
		}
		asking, cancel := context.WithTimeout(ctx, inquiryTimeout)
		inquiry := e.caller(aboutMembership).Inquire(asking, e.cluster.Load(), asked, left...)
		cancel()
		switch {
		case inquiry.Membership != nil && inquiry.Membership.Supersedes(saved):
			return inquiry.Membership, nil
		case inquiry.Superseded:
			return nil, registry.ErrFenced
		case inquiry.Foreign != "":
			return nil, fmt.Errorf("%s belongs to cluster %s, and the node at %s to another; correct --join, "+
				"or give an empty --data", e.Data, clusterName(e.cluster.Load()), inquiry.Foreign)
		case !alone:
			return saved, nil
		}
		doubt := e.doubtAlone(ctx, saved, inquiry.Silent, asked)
		switch {
		case doubt == "":
			return saved, nil
		case e.mayStartAlone.Load():
			e.Logger.Warn("starting alone, on an operator's word that this disk is not old")
			return saved, nil
		case round == 0:
			e.Logger.Warn("waiting to hear whether this disk is old", "because", doubt, "hint", aloneAdvice)
		}
		e.heldUp.Store(new(fmt.Sprintf("its disk knows of no other member, but may be an old copy, and %s; %s", doubt, aloneAdvice)))
		e.waitsAlone.Store(true)
		addresses = e.newcomer.Others(ctx, e.caller(aboutFounding), addresses)
		time.Sleep(inquiryPause)
	}
	return nil, ctx.Err()
}

// doubtAlone returns why a disk that knows of no other member may be from before its cluster grew, or nothing.
func (e *entrance) doubtAlone(ctx context.Context, saved *membership.View, silent string, addresses []string) string {
	if e.notes.note.Cluster == e.clusterID() && e.notes.note.Shared > int64(saved.Revision) {
		return "its --state-dir says that others have joined since, so check that the right volume is mounted"
	}
	if silent != "" {
		return silent + " of --join does not answer"
	}
	if empty := e.newcomer.Unmounted(ctx, e.caller(aboutFounding), e.clusterID(), addresses); empty != "" {
		return empty + " of --join has been a member and is now empty, so check that both volumes are mounted"
	}
	return ""
}

const aloneAdvice = "if this is the cluster's only node, and its disk is not old, run `shapeshift recover --yes` on it"

// startAlone ends the wait of catchUp, if the node is in it, and then returns once the node runs. It may not serve
// until a recovery has rebuilt its groups. It may be called on a nil incarnation.
func (l *incarnation) startAlone(ctx context.Context) error {
	if l == nil || !l.entrance.waitsAlone.Load() {
		return nil
	}
	l.mayStartAlone.Store(true)
	for ; ; time.Sleep(host.TickInterval) {
		if _, err := l.running(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (e *entrance) rejoin(
	ctx context.Context, former datadir.Identity, why string, addresses []string,
) (*membership.View, error) {
	if len(addresses) == 0 || e.self.Peer == "" {
		return nil, fmt.Errorf("%s cannot be used: %s; restore it, or give --join to rebuild it from other nodes",
			e.Data, why)
	}
	e.Logger.Warn("asking for a new ID", "id", former.ID, "because", why)
	known, err := e.join(ctx, former, addresses)
	if err == nil {
		e.Logger.Info("set the old data aside", "in", e.dir.Previous())
	}
	return known, err
}

// join changes nothing on the disk until the cluster has admitted the node.
func (e *entrance) join(ctx context.Context, former datadir.Identity, addresses []string) (*membership.View, error) {
	applicant := registry.Applicant{
		Member: e.self, Cluster: former.Cluster, Former: former.ID, Answers: true, Left: e.notes.note.Left,
		User: e.User, Call: e.caller(aboutMembership), Logger: e.Logger,
		HeldUp: func(why string) { e.heldUp.Store(&why) },
	}
	e.applying.Store(true)
	defer e.applying.Store(false)
	defer e.heldUp.Store(nil)
	admission, err := applicant.Join(ctx, addresses)
	if err != nil {
		return nil, err
	}
	e.joined = true
	if e.hasOldDisk(former.Cluster, former.ID) {
		e.foundOld.Store(uint64(former.ID))
	}
	return admission.Membership, e.begin(admission, (*mvcc.Store).Flush)
}

// begin makes the files of a new ID, with an empty log and whatever fill puts in the store.
func (e *entrance) begin(admission registry.Admission, fill func(*mvcc.Store) error) error {
	e.admitted.Store(&admission)
	identity := datadir.Identity{Cluster: admission.Cluster, ID: admission.ID, Name: e.Name, Site: e.site()}
	identity.Refounded = admission.Refounded
	if former := e.identity.Load(); former != nil {
		identity.ClientPort = former.ClientPort
	}
	if e.notes.note.Cluster != 0 && e.origin().Cluster == 0 { // or a crash could leave files that the note refuses
		if err := e.notes.write(identity.Origin()); err != nil {
			return err
		}
	}
	begin := e.dir.Begin
	if e.discards {
		begin = e.dir.BeginAgain
	}
	err := begin(identity, admission.Membership, admission.Auth, func(paths datadir.Paths) error {
		log, err := wal.Open(e.dir.FS(), paths.Log, func([]byte) error { return nil })
		if err != nil {
			return err
		}
		defer log.Close()
		store, err := mvcc.Open(paths.Store, e.storeOptions())
		if err != nil {
			return err
		}
		defer store.Close()
		return fill(store)
	})
	e.loadRules()
	if err != nil {
		return diskError(e.Data, err)
	}
	e.self.ID = admission.ID
	e.behind = ""
	e.unused.Store(!e.founded.Load())
	e.identity.Store(&identity)
	e.cluster.Store(admission.Cluster)
	return nil
}
