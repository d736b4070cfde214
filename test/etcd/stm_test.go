package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
)

const (
	accounts           = 6
	clientsPerNode     = 3
	transfersPerClient = 20
)

func account(i int) string { return fmt.Sprintf("account/%d", i) }

// balance takes an account that does not exist to be empty.
func balance(stm concurrency.STM, i int) int64 {
	n, _ := strconv.ParseInt(stm.Get(account(i)), 10, 64)
	return n
}

// A bank moves money with etcd's STM, in its default mode, and keeps its own books.
type bank struct {
	books    [accounts]atomic.Int64
	attempts atomic.Int64
}

func (b *bank) transfer(ctx context.Context, client *clientv3.Client, rng *rand.Rand) error {
	order, amount := rng.Perm(accounts), 1+rng.Int64N(1000)
	from, to := order[0], order[1]
	_, err := concurrency.NewSTM(client, func(stm concurrency.STM) error {
		b.attempts.Add(1)
		stm.Put(account(from), fmt.Sprint(balance(stm, from)-amount))
		stm.Put(account(to), fmt.Sprint(balance(stm, to)+amount))
		return nil
	}, concurrency.WithAbortContext(ctx))
	if err == nil {
		b.books[from].Add(-amount)
		b.books[to].Add(amount)
	}
	return err
}

// audit reads every balance, and fails unless they add up to nothing.
func audit(ctx context.Context, client *clientv3.Client) (balances [accounts]int64, err error) {
	var sum int64
	_, err = concurrency.NewSTM(client, func(stm concurrency.STM) error {
		sum = 0
		for i := range balances {
			balances[i] = balance(stm, i)
			sum += balances[i]
		}
		return nil
	}, concurrency.WithAbortContext(ctx))
	if err == nil && sum != 0 {
		err = fmt.Errorf("the balances %v add up to %d", balances, sum)
	}
	return balances, err
}

func (b *bank) work(ctx context.Context, client *clientv3.Client, rng *rand.Rand) error {
	for range transfersPerClient {
		if err := b.transfer(ctx, client, rng); err != nil {
			return err
		}
		if rng.IntN(10) == 0 {
			if _, err := audit(ctx, client); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bank) run(t *testing.T, addresses ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*timeout)
	defer cancel()
	var clients []*clientv3.Client
	workers, working := errgroup.WithContext(ctx)
	for _, address := range addresses {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		clients = append(clients, client)
	}
	for i := range clientsPerNode * len(clients) {
		rng := rand.New(rand.NewPCG(*seed, uint64(i)))
		workers.Go(func() error { return b.work(working, clients[i%len(clients)], rng) })
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, client := range clients {
		balances, err := audit(ctx, client)
		for i, got := range balances {
			if want := b.books[i].Load(); err != nil || got != want {
				t.Fatalf("%s holds %d, want %d (%v)", account(i), got, want, err)
			}
		}
	}
	t.Logf("%d transfers took %d attempts", len(clients)*clientsPerNode*transfersPerClient, b.attempts.Load())
}

func TestSTMInMemory(t *testing.T) { new(bank).run(t, startInMemory(t)) }
