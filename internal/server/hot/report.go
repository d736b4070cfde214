package hot

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// reported is how many rows of each kind a node gives. It is well over what is shown, since they add up over the nodes.
const reported = 100

// A Report has the busiest of each kind, in that order. A request with no user, or no tag, counts under the empty name.
type Report struct{ Keys, Users, Tags []Row }

// A Row is the load that one subject has had.
type Row struct {
	Subject
	Load
}

// A Subject is a key without its namespace, a user or a tag.
type Subject struct {
	Name   string
	Extent Extent
}

// An Extent says which keys a name stands for.
type Extent uint8

// The extents.
const (
	Exact    Extent = iota
	From            // ranges that start there, or keys that are too long to show
	Confined        // all those under the policy of that prefix
)

// A Load is what came in each second.
type Load struct {
	Requests float64
	Writes   float64 // the requests that could write
	Bytes    float64 // of the keys and values in those writes
	Seconds  float64 // that the requests took
}

type rows map[Subject]Load

func (r rows) add(subject Subject, load Load, times float64) {
	r[subject] = r[subject].plus(load, times)
}

func (l Load) plus(other Load, times float64) Load {
	return Load{l.Requests + times*other.Requests, l.Writes + times*other.Writes, l.Bytes + times*other.Bytes, l.Seconds + times*other.Seconds}
}

// top returns up to n rows, with their loads scaled.
func (r rows) top(n int, scale float64) []Row {
	all := make([]Row, 0, len(r))
	for subject, load := range r {
		all = append(all, Row{subject, Load{}.plus(load, scale)})
	}
	slices.SortFunc(all, func(a, b Row) int { return cmp.Or(cmp.Compare(b.Requests, a.Requests), cmp.Compare(a.Name, b.Name)) })
	return all[:min(len(all), n)]
}

// Sum adds up the reports of some nodes, and keeps n rows of each kind.
func Sum(reports []*Report, n int) Report {
	sum := func(of func(*Report) []Row) []Row {
		all := rows{}
		for _, report := range reports {
			for _, row := range of(report) {
				all.add(row.Subject, row.Load, 1)
			}
		}
		return all.top(n, 1)
	}
	return Report{
		Keys:  sum(func(r *Report) []Row { return r.Keys }),
		Users: sum(func(r *Report) []Row { return r.Users }),
		Tags:  sum(func(r *Report) []Row { return r.Tags }),
	}
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	codec.Values(c, 1, &r.Keys)
	codec.Values(c, 2, &r.Users)
	codec.Values(c, 3, &r.Tags)
}

// Code implements codec.Value.
func (r *Row) Code(c *codec.Coder) {
	codec.String(c, 1, &r.Name)
	codec.Uint(c, 2, &r.Extent)
	codec.Float(c, 3, &r.Requests)
	codec.Float(c, 4, &r.Writes)
	codec.Float(c, 5, &r.Bytes)
	codec.Float(c, 6, &r.Seconds)
}
