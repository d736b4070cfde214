// Package history records what clients sent to a store and got back, and checks the record against
// each promise in docs/promises.md. It was written from the documents alone, and imports nothing of
// the store's.
//
// A history must begin with its keys absent, hold every write ever sent to them, and never put the
// same value into one key twice. The checks raise no false alarms: where the record allows several
// explanations, as it does for an outcome that is unknown, any one of them will do.
package history

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Time is nanoseconds since 1970. A recorder reads the wall clock once and counts on from there
// with the monotonic clock, so stepping the wall clock during a run changes nothing.
type Time int64

const never Time = math.MaxInt64

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// String gives the time of day in UTC, to be matched with the nodes' logs.
func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }

// An Outcome is what the client was told about its request.
type Outcome string

// The outcomes.
const (
	OK         Outcome = "ok"
	NotApplied Outcome = "not applied"
	Unknown    Outcome = "unknown"
)

// Kinds of operation that the checks treat specially. Any other kind is only a label.
const (
	// Final is a read made after the faults have ended. Each site must make one of every key.
	Final = "final"
	// Audit is a read of accounts whose balances must add up to zero.
	Audit = "audit"
	// Probe is a write that asks whether a group has a majority. It gives up early, so its delay is not judged.
	Probe = "probe"
)

// A Read is one key as it was seen. An empty value means that it was absent.
type Read struct {
	Key      string `json:"k"`
	Value    string `json:"v,omitempty"`
	Revision int64  `json:"rev,omitempty"`
	Puts     int64  `json:"puts,omitempty"` // etcd's "version": puts since the key was created; 0 if not told
}

// A Write puts a value, or deletes the key if the value is empty. A delete that is known to have
// found nothing changed nothing, and is recorded as a Read instead.
type Write struct {
	Key   string `json:"k"`
	Value string `json:"v,omitempty"`
}

// A Span is the keys from Start up to, but not including, End.
type Span struct {
	Start string `json:"start"`
	End   string `json:"end"`
}

func (s Span) contains(key string) bool { return s.Start <= key && key < s.End }

func (s Span) overlaps(other Span) bool { return s.Start < other.End && other.Start < s.End }

// An Op is one request, sent once to one node. Its reads come before its writes.
type Op struct {
	Kind     string  `json:"kind"`
	Site     string  `json:"site"`
	Node     string  `json:"node"`
	Call     Time    `json:"call"`
	Return   Time    `json:"return"`
	Outcome  Outcome `json:"outcome"`
	Error    string  `json:"error,omitempty"`
	Rejected bool    `json:"rejected,omitempty"` // the error blames the request, so a retry would not help
	Revision int64   `json:"rev,omitempty"`      // from the answer's header
	At       int64   `json:"at,omitempty"`       // the revision to read at, or 0 for the latest
	// Alone says that no other request was writing its keys, so it cannot have waited its turn.
	Alone bool `json:"alone,omitempty"`

	If       []Read   `json:"if,omitempty"`       // the writes are made only if these keys are still so
	Declined bool     `json:"declined,omitempty"` // the store said that they were not; Reads says how they were
	Gets     []string `json:"gets,omitempty"`     // the single keys asked for, if there was no answer to give Reads
	Reads    []Read   `json:"reads,omitempty"`
	Spans    []Span   `json:"spans,omitempty"` // read whole: a key in them that is not in Reads was absent
	Writes   []Write  `json:"writes,omitempty"`

	Recorder int `json:"-"` // operations with the same recorder were timed by the same clock

	unjudged []string // keys in Spans that are not to be taken as absent, even if Reads lacks them
}

// Latency is how long the client waited.
func (o *Op) Latency() time.Duration { return o.Return.Sub(o.Call) }

func (o *Op) overlaps(start, end Time) bool { return o.Call <= end && o.Return >= start }

// footprint returns all the keys that the operation is known to have read or written.
func (o *Op) footprint() []Span {
	spans := slices.Clone(o.Spans)
	add := func(key string) {
		if !slices.ContainsFunc(spans, func(s Span) bool { return s.contains(key) }) {
			spans = append(spans, Span{Start: key, End: key + "\x00"})
		}
	}
	for _, key := range o.Gets {
		add(key)
	}
	for _, read := range slices.Concat(o.If, o.Reads) {
		add(read.Key)
	}
	for _, write := range o.Writes {
		add(write.Key)
	}
	return spans
}

// String describes the operation in one line.
func (o *Op) String() string { return o.about(nil) }

// about describes the operation. If it is long, it names only the given keys, or else its first few.
func (o *Op) about(keys []string) string {
	const few = 6
	var b strings.Builder
	fmt.Fprintf(&b, "%s at %s, %v to %v, %s", o.Kind, o.Node, o.Call, o.Return, o.Outcome)
	if o.Error != "" {
		fmt.Fprintf(&b, " (%s)", o.Error)
	}
	if o.Revision != 0 {
		fmt.Fprintf(&b, ", revision %d", o.Revision)
	}
	if o.At != 0 {
		fmt.Fprintf(&b, ", reading at %d", o.At)
	}
	for _, r := range o.If {
		fmt.Fprintf(&b, "; if %s=%q", r.Key, r.Value)
	}
	if o.Declined {
		b.WriteString("; declined")
	}
	for _, key := range o.Gets {
		fmt.Fprintf(&b, "; get %s", key)
	}
	for _, s := range o.Spans {
		fmt.Fprintf(&b, "; scan %s..%s", s.Start, s.End)
	}
	for i, r := range o.Reads {
		if len(o.Reads) <= few || slices.Contains(keys, r.Key) || keys == nil && i < few {
			fmt.Fprintf(&b, "; read %s=%q@%d", r.Key, r.Value, r.Revision)
		}
	}
	for _, w := range o.Writes {
		fmt.Fprintf(&b, "; write %s=%q", w.Key, w.Value)
	}
	return b.String()
}

