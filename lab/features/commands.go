//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/lab/internal/lone"
)

// commands returns the rows of the command line.
func commands() []row {
	ctl := func(name, want string, args ...string) row {
		return row{name: "command " + name, alone: true, do: func(c *client) {
			expect(bytes.Contains(c.etcdctl(args...), []byte(want)), want)
		}}
	}
	return []row{
		{name: "command backup, 37 MB", alone: true, do: backup},
		{name: "command restore and start, 37 MB", alone: true, do: restore},
		ctl("get", few.key(7), "get", few.key(7)),
		ctl("range, all of 30000", many.key(many.keys-1), "get", "--prefix", many.prefix),
		ctl("put", "OK", "put", "app/command", "value"),
		ctl("lease, grant", "granted", "lease", "grant", "600"),
		ctl("lock", "held", "lock", "app/lock", "echo", "held"),
	}
}

func (c *client) command(name string, args ...string) []byte {
	output, err := exec.CommandContext(c.ctx, name, args...).CombinedOutput()
	if err != nil {
		check(fmt.Errorf("%s %s: %w: %.500s", name, strings.Join(args, " "), err, output))
	}
	return output
}

func (c *client) etcdctl(args ...string) []byte {
	flags := []string{"--endpoints", c.URL(c.Client)}
	if c.TLS != nil {
		files := certs.In(c.Dir, user)
		flags = append(flags, "--cacert", files.CA, "--cert", files.Cert, "--key", files.Key)
	}
	return c.command("etcdctl", append(flags, args...)...)
}

func (c *client) shapeshift(s *lone.Server, args ...string) {
	if s.TLS != nil {
		args = append(args, "--certs", s.Dir)
	}
	c.command(s.Binary, append(args, "--admin", s.Admin)...)
}

func (c *client) backupFile() string { return filepath.Join(c.Dir, "backup") }

func backup(c *client) {
	switch {
	case !c.IsEtcd():
		c.shapeshift(c.Server, "backup", c.backupFile())
	case *secure:
		c.etcdctl("--user", "root:"+password, "snapshot", "save", c.backupFile())
	default:
		c.etcdctl("snapshot", "save", c.backupFile())
	}
}

// restore takes the time until a new server serves a backup's keys.
func restore(c *client) {
	backup(c)
	s := must(lone.New(c.Binary, c.cores, *secure))
	defer s.Close()
	c.start()
	if s.IsEtcd() {
		peer := "http://" + s.Peer
		c.command("etcdutl", "snapshot", "restore", c.backupFile(), "--data-dir", s.Data,
			"--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	}
	check(s.Start())
	conn := await(c.ctx, s)
	defer conn.Close()
	if !s.IsEtcd() {
		c.shapeshift(s, "restore", c.backupFile())
	}
	c.stop()
	for _, t := range []table{few, many, blobs} {
		kvs := must(conn.Get(c.ctx, t.prefix, clientv3.WithPrefix())).Kvs
		expect(len(kvs) == t.keys, "every key restored")
		for i, kv := range kvs {
			expect(t.holds(i, kv), "every value restored")
		}
	}
}
