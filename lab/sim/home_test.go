package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These are scripts about transactions over so many groups that only their home lists their keys.

const settled = 200 // accounts, each in a group of its own

// account returns a key in one of the groups that widen has made.
func account(i int) keys.Span { return keys.Point(fmt.Sprint(keyName(0), 10000+i, "/account")) }

// settlementOf returns a transaction that writes so many accounts, with a guard on each that holds.
func settlementOf(n int) *kv.Txn {
	txn := new(kv.Txn)
	for i := range n {
		txn.If = append(txn.If, kv.Compare{Span: account(i), Target: kv.TargetModified, Relation: kv.NotEqual, Number: 1})
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: account(i), Value: make([]byte, 100)})
	}
	return txn
}

// startTxn returns a function that gives the transaction's error, once it has ended.
func (s *script) startTxn(through plan.NodeID, txn *kv.Txn, check func(kv.Result)) func() error {
	outcome := errors.New("there is no answer")
	s.byID[through].process.request(txn, func(result kv.Result, err error) {
		if outcome = err; err == nil {
			check(result)
		}
	})
	return func() error { return outcome }
}

func (s *script) settleAccounts(through plan.NodeID, n int, limit time.Duration) {
	s.t.Helper()
	s.expect(limit, s.startTxn(through, settlementOf(n), func(result kv.Result) {
		if !result.Succeeded {
			s.t.Error("a guard has failed")
		}
	}))
}

func requestsFor(match func(body any) bool) class {
	return func(m wire.Message) bool {
		request, ok := m.(*wire.Request)
		return ok && match(request.Body)
	}
}

func TestATransactionsBytesAreInProportionToItsKeys(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.widen(settled)
	s.settleAccounts(2, settled, bound)
	bytes := 0
	s.drop(requestsFor(func(body any) bool {
		if propose, ok := body.(*wire.Propose); ok {
			bytes += len(codec.Marshal(propose))
		}
		return false
	}))
	perKey := func(n int) int {
		s.sleep(time.Second)
		bytes = 0
		s.settleAccounts(2, n, bound)
		s.sleep(time.Second)
		return bytes / n
	}
	few, many := perKey(4), perKey(settled)
	if t.Logf("a key takes %d bytes among 4, and %d among %d", few, many, settled); few < 100 || many < 100 || many > few*11/10 {
		t.Fail()
	}
}

func TestATransactionThatWouldRepeatTooMuchInEachGroupIsRefused(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.widen(settled)
	all := keys.Span{Start: account(0).Start, End: keyName(1)}
	deep := kv.Op{Kind: kv.OpDelete, Span: all}
	for range 120 {
		deep = kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{Then: []kv.Op{deep}}}
	}
	all.Start += strings.Repeat("x", 1<<20)
	for name, ops := range map[string][]kv.Op{"a long home": {{Kind: kv.OpDelete, Span: all}}, "deep ranges": slices.Repeat([]kv.Op{deep}, 50)} {
		ended := s.startTxn(1, &kv.Txn{Then: ops}, func(kv.Result) {})
		if s.sleep(time.Second); !errors.Is(ended(), kv.ErrTooWide) {
			t.Errorf("%s: got %v", name, ended())
		}
	}
}

func TestTheReadsThatMeetAWideTransactionsLocksDoNotWaitForThem(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.widen(settled)
	s.drop(requestsFor(proposes[*group.Resolve]))
	s.settleAccounts(2, settled, bound)
	var reads []func() error
	for i := range settled {
		reads = append(reads, s.startTxn(3, &kv.Txn{Then: []kv.Op{{Span: account(i)}}}, func(result kv.Result) {
			if result.Ops[0].Count != 1 {
				t.Errorf("account %d lacks the settlement", i)
			}
		}))
	}
	s.sleep(400 * time.Millisecond)
	for i, ended := range reads {
		if err := ended(); err != nil {
			t.Fatalf("account %d: %v", i, err)
		}
	}
	if len(s.leaders()[fmt.Sprint(keyName(0), 10007)].State().Locks()) == 0 {
		t.Error("the reads met no lock")
	}
}

