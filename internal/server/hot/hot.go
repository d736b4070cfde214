// Package hot finds the keys, users and tags that have the most requests.
//
// A node samples only while an operator is asking, and keeps nothing afterwards. Otherwise a request pays for one atomic load.
// The name of a confined key is never noted at a barred site, nor for one: its policy's prefix stands for it.
package hot

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

const (
	// Window is how long a sample takes.
	Window = 2 * time.Second
	// A tally takes half as many requests after each notesPerStride notes, which bounds its time and memory.
	notesPerStride = 2048
	mostTallies    = 8
	longestKey     = 256 // bytes of it that are shown
)

// ErrBusy refuses a sample while too many are being taken.
var ErrBusy = errors.New("too many samples are being taken; try again")

// A Request is a client's request that has ended.
type Request struct {
	User, Tag string
	Txn       *kv.Txn
	Took      time.Duration
}

// A Sampler is safe for concurrent use. The zero value is ready, and a nil one is never on.
type Sampler struct {
	tallies atomic.Pointer[[]*tally] // nil while there are none
	mu      sync.Mutex               // for replacing those
}

// On reports whether requests should be given to Note.
func (s *Sampler) On() bool { return s != nil && s.tallies.Load() != nil }

// Note takes in a request. It calls describe only if that is sampled.
func (s *Sampler) Note(describe func() Request) {
	if all := s.tallies.Load(); all != nil {
		for _, t := range *all {
			if stride := uint64(1) << t.halvings.Load(); rand.Uint64N(stride) == 0 {
				t.add(describe(), float64(stride))
			}
		}
	}
}

// Sample watches the requests for some time. It names only the keys that all of some sites may hold.
func (s *Sampler) Sample(ctx context.Context, d time.Duration, policies func() policy.Table, sites ...plan.Site) (*Report, error) {
	t := &tally{policies: policies, sites: sites, keys: rows{}, users: rows{}, tags: rows{}}
	if !s.start(t) {
		return nil, ErrBusy
	}
	began := time.Now()
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	s.stop(t)
	t.mu.Lock()
	defer t.mu.Unlock()
	scale := 1 / time.Since(began).Seconds()
	return &Report{t.keys.top(reported, scale), t.users.top(reported, scale), t.tags.top(reported, scale)}, ctx.Err()
}

func (s *Sampler) start(t *tally) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := []*tally{t}
	if others := s.tallies.Load(); others != nil {
		all = append(all, *others...)
	}
	if len(all) > mostTallies {
		return false
	}
	s.tallies.Store(&all)
	return true
}

func (s *Sampler) stop(t *tally) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := slices.DeleteFunc(slices.Clone(*s.tallies.Load()), func(other *tally) bool { return other == t })
	if len(rest) == 0 {
		s.tallies.Store(nil)
	} else {
		s.tallies.Store(&rest)
	}
}

// A tally is one sample that is being taken.
type tally struct {
	policies func() policy.Table
	sites    []plan.Site
	halvings atomic.Int32

	mu                sync.Mutex
	notes             int // since the last halving
	keys, users, tags rows
}

// add counts a request as so many.
func (t *tally) add(r Request, weight float64) {
	own := Load{Requests: 1, Seconds: r.Took.Seconds()}
	whole, byKey := own, make(map[Subject]Load)
	policies := t.policies()
	visit(r.Txn, func(span keys.Span, op *kv.Op) {
		subject := t.subjectOf(span, policies)
		load := byKey[subject]
		load.Requests, load.Seconds = own.Requests, own.Seconds
		if op != nil && (op.Kind == kv.OpPut || op.Kind == kv.OpDelete) {
			bytes := float64(len(keys.Bare(span.Start)) + len(op.Value))
			load.Writes, load.Bytes = 1, load.Bytes+bytes
			whole.Writes, whole.Bytes = 1, whole.Bytes+bytes
		}
		byKey[subject] = load
	})

	t.mu.Lock()
	defer t.mu.Unlock()
	t.users.add(Subject{Name: r.User}, whole, weight)
	t.tags.add(Subject{Name: r.Tag}, whole, weight)
	for subject, load := range byKey {
		t.keys.add(subject, load, weight)
	}
	t.notes += max(len(byKey), 1)
	if t.notes >= notesPerStride && t.halvings.Load() < 32 {
		t.notes = 0
		t.halvings.Add(1)
	}
}

func (t *tally) subjectOf(span keys.Span, policies policy.Table) Subject {
	if policies.Confines() {
		p := policies.For(span.Start)
		if slices.ContainsFunc(t.sites, func(site plan.Site) bool { return !p.Permits(site) }) {
			return Subject{p.Prefix, Confined}
		}
	}
	name := keys.Bare(span.Start)
	if !span.IsPoint() || len(name) > longestKey {
		return Subject{name[:min(len(name), longestKey)], From}
	}
	return Subject{Name: name}
}

// visit yields the spans that a transaction compares, with no operation, and those of the operations in all its branches.
func visit(txn *kv.Txn, yield func(keys.Span, *kv.Op)) {
	for i := range txn.If {
		yield(txn.If[i].Span, nil)
	}
	for _, branch := range [...][]kv.Op{txn.Then, txn.Else} {
		for i := range branch {
			if op := &branch[i]; op.Kind == kv.OpTxn {
				visit(op.Txn, yield)
			} else if op.Span.Start != "" {
				yield(op.Span, op)
			}
		}
	}
}
