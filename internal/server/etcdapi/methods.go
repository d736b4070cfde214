package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	oldreflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/api/holdpb"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// This file says what the gate asks of each method. One that is not listed cannot be served.

// A rule is how the gate treats a method.
type rule struct {
	// need returns what a request needs, or false if it is one that the handler refuses at once, whoever has sent it.
	// It is nil for a method that is open to all, or whose handler judges each message.
	need    func(o *Options, request any) (need, bool)
	lane    lane
	lists   bool // its answer may be large, and is not counted by the handler
	patient bool // it has no timeout, since it waits for other clients or for every node, or is a stream of many answers
	queue   bool // its errors are those of Lock and Election
	// note, if not nil, is shown each request before it can wait or be refused.
	note func(ctx context.Context, o *Options, request any)
}

// A need is a request's right, and what it counts for in its user's rate.
type need struct {
	right auth.Right
	auth.Usage
}

// A lane is where a method's calls wait for their turns.
type lane uint8

const (
	// Most take no turn at the gate, but where their work is: transactions at the coordinator, logins at the hashers, renewals at
	// the lessor, questions about the node at its loop, and changes of the rules at the guard.
	atItsWork    lane = iota
	ofRecords         // it reads or writes the cluster's own records, for which no group has a queue
	ofHolds           // and what it writes is sent to every node, and saved there
	ofReflection      // it only computes
)

var (
	unchecked = rule{}
	endless   = rule{patient: true}
	ofKeys    = rule{need: needOfKV}
	ofRoot    = rule{need: fixed(auth.AsRoot), patient: true} // it changes the rules
	ofAnyUser = rule{need: fixed(auth.AsNamed)}
	ofNode    = rule{lists: true} // its handler checks the right by the last known rules, as it must work in an outage
)

var methods = map[string]rule{
	pb.KV_Range_FullMethodName:       ofKeys,
	pb.KV_RangeStream_FullMethodName: {need: needOfRangeStream},
	pb.KV_Put_FullMethodName:         ofKeys,
	pb.KV_DeleteRange_FullMethodName: ofKeys,
	pb.KV_Txn_FullMethodName:         ofKeys,
	pb.KV_Compact_FullMethodName:     {need: fixed(auth.AsRoot), lane: ofRecords},

	pb.Watch_Watch_FullMethodName: endless,

	pb.Lease_LeaseGrant_FullMethodName:      {need: from(func(*pb.LeaseGrantRequest) need { return adding(auth.AsNamed, 0) })},
	pb.Lease_LeaseRevoke_FullMethodName:     ofAnyUser,
	pb.Lease_LeaseKeepAlive_FullMethodName:  endless,
	pb.Lease_LeaseTimeToLive_FullMethodName: ofAnyUser,
	pb.Lease_LeaseLeases_FullMethodName:     ofAnyUser,

	lockpb.Lock_Lock_FullMethodName: {queue: true, patient: true, need: from(func(r *lockpb.LockRequest) need {
		return bid{name: r.Name, lease: r.Lease}.need()
	})},
	electionpb.Election_Campaign_FullMethodName: {queue: true, patient: true, need: from(func(r *electionpb.CampaignRequest) need {
		return bid{name: r.Name, lease: r.Lease, value: r.Value}.need()
	})},
	electionpb.Election_Proclaim_FullMethodName: {queue: true, need: needOfProclaim},
	electionpb.Election_Leader_FullMethodName:   {queue: true, need: from(needOfLeader)},
	electionpb.Election_Observe_FullMethodName:  {queue: true, patient: true, need: from(needOfLeader)},
	lockpb.Lock_Unlock_FullMethodName: {queue: true, need: func(_ *Options, r any) (need, bool) {
		return needToRelease(r.(*lockpb.UnlockRequest).Key)
	}},
	electionpb.Election_Resign_FullMethodName: {queue: true, need: func(_ *Options, r any) (need, bool) {
		return needToRelease(r.(*electionpb.ResignRequest).GetLeader().GetKey())
	}},

	holdpb.Holds_Set_FullMethodName: {lane: ofHolds, note: expectHold, need: from(func(r *holdpb.SetHoldRequest) need {
		return adding(auth.ToRead(keys.Prefix(keys.User(r.Prefix))), 0)
	})},
	holdpb.Holds_List_FullMethodName:    reading(fixed(auth.AsNamed)),
	holdpb.Holds_Release_FullMethodName: {need: fixed(auth.AsNamed), lane: ofRecords},

	pb.Auth_Authenticate_FullMethodName:         unchecked,
	pb.Auth_AuthStatus_FullMethodName:           reading(fixed(auth.AsAnyone)),
	pb.Auth_UserGet_FullMethodName:              reading(from(func(r *pb.AuthUserGetRequest) need { return need{right: auth.AsUser(r.Name)} })),
	pb.Auth_RoleGet_FullMethodName:              reading(from(func(r *pb.AuthRoleGetRequest) need { return need{right: auth.InRole(r.Role)} })),
	pb.Auth_UserList_FullMethodName:             reading(fixed(auth.AsRoot)),
	pb.Auth_RoleList_FullMethodName:             reading(fixed(auth.AsRoot)),
	pb.Auth_AuthEnable_FullMethodName:           ofRoot,
	pb.Auth_AuthDisable_FullMethodName:          ofRoot,
	pb.Auth_UserAdd_FullMethodName:              ofRoot,
	pb.Auth_UserDelete_FullMethodName:           ofRoot,
	pb.Auth_UserChangePassword_FullMethodName:   ofRoot,
	pb.Auth_UserGrantRole_FullMethodName:        ofRoot,
	pb.Auth_UserRevokeRole_FullMethodName:       ofRoot,
	pb.Auth_RoleAdd_FullMethodName:              ofRoot,
	pb.Auth_RoleDelete_FullMethodName:           ofRoot,
	pb.Auth_RoleGrantPermission_FullMethodName:  ofRoot,
	pb.Auth_RoleRevokePermission_FullMethodName: ofRoot,

	pb.Maintenance_Status_FullMethodName: ofNode,
	pb.Maintenance_Alarm_FullMethodName:  ofNode,
	pb.Cluster_MemberList_FullMethodName: ofNode,

	healthpb.Health_Check_FullMethodName: unchecked,
	healthpb.Health_List_FullMethodName:  unchecked,
	healthpb.Health_Watch_FullMethodName: endless,

	reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName:    {lane: ofReflection, patient: true},
	oldreflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName: {lane: ofReflection, patient: true},
}

