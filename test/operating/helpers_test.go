package operating_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// timeout is far more than anything should take: these tests are not about speed.
const timeout = time.Minute

const raceOptions = "GORACE=halt_on_error=1 atexit_sleep_ms=0"

func TestMain(m *testing.M) { labtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(20 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// A process is a node that a test starts by hand, as an operator would.
type process struct {
	t                   *testing.T
	command             *exec.Cmd
	logPath             string
	exited              chan struct{}
	client, peer, admin string // set by serving
}

// start runs a node on ports that stay reserved for the test. It has no peer listener unless flags give it one.
// In those, 127.0.0.1:0 stands for a new peer address, which --join may thus name too.
func start(t *testing.T, data string, flags ...string) *process {
	t.Helper()
	args := []string{
		"node", "--data", data, "--state-dir", stateDir(data), "--run-dir", labtest.RunDir(t),
		"--listen-client", labtest.Address(t), "--listen-admin", labtest.Address(t),
	}
	flags, peer := slices.Clone(flags), labtest.Address(t)
	for i, flag := range flags {
		if flag == "127.0.0.1:0" {
			flags[i] = peer
		}
	}
	return startCommand(t, exec.Command(labtest.Binary(t), append(args, flags...)...))
}

func stateDir(data string) string { return data + ".state" }

// startNode runs a node that is a site of its own.
func startNode(t *testing.T, dir, name string, flags ...string) *process {
	t.Helper()
	own := []string{"--name", name, "--site", name, "--listen-peer", "127.0.0.1:0"}
	return start(t, filepath.Join(dir, name), append(own, flags...)...)
}

// startMember is startNode, and waits until the node serves.
func startMember(t *testing.T, dir, name string, flags ...string) *process {
	t.Helper()
	return startNode(t, dir, name, flags...).serving()
}

// startFounder founds a cluster on a node whose --join names only itself, and lets the sites b and c join it.
// Its flags go to those commands as well.
func startFounder(t *testing.T, dir, name string, flags ...string) *process {
	t.Helper()
	p := startNode(t, dir, name, append(flags, "--join", "127.0.0.1:0")...).waiting()
	mustCLI(t, append([]string{"init", "--admin", p.admin, "--sites", name}, flags...)...)
	for _, site := range []string{"b", "c"} {
		mustCLI(t, append([]string{"site", "add", site, "--admin", p.admin}, flags...)...)
	}
	return p.serving()
}

var waitingLine = regexp.MustCompile(`msg="waiting to join a cluster.* peer=(\S+) admin=(\S+)`)

// waiting returns once a node with an empty disk is looking for its cluster.
func (p *process) waiting() *process {
	p.t.Helper()
	p.logs("waiting to join a cluster")
	found := waitingLine.FindStringSubmatch(p.log())
	p.peer, p.admin = found[1], found[2]
	return p
}

func (p *process) logs(text string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if !strings.Contains(p.log(), text) {
			return fmt.Errorf("%v has not logged %q", p.command.Args[1:], text)
		}
		return nil
	})
}

func startCommand(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	p := &process{t: t, command: command, logPath: filepath.Join(t.TempDir(), "log"), exited: make(chan struct{})}
	log, err := os.Create(p.logPath)
	must(t, err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	command.Env = append(command.Environ(), raceOptions, "GOMAXPROCS=4")
	must(t, command.Start())
	go func() {
		_ = command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		p.end(syscall.SIGKILL)
		if log := p.log(); t.Failed() || strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic:") {
			t.Errorf("the log of %v:\n%s", command.Args[1:], log)
		}
	})
	return p
}

func (p *process) log() string {
	text, _ := os.ReadFile(p.logPath)
	return string(text)
}

var startedLine = regexp.MustCompile(`(?s)msg=started .*? peer=(\S+) admin=(\S+) .*msg=serving [^\n]*client=(\S+)`)

