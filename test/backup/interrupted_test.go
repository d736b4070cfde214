package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// relayAdmin returns a way to the store's admin API, whose changes pass through the relay's meddle too.
func (r *relay) relayAdmin(s store) admin.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
		body, _ := io.ReadAll(in.Body)
		var first sync.Once
		code, answer := 0, []byte(nil)
		send := func() error {
			out, _ := http.NewRequest(in.Method, "http://"+s.admin.Addr+in.URL.String(), bytes.NewReader(body))
			out.Header, out.Close = in.Header, true
			response, err := new(http.Transport).RoundTrip(out)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			first.Do(func() { code, answer = response.StatusCode, text })
			return err
		}
		r.mu.Lock()
		meddle := r.meddle
		r.mu.Unlock()
		if meddle == nil || in.Method != http.MethodPost {
			meddle = func(_ string, _ []byte, send func() error) error { return send() }
		}
		switch err := meddle(in.URL.Path, body, send); {
		case errors.Is(err, rpctypes.ErrGRPCNoSpace): // as a node answers a task
			io.WriteString(w, `{"no_space": true}`)
		case err != nil:
			http.Error(w, err.Error(), http.StatusGatewayTimeout)
		default:
			w.WriteHeader(code)
			w.Write(answer)
		}
	}))
	s.t.Cleanup(server.Close)
	return admin.Client{Addr: server.URL}
}

func (r *relay) setMeddle(meddle func(method string, request []byte, send func() error) error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.meddle = meddle
}

