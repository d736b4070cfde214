//go:build linux

package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/bench/unary"
	"github.com/shapeshift-kv/shapeshift/lab/internal/lone"
)

// patience bounds a server's start, and each load beyond its duration.
const patience = 2 * time.Minute

// A table is what the server must hold, by the puts that it has confirmed.
type table struct {
	rows  []tableRow // the most popular first; their keys are in no order
	noise []byte     // every value is some part of this
}

type tableRow struct {
	sync.Mutex
	key, value []byte
	revision   int64
}

func newTable() *table {
	t := &table{rows: make([]tableRow, *keyCount), noise: make([]byte, 16<<20+*valueBytes)}
	_, _ = cryptorand.Read(t.noise)
	for i, n := range rand.Perm(len(t.rows)) {
		t.rows[i].key = fmt.Appendf(nil, "peak/%010d", n)
	}
	return t
}

// A client is one connection.
type client struct {
	get   func(ctx context.Context, key []byte) (*pb.RangeResponse, error)
	put   func(ctx context.Context, key, value []byte) (*pb.PutResponse, error)
	close func()
}

func dialLean(ctx context.Context, s *lone.Server) (client, error) {
	conn, err := unary.DialTLS(ctx, s.Client, s.TLS)
	options := func(ctx context.Context) (o unary.Options) {
		o.Deadline, _ = ctx.Deadline()
		return o
	}
	return client{
		get: func(ctx context.Context, key []byte) (*pb.RangeResponse, error) {
			r := new(pb.RangeResponse)
			return r, conn.Invoke(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, r, options(ctx))
		},
		put: func(ctx context.Context, key, value []byte) (*pb.PutResponse, error) {
			r := new(pb.PutResponse)
			return r, conn.Invoke(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: value}, r, options(ctx))
		},
		close: conn.Close,
	}, err
}

func dialEtcd(_ context.Context, s *lone.Server) (client, error) {
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{s.Client}, TLS: s.TLS, Logger: zap.NewNop()})
	return client{
		get: func(ctx context.Context, key []byte) (*pb.RangeResponse, error) {
			r, err := c.Get(ctx, string(key))
			return (*pb.RangeResponse)(r), err
		},
		put: func(ctx context.Context, key, value []byte) (*pb.PutResponse, error) {
			r, err := c.Put(ctx, string(key), string(value))
			return (*pb.PutResponse)(r), err
		},
		close: func() { _ = c.Close() },
	}, err
}

// A load is some connections to a server.
type load struct {
	*table
	server  *lone.Server
	clients []client
}

// connect returns once the server has answered on every connection.
func connect(s *lone.Server, kind string, t *table) (*load, error) {
	dial, known := map[string]func(context.Context, *lone.Server) (client, error){"lean": dialLean, "etcd": dialEtcd}[kind]
	if !known {
		return nil, fmt.Errorf("--clients: %q is neither lean nor etcd", kind)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	l := &load{table: t, server: s}
	for len(l.clients) < *connections {
		c, err := dial(ctx, s)
		if err == nil {
			if _, err = c.get(ctx, t.rows[0].key); err == nil {
				l.clients = append(l.clients, c)
				continue
			}
			c.close()
		}
		select {
		case <-time.After(50 * time.Millisecond):
			continue
		case <-ctx.Done():
		case <-s.Exited():
		}
		l.close()
		return nil, fmt.Errorf("%w\n%s", err, s.LastWords())
	}
	return l, nil
}

func (l *load) close() {
	for _, c := range l.clients {
		c.close()
	}
}

// A caller has one request open at a time.
type caller struct {
	client          client
	noise           []byte
	served, refused atomic.Int64
}

func (c *caller) put(ctx context.Context, row *tableRow) error {
	value := c.noise[rand.IntN(len(c.noise)-*valueBytes):][:*valueBytes]
	response, err := c.client.put(ctx, row.key, value)
	if err != nil {
		return err
	}
	row.Lock()
	defer row.Unlock()
	if response.Header.Revision > row.revision {
		row.revision, row.value = response.Header.Revision, value
	}
	return nil
}

// get must not run beside put.
func (c *caller) get(ctx context.Context, row *tableRow) error {
	response, err := c.client.get(ctx, row.key)
	if err != nil {
		return err
	}
	if got := response.Kvs; len(got) != 1 || !bytes.Equal(got[0].Key, row.key) || !bytes.Equal(got[0].Value, row.value) ||
		got[0].ModRevision != row.revision || response.Header.Revision < row.revision {
		return fmt.Errorf("%s was last put at %d, but a get gave %.300s", row.key, row.revision, response)
	}
	return nil
}

type operation func(*caller, context.Context, *tableRow) error

// insist repeats a request for as long as it is refused for overload.
func (c *caller) insist(ctx context.Context, do operation, row *tableRow) error {
	err := do(c, ctx, row)
	for ; err != nil && errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests); err = do(c, ctx, row) {
		c.refused.Add(1)
		time.Sleep(10 * time.Millisecond)
	}
	c.served.Add(1)
	return err
}

// start has each caller do something to the rows that its source gives, until that gives nil.
func (l *load) start(do operation, source func() func() *tableRow) (all []*caller, wait func() error) {
	var group errgroup.Group
	for i := range *callers {
		c, next := &caller{client: l.clients[i%len(l.clients)], noise: l.noise}, source()
		all = append(all, c)
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(context.Background(), *warmUp+*duration+patience)
			defer cancel()
			for row := next(); row != nil && err == nil; row = next() {
				err = c.insist(ctx, do, row)
			}
			return err
		})
	}
	return all, group.Wait
}

// fill puts every key.
func (l *load) fill() error {
	var taken atomic.Int64
	next := func() *tableRow {
		if n := int(taken.Add(1)); n <= len(l.rows) {
			return &l.rows[n-1]
		}
		return nil
	}
	_, wait := l.start((*caller).put, func() func() *tableRow { return next })
	return wait()
}

type result struct {
	perSecond, refused int64
	micros             float64
}

func (l *load) saturate(do operation, settle time.Duration) (r result, err error) {
	var over atomic.Bool
	all, wait := l.start(do, func() func() *tableRow {
		// Of 100,000 keys, the first hundredth get about 40% of the requests.
		rank := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 100, uint64(len(l.rows)-1))
		return func() *tableRow {
			if over.Load() {
				return nil
			}
			return &l.rows[rank.Uint64()]
		}
	})
	count := func() (served, refused int64) {
		for _, c := range all {
			served, refused = served+c.served.Load(), refused+c.refused.Load()
		}
		return served, refused
	}
	time.Sleep(settle)
	cpuBefore, errBefore := l.server.CPU()
	began := time.Now()
	before, _ := count()
	time.Sleep(*duration)
	after, refused := count()
	took := time.Since(began)
	cpuAfter, errAfter := l.server.CPU()
	over.Store(true)
	served := float64(after - before)
	r = result{perSecond: int64(served / took.Seconds()), refused: refused, micros: float64((cpuAfter - cpuBefore).Microseconds()) / served}
	return r, errors.Join(wait(), errBefore, errAfter)
}
