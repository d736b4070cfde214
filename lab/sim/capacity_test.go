package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// A rig is two sites of one machine, 40 ms apart there and back, of which the second takes in 1 MB a second.
type rig struct {
	*network
	arrived [wire.Lanes]int           // bytes
	delay   [wire.Lanes]time.Duration // of the last packet
}

func newRig(d Discipline) *rig {
	const rtt = 40 * time.Millisecond
	s := &scenario{sites: []int{1, 1}, rtt: [][]time.Duration{{0, rtt}, {rtt, 0}}}
	r := &rig{network: newNetwork(newWorld(1, nil), s, []*machine{{}, {index: 1, site: 1}})}
	r.capacity.discipline = d
	r.capacity.limit(1, 1e6, 0)
	return r
}

// offer sends so many KB a second on a lane.
func (r *rig) offer(lane wire.Lane, rate int) {
	sent := r.now
	r.transmit(new(process), &r.links[0][1], lane, 1000-frameHeader, func() {
		r.arrived[lane], r.delay[lane] = r.arrived[lane]+1000, r.now-sent
	})
	r.after(time.Second/time.Duration(rate), func() { r.offer(lane, rate) })
}

func within[T int | time.Duration](t *testing.T, what string, got, least, most T) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s is %v, not from %v to %v", what, got, least, most)
	}
}

func TestOnlyABloatedLinkDelaysAQuietConnection(t *testing.T) {
	t.Parallel()
	for d, queue := range map[Discipline]time.Duration{Fair: 0, Bloated: time.Second} {
		r := newRig(d)
		r.offer(wire.Control, 10)
		r.offer(wire.Client, 2000)
		r.sleep(10 * time.Second)
		within(t, "what arrived", r.arrived[wire.Control]+r.arrived[wire.Client], 9_900_000, 10_000_000)
		within(t, "a heartbeat's delay", r.delay[wire.Control]-queue, 20*time.Millisecond, 30*time.Millisecond)
		within(t, "a request's delay", r.delay[wire.Client]-queue, staleAfter, staleAfter+100*time.Millisecond)
		within(t, "the queue", r.links[0][1].connections[wire.Client].queued(), 5_900_000, 6_100_000)
	}
}

func TestBulkTakesWhatIsLeftOfABloatedLink(t *testing.T) {
	t.Parallel()
	r := newRig(Bloated)
	r.offer(wire.Log, 700)
	r.offer(wire.Bulk, 2000)
	r.sleep(10 * time.Second)
	within(t, "an entry's delay", r.delay[wire.Log], 20*time.Millisecond, 30*time.Millisecond)
	within(t, "what arrived on Bulk", r.arrived[wire.Bulk], 2_800_000, 3_100_000)
	within(t, "the packets dropped", r.counts["packet dropped as stale"], 0, 0)
}

func smallPlay(t *testing.T) PlayOptions {
	w := loadWorkload(t, "middle-voter", spec.Scale{Rate: 0.02, Time: 0.06, Rows: 0.01})
	return PlayOptions{Workload: w, NodesPerSite: 1, Seed: 1, CPU: 1}
}

func TestAWorkloadReplaysExactly(t *testing.T) {
	t.Parallel()
	once, again := Play(smallPlay(t)), Play(smallPlay(t))
	if once.Failure != nil || once.All.Operations == 0 || !reflect.DeepEqual(once, again) {
		t.Errorf("%+v (%v), and then %+v (%v)", once.All, once.Failure, again.All, again.Failure)
	}
}

func TestRequestsQueueAtASlowNode(t *testing.T) {
	t.Parallel()
	o := smallPlay(t)
	o.Until = 2 * time.Second
	usual := Play(o)
	o.Slow = []Slowdown{{Site: "lisbon", Factor: 100, To: 2 * time.Second}}
	slow := Play(o)
	if before, after := usual.Seconds[1][0].Mean(), slow.Seconds[1][0].Mean(); after < 5*before || slow.Failure != nil {
		t.Errorf("the mean went from %v to %v (%v)", before, after, slow.Failure)
	}
}

func TestARaisedPaceTakesEffectAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(Fair)
	bulk := r.links[0][1].connections[wire.Bulk]
	bulk.pace = 100
	r.offer(wire.Bulk, 100)
	r.sleep(time.Second)
	within(t, "what arrived at first", r.arrived[wire.Bulk], 0, 2000)
	r.capacity.limit(1, 0, 0)
	r.sleep(5 * time.Second)
	bulk.pace = 0
	r.sleep(200 * time.Millisecond)
	within(t, "what is still queued", bulk.queued(), 0, 0)
}
