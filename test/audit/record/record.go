package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
)

const (
	ms, second   = time.Millisecond, time.Second
	revisionUnit = 128 * time.Nanosecond
	never        = 1000 * time.Hour
)

var origin = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func revisions(d time.Duration) int64 { return int64(d / revisionUnit) }

// A record is all that happened in one run. The checks read nothing else. Times count from Start.
type record struct {
	Name      string
	Start     time.Time
	Retention time.Duration
	Sites     map[string]string // by node
	Also      []string          // promises that the settings add to every check of an answer
	Switch    string            // the promise that bounds a delay in a switch with no fault
	Ops       []*op
	Watches   []*watch
	Faults    []*fault
	Changes   []*change
	Samples   []sample
	Facts     []fact
	Skewed    bool // most clocks were wrong
	seen      []knowledge
}

// A cell is one version of a key. Version 0 is a deletion. A long value is kept as its first word, length and checksum.
type cell struct {
	Key, Value                  string
	Create, Mod, Version, Lease int64
}

type span struct{ Key, End string }

func (s span) has(key string) bool { return key == s.Key || s.End != "" && key >= s.Key && key < s.End }
func (s span) meets(prefix string) bool {
	return strings.HasPrefix(s.Key, prefix) || s.Key < prefix && prefix < s.End
}
func prefixSpan(p string) span {
	if p == "" {
		return span{"\x01", "\xff"}
	}
	return span{p, p[:len(p)-1] + string(p[len(p)-1]+1)}
}

type guard struct {
	Span     span
	What, Is string // mod, create, version, lease or value; =, !, < or >
	Number   int64
	Value    string
}

type step struct {
	Do                         string // get, put, add, delete or txn
	Span                       span
	Value                      string
	Lease                      int64
	Prev, KeepValue, KeepLease bool
	By, Min, Max               int64 // of an add
	Bounded                    bool
	At, Limit, MinMod          int64
	Sort                       string // "", key, mod, create or version
	Down, CountOnly, KeysOnly  bool
	Txn                        *txn
	bytes                      []byte
}

type txn struct {
	If         []guard
	Then, Else []step
}

func (t *txn) visit(f func(*step)) {
	for _, list := range [][]step{t.Then, t.Else} {
		for i := range list {
			if f(&list[i]); list[i].Txn != nil {
				list[i].Txn.visit(f)
			}
		}
	}
}

func (t *txn) any(f func(*step) bool) (found bool) {
	t.visit(func(s *step) { found = found || f(s) })
	return found
}

func (t *txn) mayWrite() bool {
	return t.any(func(s *step) bool { return s.Do != "get" && s.Do != "txn" })
}
func (t *txn) lone() bool { return len(t.If) == 0 && len(t.Then) == 1 && t.Then[0].Txn == nil }

type result struct {
	Cells      []cell
	Count      int64
	More, Held bool
	Steps      []result
}

type outcome string

const answered, notApplied, unknown outcome = "answered", "not applied", "unknown"

// An op is one request, sent once to one node, and what came back.
type op struct {
	Node, Class, Kind string
	Verb              string // "" for KV; compact, grant, renew, revoke, ttl, lock, campaign, unlock, resign, hold, holds, release
	Call, Ret, GiveUp time.Duration
	Txn               txn
	Stream, Weak      bool
	Batch             bool
	User              string
	Lease, TTL, At    int64
	Name, Key         string // of a lock, and its key; of a hold, and its prefix

	Outcome outcome
	Code    codes.Code
	Error   string
	Rev     int64 // the header's, or a hold's
	Result  result
	Left    int64 // a lease's TTL
	Keys    []string
	Holds   []hold
}

type hold struct {
	Name, Prefix, Ttl, Broken string
	Revision                  int64 `json:",string"`
}

// A watch is one creation at one node, and every response to it.
type watch struct {
	Node             string
	User             string
	Witness          bool // it is a leg of the one feed of the whole store
	Span             span
	From             int64
	Prev             bool
	Only             string // puts or deletes
	Call, Made, End  time.Duration
	Header           int64 // of its creation
	Responses        []response
	Compacted        int64
	Cancelled, Error string
}

type response struct {
	At     time.Duration
	Header int64
	Events []cell
	Prevs  []cell
}

// A fault is applied between Start and Applied, and undone between End and Recovered.
type fault struct {
	Name                           string
	Promises                       []string // those that bound the delays around it
	Start, Applied, End, Recovered time.Duration
	Struck                         []string // nodes whose own clients are promised no time
	Stopped, Paused, CutOff        bool
	Severe                         bool // some group may have no majority, so nobody is promised a time
	Gentle                         bool // no request may fail even in its first 2 s
}

