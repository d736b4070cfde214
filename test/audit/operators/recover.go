package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	register("recover", "P56 P57", "three of five sites die at once; they come back later", func(t *T) { recovery{sites: "a,b,c,d,e", lost: "a,b,c", back: true}.run(t) })
	register("recover-behind", "P56", "the survivors were cut off for some seconds, while groups split and merged", func(t *T) {
		recovery{sites: "a,b,c,d,e", lost: "a,b,c", behind: 4, reshape: true}.run(t)
	})
	register("recover-one", "P56", "one survivor of three, which has restarted", func(t *T) {
		recovery{sites: "a,b,c", lost: "a,b", restart: true, reshape: true}.run(t)
	})
	register("recover-two", "P56", "two of five sites die, which takes some groups' majority", func(t *T) { recovery{sites: "a,b,c,d,e", lost: "a,b", reshape: true}.run(t) })
	register("recover-twice", "P56", "two runs at once", func(t *T) { recovery{sites: "a,b,c,d,e", lost: "a,b,c", twice: true}.run(t) })
	register("recover-interrupted", "P56", "the command, or its node, is killed part of the way, and it is run again", func(t *T) {
		for _, after := range []float64{4, 6, 8, 10, 12} {
			recovery{sites: "a,b,c,d,e", lost: "a,b,c", interrupt: after}.run(t)
		}
	})
	register("recover-torn", "P56 P2", "one group's only surviving replica is some seconds behind the other groups'", func(t *T) {
		recovery{sites: "a,b,c,d,e", lost: "a,b", lagging: "d", behind: 4, brief: true}.run(t)
	})
	register("recover-random", "P56", "random losses, in the midst of pins, moves, splits and merges", func(t *T) {
		for range 6 {
			sites := strings.Split("a,b,c,d,e", ",")
			rand.Shuffle(4, func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
			count := 2 + rand.IntN(3)
			r := recovery{sites: "a,b,c,d,e", lost: strings.Join(sites[:count], ","), reshape: true, moves: true, brief: true, restart: rand.IntN(4) == 0}
			if rand.IntN(3) > 0 {
				r.lagging, r.behind = pick(sites[count:]), 0.2+rand.Float64()*4
			}
			t.logf("%+v", r)
			r.run(t)
		}
	})
	register("recover-alone", "P56 P18", "the one survivor of a recovery is restarted before any node is added", recoverAlone)
	register("recover-empty", "P56 P58", "lost nodes that run with empty disks, and a group that no survivor has", recoverEmpty)
	register("recover-power-cut", "P56 P1", "after a power cut one node never returns", recoverPowerCut)
	register("recover-fence", "P57", "lost nodes wake from a pause, restart behind a cut, or have kept running behind one", recoverFence)
}

// blindWrite puts keys that are written only once, in one to three groups.
func blindWrite(n *Node) {
	txn := &pb.TxnRequest{}
	for _, i := range rand.Perm(len(prefixes))[:1+rand.IntN(3)] {
		txn.Success = append(txn.Success, opPut(receipt(prefixes[i]), value()))
	}
	n.kv.Txn(within(4), txn)
}

type Span struct {
	Start, End string
	System     bool
	MayLose    bool  `json:"may_lose"`
	KeptUpTo   int64 `json:"kept_up_to"`
	Dropped    []struct{ Revision int64 }
}

func (s Span) has(k string) bool { return !s.System && s.Start <= k && (s.End == "" || k < s.End) }

// confined says whether this is a group's bounds within t/, the prefix with --sites. Its start may be another transaction's key.
func (s Span) confined() bool {
	return s.End != s.Start+"\x00" && s.Start >= "t/" && s.End != "" && s.End <= "t0"
}

type Announcement struct {
	Spans        []Span
	Transactions []struct {
		ID, Fate string
		Revision int64
		Keys     []Span
		Without  []Span `json:"without_effect_on"`
	}
	InDoubt []struct {
		Start string
		End   *string // nil for a single key
	} `json:"in_doubt"`
}

