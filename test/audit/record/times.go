package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const bound, refusal, aftermath = 2 * second, 500 * ms, 5 * second

func overlaps(from, to, start, end time.Duration) bool { return from <= end && to >= start }

// expected reports whether an error is about the request, and not about the cluster's health.
func expected(o *op) bool {
	return o.Outcome == answered || o.Kind == "fuzz" && strings.Contains(o.Error, "duplicate key") || o.User == "guest" && strings.Contains(o.Error, "permission denied") || slices.Contains([]string{errCompacted, errNoKey, errNoLease}, o.Error) || strings.Contains(o.Error, "break its bound")
}

// checkTimes judges delays, failures and minorities' refusals. A request's delay is its latency less the median of its kind at its site.
func checkTimes(r *record, v verdicts) {
	type kind struct{ class, kind, site string }
	latencies, median := map[kind][]time.Duration{}, map[kind]time.Duration{}
	for _, o := range r.Ops {
		if k := (kind{o.Class, o.Kind, r.Sites[o.Node]}); o.Outcome == answered {
			latencies[k] = append(latencies[k], o.Ret-o.Call)
		}
	}
	for k, all := range latencies {
		slices.Sort(all)
		median[k] = all[len(all)/2]
	}
	for _, o := range r.Ops {
		if o.GiveUp != 0 && o.Verb != "renew" || o.Batch || o.Verb != "" && o.Class != "lease" || o.Class == "final" {
			continue
		}
		checkError(r, v, o)
		checkMinority(r, v, o)
		promises, near, mayFail := bounds(r, o)
		took, usual := o.Ret-o.Call, median[kind{o.Class, o.Kind, r.Sites[o.Node]}]
		if len(promises) > 0 {
			if v.checked("P40"); o.Error == errTooMany && !mayFail {
				v.late("P40", r, o.Call, o.Ret, r.describe(o)+near)
			}
			if v.checked("P33"); strings.Contains(o.Error, errLocked) {
				v.late("P33", r, o.Call, o.Ret, r.describe(o)+near)
			}
		}
		for _, promise := range promises {
			if v.timed(promise, took-usual); !expected(o) && !mayFail || took-usual > bound {
				v.late(promise, r, o.Call, o.Ret, fmt.Sprintf("%s (median %.2f s)%s", r.describe(o), usual.Seconds(), near))
			}
		}
	}
	for _, w := range r.Watches { // each asks for progress every 1.5 s
		from := w.Call
		for _, got := range append(slices.Clip(w.Responses), response{At: w.End}) {
			if promises, near, _ := bounds(r, &op{Node: w.Node, Call: from, Ret: got.At}); len(promises) > 0 {
				if v.timed("P70", got.At-from); got.At-from > 1500*ms+bound+second {
					v.late("P70", r, from, got.At, fmt.Sprintf("a watch of %v from %d at %s got nothing from %s for %v%s", w.Span, w.From, w.Node, r.clock(from), got.At-from, near))
				}
			}
			from = got.At
		}
	}
	checkChanges(r, v)
	for _, f := range r.Facts {
		if v.checked(f.Promise); f.Broken != "" {
			v.broke(f.Promise, r.clock(f.At)+" "+f.Broken)
		}
	}
}

// bounds says which promises limit a request's delay, and why. A request that is sent in a fault's first 2 s may fail, but not late.
func bounds(r *record, o *op) (promises []string, near string, mayFail bool) {
	var last *fault
	returned := false
	for _, f := range r.Faults {
		if !overlaps(o.Call, o.Ret, f.Start, f.Recovered+aftermath) {
			continue
		}
		if f.strikes(o.Node) && o.Call < f.Recovered+bound {
			return nil, "", false
		}
		mayFail = mayFail || !f.Gentle && o.Call < f.Applied+bound
		if last == nil || f.Start < o.Call+bound {
			last, returned = f, slices.Contains(f.Struck, o.Node)
		}
	}
	switching := slices.ContainsFunc(r.Changes, func(c *change) bool {
		return c.Prefix != "" && overlaps(o.Call, o.Ret, c.Start, c.End) && o.Txn.any(func(s *step) bool { return s.Span.meets(c.Prefix) })
	})
	if switching {
		near = "; its keys were in a forced change"
	}
	if last != nil {
		near += fmt.Sprintf("; %s from %s to %s, ready %s", last.Name, r.clock(last.Start), r.clock(last.End), r.clock(last.Recovered))
	}
	shared := o.Class == "hot" || o.Class == "add"
	switch {
	case last == nil && !switching:
		return []string{"at rest"}, near, false
	case o.Verb == "renew":
		promises = []string{"P246"}
	case o.Class == "contended":
		promises = []string{"P7"}
	case shared && o.Txn.mayWrite():
		promises = []string{"P420"}
	case shared:
		promises = []string{"P34"}
	case last == nil:
		promises = []string{r.Switch}
	case returned && !last.Severe:
		promises = []string{"P39"}
	default:
		for _, promise := range last.Promises {
			if promise != "P12" || switching || len(last.Promises) == 1 {
				promises = append(promises, promise)
			}
		}
	}
	return promises, near, mayFail
}

