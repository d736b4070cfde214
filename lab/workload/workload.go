// Package workload reads the workload files that workloads/README.md describes, and turns them into
// operations: when each is due (Arrivals) and which rows it touches (Chooser).
//
// It does no I/O beyond reading the files, and the same seed always gives the same operations.
package workload

import (
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// Workload is a validated workload file, with its scale applied.
type Workload struct {
	Name     string
	Topology *topology.Topology // as written: its caps are not scaled
	Sites    []string           // every site number in this package indexes this
	Tables   []*Table           // in order of name
	Phases   []Phase
	Scale    Scale
}

// Scale multiplies a workload's rates, durations and row counts. A zero factor means 1.
type Scale struct {
	Rate, Time, Rows float64
}

// Table is a set of rows of one size, divided equally among the sites.
type Table struct {
	Name        string
	Index       int // in Workload.Tables
	RowsPerSite int
	Bytes       int
	Money       bool // transfers use it, so its total must never change
	Places      int  // if set, each row is a number that starts at this, and only bookings write it
	prefixes    []string
}

// Row numbers a table's rows site by site, from 0 to Table.Rows()-1.
type Row int

// Rows is the number of rows in all sites together.
func (t *Table) Rows() int { return t.RowsPerSite * len(t.prefixes) }

// Row returns row n of a site.
func (t *Table) Row(site, n int) Row { return Row(site*t.RowsPerSite + n) }

// AppendKey appends a row's key, <table>/<site>/<9 digits>, to dst.
func (t *Table) AppendKey(dst []byte, row Row) []byte {
	dst = append(dst, t.prefixes[int(row)/t.RowsPerSite]...)
	dst = append(dst, "000000000"...)
	for n, i := int(row)%t.RowsPerSite, len(dst)-1; n > 0; n, i = n/10, i-1 {
		dst[i] += byte(n % 10)
	}
	return dst
}

// TakeOnePlace is the add that a booking makes to each of its rows.
const TakeOnePlace = "add -1 min 0"

// AppendBookingKey appends the key of a site's booking of the table's places, <table>-booking/<site>/<id>, to dst.
func (t *Table) AppendBookingKey(dst []byte, site string, id uint64) []byte {
	return fmt.Appendf(dst, "%s-booking/%s/%016x", t.Name, site, bits.Reverse64(id))
}

// Phase is a stretch of steady traffic. For its first Ramp, it blends in from the phase before.
type Phase struct {
	Name     string // several phases may share one
	Start    time.Duration
	Duration time.Duration
	Ramp     time.Duration
	Streams  []*Stream
}

// End is the time, counted from the start of the run, at which the phase is over.
func (p Phase) End() time.Duration { return p.Start + p.Duration }

// Duration is the length of the whole run.
func (w *Workload) Duration() time.Duration { return w.Phases[len(w.Phases)-1].End() }

// PhaseNamed returns the index of the first phase with that name, or -1.
func (w *Workload) PhaseNamed(name string) int {
	return slices.IndexFunc(w.Phases, func(p Phase) bool { return p.Name == name })
}

// Original returns the index of the first phase that has the same streams as phase i, at the same rates.
func (w *Workload) Original(i int) int {
	rates := func(p Phase) map[string]float64 {
		byLabel := make(map[string]float64)
		for _, s := range p.Streams {
			byLabel[s.Label] += s.Rate
		}
		return byLabel
	}
	return slices.IndexFunc(w.Phases, func(p Phase) bool { return maps.Equal(rates(p), rates(w.Phases[i])) })
}

// Op is what a client does.
type Op string

// The operations of workloads/README.md.
const (
	Get      Op = "get"
	Put      Op = "put"
	Multiget Op = "multiget"
	Batch    Op = "batch"
	Update   Op = "update"
	Transfer Op = "transfer"
	Scan     Op = "scan"
	Book     Op = "book"
)

var allOps = []Op{Get, Put, Multiget, Batch, Update, Transfer, Scan, Book}

// The homes that are not the name of a site.
const (
	homeOwn   = "own"
	homeOther = "other"
	homeAny   = "any"
)

// Stream is an open-loop Poisson flow of one kind of operation.
type Stream struct {
	Rate  float64 // operations a second, over all of From
	Op    Op
	Table *Table
	From  []int // sites
	Home  string
	Span  [2]float64
	Skew  float64
	Keys  int
	Label string // everything but the rate, so that one stream can be followed from phase to phase
}

// slice returns the first of the stream's rows in a site, and their number, which is at least 1.
func (s *Stream) slice() (first, count int) {
	rows := s.Table.RowsPerSite
	first = min(int(math.Round(s.Span[0]*float64(rows))), rows-1)
	return first, max(int(math.Round(s.Span[1]*float64(rows)))-first, 1)
}

// homes returns the sites whose rows a client in the given site uses.
func (s *Stream) homes(sites []string, client int) []int {
	var homes []int
	for site, name := range sites {
		relation := homeOther
		if site == client {
			relation = homeOwn
		}
		if s.Home == homeAny || s.Home == name || s.Home == relation {
			homes = append(homes, site)
		}
	}
	return homes
}

func (s *Stream) label(sites []string) string {
	label := fmt.Sprintf("%s %s %s", s.Op, s.Table.Name, s.Home)
	if s.Span != [2]float64{0, 1} {
		label += fmt.Sprintf("[%g,%g]", s.Span[0], s.Span[1])
	}
	if s.Skew != 0 {
		label += fmt.Sprintf(" skew=%g", s.Skew)
	}
	if s.Keys != 1 {
		label += fmt.Sprintf(" keys=%d", s.Keys)
	}
	if len(s.From) != len(sites) {
		var names []string
		for _, site := range s.From {
			names = append(names, sites[site])
		}
		label += " from=" + strings.Join(names, ",")
	}
	return label
}
