package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

func init() {
	register("auth", "P67 P71 P72", "rights are granted and taken away through kills, pauses, cuts, an old disk and a power cut, while their users call every node", authUnderFaults)
	register("auth-enable", "P67 P71", "Auth is enabled while a node is paused", authEnable)
	register("auth-recover", "P67 P73", "a protected store is restored from a backup, and recovered from one site of three", authRecover)
}

const rootPassword = "root-password"

// asRoot gives root's token to every call that does not say who it is from.
type asRoot struct{ c *Cluster }

func (asRoot) RequireTransportSecurity() bool { return false }
func (r asRoot) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	if _, said := metadata.FromOutgoingContext(ctx); said || r.c.root.Load() == nil {
		return nil, nil
	}
	return map[string]string{"token": *r.c.root.Load()}, nil
}

// as makes a call with that token, or with none.
func as(token string, seconds float64) context.Context {
	md := metadata.Pairs("caller", "not root")
	if token != "" {
		md.Set("token", token)
	}
	return metadata.NewOutgoingContext(within(seconds), md)
}

func denied(err error) bool {
	return says(err, "permission denied") || says(err, "invalid auth token") || says(err, "user name is empty")
}

// change repeats a call to Auth, at any node in use, until it is known to be in force.
func change[Q, R any](c *Cluster, method func(pb.AuthClient, context.Context, Q, ...grpc.CallOption) (R, error), request Q) (answer R) {
	var err error
	if !eventually(90*time.Second, func() bool {
		nodes := c.inUse()
		if len(nodes) == 0 {
			return c.closed.Load()
		}
		answer, err = method(pb.NewAuthClient(pick(nodes).conn), within(60), request)
		return err == nil || says(err, "not granted") || says(err, "already exists")
	}) {
		c.t.broke("P35", "%T fails for 90 s: %v", request, err)
	}
	return answer
}

func (c *Cluster) login(user, password string) string {
	return change(c, pb.AuthClient.Authenticate, &pb.AuthenticateRequest{Name: user, Password: password}).GetToken()
}

// addUser makes a user, whose password is its name, and a role of that name with a right to the prefix u/NAME/.
func (c *Cluster) addUser(name string, access authpb.Permission_Type) {
	change(c, pb.AuthClient.UserAdd, &pb.AuthUserAddRequest{Name: name, Password: name})
	change(c, pb.AuthClient.RoleAdd, &pb.AuthRoleAddRequest{Name: name})
	change(c, pb.AuthClient.UserGrantRole, &pb.AuthUserGrantRoleRequest{User: name, Role: name})
	c.permit(name, access)
}

func home(user string) (key, end []byte) { return []byte("u/" + user + "/"), []byte("u/" + user + "0") }

func (c *Cluster) permit(name string, access authpb.Permission_Type) {
	key, end := home(name)
	change(c, pb.AuthClient.RoleGrantPermission, &pb.AuthRoleGrantPermissionRequest{Name: name, Perm: &authpb.Permission{PermType: access, Key: key, RangeEnd: end}})
}

func (c *Cluster) forbid(name string) {
	key, end := home(name)
	change(c, pb.AuthClient.RoleRevokePermission, &pb.AuthRoleRevokePermissionRequest{Role: name, Key: key, RangeEnd: end})
}