// holds says whether a key is listed as in doubt. The list spells a zero byte as \x00, and the keys here have no other escape.
func (a Announcement) holds(k string) bool {
	raw := strings.NewReplacer(`\x00`, "\x00").Replace
	for _, r := range a.InDoubt {
		if r.Start == k || r.End != nil && (Span{Start: raw(r.Start), End: raw(*r.End)}).has(k) {
			return true
		}
	}
	return false
}

func (a *Announcement) add(other Announcement) {
	a.Spans, a.Transactions = append(a.Spans, other.Spans...), append(a.Transactions, other.Transactions...)
	a.InDoubt = append(a.InDoubt, other.InDoubt...)
}

// finished says whether `recover` ran to its end. Status 3 means that it did, and that keys are in doubt.
func finished(o Output) bool { return o.rc == 0 || o.rc == 3 }

// announcement reads what `recover --json` printed, and holds its status to that: 3 if and only if keys are in doubt.
func (t *T) announcement(o Output) (said Announcement) {
	os.WriteFile(t.path(fmt.Sprintf("recover-%d.json", serial.Add(1))), []byte(o.out), 0o644) // for whoever reads a failure
	json.Unmarshal([]byte(o.out), &said)
	t.expect(!finished(o) || len(said.InDoubt) > 0 == (o.rc == 3), "P56", "the status does not match the list: %v", o)
	for _, s := range said.Spans {
		t.expect(s.System || len(s.Dropped) == 0, "P56", "it has dropped writes that a survivor had: %+v", s)
	}
	return said
}

// recover stops the scenario unless the command, which must have --json, runs to its end.
func (n *Node) recover(args ...string) Output {
	o := n.try(args...)
	if !finished(o) {
		n.c.t.stop("%v at %s: %v", args, n.name, o)
	}
	return o
}

// acceptDoubt checks that the keys in doubt are not served, and accepts them.
func (n *Node) acceptDoubt(said Announcement) {
	_, err := n.raw.Range(within(20), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true})
	n.c.t.expect(strings.Contains(fmt.Sprint(err), "in doubt") == (len(said.InDoubt) > 0), "P56", "%d ranges are in doubt, and a read of all ends with %v", len(said.InDoubt), err)
	n.do("doubt", "accept", "--prefix", "")
}

// refuses checks that a majority of the sites is not given up without the operator's word.
func (n *Node) refuses(args ...string) {
	o := n.try(args...)
	n.c.t.expect(o.rc == 1 && strings.Contains(o.out+o.err, "--they-are-off"), "P57", "%v: want a refusal that names --they-are-off: %v", args, o)
}

// giveUp recovers from the loss of a majority of the sites.
func (n *Node) giveUp(sites string) {
	n.refuses("recover", "--yes")
	n.c.t.announcement(n.recover("recover", "--yes", "--json", "--lost", sites, "--they-are-off"))
}

type recovery struct {
	sites, lost                   string
	lagging                       string // the survivors that are behind; all, if this is empty
	behind, interrupt             float64
	reshape, restart, twice, back bool
	moves, brief                  bool
}

