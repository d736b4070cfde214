package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

const (
	attemptTimeout = 30 * time.Second
	callTimeout    = 2 * time.Minute  // for all the attempts at one request
	enterTimeout   = 15 * time.Second // for a first node that serves: enough for a restart, and soon over for a wrong address
	retryPause     = 100 * time.Millisecond
	readers        = 8  // groups read at once
	probes         = 64 // groups asked at once for something small
)

// A cluster is a way to reach a cluster that outlasts the loss of any of its nodes. No call goes to another cluster,
// whatever comes to be at their addresses.
type cluster struct {
	status  admin.Status // of the node that was named, or of another if that one failed at the start
	nodes   []node       // that one first, and then the rest of its site
	current atomic.Int64 // counts the changes of node
}

type node struct {
	admin admin.Client
	conn  *link
	kv    pb.KVClient

	name   string
	down   bool // when the command began
	site   plan.Site
	limits admin.Limits // zero unless it has been asked, and has answered
}

func connect(ctx context.Context, named admin.Client) (*cluster, error) {
	c := new(cluster)
	named, members, err := c.enter(ctx, named)
	if err != nil {
		return nil, err
	}
	if c.status.Version.Active < version.Oldest {
		return nil, errors.New("the cluster is of an earlier release, or awaits `shapeshift finalize`; run the command of its release")
	}
	members = slices.DeleteFunc(members, func(m admin.Node) bool { return m.Standing == admin.Removed })
	distance := func(m admin.Node) int {
		return slices.Index([]bool{m.ID == c.status.ID, m.Site == c.status.Site, true}, true)
	}
	slices.SortStableFunc(members, func(a, b admin.Node) int { return distance(a) - distance(b) })
	security := insecure.NewCredentials()
	if named.TLS != nil {
		security = credentials.NewTLS(named.TLS)
	}
	for _, m := range members {
		conn := newLink(m.Client, named.Cluster, security)
		conn.user, conn.password = named.User, named.Password
		n := node{named, conn, pb.NewKVClient(conn), m.Name, m.Health == "down", m.Site, admin.Limits{}}
		if m.ID != c.status.ID {
			n.admin.Addr = m.Admin
		}
		c.nodes = append(c.nodes, n)
	}
	return c, nil
}

// enter gets the status of a node that serves, and its list of the members. That is the named node, unless it fails. Its
// very first answer names others to go on with, and until it has given one there is nothing to do but wait for it.
func (c *cluster) enter(ctx context.Context, named admin.Client) (admin.Client, []admin.Node, error) {
	ways := []admin.Client{named}
	var failure error // the named node's last
	for i, began := 0, time.Now(); ; i++ {
		at := i % len(ways)
		members, err := c.introduce(ctx, ways[at])
		if len(ways) == 1 && c.status.Cluster != "" {
			ways[0].Cluster = c.status.Cluster
			for _, site := range c.status.Sites {
				if site.Admin != "" {
					ways = append(ways, ways[0])
					ways[len(ways)-1].Addr = site.Admin
				}
			}
			i = 0
		}
		if at == 0 {
			failure = err
		}
		switch {
		case err == nil:
			return ways[at], members, nil
		case ctx.Err() != nil:
			return named, nil, context.Cause(ctx)
		case strings.Contains(err.Error(), admin.ErrSecondCluster.Error()): // its other nodes may not know
			return named, nil, fmt.Errorf("%s: %s", c.status.Name, c.status.Problem)
		case len(ways) == 1 && !restarting(err), at == len(ways)-1 && time.Since(began) > enterTimeout:
			return named, nil, failure
		}
		time.Sleep(retryPause)
	}
}

func (c *cluster) introduce(ctx context.Context, way admin.Client) (members []admin.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var status admin.Status
	if err := way.Get(ctx, "/api/status", &status); err != nil {
		return nil, err
	}
	c.status = status
	if !status.Serving {
		return nil, admin.Unavailable(fmt.Sprintf("%s: %s; give another --admin, or see `shapeshift groups` for what is down",
			status.Name, status.Problem))
	}
	way.Cluster = status.Cluster
	err = way.Get(ctx, "/api/nodes", &members)
	return members, err
}

// restarting reports whether an error of the admin API may be that of a node which is stopping, dead or starting.
func restarting(err error) bool {
	return errors.As(err, new(admin.Unavailable)) || errors.As(err, new(syscall.Errno)) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.DeadlineExceeded)
}

func (c *cluster) close() {
	for _, n := range c.nodes {
		n.conn.close()
	}
}

// node returns the one that the next call would go to.
func (c *cluster) node() node { return c.nodes[c.current.Load()%int64(len(c.nodes))] }

