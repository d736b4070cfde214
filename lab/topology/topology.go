// Package topology describes a simulated wide-area network: its sites, the round trips between
// them, and the caps on their links. Every Topology that Load or Parse returns is valid.
package topology

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/yamlfile"
	"github.com/shapeshift-kv/shapeshift/lab/internal/field"
)

const maxRTTMillis = 60_000

// Site names become parts of node names, file names, keys and comma-separated lists.
var siteName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,47}$`)

// Topology is a set of sites and the links between them.
type Topology struct {
	Sites []string `yaml:"sites" json:"sites"`
	// RTTMillis is symmetric, in the order of Sites, with zeros on its diagonal.
	RTTMillis [][]float64 `yaml:"rtt_ms" json:"rtt_ms"`
	// Mbit caps what a site can send to all others together, and separately what it can receive
	// from them, in megabits a second. A site that is absent has no cap.
	Mbit map[string]float64 `yaml:"mbit" json:"mbit,omitempty"`
}

// Load reads and validates a topology file.
func Load(path string) (*Topology, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("topology: %w", err)
	}
	t, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("topology %s: %w", path, err)
	}
	return t, nil
}

// Parse reads and validates a topology in YAML. Its errors are one line, and name the field.
func Parse(text []byte) (*Topology, error) {
	document, err := yamlfile.Parse(text)
	if err != nil {
		return nil, err
	}
	t := &Topology{}
	targets := field.Targets{"sites": &t.Sites, "rtt_ms": &t.RTTMillis, "mbit": &t.Mbit}
	if err := field.Decode(&document, targets); err != nil {
		return nil, err
	}
	if err := t.Validate(); err != nil {
		return nil, err
	}
	return t, nil
}

// Uniform returns a topology in which every pair of sites has the same round trip.
func Uniform(rtt time.Duration, sites ...string) *Topology {
	t := &Topology{Sites: slices.Clone(sites)}
	for i := range sites {
		row := slices.Repeat([]float64{float64(rtt) / float64(time.Millisecond)}, len(sites))
		row[i] = 0
		t.RTTMillis = append(t.RTTMillis, row)
	}
	return t
}

// Validate reports the first thing that is wrong with t.
func (t *Topology) Validate() error {
	if len(t.Sites) == 0 {
		return errors.New("sites: name at least one site")
	}
	for i, site := range t.Sites {
		if !siteName.MatchString(site) {
			return fmt.Errorf("sites[%d]: %q is not a name; use up to 48 letters, digits or ._-", i, site)
		}
		if t.Index(site) != i {
			return fmt.Errorf("sites[%d]: %s is named twice", i, site)
		}
	}
	if err := t.validateRTTs(); err != nil {
		return err
	}
	for _, site := range slices.Sorted(maps.Keys(t.Mbit)) {
		if t.Index(site) < 0 {
			return fmt.Errorf("mbit.%s: no such site; use one of %s", site, strings.Join(t.Sites, ", "))
		}
		if mbit := t.Mbit[site]; !(mbit > 0) || math.IsInf(mbit, 0) {
			return fmt.Errorf("mbit.%s: %v must be above 0; leave the site out for no cap", site, mbit)
		}
	}
	return nil
}

func (t *Topology) validateRTTs() error {
	n := len(t.Sites)
	if len(t.RTTMillis) != n {
		return fmt.Errorf("rtt_ms: has %d rows; give one for each of the %d sites", len(t.RTTMillis), n)
	}
	for i, row := range t.RTTMillis {
		if len(row) != n {
			return fmt.Errorf("rtt_ms[%d]: has %d numbers; give one for each of the %d sites", i, len(row), n)
		}
		for j, rtt := range row {
			switch {
			case !(rtt >= 0 && rtt <= maxRTTMillis):
				return fmt.Errorf("rtt_ms[%d][%d]: %v must be from 0 to %d", i, j, rtt, maxRTTMillis)
			case i == j && rtt != 0:
				return fmt.Errorf("rtt_ms[%d][%d]: the round trip inside %s must be 0", i, j, t.Sites[i])
			case j < i && rtt != t.RTTMillis[j][i]:
				return fmt.Errorf("rtt_ms[%d][%d]: %v must equal rtt_ms[%d][%d], which is %v",
					i, j, rtt, j, i, t.RTTMillis[j][i])
			}
		}
	}
	return nil
}

// Index returns the position of site in Sites, or -1.
func (t *Topology) Index(site string) int {
	return slices.Index(t.Sites, site)
}

// RTT returns the round trip between two sites, which must both be in t.
func (t *Topology) RTT(a, b string) time.Duration {
	return time.Duration(t.RTTMillis[t.Index(a)][t.Index(b)] * float64(time.Millisecond))
}

// ScaleCaps returns a copy of t with every cap multiplied by factor.
func (t *Topology) ScaleCaps(factor float64) *Topology {
	scaled := t.clone()
	for site := range scaled.Mbit {
		scaled.Mbit[site] *= factor
	}
	return scaled
}

// ScaleDelays returns a copy of t with every round trip multiplied by factor.
func (t *Topology) ScaleDelays(factor float64) *Topology {
	scaled := t.clone()
	for _, row := range scaled.RTTMillis {
		for j := range row {
			row[j] *= factor
		}
	}
	return scaled
}

func (t *Topology) clone() *Topology {
	c := &Topology{Sites: slices.Clone(t.Sites), Mbit: maps.Clone(t.Mbit)}
	for _, row := range t.RTTMillis {
		c.RTTMillis = append(c.RTTMillis, slices.Clone(row))
	}
	return c
}
