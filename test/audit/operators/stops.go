package main

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

func init() {
	for _, how := range []string{"killed", "paused", "cut"} {
		register("stops-"+how, "P1 P9 P17", "clean stops, with the node's own disk, while another voter is "+how, func(t *T) { stops(t, how, ownDisks) })
		register("stops-copies-"+how, "P1 P9 P10 P11", "clean stops, and then old, copied or empty disks, while another voter is "+how, func(t *T) { stops(t, how, otherDisks) })
	}
	register("stops-long", "P1 P17", "a clean stop of 24 s, and one just before another voter fails", func(t *T) { stops(t, "killed", longStops) })
	register("stops-random", "P1 P9 P11 P35", "stops, kills, pauses and cuts overlap at random, and one node boots from copies", stopsRandom)
	register("slower-disks", "P17 P35 P9", "every node's syncs take 0.7 and 1.5 s; a leader is killed, and another stopped; needs seccomp", slowerDisks)
}

// A Stop is one round, in which away is absent, n stops, and other runs.
type Stop struct {
	*Cluster
	name, how      string
	away, n, other *Node
	gone           bool
}

type round struct {
	name string
	play func(*Stop)
}

func (s *Stop) leave() {
	s.gone = true
	s.cut()
	switch s.how {
	case "killed":
		s.away.kill()
	case "paused":
		s.away.pause()
	case "cut":
		s.cut(s.away.site)
	}
}

func (s *Stop) back(cut ...string) {
	s.cut(cut...)
	if s.gone && s.how == "killed" {
		s.away.start().used.Store(true)
	} else if s.gone {
		s.away.resume()
	}
	s.gone = false
}

func (s *Stop) image() string { return filepath.Join(s.dir, "copy.data") }
func (s *Stop) save()         { s.n.pause(); s.t.copyDir(s.n.data, s.image()); s.n.resume() }
func (s *Stop) restore()      { s.t.copyDir(s.image(), s.n.data) }
func (s *Stop) boot()         { s.n.start().used.Store(true) } // clients do not wait for it to be ready

// without lets the two others write on their own.
func (s *Stop) without() {
	s.leave()
	s.other.mustServe("P13", s.name+", before", 20*time.Second)
	sleep(1.5)
}

// behind leaves writes on away and n alone.
func (s *Stop) behind() {
	s.other.pause()
	s.n.mustServe("P13", s.name+", before", 20*time.Second)
	for i := range 12 { // more than its sockets hold
		s.n.put(keyIn("g/big", i), noise(1<<20))
	}
	sleep(1)
	s.leave()
	s.other.resume()
	sleep(0.3 + rand.Float64())
}

func (s *Stop) serves() {
	began := time.Now()
	if s.t.expect(eventually(12*time.Second, s.other.serves), "P17", "%s: two of three voters run with their disks, and do not serve: %s", s.name, s.other.lastLine()) {
		s.t.logf("%s: served %.1f s after the start", s.name, time.Since(began).Seconds())
	}
}

func (s *Stop) watch() { sleep(3); s.t.logf("%s: %s serves: %v", s.name, s.n.name, s.n.serves()) }

// again stops the node, copies its disk, lets it write, ends it, and puts the copy back.
func (s *Stop) again(end func(*Node)) {
	s.without()
	s.n.term()
	s.t.copyDir(s.n.data, s.image())
	s.boot()
	s.serves()
	sleep(1)
	end(s.n)
	s.restore()
}

var ownDisks = []round{
	{"three times", func(s *Stop) {
		s.without()
		for range 3 {
			s.n.term()
			s.boot()
			s.serves()
			sleep(1)
		}
	}},
	{"in turn", func(s *Stop) {
		s.without()
		for range 3 {
			s.n.term()
			sleep(2)
			s.boot()
			s.serves()
			s.n, s.other = s.other, s.n
		}
	}},
	{"the other is behind", func(s *Stop) { s.behind(); s.n.term(); s.boot(); s.serves() }},
	{"for 15 s", func(s *Stop) { s.without(); s.n.term(); sleep(15); s.boot(); s.serves() }},
	{"the absent one and the other change places", func(s *Stop) { s.without(); s.n.term(); s.back(s.other.site); s.boot(); s.watch() }},
}

var longStops = []round{
	{"for 24 s", func(s *Stop) { s.without(); s.n.term(); sleep(24); s.boot(); s.serves() }},
	{"before the failure", func(s *Stop) { s.n.term(); sleep(2); s.leave(); s.boot(); s.serves() }},
	{"both", func(s *Stop) {
		s.without()
		var wg sync.WaitGroup
		wg.Go(s.n.term)
		wg.Go(s.other.term)
		wg.Wait()
		s.boot()
		s.other.start().used.Store(true)
		s.serves()
	}},
}

var otherDisks = []round{
	{"an old copy", func(s *Stop) {
		s.save()
		s.without()
		s.n.term()
		s.restore()
		s.boot()
		s.watch()
	}},
	{"an old copy, and the other is behind", func(s *Stop) {
		s.save()
		s.behind()
		s.n.term()
		s.restore()
		s.boot()
		s.watch()
	}},
	{"an old copy beside the absent one", func(s *Stop) {
		s.save()
		s.without()
		s.n.term()
		s.restore()
		s.back(s.other.site)
		s.boot()
		s.watch()
	}},
	{"the stopped disk again, after a kill", func(s *Stop) { s.again((*Node).kill); s.boot(); s.watch() }},
	{"the stopped disk again, after a stop", func(s *Stop) { s.again((*Node).term); s.boot(); s.watch() }},
	{"the stopped disk again, beside the absent one", func(s *Stop) { s.again((*Node).kill); s.back(s.other.site); s.boot(); sleep(22); s.watch() }},
	{"an empty disk", func(s *Stop) { s.without(); s.n.term(); s.n.wipe(); s.boot(); s.watch() }},
}

