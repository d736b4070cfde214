package backup

import (
	"context"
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
	Size       Size   // of what is to be loaded
	Leased     Size   // of that part which has leases
	Stored     int64  // the estimated bytes on disk
	LargestPut int    // as --max-request-bytes measures it
	LargestKey []byte
	Leases     []int64   // those that it names
	Markers    [][]byte  // see selection.of
	Revisions  revisions // those by which its records are ranked
	Unordered  unordered
	Bids       []bid
}

// contentsOf takes over a page's last records.
func (s selection) contentsOf(last page) (c contents) {
	var p page
	p, c.Markers = s.of(last)
	c.Size.add(p)
	c.Unordered.add(p)
	c.Revisions, c.Bids = revisionsOf(p), bidsOf(p)
	var block, compressed []byte
	var sampled, sampledTo, passed int64
	for i, r := range p {
		if i == 0 {
			c.First = slices.Clone(r.key)
		}
		if r.lease != 0 {
			c.Leases = append(c.Leases, r.lease)
			c.Leased.add(p[i : i+1])
		}
		if len(r.key)+len(r.value)+putOverhead > c.LargestPut {
			if size := proto.Size(&pb.PutRequest{Key: r.key, Value: r.value, Lease: r.lease}); size > c.LargestPut {
				c.LargestPut, c.LargestKey = size, slices.Clone(r.key)
			}
		}
		block = append(append(block, r.key...), r.value...)
		if len(block) >= storeBlockBytes || i == len(p)-1 {
			for part := range slices.Chunk(block, 2*storeBlockBytes) {
				passed += int64(len(part))
				if sampled*sampleOneIn < passed {
					compressed, _ = minlz.Encode(compressed[:cap(compressed)], part, minlz.LevelFastest) // which fails only on megabytes
					sampled, sampledTo = sampled+int64(len(part)), sampledTo+int64(len(compressed))
				}
			}
			block = block[:0]
		}
	}
	slices.Sort(c.Leases)
	c.Leases = slices.Clone(slices.Compact(c.Leases))
	c.Stored = c.Size.Bytes*sampledTo/max(sampled, 1) + versionBytes*c.Size.Keys
	return c
}

// preflight reads the whole backup. It changes nothing, and fails if the restore could not finish.
func (r *restore) preflight(ctx context.Context) error {
	c := r.cluster
	c.askLimits(ctx)
	if r.claim.value == nil {
		if err := r.checkEmpty(ctx); err != nil {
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
	need := demand{sites: r.sites, cluster: c.status.Sites, stored: make(map[string]int64)}
	for _, page := range r.pages {
		need.add(page)
	}
	groups, err := c.groups(ctx)
	if err == nil && r.claim.Stage == preparing { // or else some of the room has been taken by the backup itself
		err = need.checkRoom(c.nodes, groups)
	}
	if err != nil {
		return err
	}
	if err := need.checkLargest(c.nodes); err != nil {
		return err
	}
	return r.ranking.merge(ctx, rankingMemory)
}

func rewind(in io.Seeker) error {
	if _, err := in.Seek(0, io.SeekStart); err != nil {
		return fmt.Errorf("a backup is read twice, so give a file and not a pipe: %w", err)
	}
	return nil
}

// A demand is what a backup needs of a cluster.
type demand struct {
	sites      policy.Table // as they will be
	cluster    []admin.Site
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

// at returns the bytes of one copy of all that a site may hold. Where a policy limits the copies, that is its share.
func (d *demand) at(site plan.Site) (bytes int64) {
	for prefix, stored := range d.stored {
		p := d.sites.For(keys.User(prefix))
		if sites := int64(len(permittedSites(p, d.cluster))); p.Copies > 0 && sites > int64(p.Copies) {
			stored = stored * int64(p.Copies) / sites
		}
		if p.Permits(site) {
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

// checkLargest fails if no node is known to take the largest put. No client could then write that key as it is.
func (d *demand) checkLargest(nodes []node) error {
	most := 0
	for _, n := range nodes {
		most = max(most, n.limits.MaxRequestBytes)
	}
	if most != 0 && most < d.largestPut {
		return fmt.Errorf("%.100q is too large for nodes that take %d bytes; restart them with --max-request-bytes %d or more",
			d.largestKey, most, d.largestPut)
	}
	return nil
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
