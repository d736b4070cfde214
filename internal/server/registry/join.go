package registry

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// hedge is how long one address has before the next is tried as well.
	hedge = 500 * time.Millisecond
	// The mean pause after an address fails is a tenth of the time for which the applicant has waited, from retry to slowRetry.
	// Hundreds of applicants would otherwise keep the few nodes that they call too busy to admit any.
	retry, slowRetry = 100 * time.Millisecond, 2 * time.Second

	maxCalls     = 8
	reportEvery  = 5 * time.Second
	explainEvery = time.Minute
)

// An Applicant is a node that wants a new ID.
type Applicant struct {
	Member  membership.Member
	Cluster uint64      // the one on its disk, or zero
	Former  plan.NodeID // the ID on its disk, or zero
	Answers bool        // its node's Reception names it as an applicant meanwhile
	Left    []uint64    // clusters that it must not join
	User    string      // NAME:PASSWORD, for a cluster that has Auth and no TLS
	Call    Caller
	Logger  *slog.Logger
	// HeldUp, if set, is told why a cluster that has been reached does not admit the applicant yet.
	HeldUp func(why string)
}

type attempt struct {
	address string
	answer
	err error
}

// Join asks the nodes at the addresses in turn, until one admits the applicant, one refuses it, or
// ctx ends. If a recovery has given the new ID up before the applicant has heard of it, it asks for another.
func (p Applicant) Join(ctx context.Context, addresses []string) (Admission, error) {
	for {
		admission, err := p.apply(ctx, addresses)
		if err != nil || !admission.Membership.Fenced.Has(admission.ID) {
			return admission, err
		}
		// The grant has removed the former ID, so the cluster has already agreed to do without that disk.
		if !admission.Membership.Fenced.Has(p.Former) {
			p.Former = 0
		}
	}
}

// apply asks for one ID. All its calls carry one token, so at most one is given however many get through.
func (p Applicant) apply(ctx context.Context, addresses []string) (Admission, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q := question{Cluster: p.Cluster, Token: rand.Uint64() | 1, Member: p.Member, Former: p.Former, Answers: p.Answers, Left: p.Left, User: p.User}
	idle := append([]string(nil), addresses...) // those with no call under way, least lately tried first
	attempts := make(chan attempt, len(addresses))
	next := time.NewTimer(0)
	defer next.Stop()
	began := time.Now()
	pause := func() time.Duration { return min(max(time.Since(began)/10, retry), slowRetry) }
	waiting := joinLog{Applicant: p, reportedAt: began}
	for {
		select {
		case <-ctx.Done():
			return Admission{}, ctx.Err()
		case <-next.C:
			next.Reset(max(hedge, 2*pause()))
			if len(idle) == 0 || len(addresses)-len(idle) >= maxCalls {
				continue
			}
			address := idle[0]
			idle = idle[1:]
			go func() {
				a, err := p.Call.ask(ctx, address, q)
				attempts <- attempt{address, a, err}
			}()
		case tried := <-attempts:
			switch {
			case tried.err == nil && tried.Outcome == granted:
				if tried.NewSite {
					p.Logger.Warn("this node is the first in its site, which will now hold replicas and vote",
						"site", p.Member.Site, "sites", tried.Membership.Sites())
				}
				return tried.Admission, nil
			case tried.Outcome == refused:
				return Admission{}, Refusal(tried.Problem)
			}
			waiting.report(tried)
			idle = append(idle, tried.address)
			next.Reset(rand.N(2 * pause()))
		}
	}
}

// A joinLog tells the operator, now and then, why an applicant is still waiting.
type joinLog struct {
	Applicant
	reportedAt, explainedAt time.Time
	undeclaredAt            time.Time // when its site was first refused
}

func (l *joinLog) report(tried attempt) {
	now := time.Now()
	if tried.Outcome != needed && tried.Outcome != undeclared {
		if now.Sub(l.reportedAt) >= reportEvery {
			l.Logger.Warn("cannot join yet; still trying",
				"through", tried.address, "err", cmp.Or(tried.err, errors.New(tried.Problem)))
			l.reportedAt = now
		}
		return
	}
	l.reportedAt = now
	if l.HeldUp != nil {
		l.HeldUp(tried.Problem)
	}
	switch {
	case now.Sub(l.explainedAt) < explainEvery:
	case tried.Outcome == needed:
		l.Logger.Warn("waiting to take over this node's name, since its old disk may be needed",
			"because", tried.Problem,
			"hint", "if that disk still exists, restart with it; if a majority is gone for good, see `shapeshift recover`")
		l.explainedAt = now
	case l.undeclaredAt.IsZero():
		l.undeclaredAt = now
	case now.Sub(l.undeclaredAt) >= time.Second: // a new cluster records its sites just after it first serves
		l.Logger.Warn("waiting to join: " + tried.Problem)
		l.explainedAt = now
	}
}

// Addresses returns the peer addresses of a node's fellow members: its own site's first, and
// otherwise shuffled, so that many nodes do not all call one.
func Addresses(r *membership.View, self membership.Member) []string {
	var near, far []string
	for _, i := range rand.Perm(len(r.Members)) {
		switch m := r.Members[i]; {
		case m.Standing == membership.Removed || m.Name == self.Name || m.Peer == "":
		case m.Site == self.Site:
			near = append(near, m.Peer)
		default:
			far = append(far, m.Peer)
		}
	}
	return append(near, far...)
}
