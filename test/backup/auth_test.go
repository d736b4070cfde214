package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

// as returns the store as a user sees it.
func (s store) as(user, password string) store {
	client, err := clientv3.New(clientv3.Config{Endpoints: s.kv.Endpoints(), Username: user, Password: password, Logger: zap.NewNop()})
	must(s.t, err)
	s.t.Cleanup(func() { client.Close() })
	s.kv, s.admin.User, s.admin.Password = client, user, password
	return s
}

func (s store) does(_ any, err error) {
	s.t.Helper()
	must(s.t, err)
}

func (s store) protect(password string) {
	s.does(s.kv.UserAdd(s.t.Context(), "root", password))
	s.does(s.kv.UserGrantRole(s.t.Context(), "root", "root"))
	s.does(s.kv.AuthEnable(s.t.Context()))
}

func (s store) getGives(key string, want error) {
	s.t.Helper()
	if _, err := s.kv.Get(s.t.Context(), key); !errors.Is(err, want) {
		s.t.Errorf("a get of %s by %q gave %v, want %v", key, s.admin.User, err, want)
	}
}

func TestUsersAndRolesSurviveARestore(t *testing.T) {
	t.Parallel()
	source, ctx, path := start(t, "a"), t.Context(), filepath.Join(t.TempDir(), "backup")
	source.put("ship/1", "tea")
	source.put("acct/1", "gold")
	source.does(source.kv.RoleAdd(ctx, "tracking"))
	source.does(source.kv.RoleGrantPermission(ctx, "tracking", "ship/", "ship0", clientv3.PermissionType(clientv3.PermRead)))
	source.does(source.kv.UserAdd(ctx, "ann", "hers"))
	source.does(source.kv.UserGrantRole(ctx, "ann", "tracking"))
	source.protect("old")

	for _, command := range [][]string{{"backup", path}, {"groups"}, {"split", "m"}} {
		source.refuses("give --user", command...)
		source.refuses("permission denied", append(command, "--user", "ann:hers")...)
		source.refuses("wrong user name or password", append(command, "--user", "root:guess")...)
		source.succeeds(append(command, "--user", "root:old")...)
	}
	file, err := os.ReadFile(path)
	must(t, err)
	if bytes.HasPrefix(file, []byte("shapeshift backup 2\n")) {
		t.Error("a release that knows no users would restore this backup")
	}
	isProtected := func(s store, password string) {
		s.getGives("ship/1", rpctypes.ErrUserEmpty)
		s.as("ann", "hers").getGives("ship/1", nil)
		s.as("ann", "hers").getGives("acct/1", rpctypes.ErrPermissionDenied)
		if got := s.as("root", password).contents(0); len(got) != 2 || got["acct/1"] != "gold" {
			t.Errorf("the restored keys are %v", got)
		}
	}

	open := start(t, "a b c")
	open.refuses("the backup has Auth on", "restore", path)
	if got := open.contents(0); len(got) > 0 {
		t.Fatalf("a restore that was refused wrote %v", got)
	}
	looked := false
	_, err = backup.Restore(ctx, open.as("root", "old").admin, backup.RestoreOptions{File: bytes.NewReader(file)}, func(stage string, _, _ backup.Size) {
		if stage == "restoring" {
			looked = true
			open.getGives("acct/1", rpctypes.ErrUserEmpty)
		}
	})
	if err != nil || !looked {
		t.Fatalf("the restore gave %v, and was looked in on: %v", err, looked)
	}
	isProtected(open, "old")

	protected := start(t, "a")
	protected.does(protected.kv.UserAdd(ctx, "ann", "another's"))
	protected.protect("new")
	protected.refuses(`user "ann": the cluster has a different one`, "restore", path, "--user", "root:new")
	protected.does(protected.as("root", "new").kv.UserDelete(ctx, "ann"))
	protected.succeeds("restore", path, "--user", "root:new")
	isProtected(protected, "new")
}

func TestAMomentBetweenBackupsHasItsOwnUsersAndRoles(t *testing.T) {
	t.Parallel()
	source, target, dir, ctx := start(t, "a"), start(t, "a"), t.TempDir(), t.Context()
	for _, name := range []string{"deleted", "demoted", "narrowed", "rekeyed", "later"} {
		source.does(source.kv.RoleAdd(ctx, name))
		source.does(source.kv.RoleGrantPermission(ctx, name, "secret", "", clientv3.PermissionType(clientv3.PermRead)))
		source.does(source.kv.UserAdd(ctx, name, "old"))
		source.does(source.kv.UserGrantRole(ctx, name, name))
	}
	source.protect("pw")
	source = source.as("root", "pw")
	source.saveTo(dir, false, quiet)
	source.does(source.kv.UserDelete(ctx, "deleted"))
	source.does(source.kv.RoleDelete(ctx, "deleted"))
	source.does(source.kv.UserRevokeRole(ctx, "demoted", "demoted"))
	source.does(source.kv.RoleRevokePermission(ctx, "narrowed", "secret", ""))
	source.does(source.kv.UserChangePassword(ctx, "rekeyed", "new"))
	moment := source.put("secret", "written after the revocations")
	source.does(source.kv.UserDelete(ctx, "later"))
	source.does(source.kv.UserAdd(ctx, "deleted", "old"))
	source.saveTo(dir, true, quiet)

	target.succeeds("restore", "--from", dir, "--as-of", fmt.Sprint(moment), "--user", "root:pw")
	root := target.as("root", "pw")
	users, usersErr := root.kv.UserList(ctx)
	roles, rolesErr := root.kv.RoleList(ctx)
	must(t, errors.Join(usersErr, rolesErr))
	if got := fmt.Sprint(users.Users, roles.Roles); got != "[demoted later narrowed rekeyed root] [demoted later narrowed rekeyed]" {
		t.Errorf("the users and roles are %s", got)
	}
	target.as("demoted", "old").getGives("secret", rpctypes.ErrPermissionDenied)
	target.as("narrowed", "old").getGives("secret", rpctypes.ErrPermissionDenied)
	target.as("later", "old").getGives("secret", nil)
	if _, err := target.kv.Authenticate(ctx, "rekeyed", "old"); !errors.Is(err, rpctypes.ErrAuthFailed) {
		t.Errorf("the old password gave %v", err)
	}
	target.as("rekeyed", "new").getGives("secret", nil)
}
