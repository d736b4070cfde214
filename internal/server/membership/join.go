package membership

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/roster"
)

const (
	// hedge is how long one address has before the next is tried as well.
	hedge = 500 * time.Millisecond
	// retry is the mean pause after an address fails.
	retry        = 100 * time.Millisecond
	maxCalls     = 8
	reportEvery  = 5 * time.Second
	explainEvery = time.Minute
)

// An Applicant is a node that wants a new ID.
type Applicant struct {
	Member  roster.Member
	Cluster uint64      // the one on its disk, or zero
	Former  plan.NodeID // the ID on its disk, or zero
	Call    Caller
	Logger  *slog.Logger
}

type attempt struct {
	address string
	answer
	err error
}

// Join asks the nodes at the addresses in turn, until one admits the applicant, one refuses it, or
// ctx ends. All its calls carry one token, so at most one ID is given however many get through.
func (p Applicant) Join(ctx context.Context, addresses []string) (Admission, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q := question{Cluster: p.Cluster, Token: rand.Uint64() | 1, Member: p.Member, Former: p.Former}
	idle := append([]string(nil), addresses...) // those with no call under way, least lately tried first
	attempts := make(chan attempt, len(addresses))
	next := time.NewTimer(0)
	defer next.Stop()
	var explained time.Time
	for reported := time.Now(); ; {
		select {
		case <-ctx.Done():
			return Admission{}, ctx.Err()
		case <-next.C:
			next.Reset(hedge)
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
			case tried.err == nil && tried.Verdict == granted:
				return tried.Admission, nil
			case tried.Verdict == refused:
				return Admission{}, Refusal(tried.Problem)
			case tried.Verdict == needed:
				if time.Since(explained) >= explainEvery {
					p.Logger.Warn("waiting to take over this node's name, since its old disk may be needed",
						"because", tried.Problem,
						"hint", "if that disk still exists, restart with it; if a majority is gone for good, see `shapeshift recover`")
					explained = time.Now()
				}
				reported = time.Now()
			case tried.err == nil:
				tried.err = errors.New(tried.Problem)
			}
			if time.Since(reported) >= reportEvery {
				p.Logger.Warn("cannot join yet; still trying", "through", tried.address, "err", tried.err)
				reported = time.Now()
			}
			idle = append(idle, tried.address)
			next.Reset(rand.N(2 * retry))
		}
	}
}

// Addresses returns the peer addresses of a node's fellow members: its own site's first, and
// otherwise shuffled, so that many nodes do not all call one.
func Addresses(r *roster.Roster, self roster.Member) []string {
	var near, far []string
	for _, i := range rand.Perm(len(r.Members)) {
		switch m := r.Members[i]; {
		case m.Standing == roster.Removed || m.Name == self.Name || m.Peer == "":
		case m.Site == self.Site:
			near = append(near, m.Peer)
		default:
			far = append(far, m.Peer)
		}
	}
	return append(near, far...)
}