// checkMinority checks that a site which has been cut off for 2 s refuses at once.
func checkMinority(r *record, v verdicts, o *op) {
	for _, f := range r.Faults {
		if !f.CutOff || !slices.Contains(f.Struck, o.Node) || o.Call < f.Applied+bound || o.Call+refusal > f.End {
			continue
		}
		text := fmt.Sprintf("%s; %s from %s to %s", r.describe(o), f.Name, r.clock(f.Applied), r.clock(f.End))
		if v.timed("P19", o.Ret-o.Call); o.Outcome == answered && o.Ret < f.End {
			v.broke("P19", "it was answered: "+text)
		} else if o.Outcome != notApplied || o.Ret-o.Call > refusal {
			v.late("P19", r, o.Call, o.Ret, text)
		}
	}
}

// checkError checks that a running node answers within 8 s and a little, and with an error of the documented table.
func checkError(r *record, v verdicts, o *op) {
	if o.GiveUp != 0 || o.Error == errNotConnected || slices.ContainsFunc(r.Faults, func(f *fault) bool {
		return f.Stopped && slices.Contains(f.Struck, o.Node) && overlaps(o.Call, o.Ret, f.Start, f.Recovered+bound)
	}) {
		return
	}
	if v.checked("P32"); o.Ret-o.Call > 10*second {
		v.late("P32", r, o.Call, o.Ret, r.describe(o))
	} else if !expected(o) && !slices.Contains([]string{errNoLeader, errTooMany, errTimedOut, errFuture, "etcdserver: revision of auth store is old", "etcdserver: mvcc: database space exceeded"}, o.Error) && !strings.Contains(o.Error, errLocked) {
		v.broke("P32", "the error is not in the table: "+r.describe(o))
	}
}

// checkChanges checks that a pin is carried out within 10 s in which no fault is in force.
func checkChanges(r *record, v verdicts) {
	for _, c := range r.Changes {
		if !c.Timed {
			continue
		}
		var longest time.Duration
		from, disturbed, limit, failures := c.Start, false, 10*second, 0
		for _, f := range r.Faults {
			if overlaps(c.Start-time.Minute, c.End, f.Start, f.Recovered) && slices.ContainsFunc(f.Struck, func(n string) bool { return r.Sites[n] == c.Leader }) {
				if failures++; failures == 2 || failures == 1 && f.Severe {
					limit = 37 * second
				}
			}
			if overlaps(c.Start, c.End, f.Start, f.Recovered+bound) {
				longest, from, disturbed = max(longest, f.Start-from), max(from, f.Recovered), true
			}
		}
		longest = max(longest, c.End-from)
		if v.timed("P16", longest); longest > limit || c.Error != "" && !disturbed {
			v.late("P16", r, c.Start, c.End, fmt.Sprintf("%s, begun %s, took %.1f s, %.1f s of it with no fault: %s", c.Text, r.clock(c.Start), (c.End-c.Start).Seconds(), longest.Seconds(), c.Error))
		}
	}
}

type verdict struct {
	checks, broken, starved int
	longest                 time.Duration
	evidence                []string
}

type verdicts map[string]*verdict

func (v verdicts) of(promise string) *verdict {
	if v[promise] == nil {
		v[promise] = &verdict{}
	}
	return v[promise]
}

func (v verdicts) checked(promise string) { v.of(promise).checks++ }

func (v verdicts) timed(promise string, d time.Duration) {
	v.checked(promise)
	v[promise].longest = max(v[promise].longest, d)
}

func (v verdicts) broke(promise, text string) {
	v.of(promise).broken++
	v[promise].evidence = append(v[promise].evidence, text)
}

// late counts apart what was late on a starved machine. That still breaks the promise.
func (v verdicts) late(promise string, r *record, from, to time.Duration, text string) {
	machine, starved := r.machine(from, to)
	if v.broke(promise, text+" ("+machine+")"); starved {
		v[promise].starved++
	}
}

func (v verdicts) print(examples int) (status int) {
	kept := ""
	for _, promise := range slices.SortedFunc(maps.Keys(v), func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }) {
		one, longest := v[promise], ""
		if one.longest > 0 {
			longest = fmt.Sprintf(", %.2f s", one.longest.Seconds())
		}
		if one.broken == 0 {
			kept += fmt.Sprintf(" %s (%d%s)", promise, one.checks, longest)
			continue
		}
		status = 1
		fmt.Printf("BROKEN %s: %d of %d, %d of them on a starved machine%s\n", promise, one.broken, one.checks, one.starved, longest)
		for i := range min(examples, one.broken) {
			fmt.Println("    ", one.evidence[i*one.broken/min(examples, one.broken)])
		}
	}
	fmt.Println("kept:" + kept)
	return status
}

var examples = 3

func verdictsOf(r *record) verdicts {
	v := verdicts{}
	checkAnswers(r, v)
	checkTimes(r, v)
	return v
}

// judge prints a record's verdicts, adds them to a total, and returns the exit status.
func judge(r *record, plant bool, total verdicts) int {
	v, counts := verdictsOf(r), map[string]int{}
	for _, o := range r.Ops {
		if counts[string(o.Outcome)]++; o.Outcome == answered && o.Verb != "" {
			counts[o.Verb]++
		}
	}
	for _, c := range r.Changes {
		counts[c.Verb+map[bool]string{true: " failed"}[c.Error != ""]]++
	}
	counts["faults"], counts["watches"] = len(r.Faults), len(r.Watches)
	fmt.Println("==", r.Name, counts)
	for name, n := range counts {
		total.of("count of " + name).checks += n
	}
	for promise, one := range v {
		sum := total.of(promise)
		*sum = verdict{sum.checks + one.checks, sum.broken + one.broken, sum.starved + one.starved, max(sum.longest, one.longest), nil}
	}
	status := v.print(examples)
	if plant && !plantAll(r, v) {
		return 2
	}
	return status
}
