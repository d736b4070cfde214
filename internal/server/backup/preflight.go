package backup

import (
	"bufio"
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
)

// preflight reads the whole backup and rewinds it. It changes nothing, and fails if the restore could not finish.
func (c *cluster) preflight(ctx context.Context, in io.ReadSeeker, withPolicies bool, progress Progress) (s Summary, err error) {
	if s.Manifest, err = (&reader{in: bufio.NewReader(in)}).manifest(); err != nil {
		return s, err
	}
	if err := rewind(in); err != nil {
		return s, err
	}
	var policies []admin.Policy
	if err := c.get(ctx, "/api/policies", &policies); err != nil {
		return s, err
	}
	if withPolicies {
		policies = append(policies, s.Policies...)
	}
	need := demand{stored: make(map[string]int64), leases: make(map[int64]bool)}
	if need.sites, err = sitesOf(policies); err != nil {
		return s, err
	}
	if s, err = check(ctx, in, progress, need.add); err != nil {
		return s, err
	}
	s.Leases = withUnlisted(s.Leases, need.leases)
	if _, err := c.count(ctx, 0); err != nil {
		return s, err
	}
	if withPolicies {
		if err := checkPolicies(ctx, c.nodes[0].admin, s.Policies); err != nil {
			return s, fmt.Errorf("nothing was restored; give --no-policies, or mend this: %w", err)
		}
	}
	if err := c.checkRules(ctx, s.Auth); err != nil {
		return s, fmt.Errorf("nothing was restored: %w", err)
	}
	groups, err := c.groups(ctx)
	if err != nil {
		return s, err
	}
	c.askLimits(ctx)
	if err = c.checkRoom(&need, groups); err == nil {
		err = c.keepNodesThatTake(&need)
	}
	if err != nil {
		return s, fmt.Errorf("nothing was restored: %w", err)
	}
	return s, rewind(in)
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
	leases     map[int64]bool // that its keys name

	block, compressed []byte
}

func (d *demand) add(p page) {
	var prefix string
	for _, r := range p {
		if r.lease != 0 {
			d.leases[r.lease] = true
		}
		if size := proto.Size(&pb.PutRequest{Key: r.key, Value: r.value, Lease: r.lease}); size > d.largestPut {
			d.largestPut, d.largestKey = size, string(r.key)
		}
		if own := d.sites.For(keys.User(string(r.key))).Prefix; own != prefix || len(d.block) >= storeBlockBytes {
			d.endBlock(prefix)
			prefix = own
		}
		d.block = append(append(d.block, r.key...), r.value...)
		d.stored[prefix] += versionBytes
	}
	d.endBlock(prefix)
}

func (d *demand) endBlock(prefix string) {
	for part := range slices.Chunk(d.block, minlz.MaxBlockSize) {
		d.compressed, _ = minlz.Encode(d.compressed[:cap(d.compressed)], part, minlz.LevelFastest) // which fails only on a larger part
		d.stored[prefix] += int64(len(d.compressed))
	}
	d.block = d.block[:0]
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
	c.nodes = slices.DeleteFunc(c.nodes, func(n node) bool {
		refuses := n.limits.MaxRequestBytes != 0 && n.limits.MaxRequestBytes < need.largestPut
		if refuses {
			n.conn.close()
		}
		return refuses
	})
	return nil
}

// checkRoom fails if the nodes of some site have too little disk between them.
func (c *cluster) checkRoom(need *demand, groups []admin.Group) error {
	room, unknown := make(map[plan.Site]int64), make(map[plan.Site]bool)
	for _, n := range c.nodes {
		if n.limits.RoomBytes == nil {
			unknown[n.site] = true
		} else {
			room[n.site] += *n.limits.RoomBytes
		}
	}
	for _, site := range slices.Sorted(maps.Keys(room)) {
		if bytes := need.at(site) * copiesAt(site, groups); !unknown[site] && bytes > room[site] {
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
