package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	errNoLeader     = "etcdserver: no leader"
	errTooMany      = "etcdserver: too many requests"
	errTimedOut     = "etcdserver: request timed out"
	errCompacted    = "etcdserver: mvcc: required revision has been compacted"
	errFuture       = "etcdserver: mvcc: required revision is a future revision"
	errNoKey        = "etcdserver: key not found"
	errNoLease      = "etcdserver: requested lease not found"
	errLocked       = "locked by an earlier transaction"
	errNotConnected = "not connected"
	patience        = 12 * second // a node should answer within 8 s
)

// outcomeOf follows the table of errors in docs/promises.md.
func outcomeOf(s *status.Status) outcome {
	switch s.Code() {
	case codes.OK:
		return answered
	case codes.InvalidArgument, codes.OutOfRange, codes.NotFound, codes.FailedPrecondition, codes.Unimplemented, codes.PermissionDenied, codes.Unauthenticated:
		return notApplied
	}
	if s.Message() == errTooMany || s.Message() == errNoLeader || strings.Contains(s.Message(), "space exceeded") {
		return notApplied
	}
	return unknown
}

// do sends a request once, and records it.
func (r *run) do(n *node, o *op) *op {
	limit := patience
	if o.GiveUp > 0 {
		limit = o.GiveUp
	}
	ctx, cancel := context.WithTimeout(r.alive, limit)
	defer cancel()
	ctx = as(ctx, cmp.Or(o.User, "app"))
	if o.Batch {
		ctx = metadata.AppendToOutgoingContext(ctx, "shapeshift-class", "batch")
	}
	o.Node, o.Call = n.Name, r.now()
	if n.conn.GetState() == connectivity.Ready {
		s := status.Convert(o.send(ctx, n))
		o.Outcome, o.Code, o.Error = outcomeOf(s), s.Code(), s.Message()
	} else {
		n.conn.Connect()
		o.Outcome, o.Error = notApplied, errNotConnected
	}
	o.Ret = r.now()
	o.Txn.visit(func(s *step) { s.bytes = nil })
	r.locked(func() {
		r.Ops = append(r.Ops, o)
		if last := len(r.recent) - 1; o.Outcome == answered && o.Verb == "" && o.Txn.mayWrite() && (last < 0 || o.Rev > r.recent[last]+revisions(50*ms)) {
			r.recent = append(r.recent, o.Rev)
		}
	})
	return o
}

func (o *op) send(ctx context.Context, n *node) error {
	leases := pb.NewLeaseClient(n.conn)
	switch o.Verb {
	case "":
		return o.sendKV(ctx, pb.NewKVClient(n.conn))
	case "allow", "forbid":
		return o.sendAuth(ctx, n)
	case "compact":
		_, err := pb.NewKVClient(n.conn).Compact(ctx, &pb.CompactionRequest{Revision: o.At})
		return err
	case "grant":
		a, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: o.Lease, TTL: o.TTL})
		o.Rev, o.Left = a.GetHeader().GetRevision(), a.GetTTL()
		return err
	case "renew":
		s, err := leases.LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		s.Send(&pb.LeaseKeepAliveRequest{ID: o.Lease})
		a, err := s.Recv()
		o.Rev, o.Left = a.GetHeader().GetRevision(), a.GetTTL()
		return err
	case "revoke":
		a, err := leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: o.Lease})
		o.Rev = a.GetHeader().GetRevision()
		return err
	case "ttl":
		a, err := leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: o.Lease, Keys: true})
		o.Rev, o.Left = a.GetHeader().GetRevision(), a.GetTTL()
		for _, key := range a.GetKeys() {
			o.Keys = append(o.Keys, string(key))
		}
		return err
	case "lock":
		a, err := lockpb.NewLockClient(n.conn).Lock(ctx, &lockpb.LockRequest{Name: []byte(o.Name), Lease: o.Lease})
		o.Rev = a.GetHeader().GetRevision()
		return err
	case "unlock":
		a, err := lockpb.NewLockClient(n.conn).Unlock(ctx, &lockpb.UnlockRequest{Key: []byte(o.Key)})
		o.Rev = a.GetHeader().GetRevision()
		return err
	case "campaign":
		a, err := electionpb.NewElectionClient(n.conn).Campaign(ctx, &electionpb.CampaignRequest{Name: []byte(o.Name), Lease: o.Lease, Value: []byte(o.Key)})
		o.Rev, o.At = a.GetHeader().GetRevision(), a.GetLeader().GetRev()
		return err
	case "resign":
		leader := &electionpb.LeaderKey{Name: []byte(o.Name), Key: []byte(o.Key), Rev: o.At, Lease: o.Lease}
		a, err := electionpb.NewElectionClient(n.conn).Resign(ctx, &electionpb.ResignRequest{Leader: leader})
		o.Rev = a.GetHeader().GetRevision()
		return err
	case "hold":
		var h hold
		err := post(ctx, n, "hold", map[string]any{"name": o.Name, "prefix": o.Key, "revision": fmt.Sprint(o.At), "ttl": fmt.Sprint(o.TTL, "s")}, &h)
		o.Rev = h.Revision
		return err
	case "holds":
		return post(ctx, n, "hold/list", map[string]any{}, &struct{ Holds *[]hold }{&o.Holds})
	}
	return post(ctx, n, "hold/release", map[string]any{"name": o.Name}, &struct{}{})
}

