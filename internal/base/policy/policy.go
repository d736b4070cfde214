// Package policy holds the bounds that an operator sets on the plans of a key prefix.
package policy

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Survive is the largest failure that must lose no acknowledged write.
type Survive uint8

// The failures to survive.
const (
	SurviveNode Survive = iota + 1
	SurviveSite
	SurviveTwoSites
)

// A Policy applies to the keys with its prefix. A zero field is inherited from the next shorter
// prefix. The defaults are to survive a site, under any protocol, with a replica in every site.
type Policy struct {
	Prefix    string // as a client would spell it, without the namespace
	Survive   Survive
	Protocols []plan.Protocol // those that the controller may choose from
	Sites     []plan.Site     // those that may hold replicas
	Copies    uint32          // in how many of those the store is to keep replicas; zero for all
	Pin       plan.Protocol   // overrides Protocols
	PinLeader plan.Site
}

// Code implements codec.Value.
func (p *Policy) Code(c *codec.Coder) {
	codec.String(c, 1, &p.Prefix)
	codec.Uint(c, 2, &p.Survive)
	codec.Uints(c, 3, &p.Protocols)
	codec.Strings(c, 4, &p.Sites)
	codec.Uint(c, 5, &p.Pin)
	codec.String(c, 6, &p.PinLeader)
	codec.Uint(c, 7, &p.Copies)
}

// A Table is all of a cluster's policies, in order of prefix.
type Table []Policy
