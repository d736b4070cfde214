package auth

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

func (r rig) token(user string) Caller {
	token, err := r.Login(r.t.Context(), Caller{}, user, "right")
	if err != nil {
		r.t.Fatal(err)
	}
	return Caller{Token: token}
}

func (r rig) expectOf(what string, caller Caller, want error) {
	r.t.Helper()
	if err := r.Check(r.t.Context(), caller, AsNamed); err != want {
		r.t.Errorf("%s gave %v, want %v", what, err, want)
	}
}

func TestATokenThatIsIdleExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(loneNode)
		issuer, other := start(t, n, nil).protect(), start(t, n, nil)
		idle, busy, watching := issuer.token("ann"), issuer.token("ann"), issuer.token("ann")
		stream, end := context.WithCancel(t.Context())
		issuer.Keep(stream, watching)
		for range 3 {
			time.Sleep(tokenLife - time.Second)
			issuer.expectOf("the token in use", busy, nil)
		}
		time.Sleep(2 * listEvery)
		other.expectOf("the token in use, at another node", busy, nil)
		start(t, n, nil).expectOf("the token of a quiet stream, after a restart", watching, nil)
		issuer.expectOf("the idle token", idle, ErrBadToken)
		other.expectOf("the idle token, at another node", idle, ErrBadToken)
		start(t, n, nil).expectOf("the idle token, after a restart", idle, ErrBadToken)
		issuer.expectOf("the token of a quiet stream", watching, nil)
		end()
		time.Sleep(tokenLife + 2*time.Second)
		issuer.expectOf("the token of a stream that has ended", watching, ErrBadToken)
	})
}

// A secondNode has an ID of its own, so that its list of tokens does not replace the first's.
type secondNode struct{ *loneNode }

func (secondNode) Self() plan.NodeID { return 2 }

func TestALeapOfTheClusterTimeDoesNotAgeAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(loneNode)
		issuer := start(t, n, nil).protect()
		other := issuer.beside(secondNode{n})
		expired := issuer.token("ann")
		time.Sleep(tokenLife)
		first, second, unused := issuer.token("ann"), issuer.token("ann"), issuer.token("ann")
		time.Sleep(2 * time.Second)
		n.leapt.Store(int64(time.Hour))
		if err := other.Refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
		other.expectOf("a new token, at another node", first, nil)
		other.expectOf("an expired token", expired, ErrBadToken)
		time.Sleep(2 * time.Second)
		start(t, n, nil).expectOf("a new token, after a restart", second, nil)
		time.Sleep(tokenLife + 2*time.Second)
		other.expectOf("a token that has been idle since", unused, ErrBadToken)
	})
}

func TestATokenCannotBeAltered(t *testing.T) {
	g := start(t, new(loneNode), nil).protect()
	token, root := g.token("ann").Token, g.lease.Load().byName[Root]
	g.expectOf("ann's token with root's name", Caller{Token: root.tokenPrefix() + token[len("YW5u"):]}, ErrBadToken)
	for i := range token {
		altered := []byte(token)
		altered[i] ^= 1
		g.expectOf("an altered token", Caller{Token: string(altered)}, ErrBadToken)
	}
	g.change(SetPassword("ann", root.Hash)).expectOf("the token of an old password", Caller{Token: token}, ErrBadToken)
}

func TestAFloodOfLoginsIsBoundedAndEndsNoOtherUsersToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := start(t, new(loneNode), nil).protect()
		root, known := g.token(Root), 0
		time.Sleep(tokenLife - time.Second)
		g.expectOf("root's token", root, nil)
		time.Sleep(time.Minute)
		for range maxTokens + 1 {
			g.tokens.issue(g.lease.Load().byName["ann"])
		}
		g.expectOf("after the flood, root's token", root, nil)
		for range g.tokens.known.Range {
			known++
		}
		if known > maxTokens {
			t.Errorf("the node remembers %d tokens", known)
		}
	})
}

func TestALeapOfTheClusterTimeDoesNotProlongAnIdleToken(t *testing.T) {
	for _, by := range []time.Duration{time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			n := new(loneNode)
			issuer, other := start(t, n, nil).protect(), start(t, n, nil)
			idle, used := issuer.token("ann"), issuer.token("ann")
			time.Sleep(tokenLife - 20*time.Second)
			n.leapt.Store(int64(by))
			time.Sleep(10 * time.Second)
			restarted := start(t, n, nil)
			restarted.expectOf("a token with 10 s left", used, nil)
			time.Sleep(15 * time.Second)
			for _, g := range []rig{issuer, other, restarted} {
				g.expectOf("the idle token", idle, ErrBadToken)
			}
		})
	}
}

// A pausingNode can be paused once, just as it gets an answer.
type pausingNode struct {
	loneNode
	pause atomic.Int64
}

func (n *pausingNode) AskVoters(ctx context.Context, q liveness.RulesQuestion) (liveness.RulesAnswer, error) {
	defer time.Sleep(time.Duration(n.pause.Swap(0)))
	return n.loneNode.AskVoters(ctx, q)
}

func TestAPauseIsNotTakenForALeap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(pausingNode)
		issuer := start(t, &n.loneNode, nil).protect()
		paused, idle := issuer.beside(n), issuer.token("ann")
		time.Sleep(time.Second)
		n.pause.Store(int64(time.Minute))
		time.Sleep(tokenLife + 5*time.Second)
		paused.expectOf("the idle token", idle, ErrBadToken)
	})
}
