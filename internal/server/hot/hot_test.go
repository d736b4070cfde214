package hot

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

func put(key string) kv.Op {
	return kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(key)), Value: []byte("value")}
}

func begin(s *Sampler, table policy.Table, sites ...plan.Site) *tally {
	t := &tally{policies: func() policy.Table { return table }, sites: sites, keys: rows{}, users: rows{}, tags: rows{}}
	s.start(t)
	return t
}

func TestAFloodIsCountedInLittleMemory(t *testing.T) {
	var s Sampler
	tally := begin(&s, nil)
	for i := range 1_000_000 {
		s.Note(func() Request {
			if i%4 == 0 {
				return Request{Tag: "hot", Txn: &kv.Txn{Then: []kv.Op{put("hot")}, Else: []kv.Op{put("hot")}}}
			}
			return Request{Txn: &kv.Txn{Then: []kv.Op{put(strconv.Itoa(i))}}}
		})
	}
	if top := tally.keys.top(1, 1)[0]; top.Name != "hot" || math.Abs(top.Requests-250_000) > 50_000 || len(tally.keys) > 20_000 {
		t.Errorf("the first of %d is %+v", len(tally.keys), top)
	}
	if s.stop(tally); s.On() {
		t.Error("it goes on sampling")
	}
}

func TestOnlyNamesThatEverySiteMayHoldAreNoted(t *testing.T) {
	var s Sampler
	table := policy.Table{}.With(policy.Policy{Prefix: "eu/", Sites: []plan.Site{"genoa", "rotterdam"}})
	allowed, barred := begin(&s, table, "genoa", "rotterdam"), begin(&s, table, "genoa", "newark")
	long := strings.Repeat("k", 1000)
	s.Note(func() Request {
		scan := &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: keys.Prefix(keys.User("eu/b"))}}}
		return Request{Txn: &kv.Txn{
			If: []kv.Compare{{Span: put("eu/a").Span}}, Then: []kv.Op{{Kind: kv.OpTxn, Txn: scan}}, Else: []kv.Op{put(long)},
		}}
	})
	for tally, want := range map[*tally][]Subject{
		allowed: {{"eu/a", Exact}, {"eu/b", From}, {long[:longestKey], From}},
		barred:  {{"eu/", Confined}, {long[:longestKey], From}},
	} {
		for _, subject := range want {
			if tally.keys[subject].Requests != 1 || len(tally.keys) != len(want) {
				t.Errorf("for %v: %v", tally.sites, tally.keys)
			}
		}
	}
}

func TestOnlyAFewSamplesAreTakenAtOnce(t *testing.T) {
	var s Sampler
	for range mostTallies {
		begin(&s, nil)
	}
	if _, err := s.Sample(context.Background(), time.Hour, nil); !errors.Is(err, ErrBusy) {
		t.Error(err)
	}
}
