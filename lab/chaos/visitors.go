package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// visitEvery is the pause between visits to a prefix that is being restored. Its keys take longer than that to load.
const visitEvery = 100 * time.Millisecond

// A visited is a prefix that is being restored, with the record of what visitors have seen of it.
type visited struct {
	load *Load
	mu   sync.Mutex // for the record's looks, watches and writes
	history.Restore

	closed     context.Context // is done once the keys have been seen closed
	noteClosed func()
}

func newVisited(l *Load, prefix string) *visited {
	records := Group{Start: `\leases/`}.keys()
	v := &visited{load: l, Restore: history.Restore{Keys: under(prefix), Records: records, Start: l.recorder.Now()}}
	v.closed, v.noteClosed = context.WithCancel(context.Background())
	return v
}

func (v *visited) key(n int) string { return fmt.Sprintf("%s%02d", v.Keys.Start, n) }

func (v *visited) anyClient() *Client { return v.load.Clients[rand.N(len(v.load.Clients))] }

func (v *visited) note(change func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change()
}

// visit reads and writes the prefix until the context is done. One visit does not wait for another.
func (v *visited) visit(ctx context.Context, p plot) {
	var visits sync.WaitGroup
	defer visits.Wait()
	for sleep(ctx, visitEvery) {
		if rand.N(5) == 0 {
			intrude := p.intruded || p.abandoned && v.closed.Err() != nil // so as to race with the wiping
			visits.Go(func() { v.write(intrude) })
			continue
		}
		visits.Go(func() {
			if look, err := v.look(ctx, 0); err == nil && len(look.Rows) > 0 {
				_, _ = v.look(ctx, look.Rows[rand.N(len(look.Rows))].Revision) // when only some may have been loaded
			}
		})
	}
}

// look reads the prefix at any node, and records that unless it fails.
func (v *visited) look(ctx context.Context, at int64) (history.Look, error) {
	look, err := v.read(ctx, v.anyClient(), at)
	if err != nil && strings.Contains(err.Error(), "a key is being restored") {
		look.Closed, err = true, nil
		v.noteClosed()
	}
	if err == nil {
		v.note(func() { v.Looks = append(v.Looks, look) })
	}
	return look, err
}

func (v *visited) read(ctx context.Context, client *Client, at int64) (history.Look, error) {
	ctx, cancel := context.WithTimeout(ctx, history.Bound)
	defer cancel()
	look := history.Look{Node: client.Node.Name, Call: v.load.recorder.Now(), At: at}
	answer, err := pb.NewKVClient(client.conn).Range(ctx, &pb.RangeRequest{Key: []byte(v.Keys.Start), RangeEnd: []byte(v.Keys.End), Revision: at})
	look.Return, look.Revision = v.load.recorder.Now(), answer.GetHeader().GetRevision()
	for _, kv := range answer.GetKvs() {
		read := history.Read{Key: string(kv.Key), Value: string(kv.Value), Revision: kv.ModRevision}
		look.Rows = append(look.Rows, history.Row{Read: read, Created: kv.CreateRevision, Leased: kv.Lease != 0})
	}
	return look, err
}

// write puts a new key beside one of the backup's. Unless it is to intrude, it does so only if that one is there.
func (v *visited) write(intrude bool) {
	ctx, cancel := context.WithTimeout(context.Background(), history.Bound)
	defer cancel()
	client, beside, value := v.anyClient(), v.key(rand.N(savedKeys)), v.load.Value()
	op := history.Op{
		Kind: "visit", Node: client.Node.Name, Call: v.load.recorder.Now(), Outcome: history.OK,
		Writes: []history.Write{{Key: beside + "/" + value, Value: value}},
	}
	txn := client.kv.Txn(ctx)
	if !intrude {
		txn = txn.If(clientv3.Compare(clientv3.Version(beside), ">", 0))
	}
	if answer, err := txn.Then(clientv3.OpPut(op.Writes[0].Key, value)).Commit(); err == nil && answer.Succeeded {
		op.Return, op.Revision = v.load.recorder.Now(), answer.Header.Revision
		v.note(func() { v.Writes = append(v.Writes, op) })
	}
}

// watch watches the prefix at one node after another until the context is done, each time from the same revision.
func (v *visited) watch(ctx context.Context, after int64) {
	w := &watcher{Load: v.load, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), span: v.Keys}
	for ok := true; ok; ok = sleep(ctx, lookPause) {
		w.reached = after
		record := w.watch(ctx, time.Duration(w.Int64N(int64(longestWatch))), 0)
		v.note(func() { v.Watches = append(v.Watches, record) })
	}
}
