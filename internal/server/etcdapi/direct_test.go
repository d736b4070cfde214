package etcdapi

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// queueOf is a Backend as a Queue.
type queueOf struct{ Backend }

func (q queueOf) Submit(from route.Caller, t *kv.Txn, done func(kv.Result, error)) error {
	go func() { done(q.Do(caller{context.Background(), from.(txn.Client).Connection()}, t)) }()
	return nil
}

func (queueOf) Wake() {}

func (queueOf) Conclude(_ *kv.Txn, err error, _ time.Duration) error { return err }

// The sizes are those of an answer that is trifling, is counted, and is handed over after its write has been made.
func TestAWriteIsMadeOnceWhateverTheSizeOfItsAnswer(t *testing.T) {
	backend := newBackend()
	var attempts atomic.Int64
	backend.do = func(ctx context.Context, t *kv.Txn) (kv.Result, error) {
		attempts.Add(1)
		return backend.Store.Do(ctx, t)
	}
	client, key := pb.NewKVClient(connectTo(t, backend)()), []byte("a")
	for _, size := range []int{1, 2 * triflingBytes, 2 * mostDirectAnswer} {
		value := bytes.Repeat([]byte("v"), size)
		if _, err := client.Put(t.Context(), &pb.PutRequest{Key: key, Value: value}); err != nil {
			t.Fatal(err)
		}
		attempts.Store(0)
		got, err := client.Put(t.Context(), &pb.PutRequest{Key: key, PrevKv: true})
		if replaced := got.GetPrevKv().GetValue(); !bytes.Equal(replaced, value) || attempts.Load() != 1 {
			t.Errorf("after %d attempts, %d of %d bytes came back, and %v", attempts.Load(), len(replaced), size, err)
		}
	}
}

func TestAnAnswerOfKnownSizeWaitsForNoMoreThanThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 400 << 10
		s, key := serviceOf(newBackend()), []byte("a")
		conn, _ := s.opts.Memory.Listener(pipes{}).Accept()
		ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: conn.RemoteAddr()})
		if _, err := s.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, size)}); err != nil {
			t.Fatal(err)
		}
		var unread []*memory.Allocation
		for h, fits := s.opts.Memory.Charge(ctx, size); fits; h, fits = s.opts.Memory.Charge(ctx, size) {
			unread = append(unread, h)
		}
		time.AfterFunc(time.Second, func() {
			for _, h := range unread[len(unread)-4:] {
				h.Release()
			}
		})
		if got, err := s.Range(ctx, &pb.RangeRequest{Key: key}); proto.Size(got) < size {
			t.Errorf("with room for four such answers, it got %v", err)
		}
	})
}

func FuzzAPlainKeyIsAllThatItsRequestAsksFor(f *testing.F) {
	for _, r := range []*pb.RangeRequest{
		{}, {Limit: 1, Serializable: true}, {Limit: -1}, {RangeEnd: []byte("b")}, {Revision: 1}, {KeysOnly: true}, {MinModRevision: 9},
	} {
		r.Key = []byte("a")
		encoded, _ := proto.Marshal(r)
		f.Add(encoded)
		f.Add(slices.Concat(encoded, []byte("\x0a\x01b")))
		f.Add(encoded[:len(encoded)-1])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if key, r := plainKey(encoded), new(pb.RangeRequest); len(key) > 0 {
			err := proto.Unmarshal(encoded, r)
			if r.Limit, r.Serializable = 0, false; err != nil || !proto.Equal(r, &pb.RangeRequest{Key: key}) {
				t.Errorf("%v, %v was taken for a get of %q", r, err, key)
			}
		}
	})
}
