package chaos

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// requestTimeout is the client's own deadline.
const requestTimeout = 10 * time.Second

// One small request in batchEvery is batch work. That is within the least rate that a node gives it, so it has no excuse to be late.
const batchEvery = 8

// A Client sends requests to one node, and records them. It is etcd's KV client on a connection of
// its own, without the layer that retries and balances: each request is sent once, to that node.
type Client struct {
	Node     cluster.Node
	conn     *grpc.ClientConn
	kv       clientv3.KV
	recorder *history.Recorder
	sent     atomic.Int64                // small requests
	lab      atomic.Pointer[cluster.Lab] // if set, it has the node's present address
}

// Dial returns a client, which connects when it is first used and again whenever it has to.
func Dial(node cluster.Node, recorder *history.Recorder) (*Client, error) {
	// A node is most likely to be wrong in its first moments, so be there for them.
	eagerly := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond}
	c := &Client{Node: node, recorder: recorder}
	conn, err := grpc.NewClient("passthrough:///"+node.Client,
		grpc.WithContextDialer(c.connect),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDisableRetry(),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: eagerly, MinConnectTimeout: 2 * time.Second}))
	if err != nil {
		return nil, err
	}
	c.conn, c.kv = conn, clientv3.NewKVFromKVClient(pb.NewKVClient(conn), nil)
	return c, nil
}

// connect dials the node, whose address changes if a recovery founds a new store.
func (c *Client) connect(ctx context.Context, address string) (net.Conn, error) {
	if lab := c.lab.Load(); lab != nil {
		for _, n := range lab.Nodes() {
			if n.Name == c.Node.Name {
				address = n.Client
			}
		}
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Close ends the connection.
func (c *Client) Close() { c.conn.Close() }

// A Request is reads and then writes, made in one step. If there is only one of them and no
// condition, it is sent as a Range, Put or DeleteRange, and otherwise as a Txn.
type Request struct {
	Kind   string
	If     []history.Read // unless these keys still have these revisions, it only reads them
	Gets   []string
	Scans  []history.Span
	Writes []history.Write

	At           int64 // read at this revision
	Serializable bool  // set etcd's flag, which must change nothing
	Alone        bool  // as in history.Op
	Swap         bool  // have puts return the value that they replace, as deletes always do

	Timeout time.Duration // by default, requestTimeout
}

// Do sends a request, and returns its record.
func (c *Client) Do(r Request) *history.Op {
	op := &history.Op{
		Kind: r.Kind, Site: c.Node.Site, Node: c.Node.Name,
		At: r.At, Alone: r.Alone, If: r.If, Spans: r.Scans, Writes: r.Writes,
	}
	steps := r.steps()
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(r.Timeout, requestTimeout))
	defer cancel()
	if len(r.Scans) == 0 && c.sent.Add(1)%batchEvery == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, "shapeshift-class", "batch")
	}

	op.Call = c.recorder.Now()
	answer, err := c.send(ctx, r.If, steps)
	op.Return = c.recorder.Now()

	op.Outcome = outcome(err)
	if err != nil {
		op.Error, op.Gets, op.Rejected = err.Error(), r.Gets, blamesRequest(err)
	} else {
		op.Revision, op.Declined = answer.GetHeader().GetRevision(), !answer.Succeeded
		if op.Declined {
			steps = gets(r.If)
		}
		for i, step := range steps {
			note(op, step, answer.Responses[i], r.Swap)
		}
	}
	c.recorder.Op(op)
	return op
}

func (r Request) steps() []clientv3.Op {
	reading := []clientv3.OpOption{clientv3.WithRev(r.At)}
	if r.Serializable {
		reading = append(reading, clientv3.WithSerializable())
	}
	var steps []clientv3.Op
	for _, key := range r.Gets {
		steps = append(steps, clientv3.OpGet(key, reading...))
	}
	for _, span := range r.Scans {
		steps = append(steps, clientv3.OpGet(span.Start, append(reading, clientv3.WithRange(span.End))...))
	}
	for _, w := range r.Writes {
		switch {
		case w.Value == "":
			steps = append(steps, clientv3.OpDelete(w.Key, clientv3.WithPrevKV()))
		case r.Swap:
			steps = append(steps, clientv3.OpPut(w.Key, w.Value, clientv3.WithPrevKV()))
		default:
			steps = append(steps, clientv3.OpPut(w.Key, w.Value))
		}
	}
	return steps
}

