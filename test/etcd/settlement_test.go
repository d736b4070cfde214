package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

const settledAccounts = 500

func settledAccount(i int) string { return fmt.Sprintf("acct/%03d", i) }

// A settler moves money from the first account to each of the others, through one node.
type settler struct {
	*clientv3.Client
	t *testing.T
}

func newSettler(t *testing.T, node cluster.Node) settler {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{node.Client}, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return settler{client, t}
}

// each runs an operation on every account, in one transaction that may be repeated.
func (s settler) each(op func(key string) clientv3.Op) (response *clientv3.TxnResponse) {
	var ops []clientv3.Op
	for i := range settledAccounts {
		ops = append(ops, op(settledAccount(i)))
	}
	labtest.Eventually(s.t, time.Minute, "a transaction on every account", func() bool {
		var err error
		if response, err = s.Txn(s.t.Context()).Then(ops...).Commit(); err != nil {
			s.t.Log(err)
		}
		return err == nil
	})
	return response
}

// read returns the accounts, and how many settlements they show. Each must be whole.
func (s settler) read() (accounts []*mvccpb.KeyValue, settlements int) {
	for _, r := range s.each(func(key string) clientv3.Op { return clientv3.OpGet(key) }).Responses {
		accounts = append(accounts, r.GetResponseRange().Kvs[0])
	}
	settlements, _ = strconv.Atoi(string(accounts[1].Value))
	for i, a := range accounts {
		if string(a.Key) != settledAccount(i) || string(a.Value) != balanceAfter(settlements, i) || a.ModRevision != accounts[1].ModRevision {
			s.t.Fatalf("account %d is %v, beside %v", i, a, accounts[1])
		}
	}
	return accounts, settlements
}

func balanceAfter(settlements, account int) string {
	if account == 0 {
		return strconv.Itoa(-settlements * (settledAccounts - 1))
	}
	return strconv.Itoa(settlements)
}

// settle makes the nth settlement, if no account has changed since it was read.
func (s settler) settle(ctx context.Context, accounts []*mvccpb.KeyValue, n int) (*clientv3.TxnResponse, error) {
	var guards []clientv3.Cmp
	var puts []clientv3.Op
	for i, a := range accounts {
		guards = append(guards, clientv3.Compare(clientv3.ModRevision(settledAccount(i)), "=", a.ModRevision))
		puts = append(puts, clientv3.OpPut(settledAccount(i), balanceAfter(n, i)))
	}
	return s.Txn(ctx).If(guards...).Then(puts...).Commit()
}

// expect settles until it has an answer, and then checks how many settlements there have been. Its guards make that safe.
func (s settler) expect(accounts []*mvccpb.KeyValue, n, want int) []*mvccpb.KeyValue {
	tries := 0
	labtest.Eventually(s.t, time.Minute, "an answer to the settlement", func() bool {
		began := time.Now()
		response, err := s.settle(s.t.Context(), accounts, n)
		s.t.Logf("settlement %d took %v: %v", n, time.Since(began), err)
		if tries++; err == nil && tries == 1 && response.Succeeded != (n == want) {
			s.t.Errorf("settlement %d says succeeded=%v", n, response.Succeeded)
		}
		return err == nil
	})
	accounts, got := s.read()
	if got != want {
		s.t.Fatalf("after settlement %d the accounts show %d, want %d", n, got, want)
	}
	return accounts
}

func TestASettlementOf500AccountsIn500GroupsIsOneTransaction(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(40*time.Millisecond, "a", "b", "c"), NodesPerSite: 1,
		NodeFlags: []string{"--no-merging", fmt.Sprint("--max-txn-ops=", settledAccounts)},
	})
	nodes := lab.Nodes()
	for step := 256; step > 0; step /= 2 { // each round halves every group
		var splits errgroup.Group
		for i := step; i < settledAccounts; i += 2 * step {
			splits.Go(func() error {
				return admin.Client{Addr: nodes[0].Admin}.Post(t.Context(), "/api/split", admin.KeyRequest{Key: admin.Quote(settledAccount(i))})
			})
		}
		if err := splits.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	s, doomed := newSettler(t, nodes[0]), newSettler(t, nodes[2])
	s.each(func(key string) clientv3.Op { return clientv3.OpPut(key, "0") })
	accounts, _ := s.read()
	accounts = s.expect(accounts, 1, 1)

	accounts[317].ModRevision-- // one stale guard stops it all
	accounts = s.expect(accounts, 2, 1)

	if _, err := s.settle(t.Context(), slices.Concat(accounts, accounts[:1]), 2); !errors.Is(err, rpctypes.ErrTooManyOps) {
		t.Errorf("one account too many: got %v", err)
	}

	// The coordinator dies within a round trip of sending its prepares, and others must finish the settlement or abort it.
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Millisecond)
	defer cancel()
	_, err := doomed.settle(ctx, accounts, 2)
	if err := lab.Kill(nodes[2].Name); err != nil {
		t.Fatal(err)
	}
	accounts, n := s.read()
	if t.Logf("the accounts show %d settlements, after %v", n, err); n != 2 && (err == nil || n != 1) {
		t.Fatal("that is not what the client was told")
	}
	s.expect(accounts, n+1, n+1)
}
