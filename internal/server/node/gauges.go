package node

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/clustertime"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/consistency"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// gauges collects what the current incarnation's parts count for themselves, when it is asked.
type gauges func() *incarnation

// Describe implements prometheus.Collector. It describes nothing, as the series vary with the incarnation.
func (gauges) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (current gauges) Collect(out chan<- prometheus.Metric) {
	s, l := scrape(out), current()
	serving := 0.0
	if l.ready() == nil {
		serving = 1
	}
	s.add("serving", "Whether this node serves clients.", serving, nil)
	running, err := l.running()
	if err != nil {
		return
	}
	left := math.Inf(1)
	if l.credentials != nil {
		left = time.Until(l.credentials.Expiry()).Seconds()
	}
	s.add("certificate_remaining_seconds", "Time until this node's certificate, if any, or one in its chain runs out.", left, nil)
	held, waiting := l.services.answers.Usage()
	s.add("memory_limit_bytes", "The most memory that this node is to use.", float64(l.memoryBytes()), nil)
	s.add("answer_memory_bytes", "Memory held for answers that clients have yet to take.", float64(held), nil)
	s.add("request_memory_bytes", "Memory held for clients' open requests.", float64(l.services.answers.RequestBytes()), nil)
	s.add("answers_waiting", "Requests that wait for memory for a large answer.", float64(waiting), nil)
	aside := 0.0
	if l.cleaner.barredAside.Load() {
		aside = 1
	}
	s.add("barred_data_set_aside", "Whether previous/ or evidence/ may have barred keys that this node cannot erase.", aside, nil)
	s.host(running.Status(), running.Membership())
	s.missingCopies(l.census(running))
	s.link("in", running.Status().Link.In)
	s.link("out", running.Status().Link.Out)
	s.clocks(running.Status().Time)
	s.pledges(running.Status().Pledges)
	s.waits(running.Status().Waits)
	s.events(running.Status().Events)
	s.traffic(l.peers.Stats(), running.Membership())
	s.loss(l.peers, running.Membership())
	s.gets(l.services.gets.Counts())
	s.store(l.storage.store.Metrics())
	s.versions(l.peers.Versions(), running.Membership().Version)
	s.watches(l.services.watches.Load())
}

type scrape chan<- prometheus.Metric

func (s scrape) add(name, help string, value float64, labels prometheus.Labels) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	description := prometheus.NewDesc("shapeshift_"+name, help, nil, labels)
	if metric, err := prometheus.NewConstMetric(description, kind, value); err == nil {
		s <- metric
	}
}

// missingCopies adds nothing if the loop is too busy to say.
func (s scrape) missingCopies(n census.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	missing, err := n.OwnMissing(ctx)
	if err != nil {
		return
	}
	counts := map[census.Lack]int{}
	for _, m := range missing {
		counts[m.Why]++
	}
	for _, why := range census.Lacks {
		s.add("missing_copies", "Copies that the groups which this node leads should have, and cannot count on.",
			float64(counts[why]), prometheus.Labels{"reason": string(why)})
	}
}

