package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

// These tests are of what a restore makes of that which was there before it: leases, policies and other restores.

func (s store) says(text string, args ...string) {
	s.t.Helper()
	if output, err := s.cli(args...); err != nil || !strings.Contains(output, text) {
		s.t.Errorf("%v printed %q, want success with %q", args, output, text)
	}
}

func (s store) hasSites(want string) {
	s.t.Helper()
	var got []string
	for _, p := range s.policies() {
		got = append(got, fmt.Sprint(p.Prefix, p.Sites))
	}
	if strings.Join(got, " ") != want {
		s.t.Errorf("the policies' sites are %q, want %s", got, want)
	}
}

func TestAPrefixKeepsItsInheritedSitesUnderAWiderPolicy(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a b c d"), t.TempDir()
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "a,b,c")
	s.saveTo(dir, false, quiet)
	s.succeeds("restore", "--from", dir, "--prefix", "eu/x/")
	s.hasSites("eu/[a b c]")
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "a,b,c,d")
	s.succeeds("restore", "--from", dir, "--prefix", "eu/x/")
	s.hasSites("eu/[a b c d] eu/x/[a b c]")
}

func TestNoSitesAreWidenedAfterARestoreIsGivenUp(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a b c d"), t.TempDir()
	older := s.saveTo(dir, false, quiet)
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "a,b,c")
	s.put("eu/person", "saved")
	s.saveTo(dir, false, quiet)
	s.clear("eu/")
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "")
	s.interrupt(fromDirectory(dir, "eu/", ""))
	s.abandon("eu/")
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "a,b,c")
	s.says("keeps the sites [a b c]", "restore", "--from", dir, "--as-of", older.ID)
	s.hasSites("eu/[a b c]")
}

func TestARestoreThatSkippedItsPoliciesResumesOnlyWithoutThem(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.put("p/key", "saved")
	s.succeeds("policy", "set", "--prefix", "p/", "--protocols", "quorum")
	s.saveTo(dir, false, quiet)
	s.clear("")
	o := fromDirectory(dir, "p/", "")
	o.NoPolicies = true
	s.interrupt(o)
	s.refuses("began with --no-policies", "restore", "--from", dir, "--prefix", "p/")
	s.succeeds("restore", "--from", dir, "--prefix", "p/", "--no-policies")
	s.has(map[string]string{"p/key": "saved"})
}

func TestAPrefixIsClosedToTheDeletedUsersOfARestoreThatWasGivenUp(t *testing.T) {
	t.Parallel()
	source, target, dir, ctx := start(t, "a"), start(t, "a"), t.TempDir(), t.Context()
	source.put("p/key", "saved")
	for user, key := range map[string]string{"ann": "p/key", "eve": "p/key", "other": "q/key"} {
		source.does(source.kv.RoleAdd(ctx, user))
		source.does(source.kv.RoleGrantPermission(ctx, user, key, "", clientv3.PermissionType(clientv3.PermRead)))
		source.does(source.kv.UserAdd(ctx, user, "pw"))
		source.does(source.kv.UserGrantRole(ctx, user, user))
	}
	wrong := source.saveTo(dir, false, quiet)
	source.does(source.kv.UserDelete(ctx, "eve"))
	source.does(source.kv.UserDelete(ctx, "other"))
	source.put("p/key", "later")
	source.saveTo(dir, true, quiet)
	target.interrupt(fromDirectory(dir, "", wrong.ID))
	target.abandon("")
	target.says(`"eve"`, "restore", "--from", dir, "--prefix", "p/")
	users, err := target.kv.UserList(ctx)
	if must(t, err); !slices.Equal(users.Users, []string{"ann", "other"}) {
		t.Errorf("the users are %q", users.Users)
	}
}

func TestAResumedRestoreTakesTheNewestBackupOrNamesIt(t *testing.T) {
	t.Parallel()
	source, dir := start(t, "a"), t.TempDir()
	target, network := startBehindRelay(t)
	source.put("p/key", "first")
	source.saveTo(dir, false, quiet)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	network.setMeddle(func(method string, request []byte, send func() error) error {
		if method == "/api/restore" && !bytes.Contains(request, []byte(stakeText)) { // the first step after the claim is staked
			cancel()
			return context.Canceled
		}
		return send()
	})
	o := fromDirectory(dir, "p/", "")
	if _, err := backup.Restore(ctx, network.relayAdmin(target), o, quiet); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	source.put("p/key", "second")
	source.saveTo(dir, true, quiet)
	target.interrupt(o)
	source.put("p/key", "third")
	source.saveTo(dir, true, quiet)
	target.says("there is a newer backup", "restore", "--from", dir, "--prefix", "p/")
	target.has(map[string]string{"p/key": "second"})
}

