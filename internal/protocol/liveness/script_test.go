package liveness_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs node 1, and plays its peers. Nodes are dealt to sites in turn, so with five sites 1 and 6 share one.
//
//	boot [sites=5] [per-site=1] [remember=NODE:COUNT]   start, from a disk that has had 100 syncs
//	watch NODES | watch sites                           from now on, in place of those watched so far
//	peer NODES OPTION...                                say how those behave from now on; see fakePeer.set
//	disk [sync=DURATION] [total=BYTES free=BYTES] [declined-snapshot]
//	loop waited=DURATION [usual=DURATION] [refusing]    its delay from now on, and that of most nodes if they are faster
//	process used=DURATION [late=DURATION]               the CPU that it gets in each 100 ms, and how late its threads wake
//	finalize                                            activate the latest version
//	run DURATION                                        print what each tick finds, and when
//	pause DURATION                                      let time pass, with no iteration
//	show NODES QUESTION... | self QUESTION...           see describe and describeSelf
//	leave | remove NODE | pin SITE | shorten NODE | reroute NODE | empty NODE | old NODE
//	await NODES | inquire NODES
//	packet NODE nonce=N start=COUNT count=COUNT | notice nonce=N count=COUNT | check [group-confirmed]
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) { return new(script).run })
}

const (
	self = 1
	tick = 25 * time.Millisecond
)

type script struct {
	*liveness.Peers
	clock   clock.Clock
	members membership.View
	fakes   map[plan.NodeID]*fakePeer

	watched      plan.Nodes
	watchesSites bool
	ticks        int
	syncTime     time.Duration
	queue        liveness.Queue
	ran          liveness.Run
	syncEndsAt   clock.Instant
	markedAt     clock.Instant // the last command that changed a peer; requests count as sent then
}

// A fakePeer answers node 1's heartbeats.
type fakePeer struct {
	silent, deaf, stuck, detoured bool
	rtt                           time.Duration
	says                          wire.Heartbeat
	header                        wire.Packet
	heard                         []clock.Instant // when the heartbeats that reach it were sent
}

func (s *script) run(c envtest.Command) {
	switch c.Name {
	case "boot":
		s.boot(c)
	case "watch":
		if s.watched, s.watchesSites = nil, c.Has("sites"); !s.watchesSites {
			s.watched = c.Arg(0).Nodes()
		}
	case "peer":
		s.markedAt = s.clock.Now()
		for _, id := range c.Arg(0).Nodes() {
			for i := 1; c.Arg(i).Text != ""; i++ {
				s.fakes[id].set(c, c.Arg(i).Text, &s.clock)
			}
		}
	case "disk":
		s.setDisk(c)
	case "loop":
		usual := c.Option("usual", "-1s").Duration()
		s.queue = liveness.Queue{Waited: c.Option("waited", "").Duration(), Usual: max(usual, 0), Outpaced: usual >= 0, Refusing: c.Has("refusing")}
	case "process":
		s.ran = liveness.Run{Lasted: 4 * tick, Used: c.Option("used", "").Duration(), Late: c.Option("late", "0s").Duration()}
	case "run":
		for elapsed := tick; elapsed <= c.Arg(0).Duration(); elapsed += tick {
			s.report(c, elapsed, s.iterate(tick))
		}
	case "pause":
		s.report(c, c.Arg(0).Duration(), s.iterate(c.Arg(0).Duration()))
	case "show":
		for _, id := range c.Arg(0).Nodes() {
			c.Printf("%d:%s", id, answers(c, 1, func(question string) any { return s.describe(id, question) }))
		}
	case "self":
		c.Printf("self:%s", answers(c, 0, s.describeSelf))
	default:
		s.call(c)
	}
}

