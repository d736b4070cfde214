package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// rules returns the users and roles, or nil if there are none. While the system group is down they are a node's copy.
func (c *cluster) rules(ctx context.Context, systemDown bool) (rules *auth.Rules, err error) {
	err = c.call(ctx, func(ctx context.Context, n node) error {
		if rules = new(auth.Rules); systemDown {
			return n.admin.Get(ctx, "/api/auth?leased", rules)
		}
		err := n.admin.Get(ctx, "/api/auth", rules)
		if err != nil {
			groups, _ := c.groups(ctx) // the group may have gone down since the backup began
			systemDown = hasSystemDown(groups)
		}
		return err
	})
	if err != nil || rules.Empty() {
		return nil, err
	}
	return rules, nil
}

func hasSystemDown(groups []admin.Group) bool {
	return slices.ContainsFunc(groups, func(g admin.Group) bool { return g.System && g.Down })
}

// checkRules fails if a backup's users and roles could not be added to the cluster's, or would shut the restore out.
func (c *cluster) checkRules(ctx context.Context, saved *auth.Rules) error {
	if saved == nil {
		return nil
	}
	var own auth.Rules
	if err := c.get(ctx, "/api/auth", &own); err != nil {
		return err
	}
	if as := c.nodes[0].admin; saved.Enabled && !own.Enabled && as.TLS == nil && !saved.IsRoot(as.User, as.Password) {
		return errors.New("the backup has Auth on, so give --user NAME:PASSWORD of one of its users with the role " +
			"root; or enable Auth on this cluster first, whose user root is then kept")
	}
	return own.CheckImport(saved)
}

// rolesFor returns the rules that a restore of one span adds: the saved roles that name its keys, and that the cluster
// lacks. It adds no users and does not turn Auth on, since either would change who may use the other keys.
func (c *cluster) rolesFor(ctx context.Context, span keys.Span, saved *auth.Rules) (*auth.Rules, error) {
	if saved == nil {
		return nil, nil
	}
	var own auth.Rules
	if err := c.get(ctx, "/api/auth", &own); err != nil {
		return nil, err
	}
	if saved.Enabled && !own.Enabled {
		return nil, errors.New("the backup has Auth on, so enable Auth on this cluster first")
	}
	added := &auth.Rules{Roles: maps.Clone(saved.Roles)}
	for role, held := range saved.Roles {
		_, exists := own.Roles[role]
		if exists || !slices.ContainsFunc(held, func(p auth.Permission) bool { return p.Overlaps(span) }) {
			delete(added.Roles, role)
		}
	}
	if added.Empty() {
		return nil, nil
	}
	return added, nil
}

// invoke makes a call, and logs in first if the node turns out to ask for that.
func (l *link) invoke(ctx context.Context, c *connection, method string, request, answer any, options ...grpc.CallOption) error {
	call := func() error {
		ctx := ctx
		if token := l.token.Load(); token != nil {
			ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
		}
		return c.Invoke(ctx, method, request, answer, options...)
	}
	if err := call(); !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		return err
	}
	login, err := pb.NewAuthClient(c).Authenticate(ctx, &pb.AuthenticateRequest{Name: l.user, Password: l.password})
	if err != nil {
		return err
	}
	l.token.Store(&login.Token)
	return call()
}