func TestNoLateStepOfARestoreChangesANote(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	dir := t.TempDir()
	s.put("p/key", "saved")
	s.saveTo(dir, false, quiet)
	s.clear("")
	var mu sync.Mutex
	var steps []func() error
	network.setMeddle(func(method string, _ []byte, send func() error) error {
		if method == "/api/restore" {
			mu.Lock()
			steps = append(steps, send)
			mu.Unlock()
		}
		return send()
	})
	s.does(backup.Restore(t.Context(), network.relayAdmin(s), fromDirectory(dir, "p/", ""), quiet))
	notes := func() string {
		var rows map[string][]byte
		must(t, s.admin.Get(t.Context(), "/api/restore", &rows))
		return fmt.Sprintf("%s", rows)
	}
	mu.Lock()
	defer mu.Unlock()
	if len(steps) == 0 {
		t.Fatal("the restore took no step")
	}
	want := notes()
	for i, again := range steps {
		must(t, again())
		if got := notes(); got != want {
			t.Fatalf("step %d changed the notes from %s to %s", i, want, got)
		}
	}
}

func TestAPrefixIsClosedToTheRolesOfARestoreThatWasGivenUp(t *testing.T) {
	t.Parallel()
	source, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	grant := func(role, key string) {
		source.does(source.kv.RoleGrantPermission(ctx, role, key, "", clientv3.PermissionType(clientv3.PermRead)))
	}
	source.put("p/x/key", "saved")
	for _, role := range []string{"deleted", "narrowed"} {
		source.does(source.kv.RoleAdd(ctx, role))
		grant(role, "p/x/key")
	}
	grant("narrowed", "q/old")
	wrong := source.saveTo(dir, false, quiet)
	source.does(source.kv.RoleDelete(ctx, "deleted"))
	source.does(source.kv.RoleRevokePermission(ctx, "narrowed", "p/x/key", ""))
	grant("narrowed", "q/new")
	source.put("p/x/key", "later")
	source.saveTo(dir, true, quiet)
	target := start(t, "a")
	for _, givenUp := range []string{"p/x/", "p", ""} {
		target.interrupt(fromDirectory(dir, givenUp, wrong.ID))
		target.abandon(givenUp)
		target.succeeds("restore", "--from", dir, "--prefix", "p/")
		roles, listErr := target.kv.RoleList(ctx)
		role, getErr := target.kv.RoleGet(ctx, "narrowed")
		if must(t, errors.Join(listErr, getErr)); len(roles.Roles) != 1 || len(role.Perm) != 1 || string(role.Perm[0].Key) != "q/old" {
			t.Fatalf("after a restore of %q, the roles are %q, and one has %v", givenUp, roles.Roles, role.Perm)
		}
		target.does(target.kv.RoleDelete(ctx, "narrowed"))
		target.clear("")
	}
}

// Before cluster version 15, a restore kept a marker and scratch keys among those that it wrote.
func TestABackupOfAnEarlierReleasesUnfinishedRestoreIsPartial(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.succeeds("split", "p/m") // so that the marker is in another piece than the keys
	s.put("p/a/key\x00shapeshift-restore-17-9f86d081884c7d65-0/", "a client's")
	s.put("p/a/key\x00shapeshift-restore-17-9f86d081884c7d65-0/99-0", "0 1 1")
	want := s.contents(0)
	s.put("p/shapeshift-restore-18-9f86d081884c7d65", "1 0 true false 0 false "+strings.Repeat("A", 26))
	s.put("p/a/key\x00shapeshift-restore-18-9f86d081884c7d65-0/", "")
	s.saveTo(dir, false, quiet)
	for _, prefix := range []string{"p", "p/", "p/a/"} {
		s.clear("")
		s.refuses("were being restored then", "restore", "--from", dir, "--prefix", prefix)
		s.has(want)
	}
	s.refuses("were being restored then", "restore", "--from", dir, "--check")
	s.succeeds("restore", "--from", dir, "--check", "--prefix", "q/")
}

func TestAResumedRestoreAddsAgainTheRolesThatAnotherTookBack(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	s.does(s.kv.RoleAdd(ctx, "both"))
	for _, key := range []string{"p/key", "q/key"} {
		s.put(key, "saved")
		s.does(s.kv.RoleGrantPermission(ctx, "both", key, "", clientv3.PermissionType(clientv3.PermRead)))
	}
	first := fromDirectory(dir, "p/", s.saveTo(dir, false, quiet).ID)
	s.does(s.kv.RoleDelete(ctx, "both"))
	s.saveTo(dir, true, quiet)
	s.clear("")
	s.interrupt(first)
	s.succeeds("restore", "--from", dir, "--prefix", "q/")
	s.does(backup.Restore(ctx, s.admin, first, quiet))
	if role, err := s.kv.RoleGet(ctx, "both"); err != nil || len(role.Perm) != 2 {
		t.Errorf("the role is %v: %v", role, err)
	}
}
