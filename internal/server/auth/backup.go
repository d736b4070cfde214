package auth

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"golang.org/x/crypto/bcrypt"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Export returns the present rules, which must not be modified.
func (g *Guard) Export(ctx context.Context) (*Rules, error) {
	return g.Read(ctx, Caller{Operator: true}, AsRoot)
}

// ExportLeased is Export for when the system group is down. It returns those that the node is serving by.
func (g *Guard) ExportLeased(ctx context.Context) (*Rules, error) {
	x, err := g.passing(ctx, func(*index) error { return nil })
	if err != nil {
		return nil, err
	}
	return x.Rules, nil
}

// Empty reports whether there are no users and no roles.
func (r *Rules) Empty() bool { return len(r.Users)+len(r.Roles) == 0 }

// IsRoot reports whether a user has the role Root, and that password.
func (r *Rules) IsRoot(name, password string) bool {
	user := r.Users[name]
	return slices.Contains(user.Roles, Root) && bcrypt.CompareHashAndPassword(user.Hash, []byte(password)) == nil
}

// Overlaps reports whether a permission names some key of a span.
func (p Permission) Overlaps(span keys.Span) bool { return p.span().Overlaps(span) }

// Same reports whether two permissions are equal.
func (p Permission) Same(q Permission) bool { return p.sameRange(q) && p.Access == q.Access }

// A Conflict is why a backup's rules cannot be added to a cluster's.
type Conflict string

func (c Conflict) Error() string { return string(c) }

// CheckImport returns the Conflict that Import would meet, if any.
func (r *Rules) CheckImport(saved *Rules) error {
	_, err := Import(saved)(r.clone())
	return err
}

// Import adds a backup's users and roles, and turns Auth on if it was on. It never turns it off, and can be repeated.
// A user or role that the cluster has must be the same, but for the user Root of a cluster with Auth on, who is kept.
func Import(saved *Rules) Edit {
	conflict := func(kind, name string, why any) (bool, error) {
		return false, Conflict(fmt.Sprintf("the backup's %s %.100q: %v", kind, name, why))
	}
	const differs = "the cluster has a different one of that name; delete it first"
	return func(r *Rules) (bool, error) {
		for role, held := range saved.Roles {
			own, found := r.Roles[role]
			switch {
			case role == "":
				return conflict("role", role, ErrEmptyRole)
			case found && !slices.EqualFunc(own, held, Permission.Same):
				return conflict("role", role, differs)
			}
			r.Roles[role] = held
		}
		for name, user := range saved.Users {
			own, found := r.Users[name]
			switch {
			case name == "":
				return conflict("user", name, ErrEmptyUser)
			case CheckHash(user.Hash) != nil:
				return conflict("user", name, ErrCostlyHash)
			case !found:
				user.Roles, user.secret = slices.Compact(slices.Sorted(slices.Values(user.Roles))), rand.Text()
				r.Users[name] = user
			case name == Root && r.Enabled:
			case !bytes.Equal(own.Hash, user.Hash) || !slices.Equal(own.Roles, user.Roles):
				return conflict("user", name, differs)
			}
		}
		if !saved.Enabled {
			return false, nil
		}
		if _, err := Enable(r); err != nil {
			return conflict("user", Root, err)
		}
		return true, nil
	}
}
