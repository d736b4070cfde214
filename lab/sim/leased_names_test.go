package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// A leased put also writes a row of the index, which is named by its key and which no policy confines.
func TestNoTieNamesALeasedKeyInASiteThatIsBarredFromIt(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.systemOn(1, 2, 3)
	s.quorum(1, 2, 3)
	s.publish(func(next *membership.View) { next.Leases = true })
	barred := keys.Prefix(keys.User("eu/"))
	s.mustSplit(barred.Start)
	s.mustSplit(barred.End)
	s.placeGroup(barred.Start, 2, 3, 4)
	running, stopped := tasks{all: make(map[*task]bool)}, false
	defer func() {
		stopped = true
		running.stop()
	}()
	p, open := s.byID[1].process, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User("asia/1"))}
	n, outcome := taskNode{&running, p, &stopped}, errors.New("it has not ended")
	write := func() error {
		if _, _, err := ttl.Grant(n, ttl.Lease{ID: 1, TTL: 600}); err != nil {
			return err
		}
		both, err := ttl.Attaching(n, &kv.Txn{Then: []kv.Op{open, {Kind: kv.OpPut, Span: keys.Point(barred.Start + "whose"), Lease: 1}}})
		if err == nil {
			_, err = n.Do(both)
		}
		return err
	}
	running.start(func() { outcome = write() })
	s.expect(10*time.Second, func() error { return outcome })
	for range 5 { // so that the group forgets the transaction
		s.sleep(time.Second)
		s.transact(1, open)
	}
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Prefix: "eu/", Sites: []plan.Site{"B", "C", "D"}})
	})
	s.sleep(time.Second)
	p.host.HideNames(0, len(p.host.Replicas()))
	for _, r := range p.host.Replicas() {
		for _, tie := range r.State().Ties().Others {
			if strings.Contains(tie.Span.Start, "whose") || strings.Contains(tie.Span.End, "whose") {
				t.Errorf("group %d still names the barred key, in %v", r.State().ID, tie.Span)
			}
		}
	}
}
