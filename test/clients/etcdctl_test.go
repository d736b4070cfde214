package clients

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func needEtcdctl(t *testing.T) {
	if _, err := exec.LookPath("etcdctl"); err != nil {
		t.Skip("etcdctl is not tested: install it, as with `apt-get install etcd-client`")
	}
}

type etcdctl struct {
	t         *testing.T
	endpoints string
	flags     []string
}

func (e etcdctl) try(input string, args ...string) (string, error) {
	common := []string{"--endpoints", e.endpoints, "--dial-timeout=30s", "--command-timeout=30s"}
	output, err := try(e.t, input, "etcdctl", slices.Concat(common, e.flags, args)...)
	return strings.TrimSpace(output), err
}

func (e etcdctl) answers(input, want string, args ...string) {
	e.t.Helper()
	if got, err := e.try(input, args...); err != nil || got != want {
		e.t.Fatalf("etcdctl %q printed %q, want %q (%v)", args, got, want, err)
	}
}

func (e etcdctl) says(want string, args ...string) {
	e.t.Helper()
	e.answers("", want, args...)
}

func (e etcdctl) lists(lines int, each string, args ...string) {
	e.t.Helper()
	if got, err := e.try("", args...); err != nil || strings.Count(got, each) != lines {
		e.t.Fatalf("etcdctl %q printed %q, want %d lines with %q (%v)", args, got, lines, each, err)
	}
}

var (
	startedLine = regexp.MustCompile(`msg=started .* admin=(\S+)`)
	servingLine = regexp.MustCompile(`msg=serving .*client=(\S+)`)
)

// startSecure runs a store of one node, named a, and returns once it serves.
func startSecure(t *testing.T, keys string) (client, admin string) {
	node := exec.CommandContext(t.Context(), labtest.Binary(t), "node", "--name", "a", "--data", t.TempDir(),
		"--certs", keys, "--listen-client", "127.0.0.1:0", "--listen-admin", "127.0.0.1:0")
	log, err := node.StderrPipe()
	if err == nil {
		err = node.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Wait() })
	for lines := bufio.NewScanner(log); lines.Scan(); {
		t.Log(lines.Text())
		if found := startedLine.FindStringSubmatch(lines.Text()); found != nil {
			admin = found[1]
		}
		if found := servingLine.FindStringSubmatch(lines.Text()); found != nil {
			return found[1], admin
		}
	}
	t.Fatal("the node exited")
	return "", ""
}

func TestEtcdctlOverTLS(t *testing.T) {
	needEtcdctl(t)
	shapeshift, ours, foreign := labtest.Binary(t), t.TempDir(), t.TempDir()
	run(t, shapeshift, "certs", "--dir", ours, "--node", "a", "--admin", "admin", "--client", "app")
	run(t, shapeshift, "certs", "--dir", foreign, "--client", "app")
	app, stranger := certs.In(ours, "app"), certs.In(foreign, "app")
	trusted := []string{"--cacert", app.CA, "--cert", app.Cert, "--key", app.Key}
	untrusted := []string{"--cacert", app.CA, "--cert", stranger.Cert, "--key", stranger.Key}

	client, admin := startSecure(t, ours)
	ctl := etcdctl{t, "https://" + client, trusted}
	ctl.says("OK", "put", "key", "value")
	ctl.lists(1, "is healthy", "endpoint", "health")
	ctl.lists(1, "https://"+client, "member", "list")
	for name, refused := range map[string]etcdctl{
		"no TLS":              {t, client, nil},
		"no certificate":      {t, "https://" + client, []string{"--cacert", app.CA}},
		"another's signature": {t, "https://" + client, untrusted},
	} {
		if output, err := refused.try("", "--command-timeout=1s", "put", "key", name); err == nil {
			t.Errorf("with %s: %s", name, output)
		}
	}

	// The value that only the trusted client wrote, by way of a backup.
	file := filepath.Join(t.TempDir(), "backup")
	run(t, shapeshift, "backup", file, "--admin", admin, "--certs", ours)
	client, admin = startSecure(t, ours)
	run(t, shapeshift, "restore", file, "--admin", admin, "--certs", ours)
	etcdctl{t, "https://" + client, trusted}.says("key\nvalue", "get", "key")
}
