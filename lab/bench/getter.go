package bench

import (
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/bench/client"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// maxGets bounds a getter's gets. More go to the site's crew.
const maxGets = 1 << 13

// A getter sends one site's gets from one goroutine, and each is judged by the goroutine that reads its answer. They
// are most of the operations, and waking a goroutine twice for each would be much of the generator's work.
type getter struct {
	play  *play
	inbox chan workload.Arrival
	count atomic.Int64 // of the gets in inbox or under way
	open  sync.WaitGroup
	spare sync.Pool // of *openGet
}

// An openGet is a worker that has no goroutine, unless its first attempt fails.
type openGet struct {
	*worker
	getter  *getter
	request pb.RangeRequest
	reply   pb.RangeResponse
}

func newGetter(p *play, site int) *getter {
	g := &getter{play: p, inbox: make(chan workload.Arrival, maxGets)}
	g.spare.New = func() any { return &openGet{worker: p.newWorker(site), getter: g} }
	go g.run()
	return g
}

// submit starts a get without blocking, or reports that there is no room for it. It is for one goroutine.
func (g *getter) submit(a workload.Arrival) bool {
	if g.count.Load() >= maxGets {
		return false
	}
	g.count.Add(1)
	g.open.Add(1)
	g.inbox <- a
	return true
}

// run returns after finish has been called.
func (g *getter) run() {
	for a := range g.inbox {
		w := g.spare.Get().(*openGet)
		if w.take(a) {
			w.noteFloors()
			w.request.Key = w.rows[0].key
			if w.site.StartRange(w.deadline, &w.request, &w.reply, w.conclude) {
				continue
			}
			g.play.submit(a)
		}
		w.release()
	}
}

// finish returns when every get has ended, or has gone to the crew.
func (g *getter) finish() {
	close(g.inbox)
	g.open.Wait()
}

func (w *openGet) conclude(first client.Attempt) {
	if first.Err == nil {
		w.play.finish(w.outcome, w.judgeRead(w.rows, w.reply.Kvs))
	} else {
		w.play.finish(w.outcome, w.rereadRange(first))
	}
	w.release()
}

func (w *openGet) release() {
	g := w.getter
	g.spare.Put(w)
	g.count.Add(-1)
	g.open.Done()
}