// fixed is the need of a method whose requests all need the same right, and count for nothing.
func fixed(right auth.Right) func(*Options, any) (need, bool) {
	return func(*Options, any) (need, bool) { return need{right: right}, true }
}

func from[R any](of func(R) need) func(*Options, any) (need, bool) {
	return func(_ *Options, request any) (need, bool) { return of(request.(R)), true }
}

// reading returns the rule of a method that lists some of the cluster's records.
func reading(needs func(*Options, any) (need, bool)) rule {
	return rule{need: needs, lane: ofRecords, lists: true}
}

// adding returns the need of a call that stores something for a lease, a lock, an election or a hold. Those that only read,
// renew a lease or give something up count for nothing.
func adding(right auth.Right, bytes int) need {
	return need{right, auth.Usage{Operations: 1, Written: bytes, Ahead: true}}
}

func needOfKV(o *Options, request any) (need, bool) {
	txn, writes := o.validTxn(request)
	if txn == nil || writes && proto.Size(request.(proto.Message)) > o.maxRequestBytes() {
		return need{}, false
	}
	operations, written := usage(txn)
	return need{auth.ToRun(txn), auth.Usage{Operations: max(operations, 1), Written: written}}, true
}

func needOfRangeStream(o *Options, request any) (need, bool) {
	if checkRangeStream(request.(*pb.RangeRequest)) != nil {
		return need{}, false
	}
	return needOfKV(o, request)
}

// need leaves out the right to the bid's own key if that has yet to be named by a new lease.
func (b bid) need() need {
	txn := single(firstOf(b.name, true))
	if b.lease != 0 {
		txn.Else = []kv.Op{{Kind: kv.OpPut, Span: b.span()}}
	}
	return adding(auth.ToRun(txn), len(b.name)+len(b.value))
}

func needOfProclaim(_ *Options, request any) (need, bool) {
	r := request.(*electionpb.ProclaimRequest)
	key := r.GetLeader().GetKey()
	put := single(kv.Op{Kind: kv.OpPut, Span: spanOf(key, nil), Previous: true})
	return adding(auth.ToRun(put), len(key)+len(r.Value)), r.Leader != nil
}

func needOfLeader(r *electionpb.LeaderRequest) need {
	return need{right: auth.ToRead(spanOf(queueKeys(r.Name)))}
}

func needToRelease(key []byte) (need, bool) {
	return need{right: auth.ToWrite(spanOf(key, nil))}, checkKey(key) == nil
}
