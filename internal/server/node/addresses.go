package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// The membership lists each node's address, and changing that needs a majority. When many nodes move at once they must
// find each other first. So a node that cannot reach some peers tells its --join addresses where it is, and asks where
// those are. One running node that the others' --join names is enough.

const (
	// The pause between searches doubles while no further peer is lost. A node that starts searches for itself, so the
	// others' long pauses do not delay it.
	minSearchPause, maxSearchPause = 250 * time.Millisecond, 16 * time.Second
	searchTimeout                  = 3 * time.Second
	// maxPerName bounds the machines that are asked, of those that one name in --join resolves to.
	maxPerName = 3
)

// An addressExchange is a request, or its response.
type addressExchange struct {
	Cluster uint64
	From    location
	Others  []location // in a request, with no addresses
	Leaving []uint64   // as in the sender's origin
}

type location struct {
	ID      plan.NodeID
	Address string
}

// Code implements codec.Value.
func (e *addressExchange) Code(c *codec.Coder) {
	codec.Uint(c, 1, &e.Cluster)
	codec.Struct(c, 2, &e.From)
	codec.Slice(c, 3, &e.Others, func(c *codec.Coder, l *location) { l.Code(c) })
	codec.Uints(c, 40, &e.Leaving)
}

// Code implements codec.Value.
func (l *location) Code(c *codec.Coder) {
	codec.Uint(c, 1, &l.ID)
	codec.String(c, 2, &l.Address)
}

// A peerFinder makes those searches, and answers other nodes'.
type peerFinder struct{ *localMember }

func (f peerFinder) newExchange() addressExchange {
	origin := f.origin()
	return addressExchange{Cluster: origin.Cluster, Leaving: origin.Leaving, From: location{f.self.ID, f.self.Peer}}
}

// run runs until the loop stops.
func (f peerFinder) run(running *loop.Loop) {
	ctx := untilHalted(running)
	var dialled, lost plan.Nodes
	var searchedAt time.Time
	for pause := minSearchPause; sleep(ctx, minSearchPause); {
		reached, dialling := f.peers.Reach()
		stuck := slices.DeleteFunc(slices.Clone(dialling), func(id plan.NodeID) bool { return !dialled.Has(id) })
		if slices.ContainsFunc(stuck, func(id plan.NodeID) bool { return !lost.Has(id) }) {
			pause = running.Membership().Spaced(minSearchPause) // all the members may name the same few addresses
		}
		dialled, lost = dialling, stuck
		if len(lost) > 0 && time.Since(searchedAt) >= pause {
			f.search(ctx, lost, reached)
			searchedAt, pause = time.Now(), min(2*pause, maxSearchPause)
		}
	}
}

// search asks the --join addresses for some peers. It also asks a peer that it reaches, whose --join may be another.
func (f peerFinder) search(ctx context.Context, lost, reached plan.Nodes) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	request := f.newExchange()
	for _, id := range lost {
		request.Others = append(request.Others, location{ID: id})
	}
	encoded := codec.Marshal(&request)
	var calls sync.WaitGroup
	if len(reached) > 0 {
		calls.Go(func() { f.ask(ctx, f.peers.Whereabouts(reached[rand.IntN(len(reached))]), encoded) })
	}
	for _, given := range f.Join {
		calls.Go(func() {
			for _, address := range f.machinesAt(ctx, given) {
				calls.Go(func() { f.ask(ctx, address, encoded) })
			}
		})
	}
	calls.Wait()
}

// machinesAt returns a few of the addresses that a name stands for. A headless service's name has many, and a dial would
// always take the first, which may be this node's own.
func (f peerFinder) machinesAt(ctx context.Context, address string) (addresses []string) {
	if f.PeerProxy != "" { // which resolves names itself
		return []string{address}
	}
	host, port, _ := net.SplitHostPort(address)
	ips, _ := net.DefaultResolver.LookupHost(ctx, host) // the next search tries again
	for _, i := range rand.Perm(len(ips))[:min(len(ips), maxPerName)] {
		addresses = append(addresses, net.JoinHostPort(ips[i], port))
	}
	return addresses
}

func (f peerFinder) ask(ctx context.Context, address string, request []byte) {
	var response addressExchange
	data, err := f.caller(aboutAddresses)(ctx, address, request)
	if err != nil || codec.Unmarshal(data, &response) != nil {
		return
	}
	f.peers.Hint(response.From.ID, response.From.Address, true)
	for _, other := range response.Others {
		f.peers.Hint(other.ID, other.Address, false)
	}
}

func (f peerFinder) answer(_ context.Context, _ *loop.Loop, data []byte) ([]byte, error) {
	var request addressExchange
	if err := codec.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	if !f.origin().Related(membership.Origin{Cluster: request.Cluster, Leaving: request.Leaving}) {
		return nil, errors.New("this node is in another cluster")
	}
	f.peers.Hint(request.From.ID, request.From.Address, true)
	response := f.newExchange()
	for _, wanted := range request.Others {
		if wanted.Address = f.peers.Whereabouts(wanted.ID); wanted.Address != "" {
			response.Others = append(response.Others, wanted)
		}
	}
	return codec.Marshal(&response), nil
}