// WithBalance makes a unique value into that of an account.
func WithBalance(value string, balance int64) string {
	return value + "$" + strconv.FormatInt(balance, 10)
}

func isAccount(value string) bool { return strings.Contains(value, "$") }

// Balance returns the balance in an account's value. An absent account has none.
func Balance(value string) int64 {
	_, digits, _ := strings.Cut(value, "$")
	balance, _ := strconv.ParseInt(digits, 10, 64)
	return balance
}

// A Fault is something that was done to the cluster.
type Fault struct {
	Name  string   `json:"name"`
	Sites []string `json:"sites,omitempty"` // the sites that it struck whole
	Nodes []string `json:"nodes,omitempty"` // and single nodes
	// CutOff says that Sites kept running, but could not reach a majority.
	CutOff bool `json:"cut_off,omitempty"`
	// Severe says that some group may have lost a majority of its voters, so no delay is promised,
	// except for the keys in Spared, whose groups are known to have kept theirs.
	Severe bool   `json:"severe,omitempty"`
	Spared []Span `json:"spared,omitempty"`
	// Loss is what the recovery that ended it reported, if there was one.
	Loss *Loss `json:"loss,omitempty"`
	// Serving says that what it struck must go on serving its clients, like the rest.
	Serving bool `json:"serving,omitempty"`
	// Repeated says that its peers may have seen what it struck fail again and again.
	Repeated bool `json:"repeated,omitempty"`

	Start     Time `json:"start"`     // just before it was applied
	End       Time `json:"end"`       // just before it was undone
	Recovered Time `json:"recovered"` // when all that it struck served again
}

func (f *Fault) struck(site, node string) bool {
	return slices.Contains(f.Sites, site) || slices.Contains(f.Nodes, node)
}

// silenced reports whether the fault put a node out of service.
func (f *Fault) silenced(site, node string) bool { return f.struck(site, node) && !f.Serving }

func (f *Fault) String() string {
	targets := strings.Join(slices.Concat(f.Sites, f.Nodes), ",")
	return fmt.Sprintf("%s (%s) at %v, undone at %v, over at %v", f.Name, targets, f.Start, f.End, f.Recovered)
}

// A Change is something that an operator asked for, such as a pin, a split, a policy or a drain.
type Change struct {
	Name   string `json:"name"`
	Detail string `json:"detail"`
	Site   string `json:"site,omitempty"` // of the node that was asked
	Node   string `json:"node,omitempty"`
	// Switched is the keys whose protocol it was seen to change, if any.
	Switched Span   `json:"switched,omitzero"`
	Leader   string `json:"leader,omitempty"` // the site that a pin names, if any
	// Gradual says that it moves data, which may take longer than ChangeLimit.
	Gradual bool `json:"gradual,omitempty"`

	Start Time   `json:"start"`
	End   Time   `json:"end"` // when it was seen in force, or failed
	Error string `json:"error,omitempty"`
	// Unmet is what was seen instead, just after the store had reported the change as done.
	Unmet string `json:"unmet,omitempty"`
	// Unsafe is a state seen on the way in which a group had fewer voting sites than its policy needs.
	Unsafe string `json:"unsafe,omitempty"`
}

func (c *Change) String() string {
	said := strings.Join(strings.Fields(c.Unsafe+" "+c.Unmet+" "+c.Error), " ")
	return strings.TrimSpace(fmt.Sprintf("%s %s at %s, %v to %v %s", c.Name, c.Detail, c.Node, c.Start, c.End, said))
}

// A Plan is what a run set out to do. A row that it should therefore have tested, and did not, fails.
type Plan struct {
	Load     bool     `json:"load,omitempty"`     // every kind of request was in the mix
	Changes  bool     `json:"changes,omitempty"`  // switches were to be forced
	Restores bool     `json:"restores,omitempty"` // a prefix was to be restored
	Faults   []string `json:"faults,omitempty"`   // the kinds of fault to choose from
	CutOff   bool     `json:"cut_off,omitempty"`  // one of those cuts off a minority
}

// A Stall is a time in which the recorder itself was not scheduled.
type Stall struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// A History is everything that was recorded of one run.
type History struct {
	Ops      []Op
	Faults   []Fault
	Changes  []Change
	Watches  []Watch
	Leases   []Tenancy
	Restores []Restore
	Sailings []Sailing
	Stalls   []Stall
	Plans    []Plan // at most one for each recorder
	// Uncertainty is how far any recorder's clock may have been from the true time.
	Uncertainty time.Duration
	// FaultsUnknown says that there may have been faults besides Faults, so delays cannot be judged.
	FaultsUnknown bool
}