var gateway = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func post(ctx context.Context, n *node, path string, body, answer any) error {
	text, _ := json.Marshal(body)
	req, _ := http.NewRequestWithContext(ctx, "POST", "http://"+n.Client+"/v3/shapeshift/"+path, bytes.NewReader(text))
	if tokens["app"] != "" {
		req.Header.Set("Authorization", tokens[map[bool]string{true: "root", false: "app"}[strings.Contains(string(text), "feed") || path == "hold/list"]])
	}
	resp, err := gateway.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return json.NewDecoder(resp.Body).Decode(answer)
	}
	failure := struct {
		Code    codes.Code
		Message string
	}{codes.Unknown, resp.Status}
	json.NewDecoder(resp.Body).Decode(&failure)
	return status.Error(failure.Code, failure.Message)
}

func (o *op) sendKV(ctx context.Context, kv pb.KVClient) error {
	req := o.encode(&o.Txn)
	if !o.Txn.lone() {
		a, err := kv.Txn(ctx, req)
		o.Rev, o.Result = a.GetHeader().GetRevision(), decodeTxn(a)
		return err
	}
	var res result
	var header *pb.ResponseHeader
	var err error
	switch one := req.Success[0]; {
	case one.GetRequestPut() != nil:
		var a *pb.PutResponse
		a, err = kv.Put(ctx, one.GetRequestPut())
		header, res = a.GetHeader(), result{Cells: cells(a.GetPrevKv())}
	case one.GetRequestDeleteRange() != nil:
		var a *pb.DeleteRangeResponse
		a, err = kv.DeleteRange(ctx, one.GetRequestDeleteRange())
		header, res = a.GetHeader(), result{Cells: cells(a.GetPrevKvs()...), Count: a.GetDeleted()}
	case o.Stream:
		chunks, failure := kv.RangeStream(ctx, one.GetRequestRange())
		for err = failure; err == nil; {
			var chunk *pb.RangeStreamResponse
			if chunk, err = chunks.Recv(); err == nil {
				a := chunk.GetRangeResponse()
				header, res = a.GetHeader(), result{Cells: append(res.Cells, cells(a.GetKvs()...)...), Count: a.GetCount(), More: a.GetMore()}
			}
		}
		if err == io.EOF {
			err = nil
		}
	default:
		var a *pb.RangeResponse
		a, err = kv.Range(ctx, one.GetRequestRange())
		header, res = a.GetHeader(), result{Cells: cells(a.GetKvs()...), Count: a.GetCount(), More: a.GetMore()}
	}
	o.Rev, o.Result = header.GetRevision(), result{Held: true, Steps: []result{res}}
	return err
}

func (o *op) encode(t *txn) *pb.TxnRequest {
	req := &pb.TxnRequest{Success: o.encodeSteps(t.Then), Failure: o.encodeSteps(t.Else)}
	for _, g := range t.If {
		c := &pb.Compare{Key: []byte(g.Span.Key), RangeEnd: []byte(g.Span.End),
			Result: map[string]pb.Compare_CompareResult{"=": pb.Compare_EQUAL, "!": pb.Compare_NOT_EQUAL, "<": pb.Compare_LESS, ">": pb.Compare_GREATER}[g.Is]}
		switch g.What {
		case "mod":
			c.Target, c.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: g.Number}
		case "create":
			c.Target, c.TargetUnion = pb.Compare_CREATE, &pb.Compare_CreateRevision{CreateRevision: g.Number}
		case "version":
			c.Target, c.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{Version: g.Number}
		case "lease":
			c.Target, c.TargetUnion = pb.Compare_LEASE, &pb.Compare_Lease{Lease: g.Number}
		default:
			c.Target, c.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: []byte(g.Value)}
		}
		req.Compare = append(req.Compare, c)
	}
	return req
}

var sortTargets = map[string]pb.RangeRequest_SortTarget{"mod": pb.RangeRequest_MOD, "create": pb.RangeRequest_CREATE, "version": pb.RangeRequest_VERSION}

