package backup

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// A backup has policies, users and roles as JSON, and this file compares them as that. So a field that is added to one is
// restored, or named if it is not, and no list of fields has to be kept up.

// fieldsOf returns the fields of a record that are set, by their names in JSON.
func fieldsOf(record any) (fields map[string]json.RawMessage) {
	encoded, _ := json.Marshal(record) // each is plain data
	_ = json.Unmarshal(encoded, &fields)
	return fields
}

// lostFields returns those that are set in a saved record, and are otherwise in the one that stands for it.
func lostFields(saved, kept any) (names []string) {
	has := fieldsOf(kept)
	for name, value := range fieldsOf(saved) {
		if !slices.Equal(value, has[name]) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func setsNothing(p admin.Policy) bool { return len(lostFields(p, admin.Policy{Prefix: p.Prefix})) == 0 }

func hashUser(name string, u auth.User) uint64 {
	encoded, _ := json.Marshal(u)
	return xxhash.Sum64(fmt.Appendf(nil, "user %q %s", name, encoded))
}

// notesUser reports whether some noted hashes have a user's. Earlier releases noted one of only its password and roles.
func notesUser(noted []uint64, name string, u auth.User) bool {
	earlier := xxhash.Sum64(fmt.Appendf(nil, "user %q %x %q", name, u.Hash, u.Roles))
	_, found := slices.BinarySearch(noted, hashUser(name, u))
	_, foundEarlier := slices.BinarySearch(noted, earlier)
	return found || foundEarlier
}

// remarkOnUsers names what the cluster's own users have otherwise than the backup's. It is known that root keeps its password.
func (s *settings) remarkOnUsers(saved, own *auth.Rules) {
	for _, name := range slices.Sorted(maps.Keys(saved.Users)) {
		want := saved.Users[name]
		kept, exists := own.Users[name]
		want.Hash, want.NoPassword = kept.Hash, kept.NoPassword
		if differ := slices.Concat(lostFields(want, kept), lostFields(kept, want)); exists && len(differ) > 0 {
			s.remarks = append(s.remarks, fmt.Sprintf("the cluster has the user %.100q already, who keeps its own %v",
				name, slices.Compact(slices.Sorted(slices.Values(differ)))))
		}
	}
}

// remarkOnPolicies names what a backup's policies set for the keys of a prefix, and the cluster's will not.
func (s *settings) remarkOnPolicies(prefix string, saved policy.Table) {
	inForce := func(t policy.Table, prefix string) admin.Policy {
		return admin.DescribePolicy(t.For(keys.User(prefix)))
	}
	remark := func(prefix string, wanted admin.Policy) {
		got := inForce(s.table, prefix)
		if wanted.Prefix = got.Prefix; len(lostFields(wanted, got)) > 0 {
			s.remarks = append(s.remarks, fmt.Sprintf(`the prefix "%s" does not have the backup's %v; see %s`,
				admin.Quote(prefix), lostFields(wanted, got), "`shapeshift policy list`"))
		}
	}
	remark(prefix, inForce(saved, prefix))
	for _, p := range saved {
		if len(p.Prefix) > len(prefix) && p.Prefix[:len(prefix)] == prefix {
			remark(p.Prefix, admin.DescribePolicy(p))
		}
	}
}

// remarkOnReplaced names what the cluster's own policies have set for the keys of a prefix, and a backup's will change.
func (s *settings) remarkOnReplaced(prefix string, own, saved policy.Table) {
	for _, p := range saved.With(s.table.Get(prefix)) {
		key := keys.User(p.Prefix)
		before, after := admin.DescribePolicy(own.For(key)), admin.DescribePolicy(s.table.For(key))
		if before.Prefix = after.Prefix; strings.HasPrefix(p.Prefix, prefix) && len(lostFields(before, after)) > 0 {
			s.remarks = append(s.remarks, fmt.Sprintf(`the prefix "%s" no longer has the cluster's %v; see %s`,
				admin.Quote(p.Prefix), lostFields(before, after), "`shapeshift policy list`"))
		}
	}
}
