package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// A node may found a cluster only if no node that it can find has one, or is founding one. It asks
// its --join addresses, and then the addresses that those name, until it has asked them all.
//
// Each node that is asked remembers the asker's address, and names it to later askers. So of two
// would-be founders that ask any one node, the second is sent on to the first, and finds that it is
// founding, or has founded, or has given up. That needs no lock on the other nodes, and no timeout.
//
// The --join nodes may be few, and may all have lost their disks. So the founder also asks the nodes that are
// applying to those, and needs an empty node in every site that the cluster is to have. None of them may have a
// note that it has been in a cluster: all their volumes may be unmounted.

const (
	greetTimeout = 3 * time.Second
	// selfTimeout is ample for a node to call itself.
	selfTimeout = 300 * time.Millisecond
	// maxAddresses bounds those that a node remembers, and those that a founder asks.
	maxAddresses = 4096
	// callerLifetime is longer than an applicant takes to try each of its addresses.
	callerLifetime = 10 * time.Second
)

// A greeting asks a node whether it has a cluster, and is also its answer.
type greeting struct {
	Nonce     uint64 // by which a node knows itself, under any address
	Member    membership.Member
	Cluster   uint64
	Founding  bool
	Addresses []string // in an answer, those through which the node is trying to join
	Callers   []string // and those of the nodes that have lately tried to join through it
	Knocker   string   // and any member of a cluster that has expected a node at its address
	Noted     uint64   // and the cluster that its state directory says it has been in
}

func (g *greeting) Code(c *codec.Coder) {
	codec.Uint(c, 1, &g.Nonce)
	codec.Struct(c, 2, &g.Member)
	codec.Uint(c, 3, &g.Cluster)
	codec.Bool(c, 4, &g.Founding)
	codec.Strings(c, 5, &g.Addresses)
	codec.Strings(c, 6, &g.Callers)
	codec.String(c, 7, &g.Knocker)
	codec.Uint(c, 40, &g.Noted)
}

// A Newcomer is a node in its search for a cluster. It is safe for concurrent use.
type Newcomer struct {
	nonce uint64

	mu        sync.Mutex
	addresses []string
	callers   map[string]time.Time // when each last called
	grown     chan struct{}
	founding  bool
	knocker   string
	noted     uint64
}

// NewNewcomer returns one that knows of no address yet.
func NewNewcomer() *Newcomer {
	return &Newcomer{nonce: rand.Uint64() | 1, callers: map[string]time.Time{}, grown: make(chan struct{})}
}

// Addresses returns those at which a cluster may be found, and a channel that is closed once there are more.
func (n *Newcomer) Addresses() (addresses []string, grown <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.addresses), n.grown
}

// Learn adds an address.
func (n *Newcomer) Learn(address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if address == "" || slices.Contains(n.addresses, address) || len(n.addresses) >= maxAddresses {
		return
	}
	n.addresses = append(n.addresses, address)
	close(n.grown)
	n.grown = make(chan struct{})
}

// Overhear notes who is applying, from a call that Reception.Answer is about to turn away for want of a cluster.
func (n *Newcomer) Overhear(request []byte) {
	var q question
	if codec.Unmarshal(request, &q) != nil || q.Member.Peer == "" || Validate(q.Member) != nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.callers) < maxAddresses || len(n.recentCallers()) < maxAddresses {
		n.callers[q.Member.Peer] = time.Now()
	}
}

// Knocked notes that a member of some cluster has called, expecting a fellow member at this node's address.
func (n *Newcomer) Knocked(by membership.Member) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.knocker = by.Name + ", at " + by.Peer
}

// SetNoted gives the cluster that the node has been in, by the note in its state directory. Zero is none.
func (n *Newcomer) SetNoted(cluster uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noted = cluster
}

// recentCallers forgets the others. n.mu must be held.
func (n *Newcomer) recentCallers() []string {
	maps.DeleteFunc(n.callers, func(_ string, at time.Time) bool { return time.Since(at) > callerLifetime })
	return slices.Collect(maps.Keys(n.callers))
}