func (f *fault) strikes(node string) bool { return f.Severe || slices.Contains(f.Struck, node) }

// A change is a pin, a split, a merge or a policy.
type change struct {
	Text, Verb, Prefix, Leader string
	Start, End                 time.Duration
	Error                      string
	Timed                      bool
}

// A fact is something that the run saw for itself, such as a node that exited.
type fact struct {
	Promise string
	At      time.Duration
	Broken  string // empty if it was kept
}

// A sample is the machine's state over the quarter of a second that ended At.
type sample struct {
	At                time.Duration
	Idle, Steal       float64
	Stall, Sync, Step time.Duration
}

func (r *record) clock(t time.Duration) string { return r.Start.Add(t).UTC().Format("15:04:05.000") }

// timeOf and revisionAt suppose that the cluster time is this machine's.
func (r *record) timeOf(rev int64) time.Duration {
	if r.Skewed { // no sooner than in truth: when a revision as high was first shown
		if r.seen == nil {
			for _, o := range r.Ops {
				if o.Outcome == answered && (r.seen == nil || o.Rev > r.seen[len(r.seen)-1].rev) {
					r.seen = append(r.seen, knowledge{o.Ret, o.Rev})
				}
			}
		}
		return r.seen[min(len(r.seen)-1, sort.Search(len(r.seen), func(i int) bool { return r.seen[i].rev >= rev }))].at
	}
	return origin.Add(time.Duration(rev) * revisionUnit).Sub(r.Start)
}
func (r *record) revisionAt(t time.Duration) int64 { return revisions(r.Start.Add(t).Sub(origin)) }

func (t *txn) String() (text string) {
	for _, g := range t.If {
		text += fmt.Sprintf("if %s(%s..%s)%s%d%s ", g.What, g.Span.Key, g.Span.End, g.Is, g.Number, g.Value)
	}
	n := 0
	t.visit(func(s *step) {
		if n++; n <= 6 {
			text += fmt.Sprintf("%s %s..%s %s", s.Do, s.Span.Key, s.Span.End, s.Value)
			if s.At != 0 {
				text += fmt.Sprint("@", s.At)
			}
			if s.Do == "add" {
				text += fmt.Sprint(s.By)
			}
			text += "; "
		}
	})
	return strings.ReplaceAll(text, "\x00", "+")
}

func (r *record) describe(o *op) string {
	what := o.Txn.String()
	if o.Verb != "" {
		what = fmt.Sprintf("%s %s %s lease %x at %d", o.Verb, o.Name, o.Key, o.Lease, o.At)
	}
	if o.Stream {
		what += "RangeStream"
	}
	return fmt.Sprintf("%s %s at %s [%s], sent %s, took %.2f s, %s %q, header %d", o.Class, o.Kind, o.Node, what, r.clock(o.Call), (o.Ret - o.Call).Seconds(), o.Outcome, o.Error, o.Rev)
}

// machine describes the machine between two times, and says whether it was too starved to judge a delay by.
func (r *record) machine(from, to time.Duration) (text string, starved bool) {
	var sum sample
	n := 0.0
	for _, s := range r.Samples[sort.Search(len(r.Samples), func(i int) bool { return r.Samples[i].At >= from }):] {
		if s.At > to+samplePeriod {
			break
		}
		sum = sample{0, sum.Idle + s.Idle, sum.Steal + s.Steal, max(sum.Stall, s.Stall), max(sum.Sync, s.Sync), 0}
		n++
	}
	if n == 0 {
		return "no samples", true
	}
	idle, steal := sum.Idle/n, sum.Steal/n
	return fmt.Sprintf("idle %.0f%%, stolen %.0f%%, stall %d ms, fsync %d ms", 100*idle, 100*steal, sum.Stall.Milliseconds(), sum.Sync.Milliseconds()),
		idle < 0.15 || steal > 0.1 || sum.Stall > 100*ms || sum.Sync > 100*ms
}

func (r *record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	return errors.Join(gob.NewEncoder(z).Encode(r), z.Close(), f.Close())
}

func loadRecord(path string) (*record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	r := &record{}
	return r, gob.NewDecoder(z).Decode(r)
}

func (r *record) list() {
	for _, c := range r.Changes {
		fmt.Printf("%s %.2f change: %s %s\n", r.clock(c.Start), (c.End - c.Start).Seconds(), c.Text, c.Error)
	}
	for _, o := range r.Ops {
		fmt.Printf("%s %.2f %s\n", r.clock(o.Call), (o.Ret - o.Call).Seconds(), r.describe(o))
	}
}
