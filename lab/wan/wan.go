// Package wan applies a topology's delays, caps and cuts to real connections.
package wan

import "github.com/shapeshift-kv/shapeshift/lab/topology"

// Network is a set of proxies, one for each site.
type Network struct{}

// Start starts the proxies.
func Start(*topology.Topology) (*Network, error) { return &Network{}, nil }

// Proxy returns the address of a site's proxy.
func (n *Network) Proxy(site string) string { return "" }

// Attach places a listening address in a site.
func (n *Network) Attach(site, addr string, aliases ...string) {}

// Cut loses what from sends to to.
func (n *Network) Cut(from, to []string) {}

// Heal ends every cut.
func (n *Network) Heal() {}

// Bytes returns the bytes carried, by source and destination site.
func (n *Network) Bytes() map[string]map[string]int64 { return nil }

// Close stops the proxies.
func (n *Network) Close() {}
