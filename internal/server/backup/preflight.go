package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/minio/minlz"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

const (
	limitsTimeout = 5 * time.Second
	// The store compresses blocks of about storeBlockBytes, and a key's revisions then take about versionBytes.
	storeBlockBytes = 8 << 10
	versionBytes    = 8
	sampleOneIn     = 8  // of the blocks are compressed for the estimate
	putOverhead     = 32 // more than a put takes besides its key and value
)

// contents describes the selected part of a page.
type contents struct {
	First      []byte // its least key, or nil if it has none
	Last       []byte // its greatest that has a lease
	Size       Size   // of what is to be written
	Stored     int64  // the estimated bytes on disk
	LargestPut int    // as --max-request-bytes measures it
	LargestKey []byte
	Leases     []int64  // those that it names
	Claims     [][]byte // see selection.of
	Births     births
	Bids       []bid
}

// contentsOf takes over a page's last records.
func (s selection) contentsOf(last page) (c contents) {
	var p page
	p, c.Claims = s.of(last)
	c.Size.add(p)
	c.Births, c.Bids = birthsOf(p, 0), bidsOf(p)
	var block, compressed []byte
	var sampled, sampledTo, passed int64
	for i, r := range p {
		if i == 0 {
			c.First = slices.Clone(r.key)
		}
		if r.lease != 0 {
			c.Leases, c.Last = append(c.Leases, r.lease), r.key
		}
		if len(r.key)+len(r.value)+putOverhead > c.LargestPut {
			if size := proto.Size(&pb.PutRequest{Key: r.key, Value: r.value, Lease: r.lease}); size > c.LargestPut {
				c.LargestPut, c.LargestKey = size, slices.Clone(r.key)
			}
		}
		if block = append(append(block, r.key...), r.value...); len(block) >= storeBlockBytes || i == len(p)-1 {
			for part := range slices.Chunk(block, 2*storeBlockBytes) {
				if passed += int64(len(part)); sampled*sampleOneIn < passed {
					compressed, _ = minlz.Encode(compressed[:cap(compressed)], part, minlz.LevelFastest) // which fails only on megabytes
					sampled, sampledTo = sampled+int64(len(part)), sampledTo+int64(len(compressed))
				}
			}
			block = block[:0]
		}
	}
	slices.Sort(c.Leases)
	c.Leases, c.Last = slices.Clone(slices.Compact(c.Leases)), slices.Clone(c.Last)
	c.Stored = c.Size.Bytes*sampledTo/max(sampled, 1) + versionBytes*c.Size.Keys
	return c
}

// preflight reads the whole backup. It changes nothing, and fails if the restore could not finish.
func (r *restore) preflight(ctx context.Context) (err error) {
	c := r.cluster
	c.askLimits(ctx)
	all := slices.Clone(c.nodes)
	if err := c.keepNodesThatRestore(); err != nil {
		return err
	}
	if r.notes, err = c.notes(ctx); err != nil {
		return err
	}
	if r.claim.value == nil {
		if err := r.checkVacant(ctx, r.notes, 0); err != nil {
			return err
		}
	}
	s, err := r.settle(ctx)
	if err != nil {
		return err
	}
	r.sites = s.table
	if err := r.survey(ctx); err != nil {
		return err
	}
	if err := checkPolicies(ctx, c.node().admin, s.policies); err != nil {
		return fmt.Errorf("give --no-policies, or mend this: %w", err)
	}
	if err := r.settleRules(ctx, &s); err != nil {
		return err
	}
	need := demand{sites: r.sites, stored: make(map[string]int64)}
	for _, page := range r.pages {
		need.add(page)
	}
	groups, err := c.groups(ctx)
	if err == nil && r.claim.stage < writing { // or else some of the room has been taken by the backup itself
		err = need.checkRoom(all, groups)
	}
	if err != nil {
		return err
	}
	return c.keepNodesThatTake(&need)
}

func rewind(in io.Seeker) error {
	if _, err := in.Seek(0, io.SeekStart); err != nil {
		return fmt.Errorf("a backup is read twice, so give a file and not a pipe: %w", err)
	}
	return nil
}

