package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/lab/internal/ports"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

const layoutName = "lab.json"

// layout is what a lab must remember in order to resume.
type layout struct {
	Topology     *topology.Topology `json:"topology"`
	NodesPerSite int                `json:"nodes_per_site"`
	Protocols    string             `json:"protocols,omitempty"`
	Survive      string             `json:"survive,omitempty"`
	Seats        []seat             `json:"nodes"` // the first is the founder
	// Founded is set once init has been run.
	Founded bool `json:"founded"`
	// Settled is set once the groups have spread to every site.
	Settled bool `json:"settled"`
}

// seat is the part of a node that outlasts its processes.
type seat struct {
	Name   string `json:"name"`
	Site   string `json:"site"`
	Client string `json:"client"`
	Peer   string `json:"peer"`
	Admin  string `json:"admin"`
}

// openLayout reads the layout in opts.Dir or makes a new one, and reserves its ports.
func openLayout(opts Options, pool *ports.Pool) (*layout, error) {
	path := filepath.Join(opts.Dir, layoutName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return newLayout(opts, pool)
	}
	if err != nil {
		return nil, err
	}
	var saved layout
	if err := json.Unmarshal(text, &saved); err != nil || saved.Topology == nil || len(saved.Seats) == 0 {
		return nil, fmt.Errorf("%s is damaged; use a new --dir", path)
	}
	if err := saved.adopt(opts); err != nil {
		return nil, fmt.Errorf("the lab in %s %w; resume it as it was, or use a new --dir", opts.Dir, err)
	}
	for _, s := range saved.Seats {
		for _, addr := range []string{s.Client, s.Peer, s.Admin} {
			if err := pool.Retake(addr); err != nil {
				return nil, err
			}
		}
	}
	return &saved, nil
}

func newLayout(opts Options, pool *ports.Pool) (*layout, error) {
	if opts.Topology == nil {
		return nil, fmt.Errorf("%s has no lab to resume; give --topology to start one", opts.Dir)
	}
	l := &layout{
		Topology:     opts.Topology,
		NodesPerSite: cmp.Or(opts.NodesPerSite, DefaultNodesPerSite),
		Protocols:    opts.Protocols,
		Survive:      opts.Survive,
	}
	for _, site := range l.Topology.Sites {
		for range l.NodesPerSite {
			if _, err := l.addSeat(site, pool); err != nil {
				return nil, err
			}
		}
	}
	return l, nil
}

// adopt takes what may change from the options of a resumed lab, and refuses the rest.
func (l *layout) adopt(opts Options) error {
	if !l.Founded {
		// The first attempt failed, perhaps because of these very settings.
		l.Protocols, l.Survive = opts.Protocols, opts.Survive
	}
	switch {
	case opts.Topology != nil && !slices.Equal(opts.Topology.Sites, l.Topology.Sites):
		return fmt.Errorf("has the sites %s", strings.Join(l.Topology.Sites, ","))
	case opts.NodesPerSite != 0 && opts.NodesPerSite != l.NodesPerSite:
		return fmt.Errorf("began with --nodes-per-site %d", l.NodesPerSite)
	case opts.Protocols != "" && opts.Protocols != l.Protocols:
		return fmt.Errorf("began with %s --protocols", cmp.Or(l.Protocols, "the default"))
	case opts.Survive != "" && opts.Survive != cmp.Or(l.Survive, "site"):
		return fmt.Errorf("began with --survive %s", cmp.Or(l.Survive, "site"))
	}
	l.Topology = cmp.Or(opts.Topology, l.Topology)
	return nil
}

func (l *layout) addSeat(site string, pool *ports.Pool) (seat, error) {
	number := 1
	for _, s := range l.Seats {
		if s.Site == site {
			number++
		}
	}
	s := seat{Name: fmt.Sprintf("%s-%d", site, number), Site: site}
	for _, addr := range []*string{&s.Client, &s.Peer, &s.Admin} {
		var err error
		if *addr, err = pool.Take(); err != nil {
			return seat{}, err
		}
	}
	l.Seats = append(l.Seats, s)
	return s, nil
}

// joinAddresses picks the peers that a node asks to let it in: the oldest other nodes of each site,
// so that it finds its way whichever sites are down. The founder comes first. Nodes that are added after
// it are left out, so that its flags never change, and one that has no other names itself.
func (l *layout) joinAddresses(self seat) []string {
	const several = 4
	sites := len(l.Topology.Sites)
	perSite := (several + sites - 1) / sites
	taken := map[string]int{}
	var addrs []string
	for _, s := range l.Seats[:max(sites*l.NodesPerSite, slices.Index(l.Seats, self))] {
		if s != self && taken[s.Site] < perSite {
			taken[s.Site]++
			addrs = append(addrs, s.Peer)
		}
	}
	if len(addrs) == 0 {
		return []string{self.Peer}
	}
	return addrs
}

func (l *layout) save(dir string) error {
	return saveJSON(filepath.Join(dir, layoutName), l)
}
