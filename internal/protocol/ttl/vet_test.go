package ttl

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

var errForbidden = errors.New("the key is not allowed")

func (s *testStore) vet(allowed keys.Set) (Clearance, error) {
	return Vet(s, []int64{1}, allowed, func(span keys.Span) bool { return !allowed.Covers(span) }, func(key string) error {
		if allowed.Contains(key) {
			return nil
		}
		return errForbidden
	})
}

// attachHashed attaches a key to lease 1 as earlier releases did.
func (s *testStore) attachHashed(name string) {
	span := keys.Point(keys.User(name))
	s.must(doAll(s, []kv.Op{{Kind: kv.OpPut, Span: span, Lease: 1}, put(keys.Point(indexOf(1).Start+"0123456789abcdef"), codec.Marshal(&span))}))
}

func TestARevocationDeletesNoKeyThatWasNotVetted(t *testing.T) {
	for name, attach := range map[string]func(*testStore){
		"a new key":             func(s *testStore) { s.attach(1, "new") },
		"a key attached again":  func(s *testStore) { s.attach(1, "detached") },
		"a confined key":        func(s *testStore) { s.attach(1, "eu/a") },
		"by an earlier release": func(s *testStore) { s.attachHashed("old") },
	} {
		for _, own := range []int{0, 2 * fewRows} {
			s, allowed := newStore(t), keys.Set{keys.Prefix(keys.User("mine/"))}
			s.view.Policies = policy.Table{{Prefix: "eu/", Sites: []plan.Site{"a"}}}
			s.grant(Lease{1, 10}, append(numbered("mine/", own), "detached")...)
			s.must(doAll(s, []kv.Op{remove(keys.Point(keys.User("detached")))}))
			cleared, err := s.vet(allowed)
			s.must(err)
			attach(s)
			_, err = cleared.Revoke(s, 1)
			if _, again := s.vet(allowed); err != ErrUncleared || again != errForbidden {
				t.Errorf("%s, beside %d: the revocation gave %v, and the next check %v", name, own, err, again)
			}
		}
	}
}

func TestOnlyAKeyThatIsNotAllowedEndsAClearance(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		stem := strings.Repeat("k", []int{1, maxNameBytes - 3}[dice.IntN(2)])
		name := func() string {
			name := stem
			for range dice.IntN(5) {
				name += []string{"\x00", "a", "\xff"}[dice.IntN(3)]
			}
			return name
		}
		s, a, b, key := newStore(t), keys.User(name()), keys.User(name()), name()
		allowed := keys.Set{{Start: min(a, b), End: max(a, b) + "\x00"}}
		s.grant(Lease{1, 10})
		cleared, err := s.vet(allowed)
		s.must(err)
		s.attach(1, key)
		_, err = cleared.Revoke(s, 1)
		if may := allowed.Contains(keys.User(key)); err == nil && !may || err != nil && may && len(stem) == 1 {
			t.Fatalf("with %q allowed and %q attached, the revocation gave %v", allowed, key, err)
		}
	}
}

func TestVettingReadsFewRowsOfAllowedKeys(t *testing.T) {
	s, rows := newStore(t), 0
	s.grant(Lease{1, 10}, numbered("mine/", 200)...)
	s.refuse = func(txn *kv.Txn) error {
		result, err := s.data.Do(t.Context(), txn)
		for _, op := range result.Ops {
			rows += len(op.Records)
		}
		return err
	}
	if _, err := s.vet(keys.Set{keys.Prefix(keys.User("mine/"))}); err != nil || rows > fewRows {
		t.Errorf("it read %d rows (%v)", rows, err)
	}
}

func TestVettingMeetsNoLockOfAnAllowedKey(t *testing.T) {
	s := newStore(t)
	s.grant(Lease{1, 10}, numbered("mine/", 20)...)
	put, err := Attaching(s, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User("mine/a")), Lease: 1}, Receipt{Lease: 1}.Issue()}})
	s.must(err)
	s.refuse = func(txn *kv.Txn) error {
		if txn.Footprint().All.Overlaps(put.Footprint().Writes) {
			return kv.ErrLocked
		}
		return nil
	}
	_, err = s.vet(keys.Set{keys.Prefix(keys.User("mine/"))})
	s.must(err)
}

func TestVettingScansOnceForManyLeasesAndPassesOverAllowedKeys(t *testing.T) {
	const leases, others = 100, 700 // which take two pages
	s, allowed := newStore(t), keys.Set{keys.Prefix(keys.User("eu/mine/"))}
	s.view.Policies = policy.Table{{Prefix: "eu/", Sites: []plan.Site{"a"}}}
	var ids []int64
	for i, key := range numbered("eu/mine/", leases) {
		ids = append(ids, int64(i+1))
		s.grant(Lease{ids[i], 10}, key)
	}
	s.grant(Lease{leases + 1, 10}, numbered("eu/other/", others)...)
	s.attach(2, "eu/a")
	s.attach(leases, "eu/z")
	scans, rows := 0, 0
	s.refuse = func(txn *kv.Txn) error {
		if !txn.Then[0].Query.Leased {
			return nil
		}
		result, err := s.data.Do(t.Context(), txn)
		for _, op := range result.Ops {
			rows += len(op.Records)
		}
		scans++
		return err
	}
	var visited []string
	_, err := Vet(s, ids, allowed, func(span keys.Span) bool { return !allowed.Covers(span) }, func(key string) error {
		visited = append(visited, keys.Bare(key))
		return nil
	})
	if s.must(err); scans > 2 || rows > others+2 {
		t.Fatalf("%d scans read %d keys", scans, rows)
	}
	if got := strings.Join(visited, " "); got != "eu/a eu/z" {
		t.Errorf("it visited %s", got)
	}
}