// A demand is what a backup needs of a cluster.
type demand struct {
	sites      policy.Table     // as they will be
	stored     map[string]int64 // the estimated bytes on disk, by the prefix whose policy places them
	largestPut int              // as --max-request-bytes measures it
	largestKey string
}

func (d *demand) add(c contents) {
	if c.LargestPut > d.largestPut {
		d.largestPut, d.largestKey = c.LargestPut, string(c.LargestKey)
	}
	d.stored[d.sites.For(keys.User(string(c.First))).Prefix] += c.Stored
}

// at returns the bytes of one copy of all that a site may hold.
func (d *demand) at(site plan.Site) (bytes int64) {
	for prefix, stored := range d.stored {
		if d.sites.For(keys.User(prefix)).Permits(site) {
			bytes += stored
		}
	}
	return bytes
}

// askLimits fills in the nodes' limits. Those of a node that does not answer stay unknown, and stop no restore.
func (c *cluster) askLimits(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, limitsTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i := range c.nodes {
		calls.Go(func() { _ = c.nodes[i].admin.Get(ctx, "/api/limits", &c.nodes[i].limits) })
	}
	calls.Wait()
}

// keepNodesThatTake stops using the nodes that would refuse the largest put, and fails if no other is known to take it.
func (c *cluster) keepNodesThatTake(need *demand) error {
	most := 0
	for _, n := range c.nodes {
		most = max(most, n.limits.MaxRequestBytes)
	}
	if most != 0 && most < need.largestPut {
		return fmt.Errorf("%.100q is too large for nodes that take %d bytes; restart them with --max-request-bytes %d or more",
			need.largestKey, most, need.largestPut)
	}
	c.dropNodes(func(l admin.Limits) bool { return l.MaxRequestBytes < need.largestPut })
	return nil
}

// keepNodesThatRestore stops using the nodes of an earlier release, and fails if it knows of no others.
func (c *cluster) keepNodesThatRestore() error {
	answered := slices.ContainsFunc(c.nodes, func(n node) bool { return n.limits.MaxRequestBytes != 0 })
	upgraded := slices.ContainsFunc(c.nodes, func(n node) bool { return n.limits.Restores })
	if !upgraded && answered {
		return errors.New("the nodes run an earlier release; upgrade them first")
	}
	c.dropNodes(func(l admin.Limits) bool { return !l.Restores })
	return nil
}

// dropNodes stops using those whose limits are known, and unfit.
func (c *cluster) dropNodes(unfit func(admin.Limits) bool) {
	c.nodes = slices.DeleteFunc(c.nodes, func(n node) bool {
		drop := n.limits.MaxRequestBytes != 0 && unfit(n.limits)
		if drop {
			n.conn.close()
		}
		return drop
	})
}

// checkRoom fails if the nodes of some site have too little disk between them.
func (d *demand) checkRoom(nodes []node, groups []admin.Group) error {
	room, unknown := make(map[plan.Site]int64), make(map[plan.Site]bool)
	for _, n := range nodes {
		if n.limits.RoomBytes == nil {
			unknown[n.site] = true
		} else {
			room[n.site] += *n.limits.RoomBytes
		}
	}
	for _, site := range slices.Sorted(maps.Keys(room)) {
		if bytes := d.at(site) * copiesAt(site, groups); !unknown[site] && bytes > room[site] {
			return fmt.Errorf("the backup takes about %d MiB in site %s, which has room for %d; "+
				"give it larger disks, a higher --max-disk-mib or more nodes", bytes>>20+1, site, room[site]>>20)
		}
	}
	return nil
}

// copiesAt returns the fewest replicas that a group has in a site, and at least one.
func copiesAt(site plan.Site, groups []admin.Group) (fewest int64) {
	for _, g := range groups {
		var copies int64
		for _, replica := range g.Replicas {
			if replica == site {
				copies++
			}
		}
		if !g.System && copies > 0 && (fewest == 0 || copies < fewest) {
			fewest = copies
		}
	}
	return max(fewest, 1)
}
