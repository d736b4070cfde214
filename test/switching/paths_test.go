package switching

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// allowed returns what a protocol's message path allows for a read and a write from a site.
func allowed(net *topology.Topology, protocol, leader, site string) (read, write time.Duration) {
	nth := func(from string, n int) time.Duration { // the site itself is number 0
		var trips []time.Duration
		for _, to := range net.Sites {
			trips = append(trips, net.RTT(from, to))
		}
		slices.Sort(trips)
		return trips[n]
	}
	toLeader, majority := net.RTT(site, leader), len(net.Sites)/2
	switch protocol {
	case "rowaa":
		return 0, toLeader + nth(leader, len(net.Sites)-1)
	case "quorum":
		return nth(site, majority), toLeader + nth(leader, majority)
	}
	return toLeader, toLeader + nth(leader, 1)
}

func median(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// BenchmarkMessagePaths prints the median read and write from each site under each pinned protocol,
// at light load, and fails if one is more than 5 ms and 10% over what its message path allows.
func BenchmarkMessagePaths(b *testing.B) {
	r := newRig(b, 3)
	layout := func(shelf int) (protocol, leader string) {
		return chaos.Protocols[shelf/2], []string{"rotterdam", "singapore"}[shelf%2]
	}
	eachShelf(chaos.Shelves, func(shelf int) {
		protocol, leader := layout(shelf)
		r.pin(shelf, protocol, leader)
	})

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nprotocol\tleader\tfrom\tread ms\tallowed\twrite ms\tallowed\t")
	for shelf := range chaos.Shelves {
		protocol, leader := layout(shelf)
		sites := r.lab.Sites()
		rows := make([]string, len(sites))
		var measuring sync.WaitGroup
		for i, site := range sites {
			measuring.Go(func() {
				read, write := r.measure(shelf, site)
				readPath, writePath := allowed(r.lab.Topology(), protocol, leader, site)
				rows[i] = fmt.Sprintf("%s\t%s\t%s\t%.1f\t%.0f\t%.1f\t%.0f\t",
					protocol, leader, site, millis(read), millis(readPath), millis(write), millis(writePath))
				over := func(got, path time.Duration) bool { return got > path+max(5*time.Millisecond, path/10) }
				if over(read, readPath) || over(write, writePath) {
					rows[i] += " TOO SLOW"
					b.Fail()
				}
			})
		}
		measuring.Wait()
		for _, row := range rows {
			fmt.Fprintln(table, row)
		}
	}
	table.Flush()
	r.check()
}

// measure takes a site's nodes in turn. It reads a key other than those that are being written.
func (r *rig) measure(shelf int, site string) (read, write time.Duration) {
	const samples = 21
	clients := slices.DeleteFunc(slices.Clone(r.Clients), func(c *chaos.Client) bool { return c.Node.Site != site })
	key := func(i int) string { return fmt.Sprint(r.Keys.Shelf(shelf), site, i) }
	var reads, writes []time.Duration
	for i := range samples {
		client := clients[i%len(clients)]
		put := client.Do(chaos.Request{Kind: "put", Writes: []history.Write{{Key: key(i), Value: r.Value()}}})
		get := client.Do(chaos.Request{Kind: "get", Gets: []string{key(0)}})
		reads, writes = append(reads, get.Latency()), append(writes, put.Latency())
	}
	return median(reads), median(writes)
}