func gets(reads []history.Read) []clientv3.Op {
	var steps []clientv3.Op
	for _, read := range reads {
		steps = append(steps, clientv3.OpGet(read.Key))
	}
	return steps
}

// send gives every answer the form of a transaction's.
func (c *Client) send(ctx context.Context, ifs []history.Read, steps []clientv3.Op) (*pb.TxnResponse, error) {
	if len(ifs) > 0 || len(steps) > 1 {
		var conditions []clientv3.Cmp
		for _, read := range ifs {
			conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(read.Key), "=", read.Revision))
		}
		answer, err := c.kv.Txn(ctx).If(conditions...).Then(steps...).Else(gets(ifs)...).Commit()
		return (*pb.TxnResponse)(answer), err
	}
	answer, err := c.kv.Do(ctx, steps[0])
	if err != nil {
		return nil, err
	}
	only := new(pb.ResponseOp)
	txn := &pb.TxnResponse{Succeeded: true, Responses: []*pb.ResponseOp{only}}
	switch {
	case steps[0].IsGet():
		txn.Header = answer.Get().Header
		only.Response = &pb.ResponseOp_ResponseRange{ResponseRange: (*pb.RangeResponse)(answer.Get())}
	case steps[0].IsPut():
		txn.Header = answer.Put().Header
		only.Response = &pb.ResponseOp_ResponsePut{ResponsePut: (*pb.PutResponse)(answer.Put())}
	default:
		txn.Header = answer.Del().Header
		deleted := (*pb.DeleteRangeResponse)(answer.Del())
		only.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleted}
	}
	return txn, nil
}

// note adds to an operation's record what one of its steps saw.
func note(op *history.Op, step clientv3.Op, answer *pb.ResponseOp, swap bool) {
	key := string(step.KeyBytes())
	var found []*mvccpb.KeyValue
	switch {
	case step.IsGet():
		found = answer.GetResponseRange().GetKvs()
	case step.IsDelete():
		found = answer.GetResponseDeleteRange().GetPrevKvs()
		if len(found) == 0 {
			vain := func(w history.Write) bool { return w.Key == key }
			op.Writes = slices.DeleteFunc(slices.Clone(op.Writes), vain)
		}
	case !swap:
		return
	case answer.GetResponsePut().GetPrevKv() != nil:
		found = append(found, answer.GetResponsePut().GetPrevKv())
	}
	for _, kv := range found {
		op.Reads = append(op.Reads, history.Read{
			Key: string(kv.Key), Value: string(kv.Value), Revision: kv.ModRevision, Puts: kv.Version,
		})
	}
	if len(found) == 0 && len(step.RangeBytes()) == 0 {
		op.Reads = append(op.Reads, history.Read{Key: key})
	}
}

// outcome follows the table of errors in docs/promises.md.
func outcome(err error) history.Outcome {
	if err == nil {
		return history.OK
	}
	if errors.Is(err, rpctypes.ErrNoLeader) || errors.Is(err, rpctypes.ErrTooManyRequests) || isDefinite(err) {
		return history.NotApplied
	}
	return history.Unknown
}

// blamesRequest reports whether an error says that the request itself was wrong. A key that is locked
// while a group is down has such a code too, but only so that clients do not retry at once.
func blamesRequest(err error) bool {
	return isDefinite(err) && !strings.Contains(err.Error(), "a key is locked by an earlier transaction")
}

func isDefinite(err error) bool {
	code := status.Code(err)
	if known := (rpctypes.EtcdError{}); errors.As(err, &known) {
		code = known.Code()
	}
	switch code {
	case codes.InvalidArgument, codes.OutOfRange, codes.NotFound, codes.FailedPrecondition, codes.Unimplemented:
		return true
	}
	return false
}
