package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/yamlfile"
	"github.com/shapeshift-kv/shapeshift/lab/internal/field"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// MaxTxnKeys is the most keys that etcd's API allows in one transaction.
const MaxTxnKeys = 128

const (
	maxRowsPerSite = 1_000_000_000 // keys have nine digits
	maxValueBytes  = 1 << 20
	maxSeconds     = 1e7
	maxRate        = 1e8
)

// Load reads a workload file and its topology, and applies the scale.
// An error names the field at fault, such as phases[1].streams[0].table.
func Load(path string, scale Scale) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text, filepath.Dir(path), scale)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse is Load for text already in memory. The topology's path is relative to dir.
func Parse(text []byte, dir string, scale Scale) (*Workload, error) {
	return ParseWith(text, scale, func(path string) (*topology.Topology, error) {
		if !filepath.IsAbs(path) {
			path = filepath.Join(dir, path)
		}
		return topology.Load(path)
	})
}

// ParseWith is Parse for a topology that is not on disk: open is given the file's topology field.
func ParseWith(text []byte, scale Scale, open func(string) (*topology.Topology, error)) (*Workload, error) {
	w := &Workload{Scale: Scale{cmp.Or(scale.Rate, 1), cmp.Or(scale.Time, 1), cmp.Or(scale.Rows, 1)}}
	if !(min(w.Scale.Rate, w.Scale.Time, w.Scale.Rows) > 0) {
		return nil, errors.New("the scales of rate, time and rows must be above 0")
	}
	var (
		topologyPath string
		tables       map[string]yaml.Node
		phases       []yaml.Node
	)
	root, err := yamlfile.Parse(text)
	if err != nil {
		return nil, err
	}
	targets := field.Targets{"name": &w.Name, "topology": &topologyPath, "tables": &tables, "phases": &phases}
	err = field.Decode(&root, targets, "name", "topology", "tables", "phases")
	if err != nil {
		return nil, err
	}
	if w.Topology, err = open(topologyPath); err != nil {
		return nil, fmt.Errorf("topology: %w", err)
	}
	w.Sites = w.Topology.Sites
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		node := tables[name]
		if err := w.addTable(name, &node); err != nil {
			return nil, field.Within("tables."+name, err)
		}
	}
	if len(phases) == 0 {
		return nil, field.Invalid("phases", "list at least one phase")
	}
	for i := range phases {
		if err := w.addPhase(&phases[i]); err != nil {
			return nil, field.Within(fmt.Sprintf("phases[%d]", i), err)
		}
	}
	if err := w.checkMoney(); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Workload) addTable(name string, node *yaml.Node) error {
	t := &Table{Name: name, Index: len(w.Tables)}
	var rows int
	if err := field.Decode(node, field.Targets{"rows": &rows, "bytes": &t.Bytes, "places": &t.Places}, "rows", "bytes"); err != nil {
		return err
	}
	perSite := math.Round(float64(rows)*w.Scale.Rows) / float64(len(w.Sites))
	switch {
	case name == "" || strings.Contains(name, "/"):
		return errors.New("choose a name that is not empty and has no /")
	case rows < len(w.Sites):
		return field.Invalid("rows", "give at least %d, one for each site", len(w.Sites))
	case perSite > maxRowsPerSite:
		return field.Invalid("rows", "give at most %d for each site", maxRowsPerSite)
	case t.Bytes < 1 || t.Bytes > maxValueBytes:
		return field.Invalid("bytes", "give a size from 1 to %d", maxValueBytes)
	case t.Places < 0:
		return field.Invalid("places", "give a number above 0")
	}
	if t.Places > 0 { // so that a row fills at the same point of a run
		t.Places = max(int(float64(t.Places)*w.Scale.Rate*w.Scale.Time), 1)
	}
	t.RowsPerSite = max(int(perSite), 1)
	for _, site := range w.Sites {
		t.prefixes = append(t.prefixes, name+"/"+site+"/")
	}
	w.Tables = append(w.Tables, t)
	return nil
}

