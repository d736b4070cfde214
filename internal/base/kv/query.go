package kv

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strings"
)

var (
	everything = &Query{}
	countOnly  = &Query{CountOnly: true}
)

// query returns the read that gives op's answer, just before op takes effect.
func (op *Op) query() *Query {
	switch {
	case op.Kind == OpRange && op.Query != nil:
		return op.Query
	case op.Kind == OpDelete && !op.Previous:
		return countOnly
	default:
		return everything
	}
}

// Pages reports whether q, which may be nil, asks for a limited number of a span's first records.
func (q *Query) Pages() bool { return q != nil && q.Limit > 0 && q.inKeyOrder() && !q.CountOnly }

// Filters reports whether q leaves out records by their revisions or leases.
func (q *Query) Filters() bool {
	return q.Leased || q.Leases != "" || q.MinModified|q.MaxModified|q.MinCreated|q.MaxCreated != 0
}

func (q *Query) inKeyOrder() bool { return q.SortBy == TargetKey && !q.Descending }

// needsValues is true also where the values only serve to merge the answers of groups.
func (q *Query) needsValues() bool { return !q.CountOnly && (!q.KeysOnly || q.SortBy == TargetValue) }

func (q *Query) admits(r *Record) bool {
	return !q.CountOnly && q.admitsLease(r.Lease) &&
		between(r.Modified, q.MinModified, q.MaxModified) &&
		between(r.Created, q.MinCreated, q.MaxCreated)
}

func (q *Query) admitsLease(id int64) bool {
	if q.Leases != "" {
		return q.Leases.Has(id)
	}
	return !q.Leased || id != 0
}

func between(rev, least, most Revision) bool { return least <= rev && (most == 0 || rev <= most) }

// compare is a total order, so the first records of a span are among the first of its parts.
func (q *Query) compare(a, b Record) int {
	var order int
	switch q.SortBy {
	case TargetKey:
		order = strings.Compare(a.Key, b.Key)
	case TargetValue:
		order = bytes.Compare(a.Value, b.Value)
	default:
		order = cmp.Compare(a.number(q.SortBy), b.number(q.SortBy))
	}
	switch {
	case order == 0:
		return strings.Compare(a.Key, b.Key)
	case q.Descending:
		return -order
	default:
		return order
	}
}

// Arrange sorts and limits a's records, in place. If key order is asked for, they must have it.
func (q *Query) Arrange(a *Answer) {
	if !q.inKeyOrder() {
		slices.SortFunc(a.Records, q.compare)
	}
	if q.Limit > 0 && int64(len(a.Records)) > q.Limit {
		a.Records = slices.Delete(a.Records, int(q.Limit), len(a.Records))
		a.More = true
	}
}

// Assemble gives the result of t, whose Decision has no Failure. The parts are the answers of
// disjoint spans that cover t, in key order; there need be none unless the Decision says so.
// The result may share records with the parts, which are not modified.
func Assemble(t *Txn, v Verdicts, parts []Answers, rev Revision) Result {
	p := path{verdicts: v}
	return p.assemble(t, collate(parts, make(collated, 0, 4)), rev)
}

// collated is the answers of some parts, in order of position and then of part.
type collated []placed

type placed struct {
	*Answer
	position    int // of its operation in the whole transaction
	part, index int // where it came from
}

func collate(parts []Answers, all collated) collated {
	for i, part := range parts {
		position := -1
		for j := range part {
			position += 1 + int(part[j].skipped)
			all = append(all, placed{&part[j], position, i, j})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Or(a.position-b.position, a.part-b.part) })
	return all
}

// at returns the answers to one operation.
func (c collated) at(position int) collated {
	c = c[sort.Search(len(c), func(i int) bool { return c[i].position >= position }):]
	return c[:sort.Search(len(c), func(i int) bool { return c[i].position > position })]
}

