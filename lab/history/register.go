package history

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

// searchLimit bounds the search for one key's linearization, which can be exponential.
const searchLimit = 30 * time.Second

// An access is what one operation did to one key.
type access struct {
	reads, writes bool
	saw, wrote    string
	readers       int // the accesses that saw the value that it wrote
	call, end     Time
}

// A register is the state of a key. A value is put only once, so it cannot be overwritten until all
// its readers have had their turn; counting them spares the search its dead ends.
type register struct {
	value   string
	waiting int
}

var registerModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		r, a := state.(register), input.(*access)
		if a.reads && a.saw != r.value {
			return false, r
		}
		if a.reads && a.saw != "" {
			r.waiting--
		}
		if a.writes {
			return r.waiting == 0, register{value: a.wrote, waiting: a.readers}
		}
		return true, r
	},
}

// checkLinearizable has Porcupine check each key as a register. It uses values and times alone, and
// so is a second opinion that owes nothing to the order of revisions.
func (x *index) checkLinearizable(v *Verdict) {
	results := make([]porcupine.CheckResult, len(x.chains))
	counts := make([]int, len(x.chains))
	var searches errgroup.Group
	searches.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for k, c := range x.chains {
		searches.Go(func() error {
			accesses := x.accesses(c)
			counts[k] = len(accesses)
			results[k] = linearize(dropImpliedReads(accesses))
			return nil
		})
	}
	searches.Wait()
	for k, c := range x.chains {
		v.Checked += counts[k]
		switch results[k] {
		case porcupine.Illegal:
			v.violate(c.key + " is not linearizable")
		case porcupine.Unknown:
			v.Undecided++
			v.example("the search for an order of " + c.key + " took too long")
		}
	}
}

func (x *index) accesses(c *chain) []*access {
	byOp := map[opID]*access{}
	of := func(id opID) *access {
		if byOp[id] == nil {
			byOp[id] = &access{call: x.began(id), end: x.ended(id)}
		}
		return byOp[id]
	}
	for _, version := range c.versions[1:] {
		a := of(version.writer)
		a.writes, a.wrote = true, version.value
	}
	for _, id := range c.unplacedDeletes {
		of(id).writes = true // it never ends, so it can come last, which is as good as not at all
	}
	for _, s := range c.sightings {
		if x.Ops[s.reader].At == 0 {
			a := of(s.reader)
			a.reads, a.saw = true, s.value
		}
	}
	return slices.Collect(maps.Values(byOp))
}

// dropImpliedReads leaves out plain reads that fit wherever the others do. A value is current for
// one stretch of time, so its first reader to end and its last to begin speak for the rest. An
// absence can recur, so a read of it is implied only by another that lies within it.
func dropImpliedReads(accesses []*access) []*access {
	slices.SortFunc(accesses, func(a, b *access) int { return cmp.Compare(a.end, b.end) })
	var kept []*access
	lastToBegin := map[string]*access{}
	var deferred []*access
	for _, a := range accesses {
		last := lastToBegin[a.saw]
		switch {
		case a.writes:
			kept = append(kept, a)
		case last != nil && a.call <= last.call:
		case last == nil || a.saw == "":
			kept, lastToBegin[a.saw] = append(kept, a), a
		default:
			deferred, lastToBegin[a.saw] = append(deferred, a), a
		}
	}
	for _, a := range deferred {
		if lastToBegin[a.saw] == a {
			kept = append(kept, a)
		}
	}
	return kept
}

func linearize(accesses []*access) porcupine.CheckResult {
	readers := map[string]int{}
	for _, a := range accesses {
		if a.reads && a.saw != "" {
			readers[a.saw]++
		}
	}
	operations := make([]porcupine.Operation, len(accesses))
	for i, a := range accesses {
		a.readers = readers[a.wrote]
		operations[i] = porcupine.Operation{Input: a, Call: int64(a.call), Return: int64(a.end)}
	}
	return porcupine.CheckOperationsTimeout(registerModel, operations, searchLimit)
}
