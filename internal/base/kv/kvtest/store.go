package kvtest

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Cut divides the users' keys at about half of the bounds, which must be in order.
func Cut(rng *rand.Rand, bounds []string) []keys.Span {
	spans := []keys.Span{keys.Users}
	for _, bound := range bounds {
		if rng.IntN(2) == 0 {
			spans[len(spans)-1].End = bound
			spans = append(spans, keys.Span{Start: bound, End: keys.Users.End})
		}
	}
	return spans
}

// Run takes t through every step, as groups with those spans would, with rev as its revision.
// All that would cross the network goes through the codec.
func Run(w kv.Writer, t *kv.Txn, groups []keys.Span, rev kv.Revision) (kv.Result, kv.Decision, error) {
	var verdicts kv.Verdicts
	clips, cutter := make([]*kv.Txn, len(groups)), t.Cutter()
	for i, span := range groups {
		clips[i] = Send(cutter.Part(span))
		v, err := kv.Check(w, clips[i], rev-1)
		if err != nil {
			return kv.Result{}, kv.Decision{}, err
		}
		verdicts = verdicts.Combine(*Send(&v))
	}
	d := kv.Decide(t, verdicts)
	var parts []kv.Answers
	for i, clip := range clips {
		if !t.DraftOnly {
			if err := kv.Apply(w, clip, verdicts, rev); err != nil {
				return kv.Result{}, d, err
			}
		}
		if !d.NeedsAnswers {
			continue
		}
		part, err := evaluate(w, clip, verdicts, !t.DraftOnly && len(t.Footprint().Writes) == 0, rev)
		if err != nil {
			return kv.Result{}, d, err
		}
		parts = append(parts, *Send(&part))
		cutter.Place(groups[i], parts[i])
	}
	if d.Failure != 0 {
		return kv.Result{}, d, d.Failure.Err()
	}
	result := kv.Assemble(t, verdicts, parts, rev)
	var trimmed []kv.Answers
	for i := range parts { // as if the last had come first
		trimmed = kv.Trim(t, append([]kv.Answers{parts[len(parts)-1-i]}, trimmed...))
	}
	if other := kv.Assemble(t, verdicts, trimmed, rev); !sameAnswers(&result, &other) {
		return kv.Result{}, d, errors.New("trimming the parts has changed the result")
	}
	result.Drafted = t.DraftOnly && kv.TriesToWrite(t, verdicts)
	return result, d, nil
}

func sameAnswers(a, b *kv.Result) bool {
	return a == nil || slices.EqualFunc(a.Ops, b.Ops, func(x, y kv.OpResult) bool {
		sameRecords := len(x.Records)+len(y.Records) == 0 || reflect.DeepEqual(x.Records, y.Records)
		return sameRecords && x.Count == y.Count && x.More == y.More && sameAnswers(x.Txn, y.Txn)
	})
}

func evaluate(r kv.Reader, t *kv.Txn, v kv.Verdicts, readOnly bool, rev kv.Revision) (kv.Answers, error) {
	if readOnly {
		return kv.EvaluateAll(r, t, rev-1)
	}
	return kv.Evaluate(r, t, v, rev-1, rev)
}

// Send returns v as another node would receive it. It panics if that node could not decode it.
func Send[T any, P interface {
	*T
	codec.Value
}](v P) P {
	received := P(new(T))
	if err := codec.Unmarshal(codec.Marshal(v), received); err != nil {
		panic(err)
	}
	return received
}

// A Store runs transactions one at a time, and cuts each into groups anew.
type Store struct {
	mu                sync.Mutex
	rng               *rand.Rand
	bounds            []string
	memory            Memory
	newest, compacted kv.Revision
}

// NewStore returns an empty store, whose groups may start at any of the given clients' keys.
func NewStore(seed uint64, bounds ...string) *Store {
	s := &Store{rng: rand.New(rand.NewPCG(seed, 0)), newest: 1}
	for _, bound := range bounds {
		s.bounds = append(s.bounds, keys.User(bound))
	}
	slices.Sort(s.bounds)
	return s
}

// Newest returns the revision of the last write.
func (s *Store) Newest() kv.Revision {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}

// Advance raises the revision, as a write would.
func (s *Store) Advance(to kv.Revision) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest = max(s.newest, to)
}

// Do runs t.
func (s *Store) Do(_ context.Context, t *kv.Txn) (kv.Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, op := range t.Historic() {
		if err := s.give(op); err != nil {
			return kv.Result{}, err
		}
	}
	rev := cmp.Or(t.Committed, s.newest+1+kv.Revision(s.rng.IntN(1000)))
	result, d, err := Run(&s.memory, t, Cut(s.rng, s.bounds), rev)
	if d.Writes && !t.DraftOnly {
		s.newest = rev
	}
	result.Revision = s.newest
	return result, err
}

func (s *Store) give(op *kv.Op) error {
	switch at := op.Query.Revision; {
	case at > s.newest:
		*op = kv.Op{Kind: kv.OpGiven, Failure: kv.Future}
	case at < s.compacted:
		*op = kv.Op{Kind: kv.OpGiven, Failure: kv.Compacted}
	default:
		result, _, err := Run(&s.memory, &kv.Txn{Then: []kv.Op{*op}}, Cut(s.rng, s.bounds), at+1)
		if err != nil {
			return err
		}
		*op = kv.Op{Kind: kv.OpGiven, Given: &result.Ops[0].Answer}
	}
	return nil
}

// Compact ends reads below rev.
func (s *Store) Compact(_ context.Context, rev kv.Revision) (kv.Revision, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case rev <= s.compacted:
		return 0, kv.ErrCompacted
	case rev > s.newest:
		return 0, kv.ErrFuture
	}
	s.compacted = rev
	return s.newest, nil
}