func (p *path) assemble(t *Txn, parts collated, rev Revision) Result {
	ops, succeeded := p.enter(t)
	result := Result{Revision: rev, Succeeded: succeeded, Ops: make([]OpResult, len(ops))}
	for i := range ops {
		switch s := p.take(&ops[i]); {
		case s.Kind == OpTxn:
			nested := p.assemble(s.Txn, parts, rev)
			result.Ops[i].Txn = &nested
		case s.Kind == OpGiven && s.Given != nil:
			result.Ops[i].Answer = *s.Given
		case s.needsAnswer():
			result.Ops[i].Answer = s.query().merge(parts.at(s.position))
		case s.Kind == OpDelete && s.found.has(present):
			result.Ops[i].Count = 1
		}
	}
	p.leave(t, succeeded)
	return result
}

func (q *Query) merge(parts collated) Answer {
	dropValues := q.hidesSortedValues()
	if len(parts) == 1 && !dropValues {
		return Answer{Records: parts[0].Records, Count: parts[0].Count, More: parts[0].More}
	}
	var all Answer
	r, total := runs{query: q}, 0
	for _, a := range parts {
		all.Count, all.More, total = all.Count+a.Count, all.More || a.More, total+len(a.Records)
		if len(a.Records) > 0 {
			r.rest = append(r.rest, a.Records)
		}
	}
	if q.Limit > 0 && int64(total) > q.Limit {
		total, all.More = int(q.Limit), true
	}
	all.Records = r.first(total)
	for i := 0; dropValues && i < len(all.Records); i++ {
		all.Records[i].Value = nil
	}
	return all
}

// Trim returns some of the parts of t's answer, without the records that a limit will cut off whatever the other parts
// have. They are as for Assemble, which gives the same result with either. A part that loses any shares no memory with
// what it was.
func Trim(t *Txn, parts []Answers) []Answers {
	trimmed, copied, position := slices.Clone(parts), make([]bool, len(parts)), -1
	all := collate(parts, nil)
	t.visit(nil, func(op *Op) {
		position++
		q := *op.query()
		if q.Limit <= 0 {
			return
		}
		q.KeysOnly = false // the values may decide the order
		kept := q.merge(all.at(position)).Records
		if int64(len(kept)) < q.Limit {
			return
		}
		for _, a := range all.at(position) {
			i, records := a.part, a.Records
			n := sort.Search(len(records), func(j int) bool { return q.compare(records[j], kept[len(kept)-1]) > 0 })
			if n == len(records) {
				continue
			}
			if !copied[i] {
				trimmed[i], copied[i] = slices.Clone(parts[i]), true
			}
			trimmed[i][a.index].Records, trimmed[i][a.index].More = records[:n], true
		}
	})
	for i, part := range trimmed {
		for j := 0; copied[i] && j < len(part); j++ {
			part[j].Records = copyRecords(part[j].Records)
		}
	}
	return trimmed
}

func copyRecords(records []Record) (copies []Record) {
	for _, r := range records {
		r.Key, r.Value = strings.Clone(r.Key), bytes.Clone(r.Value)
		copies = append(copies, r)
	}
	return copies
}

// runs are the records of several groups, each already in a query's order. They are merged on a node's loop,
// which sorting a million records afresh would hold for seconds.
type runs struct {
	query *Query
	rest  [][]Record // none is empty; in key order, or else a heap by their first records
}

// first returns the first n records of all the runs, which must have so many.
func (r runs) first(n int) []Record {
	records := slices.Grow([]Record(nil), n)
	if r.query.inKeyOrder() {
		for _, run := range r.rest {
			records = append(records, run[:min(len(run), n-len(records))]...)
		}
		return records
	}
	for i := len(r.rest)/2 - 1; i >= 0; i-- {
		r.sink(i)
	}
	for len(records) < n {
		records, r.rest[0] = append(records, r.rest[0][0]), r.rest[0][1:]
		if last := len(r.rest) - 1; len(r.rest[0]) == 0 {
			r.rest[0] = r.rest[last]
			r.rest = r.rest[:last]
		}
		r.sink(0)
	}
	return records
}

// sink moves a run down the heap until neither of its children comes before it.
func (r runs) sink(i int) {
	before := func(a, b int) bool { return r.query.compare(r.rest[a][0], r.rest[b][0]) < 0 }
	for child := 2*i + 1; child < len(r.rest); i, child = child, 2*child+1 {
		if child+1 < len(r.rest) && before(child+1, child) {
			child++
		}
		if !before(child, i) {
			return
		}
		r.rest[i], r.rest[child] = r.rest[child], r.rest[i]
	}
}