// enableAuth takes away the right "open", and calls then as soon as that has returned.
func (c *Cluster) enableAuth(r *Rights, then func()) {
	change(c, pb.AuthClient.UserAdd, &pb.AuthUserAddRequest{Name: "root", Password: rootPassword})
	change(c, pb.AuthClient.UserGrantRole, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
	r.set("open", false, func() { change(c, pb.AuthClient.AuthEnable, &pb.AuthEnableRequest{}) })
	then()
	c.root.Store(new(c.login("root", rootPassword)))
}

// A Probe is one use of a right. For a watch's event, began is when the write began, and end is when the event came.
type Probe struct {
	right, what, node string
	began, end        time.Time
	err               error
}

// A Period is one in which a right was certainly held, or certainly not: from a change's return until the next change began.
type Period struct {
	from, to time.Time
	held     bool
}

type Rights struct {
	mu      sync.Mutex
	probes  []Probe
	periods map[string][]Period
}

func (r *Rights) note(right, what string, n *Node, began time.Time, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.probes = append(r.probes, Probe{right, what, n.name, began, time.Now(), err})
}

// set makes a change, and records that the right is unknown during it.
func (r *Rights) set(right string, held bool, change func()) {
	r.mu.Lock()
	if ps := r.periods[right]; len(ps) > 0 {
		ps[len(ps)-1].to = time.Now()
	}
	r.mu.Unlock()
	change()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.periods[right] = append(r.periods[right], Period{time.Now(), time.Now().Add(time.Hour), held})
}

// newRights has one right, "never", that nobody holds.
func newRights() *Rights {
	r := &Rights{periods: map[string][]Period{}}
	r.set("never", false, func() {})
	return r
}

// judge reports whether the probe lies within a period, and so could be judged.
func (r *Rights) judge(t *T, p Probe) bool {
	for _, in := range r.periods[p.right] {
		if p.began.After(in.from) && p.end.Before(in.to) && (p.err == nil || denied(p.err)) {
			promise := map[bool]string{true: "P67", false: "P71"}[p.right == "never"]
			if p.what == "event" {
				promise = "P72"
			}
			t.expect(in.held == (p.err == nil), promise, "%s at %s by %q got %v, %v after the right's being held became %v", p.what, p.node, p.right, p.err, p.began.Sub(in.from), in.held)
			return true
		}
	}
	return false
}

// check judges every probe, and then one of each kind with the opposite answer.
func (r *Rights) check(t *T) {
	counts, samples := map[bool]int{}, map[string]Probe{}
	for _, p := range r.probes {
		if r.judge(t, p) {
			counts[p.err == nil]++
			switch {
			case p.err == nil:
				p.err = errors.New("permission denied")
				samples["a refusal despite a grant"] = p
			case p.right == "never":
				p.err = nil
				samples["an answer with no permission"] = p
			default:
				p.err = nil
				samples["an answer after a revocation"] = p
				p.what = "event"
				samples["an event after a revocation"] = p
			}
		}
	}
	t.logf("of %d uses of rights, %d were judged and served, and %d judged and refused", len(r.probes), counts[true], counts[false])
	if counts[false] == 0 {
		t.stop("no refusal was judged")
	}
	for name, p := range samples {
		t.notices(name, func(t *T) { r.judge(t, p) })
	}
}

// watchOnce creates a watch, and passes on its responses for as long as each asks for more.
func (n *Node) watchOnce(ctx context.Context, req *pb.WatchCreateRequest, each func(*pb.WatchResponse) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(n.conn).Watch(ctx)
	if err != nil {
		return err
	}
	stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: req}})
	for {
		r, err := stream.Recv()
		if r.GetCanceled() {
			return fmt.Errorf("cancelled at %d: %s", r.CompactRevision, r.CancelReason)
		}
		if err != nil || !each(r) {
			return err
		}
	}
}

// use makes one request of any kind for the keys from key to end. With write, it may put a receipt there.
func (r *Rights) use(n *Node, right, token string, key, end []byte, write bool) {
	ctx, began, span := as(token, 8), time.Now(), &pb.RangeRequest{Key: key, RangeEnd: end, Limit: 3}
	kinds := []string{"range", "stream", "compare", "nested", "watch"}
	if write {
		kinds = append(kinds, "put")
	}
	var err error
	what := pick(kinds)
	switch what {
	case "range":
		span.Serializable, span.CountOnly = rand.IntN(2) == 0, rand.IntN(4) == 0
		_, err = n.kv.Range(ctx, span)
	case "stream":
		var s pb.KV_RangeStreamClient
		for s, err = n.raw.RangeStream(ctx, span); err == nil; {
			_, err = s.Recv()
		}
		if err == io.EOF {
			err = nil
		}
	case "compare":
		_, err = n.kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, RangeEnd: end, TargetUnion: &pb.Compare_Version{Version: 1}}}})
	case "nested":
		_, err = n.kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{opTxn(&pb.TxnRequest{Success: []*pb.RequestOp{opRange(span)}})}})
	case "watch":
		err = n.watchOnce(ctx, &pb.WatchCreateRequest{Key: key, RangeEnd: end}, func(*pb.WatchResponse) bool { return false })
	case "put":
		_, err = n.kv.Put(ctx, &pb.PutRequest{Key: []byte(receipt(string(key)))})
	}
	r.note(right, what, n, began, err)
}