func (s scrape) host(status *host.Status, r *membership.View) {
	s.add("replicas", "Groups of which this node has a replica.", float64(status.Replicas), nil)
	s.add("leaderless_replicas", "Replicas on this node that know of no leader.", float64(status.Leaderless), nil)
	s.add("reading_replicas", "Replicas on this node that answer reads by themselves.", float64(status.Readers), nil)
	for _, kind := range plan.BlockerKinds() {
		s.add("waiting_replicas", "Replicas on this node that wait, because it is not safe to go on.",
			float64(sumBlocked(status.Blocked, kind).Groups), prometheus.Labels{"reason": kind.String()})
	}
	var awaited plan.Nodes
	for _, b := range status.Blocked {
		if b.Kind.Stuck() {
			awaited = append(awaited, b.Nodes...)
		}
	}
	const needed = "Whether this node, or some of its replicas, cannot serve without the node named."
	s.add("awaited", needed, 0, prometheus.Labels{"awaited": ""}) // so that the metric is there while all is well
	for _, name := range r.Names(plan.NewNodes(awaited...)) {
		s.add("awaited", needed, 1, prometheus.Labels{"awaited": name})
	}
	slow := 0.0
	if status.SlowDisk {
		slow = 1
	}
	s.add("slow_disk", "Whether this node has stopped leading and reading, as its disk is slow.", slow, nil)
	starved := 0.0
	if status.SlowCPU {
		starved = 1
	}
	s.add("slow_cpu", "Whether this node has stopped leading and reading, as it gets too little CPU.", starved, nil)
	full := 0.0
	if status.FullDisk {
		full = 1
	}
	s.add("disk_full", "Whether this node's groups refuse puts, as its disk is nearly full.", full, nil)
	s.add("disk_free_bytes", "Room left on the disk or in the quota.", float64(status.Space.Free), nil)
	s.add("disk_reserve_bytes", "The room below which the disk counts as full.", float64(status.Space.Reserve()), nil)
	s.add("locks", "Transactions that hold locks in this node's replicas.", float64(status.Locks), nil)
	s.add("log_memory_bytes", "Log entries kept in memory.", float64(status.LogBytes), nil)
	s.add("log_archive_bytes", "Log entries kept on disk for replicas that are behind.", float64(status.ArchiveBytes), nil)
	s.add("applied_entries_total", "Log entries that this node's replicas have applied.", float64(status.Applied), nil)
	s.add("requests_in_flight", "Requests that this node is working on.", float64(status.Requests), nil)
	s.add("batch_pace", "Small requests of the batch class that this node may start in a second.", status.BatchPace, nil)
	s.add("checked_bytes_total", "About how much this node has read to work out checksums.", float64(status.Hashed), nil)
	const upkeep = "What this node has sent to keep track of nodes and groups."
	s.add("upkeep_sent_total", upkeep, float64(status.Heartbeats), prometheus.Labels{"kind": "heartbeat"})
	s.add("upkeep_sent_total", upkeep, float64(status.Descriptors), prometheus.Labels{"kind": "descriptor"})
	for i, protocol := range control.FixedProtocols {
		s.add("predicted_saving_seconds", "A PREDICTION of how much longer clients would have waited under one fixed protocol. "+
			"Sum it over the nodes: the least of those sums is what switching has saved.",
			status.Savings[i], prometheus.Labels{"against": protocol.String()})
	}
	for _, protocol := range plan.Protocols {
		s.add("groups", "Groups that this node leads; the sum over all nodes is the cluster's.",
			float64(status.ByProtocol[protocol]), prometheus.Labels{"protocol": protocol.String()})
	}
	for _, site := range r.Sites() {
		counts, detours := map[bool]float64{}, 0.0
		for _, peer := range status.Peers {
			if r.SiteOf(peer.ID) != site {
				continue
			}
			counts[peer.Running()]++
			if peer.Health.Alive() && peer.Via != 0 {
				detours++
			}
		}
		s.add("detours", "Peers that are reached only through a third node.", detours,
			prometheus.Labels{"site": string(site)})
		const help = "Nodes with which this one exchanges heartbeats."
		s.add("peers", help, counts[true], prometheus.Labels{"site": string(site), "state": "up"})
		s.add("peers", help, counts[false], prometheus.Labels{"site": string(site), "state": "down"})
	}
}

func (s scrape) clocks(t clustertime.Status) {
	outvoted := 0.0
	if t.Outvoted {
		outvoted = 1
	}
	s.add("clock_outvoted", "Whether this node has stopped following its wall clock, as others disagree.", outvoted, nil)
	s.add("clock_offset_seconds", "How far its wall clock is ahead of the others', while it is outvoted.", t.Offset.Seconds(), nil)
	s.add("clock_lead_seconds", "How far its cluster time is ahead of the wall clocks.", t.Lead.Seconds(), nil)
	s.add("clock_skew_seconds", "The largest estimated difference between its cluster time and a peer's.", t.Skew.Seconds(), nil)
	s.add("clock_epsilon_seconds", "The skew up to which revisions follow real time between unrelated keys.", t.Epsilon.Seconds(), nil)
}

func (s scrape) pledges(p pledge.Status) {
	for _, standing := range pledge.Standings {
		is := 0.0
		if standing == p.Standing {
			is = 1
		}
		s.add("pledges", "Whether this node relies on --clock-error, or why it does not.", is, prometheus.Labels{"state": standing.String()})
	}
	s.add("pledges_disagreeing_peers", "Peers whose pledges it ignores, as their clocks seem too far from its own.", float64(p.Disagreeing), nil)
	if p.Standing == pledge.On {
		s.add("pledges_clock_error_seconds", "The bound on the wall clocks that its pledges rest on.", p.ClockError.Seconds(), nil)
	}
}

func (s scrape) waits(w host.Waits) {
	s.add("closing_waits_total", "Reads that waited at a replica for their revision to be closed.", float64(w.Closing.Count), nil)
	s.add("closing_wait_seconds_total", "Time for which reads waited for closings.", w.Closing.Total.Seconds(), nil)
	s.add("second_round_reads_total", "Reads that asked their groups again, at a higher revision.", float64(w.SecondRounds), nil)
	s.add("commit_waits_total", "Answers that were held until the clock had passed their revisions.", float64(w.Commit.Count), nil)
	s.add("commit_wait_seconds_total", "Time for which answers were held.", w.Commit.Total.Seconds(), nil)
}