func (p *process) serving() *process {
	p.t.Helper()
	eventually(p.t, func() error {
		select {
		case <-p.exited:
			p.t.Fatal("the node exited")
		default:
		}
		found := startedLine.FindStringSubmatch(p.log())
		if found == nil {
			return fmt.Errorf("%v is not serving", p.command.Args[1:])
		}
		p.peer, p.admin, p.client = found[1], found[2], found[3]
		return nil
	})
	return p
}

// end sends a signal, and returns the exit code.
func (p *process) end(signal os.Signal) int {
	_ = p.command.Process.Signal(signal)
	return p.wait()
}

func (p *process) wait() int {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.t.Fatal("the node is still running")
	}
	return p.command.ProcessState.ExitCode()
}

// fails checks that the node exits with an error whose one line has some text.
func (p *process) fails(text string) {
	p.t.Helper()
	code := p.wait()
	_, line, _ := strings.Cut(p.log(), "shapeshift: ")
	if code != 1 || strings.Count(line, "\n") != 1 || !strings.Contains(line, text) {
		p.t.Fatalf("got exit code %d, want 1 and one line with %q", code, text)
	}
}

// cli runs a command, and returns all that it prints.
func cli(t *testing.T, args ...string) (string, error) {
	t.Helper()
	command := exec.CommandContext(t.Context(), labtest.Binary(t), args...)
	command.Env = append(os.Environ(), raceOptions)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, output)
	}
	return string(output), err
}

func mustCLI(t *testing.T, args ...string) string {
	t.Helper()
	output, err := cli(t, args...)
	must(t, err)
	return output
}

func refusedCLI(t *testing.T, text string, args ...string) {
	t.Helper()
	if output, err := cli(t, args...); err == nil || !strings.Contains(output, text) {
		t.Fatalf("%v printed %q, want a failure with %q", args, output, text)
	}
}

func read[T any](t *testing.T, address, path string) (answer T) {
	t.Helper()
	eventually(t, func() error { return admin.Client{Addr: address}.Get(t.Context(), path, &answer) })
	return answer
}

func fetch(t *testing.T, address, path string) string {
	t.Helper()
	response, err := http.Get("http://" + address + path)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s %s %v", path, response.Status, body, err)
	}
	return string(body)
}

// settled waits until every group, the system group too, has all its voters, and a replica on each of the nodes and no other.
// It is for a cluster that has grown, or lost a disk. A new one has its voters when init returns.
func settled(t *testing.T, address string, names ...string) {
	t.Helper()
	eventually(t, func() error {
		groups := read[[]admin.Group](t, address, "/api/groups?system=true")
		for _, g := range groups {
			slices.Sort(g.Nodes)
			// A node that was slow to join is left without a vote for a second or two, and no switch is shown meanwhile.
			unpromoted := (g.Protocol == "rowaa" || g.Protocol == "quorum") && len(g.Voters) < len(names)
			if g.Switching || g.Down || unpromoted || !slices.Equal(g.Nodes, names) {
				return fmt.Errorf("not settled on %v: %+v", names, g)
			}
		}
		for _, n := range read[[]admin.Node](t, address, "/api/nodes") {
			want := 0
			if slices.Contains(names, n.Name) {
				want = len(groups)
			}
			if n.Replicas == nil || *n.Replicas != want {
				return fmt.Errorf("%s does not have %d replicas", n.Name, want)
			}
		}
		return nil
	})
}

type client struct {
	t *testing.T
	*clientv3.Client
}

func dial(t *testing.T, address string, config *tls.Config) client {
	t.Helper()
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, TLS: config, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return client{t, c}
}

func (c client) put(key, value string) {
	c.t.Helper()
	eventually(c.t, func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
		defer cancel()
		_, err := c.Put(ctx, key, value)
		return err
	})
}

// expect allows errors on the way, but no wrong answer.
func (c client) expect(key, value string) {
	c.t.Helper()
	eventually(c.t, func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
		defer cancel()
		got, err := c.Get(ctx, key)
		if err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value) {
			c.t.Fatalf("%s is %.100v, want %.100q", key, got.Kvs, value)
		}
		return err
	})
}
