// Package node assembles one node: its files, its sockets, and the loop that runs its host.
//
// A process has one data directory and one admin server, and one incarnation after another. An incarnation
// is the time that it spends under one ID. It ends when the node is stopped, when its storage fails, or when
// its ID is retired because its disk turned out to be old; the next incarnation then joins under a new ID.
// It also ends when a recovery gives the node a new cluster ID.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/clustertime"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// stopTimeout bounds a whole shutdown, which a stuck disk would otherwise hold up for ever.
const stopTimeout = 12 * time.Second

// ExitBrokenInvariant is the exit status of a node that has found a bug in itself: EX_SOFTWARE of sysexits.h.
const ExitBrokenInvariant = 70

var (
	errStarting = errors.New("the node is starting")
	errNoDisk   = errors.New("the node has an empty disk, and is waiting to join a cluster; " + registry.FoundingAdvice)
)

// A process is what outlasts the incarnations.
type process struct {
	Config
	givenPeer   string // ListenPeer, before its port was picked
	dir         *datadir.Dir
	credentials *certs.Credentials // nil without TLS
	handshakes  handshakeLog
	metrics     *metrics
	incarnation atomic.Pointer[incarnation] // nil between incarnations
	adminGuard  atomic.Pointer[auth.Guard]  // that of the last loop, or else of the rules on the disk
	overdue     chan error                  // the failure that ends the last one, if it has not in stopTimeout

	// behind is why the present ID's files are taken for an old disk, if they have less than their witnesses say. It
	// is not saved: should the cluster be unable to do without them, they can still be mended.
	behind string
	// unused is set from when a node is granted an ID, until it is sent a packet or a notice. Its files hold
	// nothing meanwhile, so if that ID is given up it may apply again as an empty node would.
	unused atomic.Bool
	// mayStartAlone is an operator's word, by `recover --yes`, that the disk is not old. It is good for one start.
	mayStartAlone atomic.Bool
}

// Run runs a node until ctx ends, and then stops it gracefully. An error is one line for the operator.
// If an invariant breaks, it exits the process with ExitBrokenInvariant.
func Run(ctx context.Context, config Config) error {
	config.Join = slices.DeleteFunc(slices.Clone(config.Join), func(a string) bool { return a == "" })
	if len(config.Join) > 0 {
		config.ListenPeer = cmp.Or(config.ListenPeer, DefaultPeer)
	}
	if err := config.check(); err != nil {
		return err
	}
	p := &process{Config: config, givenPeer: config.ListenPeer, overdue: make(chan error, 1)}
	p.metrics = newMetrics(p.incarnation.Load)
	if p.Log != nil {
		p.metrics.countDropped(p.Log)
	}
	ended := make(chan error, 1)
	go func() { ended <- p.run(ctx) }()
	select {
	case err := <-ended:
		return err
	case err := <-p.overdue:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopTimeout):
		return fmt.Errorf("gave up a graceful stop after %v; check the disk of %s", stopTimeout, p.Data)
	}
}