// call carries out the commands that are one call each.
func (s *script) call(c envtest.Command) {
	number := func(key string) uint64 { return c.Option(key, "").Uint() }
	switch c.Name {
	case "leave":
		s.Leave()
	case "remove":
		s.members.Members[c.Arg(0).Node()-1].Standing = membership.Removed
		s.SetMembership(new(s.members))
	case "finalize":
		s.members.Version = version.At(version.Latest)
		s.SetMembership(new(s.members))
	case "pin":
		s.members.Policies = policy.Table{{PinLeader: plan.Site(c.Arg(0).Text)}}
		s.SetMembership(new(s.members))
	case "shorten":
		s.ShortenQuarantine(c.Arg(0).Node())
	case "reroute":
		s.Reroute(c.Arg(0).Node())
	case "empty":
		s.Rollback.NoteEmpty(c.Arg(0).Node())
	case "old":
		s.Rollback.NoteOld(c.Arg(0).Node())
	case "await":
		for _, id := range c.Arg(0).Nodes() {
			s.Watchlist.Await(id, s.markedAt)
		}
	case "inquire":
		for _, id := range c.Arg(0).Nodes() {
			if may := s.MayInquire(id); !s.Watchlist.Inquire(id) || !may {
				c.Printf("no slot for %d", id)
			}
		}
	case "packet":
		boot := wire.Boot{Nonce: uint32(number("nonce")), Start: number("start")}
		packet := wire.Packet{Boot: boot, SyncCount: number("count")}
		if rebooted, notice := s.Admit(c.Arg(0).Node(), &packet); notice != nil {
			c.Printf("dropped; notice for boot %d: it has had %d syncs", notice.Nonce, notice.SyncCount)
		} else {
			c.Printf("admitted; new boot=%v", rebooted)
		}
	case "notice":
		notice := wire.RollbackNotice{Nonce: uint32(number("nonce")), SyncCount: number("count")}
		c.Printf("rolled back=%v", s.Rollback.RolledBack(&notice))
	case "check":
		s.CheckRollback(c.Has("group-confirmed"))
		c.Printf("passed=%v unconfirmed=%v", s.Rollback.Passed(), s.Unconfirmed())
	default:
		c.Unknown()
	}
}

func (s *script) boot(c envtest.Command) {
	*s = script{}
	s.clock.Advance(clock.Instant(time.Hour), time.Time{})
	s.fakes, s.markedAt = make(map[plan.NodeID]*fakePeer), s.clock.Now()
	sites := c.Option("sites", "5").Int()
	for i := range sites * c.Option("per-site", "1").Int() {
		id := plan.NodeID(i + 1)
		member := membership.Member{ID: id, Name: strconv.Itoa(i + 1), Site: plan.Site(strconv.Itoa(i%sites + 1))}
		s.members.Members = append(s.members.Members, member)
		s.fakes[id] = &fakePeer{rtt: 40 * time.Millisecond, says: wire.Heartbeat{Ready: true}}
		s.fakes[id].header.Boot.Nonce = 1
	}
	var remembered []liveness.SyncCount
	if count := (liveness.SyncCount{Nonce: 1}); c.Option("remember", "").Text != "" {
		fmt.Sscanf(c.Option("remember", "").Text, "%d:%d", &count.Node, &count.Count)
		remembered = append(remembered, count)
	}
	s.Peers = liveness.New(self, wire.Boot{Nonce: 1, Start: 100}, &s.clock, remembered)
	s.SetMembership(new(s.members))
}

func (s *script) setDisk(c envtest.Command) {
	s.syncTime = c.Option("sync", s.syncTime.String()).Duration()
	if c.Has("declined-snapshot") {
		s.OwnDisk.DeclinedSnapshot()
	}
	if total := c.Option("total", "").Int(); total > 0 {
		changed := s.OwnDisk.SetSpace(liveness.Space{Total: int64(total), Free: int64(c.Option("free", "").Int())})
		c.Printf("room=%dM changed=%v", s.OwnDisk.Room()>>20, changed)
	}
}

func (f *fakePeer) set(c envtest.Command, option string, now *clock.Clock) {
	switch key, _, _ := strings.Cut(option, "="); key {
	case "well":
		f.silent, f.deaf, f.stuck, f.says = false, false, false, wire.Heartbeat{Ready: true}
	case "silent":
		f.silent = true
	case "deaf":
		f.deaf = true
	case "stuck":
		f.stuck = true
	case "detoured":
		f.detoured = true
	case "not-ready":
		f.says.Ready = false
	case "leaving":
		f.says.Leaving = true
	case "in-minority":
		f.says.InMinority = true
	case "slow":
		f.says.Slow = true
	case "slow-cpu":
		f.says.Slow, f.says.SlowCPU = true, true
	case "waking-late":
		f.says.LateWake = 40 * time.Millisecond
	case "two-cores":
		f.says.CentiCores = 200
	case "full":
		f.says.Full = true
	case "watching":
		f.says.Wanted = true
	case "suspects":
		f.says.Suspicion = now.Reading()
	case "sync":
		f.says.Sync = c.Option(key, "").Duration()
	case "rtt":
		f.rtt = c.Option(key, "").Duration()
	default:
		c.Unknown()
	}
}

