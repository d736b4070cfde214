package kv

import (
	"bytes"
	"cmp"
	"slices"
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

// Filters reports whether q leaves out records by their revisions.
func (q *Query) Filters() bool { return q.MinModified|q.MaxModified|q.MinCreated|q.MaxCreated != 0 }

func (q *Query) inKeyOrder() bool { return q.SortBy == TargetKey && !q.Descending }

// needsValues is true also where the values only serve to merge the answers of groups.
func (q *Query) needsValues() bool { return !q.CountOnly && (!q.KeysOnly || q.SortBy == TargetValue) }

func (q *Query) admits(r *Record) bool {
	return !q.CountOnly &&
		between(r.Modified, q.MinModified, q.MaxModified) &&
		between(r.Created, q.MinCreated, q.MaxCreated)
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
// disjoint clips that cover t, in key order; there need be none unless the Decision says so.
// The result may share records with the parts, which are not modified.
func Assemble(t *Txn, v Verdicts, parts []Answers, rev Revision) Result {
	p := path{verdicts: v}
	return p.assemble(t, parts, rev)
}

func (p *path) assemble(t *Txn, parts []Answers, rev Revision) Result {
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
			result.Ops[i].Answer = s.query().merge(parts, s.position)
		case s.Kind == OpDelete && s.found.has(present):
			result.Ops[i].Count = 1
		}
	}
	p.leave(t, succeeded)
	return result
}

func (q *Query) merge(parts []Answers, position int) Answer {
	dropValues := q.KeysOnly && q.needsValues()
	if len(parts) == 1 && position < len(parts[0]) && !dropValues {
		return parts[0][position]
	}
	var all Answer
	for _, part := range parts {
		if position < len(part) {
			all.Records = append(all.Records, part[position].Records...)
			all.Count += part[position].Count
			all.More = all.More || part[position].More
		}
	}
	q.Arrange(&all)
	for i := 0; dropValues && i < len(all.Records); i++ {
		all.Records[i].Value = nil
	}
	return all
}
