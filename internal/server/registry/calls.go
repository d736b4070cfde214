package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	callTimeout   = 10 * time.Second // for one call, at both its ends
	holderTimeout = 2 * time.Second  // for a name's holder to show that it is running
)

// FoundingAdvice is for the operator of a node that finds no cluster, which cannot tell whether there has been one.
const FoundingAdvice = "if there has ever been one, check that the disks are mounted and start its other nodes; " +
	"only if there has not, run `shapeshift init --sites` with all its sites"

// InitAdvice follows a refusal of init, and leads up to what to do for a new cluster. It leaves --force out, as the
// operator who reads it may have a cluster that is only down.
const InitAdvice = ". If there has ever been a cluster, do not run init: check that the disks are mounted, and start " +
	"its other nodes. If there has not, "

// A question is what a node asks before it has an ID that other nodes would accept.
type question struct {
	Cluster uint64 // zero for any
	// The rest is unset if the caller only wants the membership.
	Token   uint64
	Member  membership.Member
	Former  plan.NodeID
	Answers bool     // the applicant can be called back
	Left    []uint64 // clusters that it must not join
	User    string
}

// Code implements codec.Value.
func (q *question) Code(c *codec.Coder) {
	codec.Uint(c, 1, &q.Cluster)
	codec.Uint(c, 2, &q.Token)
	codec.Struct(c, 3, &q.Member)
	codec.Uint(c, 4, &q.Former)
	codec.Bool(c, 5, &q.Answers)
	codec.Uints(c, 40, &q.Left)
	codec.String(c, 112, &q.User)
}

type outcome uint8

const (
	granted      outcome = iota
	refused              // for good
	noCluster            // the node asked is waiting to join one itself
	otherCluster         // the node asked is in another
	needed               // some group needs the ID that has the name now
	undeclared           // the applicant's site is new, and no operator has asked for it
)

// An Admission is a cluster's answer to a node that asks to join.
type Admission struct {
	Cluster    uint64
	ID         plan.NodeID
	Membership *membership.View   // which includes ID
	Refounded  *membership.Origin // if a recovery founded the cluster
	Auth       []byte             // a copy of the users and roles, for the new member's disk
}

type answer struct {
	Outcome   outcome
	Problem   string
	NewSite   bool   // the applicant's site had no member
	Admission        // to a call for the membership alone, ID is that of the node asked
	Applicant string // the name for which the node asked is applying itself, if it is
}

// Code implements codec.Value.
func (a *answer) Code(c *codec.Coder) {
	codec.Uint(c, 1, &a.Outcome)
	codec.String(c, 2, &a.Problem)
	codec.Bool(c, 3, &a.NewSite)
	codec.Uint(c, 4, &a.Cluster)
	codec.Uint(c, 5, &a.ID)
	codec.Optional(c, 6, &a.Membership)
	codec.String(c, 7, &a.Applicant)
	codec.Optional(c, 40, &a.Refounded)
	codec.Bytes(c, 112, &a.Auth)
	c.Require(a.Outcome != granted || a.Membership != nil)
}

// A Reception is a node as those outside its cluster find it.
type Reception struct {
	Cluster uint64 // zero if it has none
	Node    Node   // nil while it is not running
	Call    Caller
	Census  Census
	Auth    func(context.Context) ([]byte, error) // gives Admission.Auth; may be nil
	// Vouch, if not nil, fails unless an Applicant.User may add a member.
	Vouch func(_ context.Context, user string) error
	// Applicant is the node's name while it asks for an ID.
	Applicant string
	Refounded *membership.Origin // if a recovery founded the cluster
}