func authUnderFaults(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	users := []string{"permission", "grant", "password"} // named for what is taken from them
	for _, u := range users {
		c.addUser(u, authpb.Permission_READWRITE)
	}
	c.addUser("viewer", authpb.Permission_READ)
	c.addUser("writer", authpb.Permission_WRITE)
	c.enableAuth(newRights(), func() {})
	r, l := newRights(), c.load()
	t.expect(command("groups", "--admin", c.nodes[0].admin()).rc != 0, "P67", "the admin API answers with no password")

	viewer, writer := c.login("viewer", "viewer"), c.login("writer", "writer")
	l.clients(2, 50*time.Millisecond, func(n *Node) {
		key, end := home("viewer")
		r.use(n, "never", pick([]string{"", "wrong", viewer[:len(viewer)-2], writer}), key, end, true)
		r.use(n, "never", viewer, key, pick([][]byte{append(end, 0), {0}}), false)
		began := time.Now()
		_, err := n.kv.Txn(as(viewer, 8), &pb.TxnRequest{Success: []*pb.RequestOp{pick([]*pb.RequestOp{opPut(receipt(string(key)), nil), opDelete(string(key), string(end))})}})
		r.note("never", "a viewer's write", n, began, err)
		key, end = home("writer")
		r.use(n, "never", writer, key, end, false)
		_, err = n.kv.Put(as(writer, 8), &pb.PutRequest{Key: []byte(receipt(string(key))), PrevKv: true})
		r.note("never", "a writer's prev_kv", n, began, err)
	})
	for _, u := range users {
		type holder struct{ right, token string }
		var now atomic.Pointer[holder]
		now.Store(&holder{u, c.login(u, u)})
		r.set(u, true, func() {})
		key, end := home(u)
		l.clients(1, 0, func(*Node) {
			sleep(0.5 + rand.Float64()*2)
			password := string(value())
			r.set(now.Load().right, false, map[string]func(){
				"permission": func() { c.forbid(u) },
				"grant":      func() { change(c, pb.AuthClient.UserRevokeRole, &pb.AuthUserRevokeRoleRequest{Name: u, Role: u}) },
				"password": func() {
					change(c, pb.AuthClient.UserChangePassword, &pb.AuthUserChangePasswordRequest{Name: u, Password: password})
				},
			}[u])
			sleep(0.5 + rand.Float64()*4)
			switch u {
			case "permission":
				r.set(u, true, func() { c.permit(u, authpb.Permission_READWRITE) })
			case "grant":
				r.set(u, true, func() { change(c, pb.AuthClient.UserGrantRole, &pb.AuthUserGrantRoleRequest{User: u, Role: u}) })
			case "password": // The new token is not held to working: an attempt of unknown outcome may yet set the password again.
				now.Store(&holder{u + " " + password, c.login(u, password)})
			}
		})
		l.clients(1, 50*time.Millisecond, func(n *Node) {
			n.kv.Put(within(2), &pb.PutRequest{Key: []byte(receipt(string(key))), Value: fmt.Append(nil, int64(time.Since(t.began)))})
		})
		for _, n := range c.nodes {
			l.at(n, 30*time.Millisecond, func(n *Node) { // not in turn, so that requests await a node that is paused
				h := now.Load()
				l.wg.Go(func() { r.use(n, h.right, h.token, key, end, true) })
			})
			l.at(n, 100*time.Millisecond, func(n *Node) {
				h := now.Load()
				n.watchOnce(as(h.token, 15), &pb.WatchCreateRequest{Key: key, RangeEnd: end}, func(w *pb.WatchResponse) bool {
					for _, e := range w.Events {
						if began, err := strconv.ParseInt(string(e.Kv.Value), 10, 64); err == nil {
							r.note(h.right, "event", n, t.began.Add(time.Duration(began)), nil)
						}
					}
					return true
				})
			})
		}
	}
	sleep(4)
	old := c.nodes[2]
	old.pause()
	t.copyDir(old.data, old.data+".copy.data")
	old.resume()
	for i := range 12 {
		c.fault(c.nodes[i%3], i, 1+rand.Float64()*7)
		c.nodes[i%3].mustServe("P35", "after a fault", time.Minute)
		sleep(2)
	}
	old.kill()
	t.copyDir(old.data+".copy.data", old.data)
	old.start().used.Store(true)
	c.ready(old)
	eventually(time.Minute, func() bool { return old.try("check").rc == 0 })
	sleep(10)
	killAll(c.nodes...)
	for _, n := range c.nodes {
		n.start().used.Store(true)
	}
	c.ready(c.nodes...)
	sleep(5)
	l.stop()
	r.check(t)
	c.verify()
}

