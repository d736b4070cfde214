package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

var errRevoked = errors.New("the right has been revoked")

// A briefWarrant ends before a request can reach another site.
type briefWarrant struct {
	until   kv.Revision
	renewed bool
}

func (*briefWarrant) Err() error { return nil }

func (w *briefWarrant) Until(now kv.Revision) (kv.Revision, error) {
	switch {
	case w.until == 0:
		w.until = now + clock.Revisions(time.Millisecond)
	case now < w.until:
	case w.renewed:
		w.until = now + clock.Revisions(time.Second)
	default:
		return 0, errRevoked
	}
	return w.until, nil
}

func TestAWriteThatIsHeldUpPastItsWarrantIsAppliedOnlyIfThatIsRenewed(t *testing.T) {
	t.Parallel()
	for _, groups := range []int{1, 2} {
		for _, want := range []error{errRevoked, nil} {
			s, txn := newScript(t, 1, 1, 1), new(kv.Txn)
			s.cutAt(1)
			for key := range groups {
				s.own(key, 1, 2, 3)
				txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(keyName(key) + "/warranted")})
			}
			var err error
			p, waiting := s.byID[3].process, errors.New("there is no answer")
			p.input(func() {
				p.host.Submit(&briefWarrant{renewed: want == nil}, txn.Copy(), func(_ kv.Result, e error) { waiting, err = nil, e })
			})
			s.expect(bound, func() error { return waiting })
			for _, put := range txn.Then {
				if applied := len(s.do(1, kv.Op{Span: put.Span}).Records) > 0; err != want || applied != (want == nil) {
					t.Errorf("in %d groups it gave %v, want %v; it was applied: %v", groups, err, want, applied)
				}
			}
		}
	}
}

func TestACompactionThatIsHeldUpPastItsWarrantIsAppliedOnlyIfThatIsRenewed(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.own(0, 1, 2, 3)
	p, revision := s.byID[3].process, s.overwrite(0)
	for _, renewed := range []bool{false, true} { // the second would fail if the first had been applied
		var err error
		waiting := errors.New("there is no answer")
		p.input(func() {
			p.host.CompactFor(&briefWarrant{renewed: renewed}, revision, func(_ kv.Revision, e error) { waiting, err = nil, e })
		})
		if s.expect(10*bound, func() error { return waiting }); renewed != (err == nil) {
			t.Errorf("renewed: %v; it gave %v", renewed, err)
		}
	}
}