func (w *Workload) addPhase(node *yaml.Node) error {
	var (
		p             Phase
		seconds, ramp float64
		streams       []yaml.Node
	)
	targets := field.Targets{"name": &p.Name, "seconds": &seconds, "ramp": &ramp, "streams": &streams}
	err := field.Decode(node, targets, "name", "seconds", "streams")
	if err != nil {
		return err
	}
	p.Duration = time.Duration(seconds * w.Scale.Time * float64(time.Second))
	p.Ramp = time.Duration(ramp * w.Scale.Time * float64(time.Second))
	switch {
	case !(seconds*w.Scale.Time <= maxSeconds) || p.Duration <= 0:
		return field.Invalid("seconds", "give a number above 0 and at most %.0f", maxSeconds)
	case !(ramp >= 0 && ramp <= seconds):
		return field.Invalid("ramp", "give a number from 0 to the phase's %g seconds", seconds)
	}
	if len(w.Phases) > 0 {
		p.Start = w.Duration()
	}
	for i := range streams {
		s, err := w.parseStream(&streams[i])
		if err != nil {
			return field.Within(fmt.Sprintf("streams[%d]", i), err)
		}
		p.Streams = append(p.Streams, s)
	}
	w.Phases = append(w.Phases, p)
	return nil
}

func (w *Workload) parseStream(node *yaml.Node) (*Stream, error) {
	s := &Stream{Home: homeOwn, Span: [2]float64{0, 1}, Keys: 1}
	var (
		table string
		from  yaml.Node
	)
	err := field.Decode(node, field.Targets{
		"rate": &s.Rate, "op": &s.Op, "table": &table, "from": &from,
		"home": &s.Home, "span": &s.Span, "skew": &s.Skew, "keys": &s.Keys,
	}, "rate", "op", "table")
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(w.Tables, func(t *Table) bool { return t.Name == table })
	if index < 0 {
		return nil, field.Invalid("table", "%q is not listed under tables", table)
	}
	s.Table = w.Tables[index]
	if s.From, err = w.parseFrom(&from); err != nil {
		return nil, field.Within("from", err)
	}
	s.Rate *= w.Scale.Rate
	if err := s.validate(w.Sites); err != nil {
		return nil, err
	}
	s.Table.Money = s.Table.Money || s.Op == Transfer
	s.Label = s.label(w.Sites)
	return s, nil
}

func (w *Workload) parseFrom(node *yaml.Node) ([]int, error) {
	names := w.Sites
	if !node.IsZero() && node.Value != "all" {
		names = nil
		if err := node.Decode(&names); err != nil || len(names) == 0 {
			return nil, errors.New("give a list of sites, or all")
		}
	}
	var sites []int
	for _, name := range names {
		site := slices.Index(w.Sites, name)
		if site < 0 || slices.Contains(sites, site) {
			return nil, fmt.Errorf("%q is unknown or repeated; the sites are %v", name, w.Sites)
		}
		sites = append(sites, site)
	}
	return sites, nil
}

func (s *Stream) validate(sites []string) error {
	homes := len(s.homes(sites, 0))
	switch {
	case !(s.Rate >= 0 && s.Rate <= maxRate):
		return field.Invalid("rate", "give a number from 0 to %.0f", maxRate)
	case !slices.Contains(allOps, s.Op):
		return field.Invalid("op", "%q is not one of %v", s.Op, allOps)
	case s.Op == Book && s.Table.Places == 0:
		return field.Invalid("op", "book needs a table with places")
	case s.Table.Places > 0 && slices.Contains([]Op{Put, Batch, Update, Transfer}, s.Op):
		return field.Invalid("op", "only book may write %s, which has places", s.Table.Name)
	case homes == 0:
		return field.Invalid("home", "%q means no site; use own, other, any or one of %v", s.Home, sites)
	case !(0 <= s.Span[0] && s.Span[0] < s.Span[1] && s.Span[1] <= 1):
		return field.Invalid("span", "give [lo, hi] with 0 <= lo < hi <= 1")
	case !(s.Skew >= 0 && s.Skew <= 10):
		return field.Invalid("skew", "give a number from 0 to 10")
	}
	_, rows := s.slice()
	least, most := 1, min(rows*homes, MaxTxnKeys)
	switch s.Op {
	case Get, Put, Update:
		most = 1
	case Scan:
		most = rows
	case Transfer:
		least = 2
	case Book:
		most = min(most, MaxTxnKeys-1)
	}
	if s.Keys < least || s.Keys > most {
		return field.Invalid("keys", "%s of these %d rows a site takes at least %d and at most %d, not %d",
			s.Op, rows, least, most, s.Keys)
	}
	return nil
}

// checkMoney refuses blind writes to a table whose total must not change.
func (w *Workload) checkMoney() error {
	for i, p := range w.Phases {
		for j, s := range p.Streams {
			if s.Table.Money && (s.Op == Put || s.Op == Batch || s.Op == Update) {
				return field.Invalid(fmt.Sprintf("phases[%d].streams[%d].op", i, j),
					"only transfer may write %s, whose total must not change", s.Table.Name)
			}
		}
	}
	return nil
}