// records returns those with a prefix at a revision, or with zero the latest.
func (s store) records(prefix string, revision int64) map[string]*mvccpb.KeyValue {
	s.t.Helper()
	response, err := s.kv.Get(s.t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	must(s.t, err)
	all := make(map[string]*mvccpb.KeyValue)
	for _, found := range response.Kvs {
		all[string(found.Key)] = found
	}
	return all
}

func (s store) newLease(seconds int64) clientv3.LeaseID {
	s.t.Helper()
	lease, err := s.kv.Grant(s.t.Context(), seconds)
	must(s.t, err)
	return lease.ID
}

// revocations is how many leases a client may end during one trial.
const revocations = 8

// A trial writes a random history under a prefix, and restores a random moment of it through a network that fails.
type trial struct {
	store
	prefix string
	leases []clientv3.LeaseID
	ttls   map[int64]int64
	others map[clientv3.LeaseID]bool // the leases of earlier trials, and those that a client has revoked

	mu sync.Mutex // held through each request of the restore
	*rand.Rand
	interrupt func()
	ended     bool // by a run that was interrupted as it did so
	faults    int
	late      []func() error
	meddlings int                // how many more changes a client may make
	written   map[string]*string // by that client; nil for a deletion
}

func (tr *trial) key() string   { return fmt.Sprintf("%s%02d", tr.prefix, tr.IntN(12)) }
func (tr *trial) value() string { return strings.Repeat("v", []int{0, 1, 2, 100 << 10}[tr.IntN(4)]) }

// write makes one change of the history, and returns its revision or a later one.
func (tr *trial) write() int64 {
	ctx, key := tr.t.Context(), tr.key()
	ops := []clientv3.Op{clientv3.OpPut(key, tr.value())}
	switch n := tr.IntN(10); {
	case n < 2:
		ops[0] = clientv3.OpDelete(key)
	case n == 2: // the prefixes of earlier trials are below this one
		ops = slices.Insert(ops, 0, clientv3.OpDelete(key, clientv3.WithFromKey()))
	case n == 3 && len(tr.leases) > 0:
		tr.does(tr.kv.Revoke(ctx, tr.leases[0]))
		tr.leases = tr.leases[1:]
	case n < 7:
		if len(tr.leases) < 2 {
			seconds := int64(1000 + len(tr.ttls))
			lease := tr.newLease(seconds)
			tr.leases, tr.ttls[int64(lease)] = append(tr.leases, lease), seconds
		}
		ops[0] = clientv3.OpPut(key, tr.value(), clientv3.WithLease(tr.leases[tr.IntN(len(tr.leases))]))
	}
	response, err := tr.kv.Txn(ctx).Then(ops...).Commit()
	must(tr.t, err)
	return response.Header.Revision
}

// asClient uses the keys that are being restored. It either writes them or revokes their leases.
func (tr *trial) asClient(request []byte) error {
	ctx, key, value := context.Background(), tr.key(), tr.value()
	if tr.written == nil {
		return tr.revoke(request)
	}
	glance, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	found, err := tr.kv.Get(glance, key)
	switch {
	case err != nil: // the keys are closed
		return nil
	case tr.meddlings == 0:
	case found.Count > 0 && tr.IntN(2) == 0:
		tr.written[key], tr.meddlings = nil, tr.meddlings-1
		_, err = tr.kv.Delete(ctx, key)
	case found.Count > 0 || tr.IntN(8) == 0:
		if found.Count > 0 {
			value = string(found.Kvs[0].Value)
		}
		tr.written[key], tr.meddlings = &value, tr.meddlings-1
		_, err = tr.kv.Put(ctx, key, value)
	}
	return err
}

// revoke may end the lease of some of the keys that are being restored, even one that the restore has granted.
// It does so only during loads: a lease that ends after the last look at it has ended after the restore.
func (tr *trial) revoke(request []byte) error {
	if !isLoad(request) || tr.meddlings == 0 {
		return nil
	}
	all, err := tr.kv.Leases(context.Background())
	if err != nil {
		return err
	}
	var own []clientv3.LeaseID
	for _, lease := range all.Leases {
		if !tr.others[lease.ID] {
			own = append(own, lease.ID)
		}
	}
	if slices.Sort(own); len(own) == 0 || tr.IntN(2) == 0 {
		return nil
	}
	id := own[tr.IntN(len(own))]
	tr.revokeAmid(id)
	tr.others[id], tr.meddlings = true, tr.meddlings-1
	tr.leases = slices.DeleteFunc(tr.leases, func(l clientv3.LeaseID) bool { return l == id })
	return nil
}

var dropsClaim = regexp.MustCompile(`"claim [0-9a-f]+":null`)

func (tr *trial) meddle(_ string, request []byte, send func() error) error {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.interrupt == nil {
		return send()
	}
	ends := dropsClaim.Match(request)
	if err := tr.asClient(request); err != nil {
		tr.t.Error(err)
	}
	if tr.late = append(tr.late, send); tr.IntN(4) == 0 {
		_ = tr.late[tr.IntN(len(tr.late))]()
	}
	if tr.faults == 0 || tr.IntN(12) > 0 {
		return send()
	}
	interrupts := tr.IntN(3) > 0
	if tr.faults--; tr.IntN(3) > 0 || interrupts && ends {
		_ = send()
	}
	if interrupts {
		tr.ended = ends
		tr.interrupt()
	}
	return rpctypes.ErrGRPCTimeout
}

// restore runs the same command until it is not interrupted. Then every request arrives again.
func (tr *trial) restore(through admin.Client, o backup.RestoreOptions) (s backup.Summary, err error) {
	for interrupted := true; interrupted; {
		ctx, cancel := context.WithCancel(tr.t.Context())
		tr.mu.Lock()
		tr.interrupt = cancel
		tr.mu.Unlock()
		if o.File != nil {
			tr.does(o.File.Seek(0, io.SeekStart))
		}
		s, err = backup.Restore(ctx, through, o, quiet)
		interrupted = ctx.Err() != nil
		cancel()
		tr.mu.Lock()
		ended := tr.ended
		tr.interrupt = nil
		tr.mu.Unlock()
		if ended {
			if len(tr.written) == 0 { // or else it may have withdrawn
				err = nil
			}
			break
		}
	}
	for _, again := range tr.late {
		_ = again()
	}
	return s, err
}

func (tr *trial) run(through admin.Client) {
	t, dir := tr.t, tr.t.TempDir()
	earlier, err := tr.kv.Leases(t.Context())
	must(t, err)
	tr.others = make(map[clientv3.LeaseID]bool)
	for _, lease := range earlier.Leases {
		tr.others[lease.ID] = true
	}
	var moments []int64
	for i := range 2 + tr.IntN(3) {
		for range 12 {
			if revision := tr.write(); i > 0 {
				moments = append(moments, revision)
			}
		}
		if i == 1 {
			tr.succeeds("split", tr.key())
		}
		moments = append(moments, tr.saveTo(dir, i > 0, quiet).Revision)
	}
	revision := moments[tr.IntN(len(moments))]
	o := backup.RestoreOptions{From: bucket.Location{Path: dir}, Prefix: tr.prefix, AsOf: backup.Moment{Revision: revision}}
	if tr.IntN(4) == 0 {
		o, revision = backup.RestoreOptions{File: tr.save(), Prefix: tr.prefix}, 0
	}
	want := tr.records(tr.prefix, revision)
	tr.clear(tr.prefix)

	summary, err := tr.restore(through, o)
	got := tr.records(tr.prefix, 0)
	if len(tr.written) == 0 && (err != nil || summary.Keys != int64(len(want))) {
		t.Fatalf("with no client, a restore of %d keys counted %d, and ended with %v", len(want), summary.Keys, err)
	}
	for key, value := range tr.written {
		if found := got[key]; (found == nil) != (value == nil) || found != nil && (string(found.Value) != *value || found.Lease != 0) {
			t.Errorf("a client's write of %s was undone; it was a deletion: %v", key, value == nil)
		}
		delete(got, key)
		delete(want, key)
	}
	if err == nil && len(got) != len(want) {
		t.Fatalf("the keys are %q, want %q", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
	for key, found := range got {
		saved := want[key]
		switch {
		case saved == nil || !bytes.Equal(found.Value, saved.Value) || found.Version != 1 || (found.Lease == 0) != (saved.Lease == 0):
			t.Errorf("%s is not as it was at revision %d", key, revision)
		case found.Lease != 0 && err == nil:
			lease, err := tr.kv.TimeToLive(t.Context(), clientv3.LeaseID(found.Lease))
			must(t, err)
			if revived := found.Lease == saved.Lease && !slices.Contains(tr.leases, lease.ID); revived || lease.GrantedTTL != tr.ttls[saved.Lease] || lease.TTL < 500 {
				t.Errorf("%s has the lease %+v, which had been revoked: %v", key, lease, revived)
			}
		}
	}
}

func TestRandomRestoresAgreeWithTheHistory(t *testing.T) {
	t.Parallel()
	for part := range uint64(3) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			s, network := startBehindRelay(t)
			through := network.relayAdmin(s)
			for seed := 10 * part; seed < 10*part+10; seed++ {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					tr := &trial{store: s, prefix: fmt.Sprintf("%02d/", seed), ttls: map[int64]int64{}, Rand: rand.New(rand.NewPCG(seed, 0)), faults: 8}
					tr.meddlings = revocations
					if tr.t = t; seed%2 == 1 {
						tr.written, tr.meddlings = map[string]*string{}, 3
					}
					network.setMeddle(tr.meddle)
					tr.run(through)
				})
			}
		})
	}
}