func (o *op) encodeSteps(steps []step) (ops []*pb.RequestOp) {
	for _, s := range steps {
		key, end, req := []byte(s.Span.Key), []byte(s.Span.End), &pb.RequestOp{}
		switch s.Do {
		case "put":
			value := s.bytes
			if value == nil {
				value = []byte(s.Value)
			}
			req.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, PrevKv: s.Prev, Lease: s.Lease, IgnoreValue: s.KeepValue, IgnoreLease: s.KeepLease}}
		case "add":
			value := fmt.Append(nil, "add ", s.By)
			if s.Bounded {
				value = fmt.Append(value, " min ", s.Min, " max ", s.Max)
			}
			req.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, PrevKv: s.Prev, IgnoreValue: true}}
		case "delete":
			req.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: s.Prev}}
		case "txn":
			req.Request = &pb.RequestOp_RequestTxn{RequestTxn: o.encode(s.Txn)}
		default:
			get := &pb.RangeRequest{Key: key, RangeEnd: end, Revision: s.At, Limit: s.Limit, CountOnly: s.CountOnly, KeysOnly: s.KeysOnly,
				MinModRevision: s.MinMod, Serializable: o.Weak, SortTarget: sortTargets[s.Sort]}
			if s.Down {
				get.SortOrder = pb.RangeRequest_DESCEND
			} else if s.Sort != "" {
				get.SortOrder = pb.RangeRequest_ASCEND
			}
			req.Request = &pb.RequestOp_RequestRange{RequestRange: get}
		}
		ops = append(ops, req)
	}
	return ops
}

func decodeTxn(a *pb.TxnResponse) result {
	all := result{Held: a.GetSucceeded()}
	for _, r := range a.GetResponses() {
		var res result
		if get := r.GetResponseRange(); get != nil {
			res = result{Cells: cells(get.Kvs...), Count: get.Count, More: get.More}
		} else if del := r.GetResponseDeleteRange(); del != nil {
			res = result{Cells: cells(del.PrevKvs...), Count: del.Deleted}
		} else if nested := r.GetResponseTxn(); nested != nil {
			res = decodeTxn(nested)
		} else {
			res.Cells = cells(r.GetResponsePut().GetPrevKv())
		}
		all.Steps = append(all.Steps, res)
	}
	return all
}

// brief is how a value is recorded.
func brief(value []byte) string {
	if len(value) < 64 {
		return string(value)
	}
	word, _, _ := bytes.Cut(value[:32], []byte("|"))
	return fmt.Sprintf("%s|%d|%x", word, len(value), crc32.ChecksumIEEE(value))
}

func cells(kvs ...*mvccpb.KeyValue) (all []cell) {
	for _, kv := range kvs {
		if kv != nil {
			all = append(all, cell{string(kv.Key), brief(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease})
		}
	}
	return all
}

// follow runs one watch until ctx ends, it fails, or it has been silent for too long. It returns the last revision that it has whole.
func (r *run) follow(ctx context.Context, n *node, w *watch, silence time.Duration, reached func(int64)) (upTo int64) {
	w.Node, w.Call, upTo = n.Name, r.now(), w.From-1
	if n.conn.GetState() != connectivity.Ready {
		n.conn.Connect()
		return upTo
	}
	ctx, cancel := context.WithCancel(ctx)
	silent := time.AfterFunc(silence, cancel)
	defer func() {
		silent.Stop()
		cancel()
		w.End = r.now()
		r.locked(func() { r.Watches = append(r.Watches, w) })
	}()
	s, err := pb.NewWatchClient(n.conn).Watch(as(ctx, cmp.Or(w.User, "app")))
	if err == nil {
		create := &pb.WatchCreateRequest{Key: []byte(w.Span.Key), RangeEnd: []byte(w.Span.End), StartRevision: w.From, PrevKv: w.Prev, ProgressNotify: true}
		create.Filters = map[string][]pb.WatchCreateRequest_FilterType{"puts": {pb.WatchCreateRequest_NODELETE}, "deletes": {pb.WatchCreateRequest_NOPUT}}[w.Only]
		s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	}
	for err == nil {
		var a *pb.WatchResponse
		if a, err = s.Recv(); err != nil {
			break
		}
		if silent.Reset(silence); a.Created && w.Made == 0 {
			if w.Made, w.Header = r.now(), a.Header.Revision; w.From == 0 {
				upTo = w.Header
			}
			go func() {
				for pause(ctx, 1500*ms) && s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) == nil {
				}
			}()
		}
		if a.Canceled {
			w.Compacted, w.Cancelled = a.CompactRevision, "cancelled: "+a.CancelReason
			return upTo
		} else if a.Created {
			continue
		}
		got := response{At: r.now(), Header: a.Header.Revision}
		for _, e := range a.Events {
			if got.Events = append(got.Events, cells(e.Kv)...); w.Prev {
				got.Prevs = append(got.Prevs, append(cells(e.PrevKv), cell{})[0])
			}
		}
		w.Responses, upTo = append(w.Responses, got), max(upTo, got.Header)
		if reached != nil {
			reached(upTo)
		}
	}
	w.Error = status.Convert(err).Message()
	return upTo
}
