package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// maxTasks bounds the tasks in flight at one node, so that a paused node holds up no other's.
const maxTasks = 256

// A Load is clients at every node, and the tasks that they carry out.
type Load struct {
	Keys     Keys
	Clients  []*Client
	recorder *history.Recorder
	sites    []string
	admins   []Admin
	began    time.Time
	name     string // makes values unique among recorders
	values   atomic.Int64

	// recent holds acknowledged writes, for reads at their revisions and reads of their keys.
	recent [1024]atomic.Pointer[history.Op]
	writes atomic.Int64
}

// NewLoad makes a client for each node. No key may begin with the prefix yet.
func NewLoad(nodes []cluster.Node, prefix string, recorder *history.Recorder) (*Load, error) {
	l := &Load{
		Keys:     Keys{Prefix: prefix},
		recorder: recorder,
		sites:    cluster.File{Nodes: nodes}.Sites(),
		began:    time.Now(),
		name:     fmt.Sprintf("%06x", rand.N(1<<24)),
	}
	for _, node := range nodes {
		if node.Name == "" {
			node.Name = node.Client
		}
		client, err := Dial(node, recorder)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.Clients = append(l.Clients, client)
		if node.Admin != "" {
			l.admins = append(l.admins, Admin(node.Admin))
		}
	}
	return l, nil
}

// Close ends the clients' connections.
func (l *Load) Close() {
	for _, client := range l.Clients {
		client.Close()
	}
}

// Value returns a value that has not been used before.
func (l *Load) Value() string { return fmt.Sprintf("%s-%d", l.name, l.values.Add(1)) }

func (l *Load) era() int { return int(time.Since(l.began) / eraLength) }

// Run starts tasks at random, at a mean rate a second, whether or not earlier ones have finished.
// It returns when the context is done and they all have.
func (l *Load) Run(ctx context.Context, rate float64, seed uint64) {
	var running sync.WaitGroup
	for i, client := range l.Clients {
		random := rand.New(rand.NewPCG(seed, uint64(i)))
		slots := make(chan struct{}, maxTasks)
		meanGap := float64(len(l.Clients)) / rate * float64(time.Second)
		running.Go(func() {
			for sleep(ctx, time.Duration(random.ExpFloat64()*meanGap)) {
				t := &task{Load: l, client: client, era: l.era(), Rand: rand.New(rand.NewPCG(random.Uint64(), 0))}
				select {
				case slots <- struct{}{}:
					running.Go(func() { t.run(); <-slots })
				default:
				}
			}
		})
	}
	running.Wait()
}

// writeInVain sends a write whose condition cannot hold. The load's own writes are declined only by
// chance, so without it a short run might have nothing that must never be seen.
func (l *Load) writeInVain() {
	value := l.Value()
	key := l.Keys.receipt(0, l.era(), value)
	l.Clients[0].Do(Request{
		Kind: "compare-and-swap", If: []history.Read{{Key: key, Revision: 1}},
		Writes: []history.Write{{Key: key, Value: value}}, Alone: true,
	})
}

// ReadEverything makes the final reads, from every site, trying until the context is done.
func (l *Load) ReadEverything(ctx context.Context) {
	var spans []history.Span
	for shelf := range Shelves {
		start := l.Keys.Shelf(shelf)
		for era := 1; era <= l.era(); era++ {
			end := l.Keys.era(shelf, era)
			spans, start = append(spans, history.Span{Start: start, End: end}), end
		}
		spans = append(spans, history.Span{Start: start, End: under(l.Keys.Shelf(shelf)).End})
	}
	var reading sync.WaitGroup
	for _, site := range l.sites {
		clients := slices.DeleteFunc(slices.Clone(l.Clients), func(c *Client) bool { return c.Node.Site != site })
		for part := range slices.Chunk(spans, len(spans)/Shelves) {
			reading.Go(func() {
				for turn := 0; len(part) > 0 && ctx.Err() == nil; turn++ {
					request := Request{Kind: history.Final, Scans: part[:1]}
					if clients[turn%len(clients)].Do(request).Outcome == history.OK {
						part = part[1:]
					} else {
						sleep(ctx, 200*time.Millisecond)
					}
				}
			})
		}
	}
	reading.Wait()
}

// sleep reports whether the context outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
