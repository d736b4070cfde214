package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// slowJobs is a host whose reads scan a hundred keys some number of times. Those that get to scan them a
// thousand times are taken never to end.
type slowJobs struct {
	Env
	host    *Host
	jobs    [][2]func()
	endless []serve.Store // what each of those is reading
}

func newSlowJobs(t *testing.T) *slowJobs {
	e := &slowJobs{host: hostOf(t, group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1))}
	e.host.env, e.host.node.Knobs.ShortReadSteps = e, 50
	for i := range 100 {
		e.host.store.Put(kv.Record{Key: keys.User(fmt.Sprint(i)), Created: 1, Modified: 1, Version: 1})
	}
	return e
}

func (e *slowJobs) Go(work, done func()) { e.jobs = append(e.jobs, [2]func(){work, done}) }

func scanAll(store serve.Store) error {
	return store.Scan(keys.Users, 1, func(kv.Record, func() ([]byte, error)) bool { return true })
}

// read starts a read, runs every job that ends, and reports whether the read has been answered.
func (e *slowJobs) read(scans int) (answered bool) {
	h := e.host
	req := serve.NewRequest(1, &wire.Request{Body: &wire.Read{Txn: new(kv.Txn)}}, h.node.Clock.Now())
	h.readers.run(h, req, func(store serve.Store) (_ wire.Reply, err error) {
		for i := 0; i < scans && err == nil; i++ {
			err = scanAll(store)
		}
		if scans == 1000 && err == nil {
			e.endless = append(e.endless, store)
		}
		return wire.Reply{}, err
	}, func(wire.Reply) { answered = true })
	for len(e.jobs) > 0 {
		job, before := e.jobs[0], len(e.endless)
		e.jobs = e.jobs[1:]
		if job[0](); len(e.endless) == before {
			job[1]()
		}
	}
	return answered
}

func TestEndlessReadsLeaveRoomForALongOne(t *testing.T) {
	e := newSlowJobs(t)
	for range 2 * maxLongReads {
		e.read(1000)
	}
	if !e.read(5) {
		t.Error("a long read waits behind those that never end")
	}
}

func TestAReadIsStoppedThoughNobodyWithdrawsIt(t *testing.T) {
	e := newSlowJobs(t)
	e.read(1000)
	h := e.host
	h.Advance(h.node.Clock.Now().Add(h.node.Knobs.Timeout+1), time.Unix(10, 0))
	if h.readers.tick(h); scanAll(e.endless[0]) == nil {
		t.Error("the read goes on after its coordinator's time is up")
	}
}