func (s scrape) link(direction string, p model.Pipe) {
	labels := prometheus.Labels{"direction": direction}
	s.add("link_capacity_bytes", "Bytes a second that this site's link can carry; 0 if it has not been full lately.",
		p.Capacity, labels)
	s.add("link_used_bytes", "Bytes a second on that link that clients wait for; 0 likewise.", p.Used, labels)
	s.add("link_pressure", "Above 0 while that link is nearly full, and rising while that lasts.",
		float64(p.Pressure), labels)
}

// events exports a counter for each kind of event. Those with known reasons start at zero for each, so that an alert
// on an increase sees the first one.
func (s scrape) events(counts event.Counts) {
	known := map[event.Kind][]string{event.Check: consistency.Results}
	for reason := range admission.Reasons {
		known[event.Overload] = append(known[event.Overload], reason.String())
	}
	for kind := range event.Kinds {
		if kind.Metric() == "" {
			continue
		}
		name, help := kind.Metric()+"_total", "How often this node has reported: "+kind.String()
		if known[kind] == nil {
			s.add(name, help, float64(counts.Total(kind)), nil)
		}
		label := "reason"
		if kind == event.Check {
			label = "result"
		}
		for _, reason := range known[kind] {
			s.add(name, help, float64(counts.Of(kind, reason)), prometheus.Labels{label: reason})
		}
	}
}

func (s scrape) loss(peers *transport.Transport, r *membership.View) {
	for _, site := range r.Sites() {
		path, labels := peers.Loss(site), prometheus.Labels{"site": string(site)}
		s.add("peer_loss_ratio", "The share of recent packets for a site that were lost.", path.Loss, labels)
		s.add("peer_datagram_bytes_total", "Bytes sent to a site by UDP because of loss, with their parity.",
			float64(path.Datagrams), labels)
		s.add("peer_resent_bytes_total", "Bytes sent to a site by UDP, and then again by TCP.", float64(path.Resent), labels)
	}
}

func (s scrape) traffic(peers []transport.PeerStats, r *membership.View) {
	for _, site := range r.Sites() {
		var sum transport.LaneStats
		var nearest, connections float64
		for _, peer := range peers {
			if peer.Site != site {
				continue
			}
			if rtt := peer.BaseRTT.Seconds(); rtt > 0 && (nearest == 0 || rtt < nearest) {
				nearest = rtt
			}
			for _, lane := range peer.Lanes {
				sum.Sent += lane.Sent
				sum.Received += lane.Received
				sum.Dropped += lane.Dropped
				sum.Queued += lane.Queued
				if lane.Connected {
					connections++
				}
			}
		}
		labels := prometheus.Labels{"site": string(site)}
		s.add("peer_connections", "Connections that this node has dialled to a site.", connections, labels)
		s.add("peer_sent_bytes_total", "Bytes sent to a site's nodes.", float64(sum.Sent), labels)
		s.add("peer_received_bytes_total", "Bytes received from a site's nodes.", float64(sum.Received), labels)
		s.add("peer_dropped_packets_total", "Packets for a site, never sent.", float64(sum.Dropped), labels)
		s.add("peer_queued_bytes", "Bytes waiting to be sent to a site's nodes.", float64(sum.Queued), labels)
		s.add("peer_round_trip_seconds", "The least recent round trip to a site.", nearest, labels)
	}
}

func (s scrape) store(m mvcc.Metrics) {
	s.add("store_disk_bytes", "Size of the store's files.", float64(m.DiskBytes), nil)
	s.add("store_compaction_debt_bytes", "Bytes that compaction must rewrite to catch up.",
		float64(m.CompactionDebtBytes), nil)
	s.add("store_written_bytes_total", "Bytes written by flushes and compactions.", float64(m.WrittenBytes), nil)
	s.add("store_stalled_seconds_total", "Time for which writes waited for flushes.", m.StallTime.Seconds(), nil)
	s.add("store_skipped_steps_total", "Steps that scans have taken over deleted keys.", float64(m.SkippedSteps), nil)
	const help = "Look-ups in the store's caches."
	for cache, counts := range map[string][2]int64{
		"keys": {m.KeyHits, m.KeyMisses}, "blocks": {m.BlockHits, m.BlockMisses},
	} {
		s.add("store_cache_total", help, float64(counts[0]), prometheus.Labels{"cache": cache, "result": "hit"})
		s.add("store_cache_total", help, float64(counts[1]), prometheus.Labels{"cache": cache, "result": "miss"})
	}
}