func (p *process) run(ctx context.Context) (err error) {
	if p.dir, err = datadir.Open(p.Data); err != nil {
		return err
	}
	defer p.dir.Close()
	ctx, unwatch := p.watchDir(ctx)
	defer func() { err = cmp.Or(unwatch(), err) }()
	if err := p.identify(); err != nil {
		return err
	}
	if damaged, err := p.dir.MendAuth(); err != nil {
		p.Logger.Warn("cannot save the users and roles; check the disk", "err", err)
	} else if damaged {
		p.Logger.Warn("a saved copy of the users and roles was damaged or missing, and has been written again")
	}
	if p.credentials != nil {
		go p.reloadCertificates(ctx)
	}
	invariant.SetHandler(p.exitOnViolation)
	if p.ListenAdmin != "" {
		server, err := p.serveAdmin(ctx)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	for incarnations := 0; ; incarnations++ {
		switch err := p.live(ctx); {
		case ctx.Err() != nil && (err == nil || errors.Is(err, ctx.Err()) || errors.Is(err, errRetired)):
			p.Logger.Info("stopped")
			return nil
		case incarnations > 0 && (errors.Is(err, registry.ErrRemoved) || errors.Is(err, registry.ErrFenced)):
			// Not a failure: a supervisor should not start it again.
			p.Logger.Warn("stopped: " + err.Error())
			return nil
		case !errors.Is(err, errRetired):
			return err
		}
	}
}

// watchDir stops the node, whatever it is doing or waiting for, once its data directory is no longer at its path. It
// does so by ending the context that it returns. unwatch returns the reason, which is the cause of any other failure.
func (p *process) watchDir(ctx context.Context) (_ context.Context, unwatch func() error) {
	ctx, stop := context.WithCancelCause(ctx)
	found := make(chan error, 1)
	go func() {
		ticker := time.NewTicker(taskInterval)
		defer ticker.Stop()
		var err error
		for err == nil && ctx.Err() == nil {
			select {
			case <-ticker.C:
				err = p.dir.Check()
			case <-ctx.Done():
			}
		}
		if running, _ := p.incarnation.Load().running(); err != nil && running != nil {
			running.Halt(err) // a graceful stop would go on acknowledging writes
		}
		stop(err)
		found <- err
	}()
	return ctx, func() error {
		stop(nil)
		return cmp.Or(<-found, p.dir.Check())
	}
}

// exitOnViolation ends the process without a graceful stop, which would send and save more of a state that cannot be
// trusted. To the cluster, and to the next start, it is a crash like any other.
func (p *process) exitOnViolation(v invariant.Violation) {
	p.Logger.Error("stopped: "+v.Error()+"; please report this as a bug", "version", Version(),
		"stack", string(debug.Stack()))
	if p.Log != nil {
		p.Log.Flush()
	}
	os.Exit(ExitBrokenInvariant)
}

// identify determines the node's name and site, and loads the certificate of that name.
func (p *process) identify() error {
	identity, err := p.dir.Identity(p.Name, p.site())
	if err != nil {
		return err
	}
	p.Name = cmp.Or(p.Name, identity.Name, hostname())
	p.Site = cmp.Or(p.Site, string(identity.Site), DefaultSite)
	p.Logger = p.Logger.With("node", p.Name)
	if p.Certs == "" {
		return nil
	}
	p.credentials, err = certs.LoadNode(certs.In(p.Certs, p.Name), p.wallOffset)
	if err != nil {
		return err
	}
	p.credentials.HasTime = p.hasTime
	const late = "this node's certificate has expired by its wall clock: check this machine's clock, or renew the certificate"
	switch {
	case p.credentials.Late() && p.ListenPeer == "": // no other node could correct it
		return errors.New(late)
	case p.credentials.Late():
		p.Logger.Warn(late)
	case p.credentials.Early():
		p.Logger.Warn("the wall clock is before the start of this node's certificate; check its time service")
	}
	return nil
}

// wallOffset returns how far the wall clock is ahead of the other nodes', if they have outvoted it.
func (p *process) wallOffset() time.Duration { return p.clocks().Offset }

// hasTime reports whether the node has compared its wall clock with the other members', or is the only one.
func (p *process) hasTime() bool {
	running, _ := p.incarnation.Load().running()
	return running != nil && (p.clocks().Epsilon > 0 || len(registry.Present(running.Membership())) == 1)
}

func (p *process) clocks() clustertime.Status {
	if running, _ := p.incarnation.Load().running(); running != nil {
		return running.Status().Time
	}
	return clustertime.Status{}
}

// alive returns an error while the node's loop is stuck. A node that has no loop yet, or is stopping, is alive.
func (p *process) alive() error {
	if running, err := p.incarnation.Load().running(); err == nil {
		return running.Stalled()
	}
	return nil
}