// iterate is one iteration of the node, after a gap. Every fourth has a round of heartbeats.
func (s *script) iterate(gap time.Duration) liveness.Changes {
	s.clock.Advance(s.clock.Now().Add(gap), time.Time{})
	s.Advance(gap)
	envtest.GrantLease(s.Peers, &s.clock)
	if s.syncEndsAt != 0 && s.clock.Now() >= s.syncEndsAt {
		s.OwnDisk.SyncEnded()
		s.syncEndsAt = 0
	}
	if s.syncEndsAt == 0 {
		s.OwnDisk.SyncBegan()
		s.syncEndsAt = s.clock.Now().Add(s.syncTime)
	}
	for _, id := range s.watched {
		s.Watchlist.Watch(id)
	}
	if s.watchesSites {
		s.Watchlist.WatchSites()
	}
	if s.ticks++; s.ticks%4 == 0 {
		s.Ran(s.ran)
		s.OwnLoop.Waited(s.queue)
		for _, m := range s.members.Members[1:] {
			s.exchange(m.ID, s.fakes[m.ID])
		}
	}
	return s.Tick()
}

func (s *script) exchange(id plan.NodeID, f *fakePeer) {
	linked, now := s.Linked().Has(id), s.clock.Now()
	if linked && !f.deaf {
		f.heard = append(f.heard, s.Heartbeat(id).Sent)
	}
	if f.silent || !linked && !f.says.Wanted {
		return
	}
	if !f.stuck {
		f.header.SyncCount++
	}
	heartbeat := f.says
	heartbeat.Sent, heartbeat.EchoNonce = now, s.Boot().Nonce
	for _, sent := range f.heard {
		if held := now.Sub(sent) - f.rtt; held >= 0 {
			heartbeat.Echo, heartbeat.Held = sent, held
		}
	}
	s.Admit(id, &f.header)
	s.Hear(id, &heartbeat, f.detoured)
}

func (s *script) report(c envtest.Command, elapsed time.Duration, changes liveness.Changes) {
	for _, id := range changes.Fading {
		c.Printf("%v: %d is fading", elapsed, id)
	}
	logged := make(map[plan.NodeID]string)
	for _, e := range changes.Events {
		if logged[e.Peer] = ", logged"; e.Kind != event.HealthWorsened && e.Kind != event.HealthImproved {
			c.Printf("%v: %s", elapsed, e.Kind)
		}
	}
	for _, id := range changes.Nodes {
		c.Printf("%v: %d is %v%s", elapsed, id, s.describe(id, "health"), logged[id])
	}
}

func answers(c envtest.Command, first int, ask func(string) any) (line string) {
	for i := first; c.Arg(i).Text != ""; i++ {
		answer := ask(c.Arg(i).Text)
		if answer == nil {
			c.Unknown()
		}
		line += fmt.Sprintf(" %s=%v", c.Arg(i).Text, answer)
	}
	return line
}

func (s *script) describe(id plan.NodeID, question string) any {
	health, reason := s.Diagnose(id)
	disk := s.Disk(id)
	return map[string]any{
		"health":  strings.TrimSuffix(fmt.Sprintf("%v (%s)", health, reason), " ()"),
		"contact": s.Contact(id), "down-for": s.DownFor(id), "lost": s.Lost(id, s.markedAt),
		"down-within-100ms": s.Fading(id, 100*time.Millisecond),
		"usable":            health.Usable(), "well": health.Well(), "impaired": health.Impaired(),
		"rtt": s.RTT(id).Round(time.Millisecond), "term": s.LeaseTerm(id).Round(time.Millisecond),
		"slow": disk.Slow, "still-slow": disk.StillSlow, "full": disk.Full, "low-space": disk.LowSpace,
		"exhausted": disk.Exhausted, "disk-lost": s.DiskLost(id), "rebooted-within-1s": s.Rebooted(id, time.Second),
		"disk-missing": s.DiskMissing(id), "sync": disk.Sync.Round(100 * time.Millisecond),
	}[question]
}

func (s *script) describeSelf(question string) any {
	usable := func(id plan.NodeID) bool { return s.Health(id).Usable() }
	return map[string]any{
		"linked": s.Linked(), "connected": s.Connected(), "fit-to-read": s.FitToRead(),
		"recent-failure": s.RecentFailure(), "any-suspected": s.AnySuspected(),
		"lateness": s.Lateness().Round(time.Millisecond), "overdue": s.Overdue().Round(time.Millisecond),
		"nearest": liveness.Nearest(s, s.watched, usable), "remembers": s.remembered(),
		"all-answered": s.AllAnswered(s.markedAt),
	}[question]
}

func (s *script) remembered() (counts []string) {
	for _, c := range s.Rollback.SyncCounts(true) {
		counts = append(counts, fmt.Sprintf("{%d %d %d}", c.Node, c.Nonce, c.Count))
	}
	return counts
}
