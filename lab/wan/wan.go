// Package wan applies a topology's delays, caps and cuts to real TCP connections.
//
// Each site has an HTTP CONNECT proxy. A connection's source site is that of the proxy it came to,
// and its destination site is that of the address it asks for. The proxy shakes hands, then passes
// both sockets to a relay, an event loop that carries the bytes.
//
// Invariants:
//   - What arrives is a prefix of what was sent. Nothing arrives sooner than half the round trip, unless Tilt says so,
//     and that includes the news that a connection has ended.
//   - Once Cut returns, nothing crosses the cut, not even a close or a refusal, until Heal.
//   - Every buffer is bounded. At the bound the relay stops reading, and the sender's writes block.
package wan

import (
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// Network is a set of proxies, one for each site. It is safe for concurrent use. Sites passed to
// its methods must be in its topology.
type Network struct {
	proxies map[string]*proxy
	paths   map[[2]string]*path // by source and destination site
	relays  []*relay
	tunnels atomic.Uint64 // ever opened; deals them out among the relays

	mu      sync.Mutex
	targets map[string]target // by the address in a CONNECT request
	healed  chan struct{}     // closed and replaced by each Heal
}

// target is a listener that the proxies will connect to.
type target struct {
	site, addr string
}

// path is one direction between two sites.
type path struct {
	half  time.Duration // of the round trip
	tilt  atomic.Int64  // the time.Duration by which this way is longer than that
	links []*link       // the caps on the way: none, one, or one at each end
	cut   atomic.Bool
	bytes atomic.Int64 // delivered
}

func (p *path) delay() time.Duration { return p.half + time.Duration(p.tilt.Load()) }

// quantum returns the most that a stream may put on the path in one turn.
func (p *path) quantum() int {
	quantum := largestRead
	for _, l := range p.links {
		quantum = min(quantum, l.quantum)
	}
	return quantum
}

// Start starts a proxy for each site, on loopback.
func Start(t *topology.Topology) (*Network, error) {
	n := &Network{
		proxies: map[string]*proxy{},
		paths:   makePaths(t),
		targets: map[string]target{},
		healed:  make(chan struct{}),
	}
	// A relay can use one core, and a busy lab spends about a tenth of the machine on its network.
	const coresPerRelay = 8
	for range (runtime.GOMAXPROCS(0) + coresPerRelay - 1) / coresPerRelay {
		r, err := startRelay()
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("start the network: %w", err)
		}
		n.relays = append(n.relays, r)
	}
	for _, site := range t.Sites {
		listener, err := listen(len(t.Mbit) > 0)
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("start the network: %w", err)
		}
		p := &proxy{network: n, site: site, addr: listener.Addr().String()}
		p.server = &http.Server{Handler: p, ReadHeaderTimeout: time.Minute}
		n.proxies[site] = p
		go func(l net.Listener) { _ = p.server.Serve(l) }(listener) // returns on Close
	}
	return n, nil
}

func makePaths(t *topology.Topology) map[[2]string]*path {
	out, in := map[string]*link{}, map[string]*link{}
	for site, mbit := range t.Mbit {
		out[site], in[site] = newLink(mbit), newLink(mbit)
	}
	paths := map[[2]string]*path{}
	for _, from := range t.Sites {
		for _, to := range t.Sites {
			p := &path{half: t.RTT(from, to) / 2}
			for _, l := range []*link{out[from], in[to]} {
				if l != nil && from != to {
					p.links = append(p.links, l)
				}
			}
			paths[[2]string{from, to}] = p
		}
	}
	return paths
}

// Proxy returns the address of the proxy through which a site's processes dial.
func (n *Network) Proxy(site string) string {
	return n.proxies[site].addr
}

// Attach places a listening address in a site. The proxies connect to no other address. A request
// for one of the aliases, which need not resolve, also leads to addr.
func (n *Network) Attach(site, addr string, aliases ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.targets[addr] = target{site, addr}
	for _, alias := range aliases {
		n.targets[alias] = target{site, addr}
	}
}

// Tilt gives the way from one site to another a share of their round trip, and the way back the rest.
func (n *Network) Tilt(from, to string, share float64) {
	there, back := n.paths[[2]string{from, to}], n.paths[[2]string{to, from}]
	by := int64((2*share - 1) * float64(there.half))
	there.tilt.Store(by)
	back.tilt.Store(-by)
}

// Cut holds back everything that the sites in from send to those in to. Connections stay open and
// silent, and new ones hang. Cuts add up.
func (n *Network) Cut(from, to []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			if a != b {
				n.paths[[2]string{a, b}].cut.Store(true)
			}
		}
	}
	for _, r := range n.relays {
		r.noticeCuts()
	}
}

// Sever closes the connections that cross a cut, so that what the cut has held back never arrives.
func (n *Network) Sever() {
	for _, r := range n.relays {
		r.sever()
	}
}

// Heal ends every cut. Connections carry on where they stopped.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.paths {
		p.cut.Store(false)
	}
	for _, r := range n.relays {
		r.noticeCuts()
	}
	close(n.healed)
	n.healed = make(chan struct{})
}

// Bytes returns how much has been delivered between different sites, by source and destination.
func (n *Network) Bytes() map[string]map[string]int64 {
	bytes := map[string]map[string]int64{}
	for site := range n.proxies {
		bytes[site] = map[string]int64{}
	}
	for sites, p := range n.paths {
		if sites[0] != sites[1] {
			bytes[sites[0]][sites[1]] = p.bytes.Load()
		}
	}
	return bytes
}

// Close stops the proxies and closes every connection.
func (n *Network) Close() {
	for _, p := range n.proxies {
		p.server.Close()
	}
	for _, r := range n.relays {
		r.stop()
	}
}