func (r recovery) run(t *T) {
	c := t.cluster(r.sites, 1)
	defer c.discard()
	lost := c.in(strings.Split(r.lost, ",")...)
	survivors := slices.DeleteFunc(c.all(), func(n *Node) bool { return slices.Contains(lost, n) })
	via := survivors[len(survivors)-1]
	c.spread()
	if len(c.nodes) == 5 {
		via.do("policy", "set", "--prefix", "t/", "--sites", "a,b,d")
		sleep(2)
	}
	l := c.idle().clients(24, 10*time.Millisecond, blindWrite)
	if r.reshape {
		l.reshape()
	}
	if r.moves {
		l.clients(1, 400*time.Millisecond, func(n *Node) {
			n.try("pin", "--prefix", pick(prefixes[:3]), "--protocol", pick([]string{"owner", "owner", "rowaa", "quorum"}), "--leader", pick(c.nodes).site)
		}).clients(1, 1500*time.Millisecond, func(n *Node) {
			n.try("policy", "set", "--prefix", "t/", "--sites", pick([]string{"a,b,d", "b,c,e", "a,d,e", "a,c,d"}))
		})
	}
	sleep(6)
	if r.behind > 0 {
		var sites []string
		for _, n := range survivors {
			if r.lagging == "" || r.lagging == n.site {
				n.used.Store(false)
				sites = append(sites, n.site)
			}
		}
		c.cut(sites...)
		sleep(r.behind)
	}
	killAll(lost...)
	c.cut()
	l.stop()
	if r.restart {
		via.kill()
		via.start()
		sleep(2)
	}
	t.expect(via.try("recover", "--lost", lost[0].site, "--yes").rc != 0, "P56", "it went ahead although another member is silent")
	t.expect(via.try("recover", "--lost", r.lost+","+via.site, "--yes").rc != 0, "P56", "it went ahead although a lost node answers")
	_, wait := launch("no\n", "recover", "--admin", via.admin())
	wait()
	t.expect(len(slices.DeleteFunc(via.members(), func(m Member) bool { return m.Standing != "active" })) == len(c.nodes), "P56", "it changed the members before yes")

	args := []string{"recover", "--lost", r.lost, "--yes", "--json", "--allow-empty"}
	if len(lost) > len(survivors) {
		via.refuses(args...)
		args = append(args, "--they-are-off")
	}
	var outputs []Output
	began := time.Now()
	if r.interrupt > 0 {
		cmd, wait := via.launch(args...)
		sleep(r.interrupt)
		if int(r.interrupt)%4 == 0 {
			cmd.Process.Kill()
		} else {
			via.kill()
			via.start()
			sleep(2)
		}
		outputs = append(outputs, wait())
		t.logf("interrupted after %v s: rc=%d", r.interrupt, outputs[0].rc)
	}
	if r.twice {
		_, wait := survivors[0].launch(args...)
		outputs = append(outputs, via.try(args...), wait())
		t.logf("two at once: rc=%d %s and rc=%d %s", outputs[0].rc, outputs[0].err, outputs[1].rc, outputs[1].err)
	}
	if !slices.ContainsFunc(outputs, finished) {
		o := via.try(args...)
		if outputs = append(outputs, o); !t.expect(finished(o), "P56", "recover: %v", o) {
			via.show("groups", "--system")
			outputs = append(outputs, via.recover(args...))
		}
	}
	var said Announcement
	for _, o := range outputs {
		said.add(t.announcement(o))
	}
	t.logf("recovered in %.0f s: it lists %d ranges and %d transactions", time.Since(began).Seconds(), len(said.Spans), len(said.Transactions))
	c.ready(survivors...)
	via.acceptDoubt(said)
	now := via.dump(false).Kvs
	if d := differ(survivors[0].dump(false).Kvs, now, false); d != "" {
		t.broke("P56", "the survivors disagree: %s", d)
	}
	t.announced(c, said, now)
	if len(c.nodes) == 5 { // t/ has lost most of its sites, and takes no writes until then
		via.do("policy", "remove", "--prefix", "t/")
	}
	highest := c.history.lastAcked(time.Now())
	for _, p := range prefixes {
		t.expect(via.put(receipt(p), nil) > highest, "P56", "a revision is given again")
	}

	// Step 5, and then ordinary life.
	_, err := via.raw.DeleteRange(within(20), &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	t.must(err)
	c.history.mu.Lock()
	c.history.calls = nil
	c.history.mu.Unlock()
	if r.interrupt > 0 || r.brief {
		return
	}
	l = c.load()
	c.join = []string{via.peer()}
	if r.back {
		for _, n := range lost {
			n.start().mayExit.Store(true)
		}
		for _, n := range lost {
			t.expect(eventually(20*time.Second, func() bool { return !n.running() }) && strings.Contains(n.lastLine(), "by a recovery"), "P57", "%s: %s", n.name, n.lastLine())
		}
	}
	for _, n := range lost {
		n.wipe()
		via.try("site", "add", n.site)
		n.start()
	}
	c.ready(lost...)
	via.settles("P56", "back to the policies", 2*time.Minute, func(g Group) bool { return len(g.Voters) >= 3 })
	sleep(3)
	l.stop()
	c.verify()
}

// announced checks that every acknowledged write that is gone was listed, and that every key which lacks its part of a
// transaction was in doubt.
func (t *T) announced(c *Cluster, said Announcement, now []*KV) {
	present, without := map[string]bool{}, map[string]bool{}
	for _, kv := range now {
		present[string(kv.Key)] = true
	}
	for _, txn := range said.Transactions {
		for _, k := range slices.DeleteFunc(slices.Clone(txn.Without), Span.confined) {
			without[k.Start] = true
			t.expect(!present[k.Start], "P56", "%s is said to be without effect on %s, which is there", txn.ID, k.Start)
		}
	}
	// The keys of a prefix with --sites, which is t/ here, may be named by their group's bounds. That announces a key
	// only for the transaction that the entry is about: the one with its revision, or with a key that it names.
	bounds := map[string][]Span{}
	for _, txn := range said.Transactions {
		for _, s := range txn.Without {
			if !s.confined() {
				continue
			}
			bounds[fmt.Sprint(txn.Revision)] = append(bounds[fmt.Sprint(txn.Revision)], s)
			for _, k := range slices.DeleteFunc(slices.Clone(txn.Keys), Span.confined) {
				bounds[k.Start] = append(bounds[k.Start], s)
			}
		}
	}
	for _, call := range c.history.snapshot() {
		keys := call.receipts()
		names := slices.Clone(keys)
		if call.wrote() {
			names = append(names, fmt.Sprint(call.rev))
		}
		for _, name := range names {
			for _, k := range keys {
				if slices.ContainsFunc(bounds[name], func(s Span) bool { return s.has(k) }) {
					without[k] = true
					t.expect(!present[k], "P56", "%v is said to be without effect on the range of %s, which is there", call, k)
				}
			}
		}
	}
	acked, gone, torn, unlisted, silent := 0, 0, 0, 0, 0
	for _, call := range c.history.snapshot() {
		keys := call.receipts()
		missing := slices.DeleteFunc(slices.Clone(keys), func(k string) bool { return present[k] })
		if 0 < len(missing) && len(missing) < len(keys) {
			torn++
			if slices.ContainsFunc(missing, func(k string) bool { return !said.holds(k) }) {
				if unlisted++; unlisted <= 2 {
					t.broke("P56 (left in part, and not listed)", "it lacks %v: %v", missing, call)
				}
			}
		}
		if !call.wrote() {
			continue
		}
		acked++
		gone += min(1, len(missing))
		for _, k := range missing {
			if !without[k] && !slices.ContainsFunc(said.Spans, func(s Span) bool {
				return s.has(k) && s.MayLose && call.rev > s.KeptUpTo
			}) {
				if silent++; silent <= 3 {
					t.broke("P56 (lost, and not announced)", "%s of %v; its range is listed as %s", k, call, fmt.Sprint(slices.DeleteFunc(slices.Clone(said.Spans), func(s Span) bool { return !s.has(k) })))
				}
			}
		}
	}
	t.logf("of %d acknowledged writes %d are lost; %d lost keys were not announced; %d transactions are there in part, %d of them not listed", acked, gone, silent, torn, unlisted)
}

func recoverPowerCut(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	sleep(5)
	killAll(c.nodes...)
	c.n("b-1").reboots, c.n("c-1").reboots = true, true
	b := c.n("b-1").start()
	c.n("c-1").start()
	sleep(5)
	b.show("groups", "--system")
	t.expect(b.show("recover", "--lost", "a-1", offInPlace, "--yes").rc == 0, "P56", "recover failed")
	c.ready(c.nodes[1:]...)
	b.mustServe("P56", "recovered", time.Minute)
	sleep(3)
	l.stop()
	c.verify()
}

func recoverFence(t *T) {
	for _, how := range []string{"wake from a pause", "restart behind a cut", "keep running behind a cut"} {
		c := t.cluster("a,b,c", 1)
		c.spread()
		via, lost := c.n("c-1"), c.nodes[:2]
		for _, p := range prefixes {
			via.put(p+"k", []byte("old"))
		}
		for _, n := range lost {
			n.mayExit.Store(true)
		}
		switch how[0] {
		case 'w':
			lost[0].pause()
			lost[1].pause()
		case 'r':
			killAll(lost...)
			fallthrough
		default:
			c.cut("c")
		}
		sleep(2)
		via.giveUp("a,b")
		c.ready(via)
		for _, p := range prefixes {
			via.put(p+"k", []byte("new"))
		}
		for _, n := range lost {
			if n.running() {
				n.resume()
			} else {
				n.start().mayExit.Store(true)
			}
		}
		stale, written := 0, 0
		for end := time.Now().Add(8 * time.Second); time.Now().Before(end); sleep(0.01) {
			n, k := pick(lost), []byte(pick(prefixes)+"k")
			if r, err := n.raw.Range(within(0.5), &pb.RangeRequest{Key: k}); err == nil && string(r.Kvs[0].Value) != "new" {
				stale++
			}
			if _, err := n.raw.Put(within(0.5), &pb.PutRequest{Key: append(k, '2')}); err == nil {
				written++
			}
		}
		t.logf("nodes that %s: %d stale reads, %d writes acknowledged", how, stale, written)
		t.expect(stale+written == 0, "P57", "nodes that %s serve", how)
		c.cut()
		t.expect(eventually(30*time.Second, func() bool { return !lost[0].running() && !lost[1].running() }), "P57", "nodes that %s do not stop once they reach a survivor", how)
		c.discard()
	}
}

func recoverAlone(t *T) {
	c := t.cluster("a,b,c", 1)
	via := c.n("c-1")
	via.mustServe("P35", "at first", time.Minute)
	sleep(1)
	killAll(c.nodes[:2]...)
	via.giveUp("a,b")
	c.ready(via)
	l := c.load()
	sleep(2)
	via.restartAlone("after a recovery")
	l.stop()
	c.verify()
}

func recoverEmpty(t *T) {
	c := t.cluster("a,b,c,d,e", 1)
	via, lost := c.n("e-1"), c.nodes[:3]
	via.do("policy", "set", "--prefix", "t/", "--sites", "a,b,c")
	via.settles("P66", "t/ on a, b and c", time.Minute, func(g Group) bool { return g.Start != "t/" || len(g.Replicas) == 3 })
	l := c.idle().clients(8, 10*time.Millisecond, blindWrite)
	sleep(5)
	killAll(lost...)
	l.stop()
	for _, n := range lost {
		n.wipe()
		n.start()
	}
	sleep(5)
	t.logf("%s says: %s", lost[0].name, lost[0].lastLine())
	var said Announcement
	for i, args := range [][]string{{"--lost", "a,b,c", "--they-are-off"}, {"--allow-empty"}} {
		o := via.try(append([]string{"recover", "--yes", "--json"}, args...)...)
		t.logf("recover %v: rc=%d %s", args, o.rc, o.err)
		said.add(t.announcement(o))
		sleep(5) // the empty nodes join meanwhile
		c.ready(via)
		if i == 0 {
			_, err := via.raw.Range(within(10), &pb.RangeRequest{Key: []byte("t/"), RangeEnd: []byte("t0")})
			t.expect(err != nil, "P56", "a range that no survivor has is served without --allow-empty")
			_, wait := via.backup("partial")
			b := wait()
			t.expect(b.out.rc == 3, "P58", "want a partial backup: %v", b.out)
		}
	}
	via.acceptDoubt(said)
	t.announced(c, said, via.dump(false).Kvs)
	if !eventually(20*time.Second, func() bool { return lost[0].get("/readyz") == 200 }) {
		t.logf("%s says: %s", lost[0].name, lost[0].lastLine())
		for _, n := range lost {
			via.show("site", "add", n.site)
		}
	}
	c.ready(lost...)
	via.settles("P56", "back to the policies", 2*time.Minute, func(g Group) bool { return len(g.Voters) >= 3 })
	t.announced(c, said, lost[0].dump(false).Kvs)
}