func (s *script) locksHeld(want int) func() error {
	return func() error {
		found := 0
		for _, r := range s.leaders() {
			found += len(r.State().Locks())
		}
		if found != want {
			return fmt.Errorf("there are %d locks, and not %d", found, want)
		}
		return nil
	}
}

func TestACommitIsReadWholeWhileItsHomeSplitsAndMerges(t *testing.T) {
	t.Parallel()
	const accounts = 16
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.widen(accounts)
	var home string
	mend := s.drop(requestsFor(func(body any) bool {
		if proposes[*group.Prepare](body) {
			if named := body.(*wire.Propose).Request.(*group.Prepare).Home; named != nil {
				home = named.Key
			}
		}
		return proposes[*group.Resolve](body)
	}))
	s.settleAccounts(2, accounts, bound)
	s.crash(s.byID[2])
	s.after(2*time.Second, mend)
	var lastRead func() error
	for i := range 40 {
		if p := s.byID[1].process; i%8 == 0 {
			p.split(home, func(error) {})
		} else if i%8 == 4 {
			p.merge(home, func(error) {})
			p.merge(account(i%accounts).Start, func(error) {})
		}
		all := keys.Span{Start: account(0).Start, End: account(accounts).Start}
		lastRead = s.startTxn(3, &kv.Txn{Then: []kv.Op{{Span: all}}}, func(result kv.Result) {
			if result.Ops[0].Count != accounts {
				t.Errorf("read %d has %d accounts", i, result.Ops[0].Count)
			}
		})
		s.sleep(90 * time.Millisecond)
	}
	s.expect(bound, s.locksHeld(0))
	s.expect(bound, lastRead)
}

// Nobody has the list, so each leader must find out for itself.
func TestTheLocksOfADeadCoordinatorGoInTimeThoughItsHomeNeverPrepared(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.widen(settled)
	mend := s.drop(requestsFor(func(body any) bool {
		return proposes[*group.Prepare](body) && body.(*wire.Propose).Request.(*group.Prepare).Home == nil
	}))
	s.startTxn(2, settlementOf(settled), func(kv.Result) { t.Error("it has committed") })
	s.expect(time.Second, s.locksHeld(settled-1))
	s.crash(s.byID[2])
	s.expect(bound, s.locksHeld(0))
	mend()
	s.settleAccounts(3, settled, bound)
}

// A transaction writes keys 0, 1 and 2, in three groups. No survivor has heard of it in the last two, so only key 0's group has
// a trace of it: a lock, a record of the commit, or a tie. Each key is its home in turn.
func TestARecoveryThatHasLostATransactionsListServesItNowhereInPart(t *testing.T) {
	t.Parallel()
	for _, trace := range []string{"lock", "record", "tie"} {
		for turn := range 3 {
			t.Run(fmt.Sprint(trace, turn), func(t *testing.T) {
				s := newScript(t, 1, 1, 1, 1, 1)
				s.tuning.knobs.MaxListings = 0
				s.cutAt(1)
				s.cutAt(2)
				s.place(0, 4, 3, 5)
				s.place(1, 1, 2, 3)
				s.place(2, 1, 2, 3)
				healthy := s.leaders()[keys.Users.Start]
				mend := s.drop(func(m wire.Message) bool {
					about, ok := m.(wire.ToGroup)
					return ok && about.GroupID() != healthy.State().ID && about.GroupID() != plan.SystemGroup
				}, 3)
				release := s.drop(requestsFor(func(body any) bool { return trace == "lock" && proposes[*group.Resolve](body) }))
				for range turn {
					s.put(1, 3, bound)
				}
				transfer := s.startPuts(1, 0, 1, 2)
				s.expect(bound, s.clients.idle)
				if s.sleep(300 * time.Millisecond); trace == "tie" {
					s.transact(1, kv.Op{Kind: kv.OpPut, Span: account(0)})
					s.expect(bound, func() error { return remembers(healthy) })
				}
				s.destroy(1, 2)
				mend()
				release()

				s.runRecovery(nil)
				s.expectInDoubt(4, 1)
				s.expectInDoubt(4, 2)
				if trace == "lock" {
					s.expectInDoubt(4, 0)
				} else if err := s.shows(4, 0, transfer.result.Revision); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
