package node

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/etcdapi"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

func (l *incarnation) serveClients(running *loop.Loop, listener net.Listener) *grpc.Server {
	options := etcdapi.Options{
		Cluster: l.cluster.Load(), Self: l.self.ID, MaxRequestBytes: l.MaxRequestBytes, TLS: l.credentials != nil,
		Memory: l.answers, Refused: running.CountRefusal,
	}
	var settings []grpc.ServerOption
	if l.credentials != nil {
		settings = append(settings, grpc.Creds(credentials.NewTLS(l.credentials.ClientListener())))
	}
	server := etcdapi.NewServer(backend{l, running}, options, settings...)
	go func() {
		if err := server.Serve(l.answers.Listener(socket.Listener(listener))); err != nil && !l.leaving.Load() {
			running.Halt(err)
		}
	}()
	return server
}

// backend is the store as etcd's API sees it.
type backend struct {
	incarnation *incarnation
	loop        *loop.Loop
}

func (b backend) Do(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	op, began := operationOf(t), time.Now()
	result, err := b.loop.Txn(ctx, t)
	b.incarnation.metrics.noteRequest(op, err, time.Since(began))
	return result, err
}

func (b backend) Compact(ctx context.Context, rev kv.Revision) (kv.Revision, error) {
	began := time.Now()
	now, err := loop.Ask(ctx, b.loop, func(h *host.Host, done func(kv.Revision, error)) { h.Compact(rev, done) })
	b.incarnation.metrics.noteRequest(opCompact, err, time.Since(began))
	return now, err
}

// Status runs on the loop, so that its revision is at least that of any answer that the node has given.
func (b backend) Status(ctx context.Context) (etcdapi.Status, error) {
	status, err := loop.Read(ctx, b.loop, (*host.Host).Status)
	return etcdapi.Status{
		Membership: b.loop.Membership(),
		Revision:   status.Reading,
		DiskBytes:  b.incarnation.store.DiskBytes(),
		QuotaBytes: int64(b.incarnation.MaxDiskMiB) << 20,
		Full:       fullNodes(b.loop.Self(), status),
		Serving:    b.incarnation.ready() == nil,
	}, err
}