// Answer serves another node's call. An error tells the caller to try again.
func (r Reception) Answer(ctx context.Context, request []byte) ([]byte, error) {
	var q question
	if err := codec.Unmarshal(request, &q); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	a := answer{Admission: Admission{Cluster: r.Cluster, Refounded: r.Refounded}, Applicant: r.Applicant}
	var err error
	switch {
	case r.Cluster == 0:
		a.Outcome, a.Problem = noCluster, "it has no cluster either; "+FoundingAdvice
	case r.Refounded != nil && slices.Contains(r.Refounded.Leaving, q.Cluster): // the caller may be about to follow
		err = errors.New("a recovery is moving it to a new store")
	case r.Refounded != nil && slices.Contains(r.Refounded.Left, q.Cluster):
		err = ErrFenced
	case slices.Contains(q.Left, r.Cluster):
		a.Outcome, a.Problem = noCluster, fmt.Sprintf("it is in cluster %016x, which the applicant has left by a recovery", r.Cluster)
	case q.Cluster != 0 && q.Cluster != r.Cluster:
		a.Outcome, a.Problem = otherCluster, fmt.Sprintf("it is in another cluster, %016x", r.Cluster)
	case r.Node == nil && r.Applicant != "" && q.Cluster|q.Token == 0: // a call back
		a.Outcome = noCluster
	case r.Node == nil:
		err = errors.New("it is starting")
	case q.Token == 0:
		a.ID, a.Membership = r.Node.Self(), r.Node.Membership()
	default:
		a.NewSite = !hasHad(r.Node.Membership(), q.Member.Site)
		if a.ID, err = r.admit(ctx, q); err == nil {
			a.Membership, err = Registry{r.Node}.Refresh(ctx)
		}
		if err == nil && r.Auth != nil {
			a.Auth, err = r.Auth(ctx) // every later change waits for the new member
		}
	}
	if errors.As(err, new(Refusal)) {
		a.Outcome, a.Problem = refused, err.Error()
	} else if errors.As(err, new(Needed)) {
		a.Outcome, a.Problem = needed, err.Error()
	} else if errors.As(err, new(unknownSite)) {
		a.Outcome, a.Problem = undeclared, err.Error()
	} else if err != nil {
		return nil, err
	}
	return codec.Marshal(&a), nil
}

// A Caller gets the Answer of the node at a peer address.
type Caller func(ctx context.Context, address string, request []byte) ([]byte, error)

func (call Caller) ask(ctx context.Context, address string, q question) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := call(ctx, address, codec.Marshal(&q))
	if err != nil {
		return answer{}, err
	}
	var a answer
	if err := codec.Unmarshal(response, &a); err != nil {
		return answer{}, err
	}
	return a, nil
}

// An Inquiry is what some addresses say of a cluster.
type Inquiry struct {
	Membership *membership.View // from the first of its members to answer; if none did, the rest is set
	Foreign    string           // an address that is in another cluster
	Silent     string           // an address that did not answer
	Superseded bool             // some address is in a store whose founders have left this cluster
}

// Inquire asks each address, once, for a cluster's membership. A node of a store that it has left counts as having none.
func (call Caller) Inquire(ctx context.Context, cluster uint64, addresses []string, left ...uint64) Inquiry {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	findings := make(chan Inquiry, len(addresses))
	for _, address := range addresses {
		go func() {
			switch a, err := call.ask(ctx, address, question{Cluster: cluster, Left: left}); {
			case err != nil:
				findings <- Inquiry{Silent: address}
			case a.Outcome == refused:
				findings <- Inquiry{Foreign: address, Superseded: true}
			case a.Outcome == otherCluster:
				findings <- Inquiry{Foreign: address}
			default:
				findings <- Inquiry{Membership: a.Membership}
			}
		}()
	}
	var all Inquiry
	for range addresses {
		found := <-findings
		if found.Membership != nil {
			return found
		}
		all.Foreign, all.Silent = max(all.Foreign, found.Foreign), max(all.Silent, found.Silent)
		all.Superseded = all.Superseded || found.Superseded
	}
	return all
}

// Identify asks each address, once, which member of which cluster it is. It leaves out those that do not say.
func (call Caller) Identify(ctx context.Context, addresses []string) (members []Admission) {
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			a, _ := call.ask(ctx, address, question{})
			answers <- a
		}()
	}
	for range addresses {
		if a := <-answers; a.Membership != nil {
			members = append(members, a.Admission)
		}
	}
	return members
}