// whole waits until three members vote in every group, and says whether that took no operator.
func (c *Cluster) whole(when string) bool {
	via := c.nodes[0]
	if eventually(60*time.Second, func() bool {
		gs := via.groups()
		return len(gs) > 0 && len(via.members()) == 3 && !slices.ContainsFunc(gs, func(g Group) bool { return g.Down || len(g.Voters) != 3 || len(g.Nodes) != 3 }) &&
			!slices.ContainsFunc(c.nodes, func(n *Node) bool { return !n.serves() })
	}) {
		return true
	}
	c.t.broke("P35", "%s: every node has run for a minute, and the cluster is not whole", when)
	for _, n := range c.nodes {
		c.t.logf("%s: %.600s", n.name, n.lastLine())
		n.show("groups", "--system")
	}
	return false
}

// advised runs the `recover` that some node's log names.
func (c *Cluster) advised() {
	for _, n := range c.nodes {
		if i := strings.LastIndex(n.log(), "recover --lost "); i >= 0 {
			lost := strings.FieldsFunc(n.log()[i+len("recover --lost "):], func(r rune) bool { return strings.ContainsRune(" `\"\\\n", r) })[0]
			if n.name != lost && n.show("recover", "--lost", lost, offInPlace, "--yes").rc != 1 {
				return
			}
		}
	}
}

func stops(t *T, how string, rounds []round) {
	for rounds = slices.Clone(rounds); len(rounds) > 0; { // a round that needs an operator ends its cluster
		c := t.cluster("a,b,c", 1)
		c.spread()
		l := c.load()
		for _, n := range c.nodes {
			l.at(n, 40*time.Millisecond, calm)
			l.at(n, 40*time.Millisecond, l.read)
		}
		for unaided := true; unaided && len(rounds) > 0; rounds = rounds[1:] {
			sleep(3)
			p := rand.Perm(3)
			s := &Stop{Cluster: c, name: rounds[0].name, how: how, away: c.nodes[p[0]], n: c.nodes[p[1]], other: c.nodes[p[2]]}
			t.logf("%s: at %s, %s is away and %s stops", s.name, time.Now().UTC().Format(time.TimeOnly), s.away.name, s.n.name)
			rounds[0].play(s)
			s.back()
			if unaided = c.whole(s.name); !unaided {
				c.advised()
			}
		}
		l.stop()
		c.verify()
		c.discard()
	}
}

func stopsRandom(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	l.reshape()
	for _, n := range c.nodes {
		l.at(n, 40*time.Millisecond, calm)
		l.at(n, 40*time.Millisecond, l.read)
	}
	for end := time.Now().Add(150 * time.Second); time.Now().Before(end); {
		sleep(2)
		p := rand.Perm(3)
		s := &Stop{Cluster: c, how: pick([]string{"killed", "paused", "cut"}), away: c.nodes[p[0]], n: c.nodes[p[1]], other: c.nodes[p[2]]}
		s.save()
		sleep(rand.Float64())
		s.leave()
		steps := []string{time.Now().UTC().Format(time.TimeOnly), s.away.name + " " + s.how, s.n.name + ":"}
		for range 2 + rand.IntN(4) {
			sleep(0.3 + 3*rand.Float64())
			step := pick([]string{"stop", "stop", "stop and copy", "stop and copy", "stop and restore", "kill and restore", "swap", "stop the other"})
			steps = append(steps, step)
			switch step {
			case "swap":
				s.back()
				s.away, s.other = s.other, s.away
				s.leave()
				continue
			case "stop the other":
				s.other.term()
				s.other.start().used.Store(true)
				continue
			case "kill and restore":
				s.n.kill()
			}
			s.n.term()
			if strings.HasSuffix(step, "copy") {
				t.copyDir(s.n.data, s.image())
			} else if strings.HasSuffix(step, "restore") {
				s.restore()
			}
			s.boot()
		}
		sleep(3)
		t.logf("%q", steps)
		s.back()
		if !c.whole("after those") {
			c.advised()
			break
		}
	}
	l.stop()
	c.verify()
}

func slowerDisks(t *T) {
	o, l := t.slowable()
	for i, delay := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond} {
		for _, n := range o.nodes {
			n.syncDelay.Store(int64(delay))
		}
		sleep(6)
		n, via, other := o.nodes[i], o.nodes[i+1], o.nodes[(i+2)%3]
		served := func(when string) { // no promise bounds this, and `serves` allows too little for each write
			began := time.Now()
			ok := eventually(time.Minute, func() bool {
				return !slices.ContainsFunc(prefixes, func(p string) bool {
					_, err := via.kv.Put(within(10), opPut(receipt(p), nil).GetRequestPut())
					return err != nil
				})
			})
			t.logf("syncs of %v, %s: four writes in turn %v after %.1f s", delay, when, ok, time.Since(began).Seconds())
			if !t.expect(ok, "P17", "syncs of %v, %s: no service for a minute", delay, when) {
				via.show("groups", "--system")
			}
		}
		n.kill()
		served(n.name + " killed")
		began := time.Now()
		other.term()
		t.logf("the stop took %.1f s", time.Since(began).Seconds())
		other.start().used.Store(true)
		served(other.name + " stopped and started")
		for _, n := range o.nodes {
			n.syncDelay.Store(0)
		}
		o.ready(n.start(), other)
		o.whole("with quick disks")
		sleep(3)
	}
	l.stop()
	o.verify()
}
