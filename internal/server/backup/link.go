package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// A link makes calls to a node's client address, and only to the right cluster. The address is the one that the node
// advertises: from here it may lead to any store, etcd included, and later to another. So each connection is asked for
// its cluster before it carries anything else, and gRPC is never left to replace one unseen.
type link struct {
	address  string
	cluster  string // as the admin API writes it
	security credentials.TransportCredentials

	user, password string
	token          atomic.Pointer[string] // nil until the node has asked for one

	turn    chan struct{} // has room for one, who may use checked
	checked *connection
}

// A connection is a gRPC client that dials only once.
type connection struct {
	*grpc.ClientConn
	dialled, spent atomic.Bool
}

func newLink(address, cluster string, security credentials.TransportCredentials) *link {
	return &link{address: address, cluster: cluster, security: security, turn: make(chan struct{}, 1)}
}

func (c *connection) dial(ctx context.Context, address string) (net.Conn, error) {
	if c.dialled.Swap(true) {
		c.spent.Store(true)
		return nil, errors.New("the connection was lost")
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// connection returns one that has been checked.
func (l *link) connection(ctx context.Context) (*connection, error) {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	if l.checked != nil && !l.checked.spent.Load() {
		return l.checked, nil
	}
	l.drop()
	c := new(connection)
	var err error
	c.ClientConn, err = grpc.NewClient("passthrough:///"+l.address, grpc.WithContextDialer(c.dial),
		grpc.WithTransportCredentials(l.security), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, err
	}
	answer := new(pb.StatusResponse)
	err = l.invoke(ctx, c, pb.Maintenance_Status_FullMethodName, new(pb.StatusRequest), answer)
	if err == nil {
		err = l.check(answer.GetHeader())
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	l.checked = c
	return c, nil
}

func (l *link) check(header *pb.ResponseHeader) error {
	if found := fmt.Sprintf("%016x", header.GetClusterId()); found != l.cluster {
		return admin.OtherCluster{Addr: l.address, Found: found, Wanted: l.cluster}
	}
	return nil
}

func (l *link) drop() {
	if l.checked != nil {
		l.checked.Close()
		l.checked = nil
	}
}

func (l *link) close() {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	l.drop()
}

// Invoke implements grpc.ClientConnInterface. It checks the answer too, since a proxy may have several stores behind
// one connection.
func (l *link) Invoke(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	c, err := l.connection(ctx)
	if err != nil {
		return err
	}
	switch err := l.invoke(ctx, c, method, request, answer, options...); {
	case status.Code(err) == codes.Canceled && ctx.Err() == nil: // another call has dropped the connection
		return status.Errorf(codes.Unavailable, "the connection to %s was lost", l.address)
	case err != nil:
		return err
	}
	return l.check(answer.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader())
}

// NewStream implements grpc.ClientConnInterface.
func (*link) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}
