// Classbench loads a running lab through etcd's own client, with bookings or with a batch, and prints what they saw. Run one
// of each side by side to see how well bookings are protected: journal/classes.md has the method and the figures.
//
//	go run ./lab/classbench -cluster D/cluster.json -job book
//	go run ./lab/classbench -cluster D/cluster.json -job batch -class batch
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

var (
	clusterFile = flag.String("cluster", "cluster.json", "the lab's list of nodes")
	job         = flag.String("job", "book", "book, from the first site, or batch, from every site")
	class       = flag.String("class", "", "the requests' shapeshift-class")
	rate        = flag.Float64("rate", 200, "requests a second, at random times; 0 keeps -clients under way")
	clients     = flag.Int("clients", 800, "requests under way at each site, with -rate 0")
	width       = flag.Int("keys", 1, "puts in each request of the batch")
	warm        = flag.Duration("warm", 8*time.Second, "time before measuring")
	length      = flag.Duration("time", 12*time.Second, "time measured")
)

var value = strings.Repeat("v", 200)

func main() {
	flag.Parse()
	sites := connect()
	request := load
	if *job == "book" {
		sites, request = sites[:1], book
	}
	ctx := metadata.AppendToOutgoingContext(context.Background(), "shapeshift-tag", *job)
	if *class != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "shapeshift-class", *class)
	}
	t := &tally{from: time.Now().Add(*warm), seconds: make([]int, (*warm+*length)/time.Second+1)}
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(*warm+*length, cancel)

	var running sync.WaitGroup
	for i, client := range sites {
		once := func() { t.time(ctx, func() error { return request(ctx, client, i) }) }
		if *rate > 0 {
			running.Go(func() { arrive(ctx, *rate/float64(len(sites)), func() { running.Go(once) }) })
			continue
		}
		for range *clients {
			running.Go(func() {
				for ctx.Err() == nil {
					once()
				}
			})
		}
	}
	running.Wait()
	t.print()
}

// connect returns a client for each site.
func connect() (sites []*clientv3.Client) {
	file, err := cluster.LoadFile(*clusterFile)
	if err != nil {
		log.Fatal(err)
	}
	var names []string
	addresses := map[string][]string{}
	for _, n := range file.Nodes {
		if addresses[n.Site] == nil {
			names = append(names, n.Site)
		}
		addresses[n.Site] = append(addresses[n.Site], n.Client)
	}
	for _, name := range names {
		client, err := clientv3.New(clientv3.Config{Endpoints: addresses[name], Logger: zap.NewNop()})
		if err != nil {
			log.Fatal(err)
		}
		sites = append(sites, client)
	}
	return sites
}

// book counts a booking on one of three sailings, and records it.
func book(ctx context.Context, client *clientv3.Client, _ int) error {
	sailing := fmt.Sprintf("book/%d/", rand.N(3))
	booking := fmt.Sprintf("%s%016x", sailing, rand.Uint64())
	_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Version(booking), "=", 0)).
		Then(clientv3.OpPut(sailing, ""), clientv3.OpPut(booking, value)).Commit()
	return err
}

// load overwrites some of a site's 100,000 rows.
func load(ctx context.Context, client *clientv3.Client, site int) error {
	puts, first := make([]clientv3.Op, *width), rand.N(100_000)
	for i := range puts {
		puts[i] = clientv3.OpPut(fmt.Sprintf("load/%d/%06d", site, first+i), value)
	}
	if *width == 1 {
		_, err := client.Do(ctx, puts[0])
		return err
	}
	_, err := client.Txn(ctx).Then(puts...).Commit()
	return err
}

// arrive calls start at random times, whether or not earlier requests have ended.
func arrive(ctx context.Context, perSecond float64, start func()) {
	for due := time.Now(); ctx.Err() == nil; start() {
		due = due.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
		time.Sleep(time.Until(due))
	}
}

type tally struct {
	from time.Time

	mu      sync.Mutex
	took    []time.Duration
	failed  int
	seconds []int // successes in each, from the start
}

func (t *tally) time(ctx context.Context, request func() error) {
	began := time.Now()
	err := request()
	took, at := time.Since(began), time.Since(t.from)
	if ctx.Err() != nil {
		return
	}
	if err != nil && *rate == 0 {
		defer time.Sleep(100 * time.Millisecond)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.seconds[min(int((at+*warm)/time.Second), len(t.seconds)-1)]++
	}
	switch {
	case at < 0:
	case err != nil:
		t.failed++
	default:
		t.took = append(t.took, took)
	}
}

func (t *tally) print() {
	if len(t.took) == 0 {
		log.Fatalf("no request succeeded, and %d failed", t.failed)
	}
	slices.Sort(t.took)
	var sum time.Duration
	for _, took := range t.took {
		sum += took
	}
	n, ms := len(t.took), func(d time.Duration) float64 { return d.Seconds() * 1000 }
	fmt.Printf("%s: rate=%.0f mean=%.1f p50=%.1f p99=%.1f failed=%d each second: %v\n", *job, float64(n)/length.Seconds(),
		ms(sum)/float64(n), ms(t.took[n/2]), ms(t.took[n*99/100]), t.failed, t.seconds[:len(t.seconds)-1])
}