// Answer serves another node's greeting. cluster is this node's, or zero.
func (n *Newcomer) Answer(self membership.Member, cluster uint64, request []byte) ([]byte, error) {
	var from greeting
	if err := codec.Unmarshal(request, &from); err != nil {
		return nil, err
	}
	// The asker is remembered before the answer is made, so two that ask at once cannot both miss the other.
	if from.Founding && from.Nonce != n.nonce && cluster == 0 {
		n.Learn(from.Member.Peer)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return codec.Marshal(&greeting{n.nonce, self, cluster, n.founding, n.addresses, n.recentCallers(), n.knocker, n.noted}), nil
}

// greet asks some addresses at once, and returns the answers of those that give one.
func (call Caller) greet(ctx context.Context, from greeting, addresses []string) map[string]greeting {
	var mu sync.Mutex
	var calls sync.WaitGroup
	answers := map[string]greeting{}
	for _, address := range addresses {
		calls.Go(func() {
			var answer greeting
			response, err := call(ctx, address, codec.Marshal(&from))
			if err == nil && codec.Unmarshal(response, &answer) == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[address] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

// Others returns the addresses that do not turn out to be this node's own, under another name.
func (n *Newcomer) Others(ctx context.Context, call Caller, addresses []string) []string {
	ctx, cancel := context.WithTimeout(ctx, selfTimeout)
	defer cancel()
	answers := call.greet(ctx, greeting{Nonce: n.nonce}, addresses)
	return slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return answers[a].Nonce == n.nonce })
}

// CheckNoTwin returns a Refusal if another process, at the address that the cluster has for a member, has that
// member's name. The node then has a copy of its disk, and whichever the peers met second would be taken for an old one.
func (n *Newcomer) CheckNoTwin(ctx context.Context, call Caller, cluster uint64, m membership.Member, moved bool) error {
	timeout := selfTimeout
	if moved {
		timeout = holderTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a := call.greet(ctx, greeting{Nonce: n.nonce}, []string{m.Peer})[m.Peer]
	if a.Nonce != n.nonce && a.Cluster == cluster && a.Member.Name == m.Name {
		return errRunning(m)
	}
	return nil
}

// AllEmpty reports whether the nodes at some addresses all answer that they have no cluster. The retired ones may
// be silent instead.
func (n *Newcomer) AllEmpty(ctx context.Context, call Caller, addresses, retired []string) bool {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	answers := call.greet(ctx, greeting{Nonce: n.nonce}, addresses)
	return !slices.ContainsFunc(addresses, func(address string) bool {
		a, answered := answers[address]
		return !answered && !slices.Contains(retired, address) || a.Cluster != 0
	})
}

// Unmounted returns the address of a node that has been in a cluster and is now empty, or that does not answer, if any.
func (n *Newcomer) Unmounted(ctx context.Context, call Caller, cluster uint64, addresses []string) string {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	answers := call.greet(ctx, greeting{Nonce: n.nonce}, addresses)
	for _, address := range addresses {
		if a, answered := answers[address]; !answered || a.Cluster == 0 && a.Noted == cluster {
			return address
		}
	}
	return ""
}

// Empty lists the nodes that have told a founder that they have no cluster.
type Empty struct {
	Named   []membership.Member // those that its --join leads to
	Callers []membership.Member // those that are applying to any of the others, or to it

	// These are signs that there are more nodes.
	Silent  []string // callers that did not answer, and such addresses in the callers' own --join
	Knocker string   // a member of a cluster that has called any of the nodes since that one started
}

// Overrides is what an operator vouches for, in place of a founder's checks.
type Overrides struct {
	Force   bool     // the addresses that do not answer have no cluster
	Replace []uint64 // these clusters are gone for good
}

// checkNoted returns a Refusal if an empty node has been in a cluster that is not to be replaced.
func (o Overrides) checkNoted(name string, cluster uint64) error {
	if cluster == 0 || slices.Contains(o.Replace, cluster) {
		return nil
	}
	return refuse("there is a cluster already: %s has been in cluster %016x, and its data directory is now empty. Check "+
		"that the disks are mounted, and start the other nodes. Only if all of that cluster's data is to be given up, "+
		"add --replace %016[2]x", name, cluster)
}

// Bid returns no error if this node may found a cluster, and then no other that it has asked may. It
// also returns those others. An error other than a Refusal may pass.
func (n *Newcomer) Bid(ctx context.Context, call Caller, self membership.Member, overrides Overrides) (Empty, error) {
	n.mu.Lock()
	already := n.founding
	n.founding = true
	named, callers, knocker, noted := slices.Clone(n.addresses), n.recentCallers(), n.knocker, n.noted
	n.mu.Unlock()
	if already {
		return Empty{}, errors.New("this node is already founding a cluster")
	}
	search := search{
		call: call, from: greeting{Nonce: n.nonce, Member: self, Founding: true, Noted: noted},
		asked: map[string]bool{self.Peer: true}, met: map[uint64]bool{n.nonce: true}, callers: callers,
		knocker: knocker, Overrides: overrides,
	}
	empty, err := search.run(ctx, named)
	if err != nil {
		n.Abandon()
	}
	return empty, err
}

// Abandon gives up a bid, without having founded a cluster.
func (n *Newcomer) Abandon() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.founding = false
}

// A search is one founder's look for a cluster, or for another founder.
type search struct {
	Overrides
	call    Caller
	from    greeting
	asked   map[string]bool
	met     map[uint64]bool // by nonce
	callers []string        // heard of, and perhaps not asked yet
	knocker string
}

func (s *search) run(ctx context.Context, named []string) (empty Empty, err error) {
	if err := s.checkNoted(s.from.Member.Name, s.from.Noted); err != nil {
		return Empty{}, err
	}
	var silent []string
	if empty.Named, silent, err = s.ask(ctx, named); err != nil {
		return Empty{}, err
	}
	if len(silent) > 0 && !s.Force {
		return Empty{}, fmt.Errorf("no answer from %s, which may have a cluster's data already"+InitAdvice+
			"start every --join node first", strings.Join(silent, ", "))
	}
	for len(s.callers) > 0 && err == nil {
		callers := s.callers
		s.callers = nil
		var found []membership.Member
		found, silent, err = s.ask(ctx, callers)
		empty.Callers, empty.Silent = append(empty.Callers, found...), append(empty.Silent, silent...)
	}
	empty.Knocker = s.knocker
	return empty, errors.Join(err, ctx.Err())
}

// ask greets some addresses, and those that they name in turn. It returns the empty nodes that it had not met.
func (s *search) ask(ctx context.Context, next []string) (empty []membership.Member, silent []string, rival error) {
	for len(next) > 0 && len(s.asked) < maxAddresses {
		round := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(next))), func(a string) bool {
			return s.asked[a]
		})
		asking, cancel := context.WithTimeout(ctx, greetTimeout)
		answers := s.call.greet(asking, s.from, round)
		cancel()
		next = nil
		for _, address := range round {
			s.asked[address] = true
			switch a, answered := answers[address]; {
			case !answered:
				silent = append(silent, address)
			case s.met[a.Nonce]:
			case a.Cluster != 0:
				return nil, nil, refuse("there is a cluster already: %s, at %s, is in cluster %016x. This node joins it "+
					"by itself; if it does not, its log says why", a.Member.Name, address, a.Cluster)
			case a.Founding:
				rival = fmt.Errorf("%s, at %s, is founding a cluster too", a.Member.Name, address)
			default:
				if err := s.checkNoted(a.Member.Name, a.Noted); err != nil {
					return nil, nil, err
				}
				s.met[a.Nonce], empty = true, append(empty, a.Member)
				next, s.callers = append(next, a.Addresses...), append(s.callers, a.Callers...)
				s.knocker = cmp.Or(s.knocker, a.Knocker)
			}
		}
	}
	return empty, silent, rival
}