// call makes a request that is safe to repeat, going on to the next node whenever one fails it.
func (c *cluster) call(ctx context.Context, request func(context.Context, node) error) error {
	compacted := 0
	foreign := make(map[int64]error) // the nodes whose addresses have led to another cluster
	for began := time.Now(); ; time.Sleep(retryPause) {
		index := c.current.Load()
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		at := index % int64(len(c.nodes))
		err := request(attempt, c.nodes[at])
		cancel()
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, rpctypes.ErrGRPCCompacted): // a new replica has less history than the others
			compacted++
			if compacted >= 2*len(c.nodes) {
				return err
			}
		case errors.As(err, new(admin.OtherCluster)):
			foreign[at] = err
			if len(foreign) == len(c.nodes) || time.Since(began) > callTimeout {
				return misled(err)
			}
		case errors.Is(err, rpctypes.ErrGRPCNoSpace):
			// Writes take several times their room until they have been flushed, so a disk that will hold them all may be full meanwhile.
			if time.Since(began) > callTimeout {
				return fmt.Errorf("a disk has been full for %v; give the nodes larger disks or a higher --max-disk-mib: %w", callTimeout, err)
			}
		case !passing(err):
			return err
		case time.Since(began) > callTimeout && foreign[0] != nil:
			return misled(foreign[0])
		case time.Since(began) > callTimeout:
			return fmt.Errorf("no node has served a request in %v; see `shapeshift nodes`: %w", callTimeout, err)
		}
		c.current.CompareAndSwap(index, index+1)
	}
}

func misled(err error) error {
	return fmt.Errorf("%w; run this where the addresses in `shapeshift nodes --json` lead to those nodes, "+
		"or correct their --advertise-client", err)
}

// passing reports whether an error may go away. Those of the admin API have the code Unknown.
func passing(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Unknown:
		return true
	case codes.FailedPrecondition: // a key is locked until some group is back
		return true
	}
	// A node that was cut off may not have heard of the revision yet.
	return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCFutureRev)
}

func (c *cluster) get(ctx context.Context, path string, answer any) error {
	return c.call(ctx, func(ctx context.Context, n node) error { return n.admin.Get(ctx, path, answer) })
}

func (c *cluster) post(ctx context.Context, path string, request any) error {
	return c.call(ctx, func(ctx context.Context, n node) error { return n.admin.Post(ctx, path, request) })
}

// bounds writes a span of users' keys as etcd's API does.
func bounds(s keys.Span) (key, end []byte) {
	const unbounded = "\x00" // both the first key and, as an end, none
	return []byte(cmp.Or(keys.Bare(s.Start), unbounded)), []byte(cmp.Or(keys.Bare(s.End), unbounded))
}

// groups lists them all, the system group first. It takes only the word of a node that serves, because
// to one that is cut off every group is down.
func (c *cluster) groups(ctx context.Context) ([]admin.Group, error) {
	return c.queryGroups(ctx, "system=true")
}

func (c *cluster) queryGroups(ctx context.Context, query string) (groups []admin.Group, err error) {
	err = c.call(ctx, func(ctx context.Context, n node) error {
		var status admin.Status
		groups = nil
		err := cmp.Or(n.admin.Get(ctx, "/api/groups?"+query, &groups), n.admin.Get(ctx, "/api/status", &status))
		if err == nil && !status.Serving {
			err = fmt.Errorf("%s: %s", status.Name, status.Problem)
		}
		return err
	})
	return groups, err
}

// spans cuts the keys where the groups are cut now, and says about how much they hold.
func (c *cluster) spans(ctx context.Context) ([]keys.Span, Size, error) {
	groups, err := c.groups(ctx)
	if err != nil {
		return nil, Size{}, err
	}
	return spansOf(groups)
}

// spansOf is spans for a given list. Every read counts the whole of its range, so a range should stay
// in one group; but any cuts would be right.
func spansOf(groups []admin.Group) (spans []keys.Span, size Size, err error) {
	start := keys.User("\x00") // no key is empty
	for _, g := range groups {
		if !g.System && !g.Down {
			size.Keys, size.Bytes = size.Keys+g.Keys, size.Bytes+g.Bytes
		}
		cut, err := g.Start.Stored()
		if err != nil {
			return nil, size, err
		}
		if cut > start && keys.Clients.Contains(cut) {
			spans, start = append(spans, keys.Span{Start: start, End: cut}), cut
		}
	}
	return append(spans, keys.Span{Start: start, End: keys.Clients.End}), size, nil
}

// forEach visits a few items at a time, in order, and stops at the first error.
func forEach[T any](ctx context.Context, items []T, atOnce int, visit func(context.Context, T) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(atOnce)
	for _, item := range items {
		visits.Go(func() error { return visit(ctx, item) })
	}
	return visits.Wait()
}
