package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
)

var tokens = map[string]string{}

func as(ctx context.Context, user string) context.Context {
	if tokens[user] == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "token", tokens[user])
}

func everything() *authpb.Permission {
	return &authpb.Permission{PermType: authpb.READWRITE, Key: []byte{0}, RangeEnd: []byte{0}}
}

// enableAuth has the load run as "app", which has no root role. The rights of "guest" to g/ come and go.
func (r *run) enableAuth() {
	c, ctx := pb.NewAuthClient(r.nodes[0].conn), r.alive
	try := func(_ any, err error) { must(err) }
	for _, u := range []string{"root", "app", "guest"} {
		try(c.UserAdd(ctx, &pb.AuthUserAddRequest{Name: u, Password: "pw"}))
		if u != "root" {
			try(c.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: u}))
		}
		try(c.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: u, Role: u}))
	}
	try(c.RoleGrantPermission(ctx, &pb.AuthRoleGrantPermissionRequest{Name: "app", Perm: everything()}))
	try(c.AuthEnable(ctx, &pb.AuthEnableRequest{}))
	for _, u := range []string{"root", "app", "guest"} {
		a, err := c.Authenticate(ctx, &pb.AuthenticateRequest{Name: u, Password: "pw"})
		must(err)
		tokens[u] = a.Token
	}
	os.Setenv("SHAPESHIFT_USER", "root:pw")
}

func (o *op) sendAuth(ctx context.Context, n *node) (err error) {
	if c := pb.NewAuthClient(n.conn); o.Verb == "allow" {
		_, err = c.RoleGrantPermission(ctx, &pb.AuthRoleGrantPermissionRequest{Name: "guest", Perm: &authpb.Permission{PermType: authpb.READWRITE, Key: []byte("g/"), RangeEnd: []byte("g0")}})
	} else if _, err = c.RoleRevokePermission(ctx, &pb.AuthRoleRevokePermissionRequest{Role: "guest", Key: []byte("g/"), RangeEnd: []byte("g0")}); err != nil && strings.Contains(err.Error(), "not granted") {
		err = nil
	}
	return err
}

func (r *run) guests() {
	key := func(rng *rand.Rand) string { return fmt.Sprintf("g/%d/%02d", rng.IntN(2), rng.IntN(40)) }
	r.loop(1, ms, func(rng *rand.Rand) {
		for _, verb := range []string{"allow", "forbid"} {
			for r.do(pick(rng, r.nodes...), &op{Class: "auth", Verb: verb, User: "root"}).Outcome != answered && pause(r.loading, 200*ms) {
			}
			if verb == "forbid" {
				r.do(r.healthy(rng), plain("fence", "range", step{Do: "get", Span: prefixSpan("g/")}))
			}
			pause(r.loading, between(rng, 0, 3*second))
		}
	})
	r.steady(60, func(rng *rand.Rand, n *node) {
		keys := distinct(rng, 2, key)
		o := pick(rng, plain("guest", "get", get(keys[0])), plain("guest", "put", r.put(keys[0])), plain("guest", "puts", each(keys, r.put)...))
		o.User = "guest"
		if rng.IntN(5) == 0 {
			o = plain("calm", "put", r.put(keys[0]))
		}
		r.do(n, vary(rng, o))
	})
	r.loop(3, 300*ms, func(rng *rand.Rand) {
		ctx, cancel := context.WithTimeout(r.loading, 8*second)
		defer cancel()
		r.follow(ctx, pick(rng, r.nodes...), &watch{Span: prefixSpan("g/"), User: "guest"}, 20*second, nil)
	})
}

// checkAuth judges the guest in the times when its rights were certain. A change of unknown outcome may land late, so it spoils the next 15 s.
func (c *checker) checkAuth() {
	var changes []*op
	for _, o := range c.Ops {
		if o.Class == "auth" && o.Outcome != notApplied {
			changes = append(changes, o)
		} else if o.User != "guest" && len(c.byVerb["allow"]) > 0 {
			c.judge(o.Code != codes.PermissionDenied && o.Code != codes.Unauthenticated, c.about(o, "its user has every right"), "P132")
		}
	}
	doubt := map[string]time.Duration{}
	for i, ch := range changes {
		if ch.Outcome != answered {
			doubt[ch.Verb] = ch.Ret + 15*second
			continue
		}
		from, to, tag := ch.Ret, never, ""
		if i+1 < len(changes) {
			to = changes[i+1].Call
		}
		if doubt[map[string]string{"allow": "forbid", "forbid": "allow"}[ch.Verb]] > from {
			tag = "-after-an-unknown-change"
		}
		for _, o := range c.byVerb[""] {
			if o.Call < from || o.Ret > to {
				continue
			}
			if o.User == "guest" {
				c.judge(ch.Verb == "forbid" && o.Outcome != answered || ch.Verb == "allow" && o.Code != codes.PermissionDenied, c.about(o, "%s had returned at %s", ch.Verb, c.clock(from)), "P71"+tag)
			} else if o.Class == "fence" && o.Outcome == answered && ch.Verb == "forbid" {
				for _, at := range c.between(o.Rev, o.Rev+revisions(20*second)) {
					if at.by != nil && at.by.User == "guest" {
						c.judge(min(at.known, c.timeOf(at.rev)+100*ms) > to, c.about(at.by, "it took effect at %d, after a read at %d that followed the revocation", at.rev, o.Rev), "P71"+tag)
					}
				}
			}
		}
		for _, w := range c.Watches {
			for _, got := range w.Responses {
				if w.User == "guest" && ch.Verb == "forbid" && got.At > from && got.At < to {
					for _, e := range got.Events {
						if at := c.byRev[e.Mod]; at != nil && at.by != nil {
							c.judge(at.by.Call < from, c.aboutWatch(w, "it showed %+v, written after the revocation", e), "P72"+tag)
						}
					}
				}
			}
		}
	}
}