func authEnable(t *T) {
	c := t.cluster("a,b,c", 1)
	r, away := newRights(), c.nodes[2]
	key, end := home("nobody")
	r.set("open", true, func() {})
	l := c.idle()
	l.clients(1, 100*time.Millisecond, func(*Node) {
		for _, n := range c.nodes {
			l.wg.Go(func() { r.use(n, "open", "", key, end, true) })
		}
	})
	sleep(3)
	away.used.Store(false)
	away.pause()
	c.enableAuth(r, func() { sleep(0.5); away.resume() })
	c.ready(away)
	sleep(5)
	l.stop()
	r.check(t)
	c.verify()
}

func authRecover(t *T) {
	c := t.cluster("a,b,c", 1)
	via := c.n("c-1")
	c.addUser("kept", authpb.Permission_READWRITE)
	c.addUser("barred", authpb.Permission_READWRITE)
	via.awkward(10)
	c.enableAuth(newRights(), func() {})
	barred := c.login("barred", "barred")
	c.forbid("barred")
	_, wait := via.backup("protected")
	b, r := wait(), newRights()
	protected := func(c *Cluster, n *Node, right string) {
		c.root.Store(nil)
		c.root.Store(new(c.login("root", rootPassword)))
		r.set(right, true, func() {})
		kept, barred := c.login("kept", "kept"), c.login("barred", "barred")
		for range 50 {
			key, end := home("kept")
			r.use(n, right, kept, key, end, true)
			key, end = home("barred")
			r.use(n, "never", pick([]string{"", barred, kept}), key, end, true)
		}
	}

	target := t.single()
	l := target.c.idle().clients(4, time.Millisecond, func(n *Node) { // The empty store is open, so only an answer with keys counts.
		began := time.Now()
		if got, err := n.raw.Range(as("", 5), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte("s"), CountOnly: true}); err != nil || got.Count > 0 {
			r.note("never", "a read during restore", n, began, err)
		}
	})
	t.expect(target.show("restore", b.file, "--no-policies").rc != 0, "P73", "restore went ahead with no password")
	target.do("restore", b.file, "--no-policies", "--user", "root:"+rootPassword)
	l.stop()
	protected(target.c, target, "restored")

	l = c.idle().clients(4, 10*time.Millisecond, func(n *Node) {
		key, end := home("barred")
		r.use(n, "never", pick([]string{"", barred}), key, end, true)
	})
	killAll(c.nodes[:2]...)
	sleep(5)
	o := command("recover", "--yes", "--lost", "a,b", "--they-are-off", "--admin", via.admin())
	t.expect(o.rc == 1 && !strings.Contains(o.out, "Survivors"), "P73", "recover with no password: %v", o)
	via.giveUp("a,b")
	c.ready(via)
	protected(c, via, "recovered")
	l.stop()
	r.check(t)
}
