package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
)

// A Cluster is a process for each node, started as docs/deploying.md says. Each has a loopback address of its own.
// Sites reach each other through a CONNECT proxy here, which delays and cuts.
type Cluster struct {
	t         *T
	dir, net  string
	flags     []string
	join      []string
	retention time.Duration
	oneWay    time.Duration
	far       []string // sites whose trips take farTrip in place of oneWay; set before any node starts
	mu        sync.Mutex
	nodes     []*Node
	proxies   map[string]string
	cutOff    map[string]bool
	scattered bool         // the sites that are cut off are cut off from each other too
	thin      []string     // sites that share a link of thinRate each way; set before any node starts
	thinFree  [2]time.Time // when that link is next free, inwards and outwards
	skewed    bool         // several wall clocks are wrong, so P25 is not promised
	procs     int          // each node's GOMAXPROCS, if not 3
	secure    *http.Client // for the admin ports, if they have TLS
	history   *History
	closed    atomic.Bool
	refounded atomic.Bool            // `recover` has been given --they-are-off, so there may be a new store
	root      atomic.Pointer[string] // root's token, once Auth is on
	// dropAbandoned has the proxy close the calls that a node gives up during a cut. With nine nodes they use up its files.
	dropAbandoned atomic.Bool
}

type Node struct {
	reboots bool // each start follows a power cut

	c                    *Cluster
	name, site, ip, data string
	flags                []string
	binary               string      // in place of the one under test
	logTo                *os.File    // in place of its log file
	movedPort            atomic.Bool // it is in a new store, and takes clients on newPort
	alone                bool        // started without join
	direct               bool        // reaches other sites without the proxy
	openFiles            int         // its limit, if not 0
	slowable             bool        // its syncs take syncDelay longer
	syncDelay            atomic.Int64
	cmd                  *exec.Cmd
	exited               chan struct{}
	mayExit              atomic.Bool
	used                 atomic.Bool // by the load
	kv, raw              pb.KVClient // recorded, and not
	conn                 *grpc.ClientConn
}

const oldPort, newPort = "7379", "7479"

func (n *Node) client() string {
	if n.movedPort.Load() {
		return n.ip + ":" + newPort
	}
	return n.ip + ":" + oldPort
}

func (n *Node) peer() string  { return n.ip + ":7380" }
func (n *Node) admin() string { return n.ip + ":7381" }

func (t *T) empty(flags ...string) *Cluster {
	dir, err := os.MkdirTemp(t.dir, "cluster")
	t.must(err)
	c := &Cluster{t: t, dir: dir, flags: flags, net: fmt.Sprintf("127.%d.%d.", 64+rand.IntN(190), rand.IntN(255)),
		proxies: map[string]string{}, cutOff: map[string]bool{}, history: &History{}, retention: 5 * time.Minute, oneWay: 10 * time.Millisecond}
	for _, f := range flags {
		if v, ok := strings.CutPrefix(f, "--retention="); ok {
			c.retention, _ = time.ParseDuration(v)
		}
	}
	t.cleanups = append(t.cleanups, c.close)
	return c
}

// cluster deploys perSite nodes in each of the sites, and waits for voters in all of them.
func (t *T) cluster(sites string, perSite int, flags ...string) *Cluster {
	c := t.empty(flags...)
	for range perSite {
		for _, s := range strings.Split(sites, ",") {
			c.define(s)
		}
	}
	c.found(sites)
	return c
}

func (c *Cluster) found(sites string) {
	for _, n := range c.nodes[:min(3, len(c.nodes))] {
		c.join = append(c.join, n.peer())
	}
	for _, n := range c.nodes {
		n.start()
	}
	eventually(30*time.Second, func() bool { return c.nodes[0].get("/healthz") == 200 })
	c.nodes[0].do("init", "--sites", sites)
	c.ready(c.nodes...)
	want := strings.Count(sites, ",") + 1
	if !eventually(60*time.Second, func() bool {
		gs := c.nodes[0].groups()
		return len(gs) > 0 && !slices.ContainsFunc(gs, func(g Group) bool { return len(g.Voters) < want || g.Switching })
	}) {
		c.t.stop("no voters in every site")
	}
}

// single starts a store of one node.
func (t *T) single(flags ...string) *Node {
	n := t.empty(flags...).define("a")
	n.alone = true
	n.start()
	n.c.ready(n)
	return n
}

func (c *Cluster) close() {
	c.closed.Store(true)
	for _, n := range c.all() {
		n.kill()
		n.conn.Close()
	}
}

func (c *Cluster) discard() {
	c.close()
	for _, n := range c.all() {
		os.RemoveAll(n.data)
		os.RemoveAll(n.runDir())
	}
}

func (c *Cluster) all() []*Node { c.mu.Lock(); defer c.mu.Unlock(); return slices.Clone(c.nodes) }

func (c *Cluster) n(name string) *Node {
	for _, n := range c.all() {
		if n.name == name {
			return n
		}
	}
	panic("no node " + name)
}

func (c *Cluster) in(sites ...string) []*Node {
	return slices.DeleteFunc(c.all(), func(n *Node) bool { return !slices.Contains(sites, n.site) })
}

var dialOptions = []grpc.DialOption{
	grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
	grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30), grpc.MaxCallSendMsgSize(1<<30)),
	grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond}, MinConnectTimeout: 5 * time.Second}),
}

func (c *Cluster) define(site string, flags ...string) *Node {
	name := fmt.Sprintf("%s-%d", site, len(c.in(site))+1)
	n := &Node{c: c, name: name, site: site, ip: fmt.Sprint(c.net, len(c.all())+1), data: filepath.Join(c.dir, name+".data"), flags: flags}
	var err error
	follow := func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", n.client())
	}
	n.conn, err = grpc.NewClient("passthrough:///"+n.client(), append(slices.Clone(dialOptions), grpc.WithContextDialer(follow), grpc.WithPerRPCCredentials(asRoot{c}))...)
	c.t.must(err)
	n.raw = pb.NewKVClient(n.conn)
	n.kv = pb.NewKVClient(recorded{n.conn, c.history, name})
	c.mu.Lock()
	c.nodes = append(c.nodes, n)
	c.mu.Unlock()
	return n
}

// runDir stands for the memory of the node's machine, where it keeps its restart token.
func (n *Node) runDir() string {
	return fmt.Sprintf("/dev/shm/shapeshift-audit-%d-%s", os.Getpid(), n.ip)
}

func (n *Node) start() *Node {
	c := n.c
	if n.reboots || os.Getenv("REBOOT") != "" {
		c.t.must(os.RemoveAll(n.runDir()))
	}
	args := []string{"node", "--name", n.name, "--site", n.site, "--data", n.data, "--listen-client", n.client(), "--listen-admin", n.admin(), "--cache-mib=64"}
	if !n.alone {
		args = append(args, "--listen-peer", n.peer(), "--join", strings.Join(c.join, ","), "--insecure")
		if cmp.Or(n.binary, binary) != os.Getenv("OLD") {
			args = append(args, "--state-dir", n.data+".state")
		}
		if !n.direct {
			args = append(args, "--peer-proxy", c.proxy(n.site))
		}
	}
	log, err := os.OpenFile(n.logPath(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	c.t.must(err)
	defer log.Close()
	fmt.Fprintln(log, "--- start")
	cmd := exec.Command(cmp.Or(n.binary, binary), slices.Concat(args, c.flags, n.flags)...)
	if n.openFiles > 0 {
		cmd = exec.Command("sh", append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, n.openFiles), "sh"}, cmd.Args...)...)
	}
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cmp.Or(c.procs, 3)), "SHAPESHIFT_RUN_DIR="+n.runDir())
	if n.logTo != nil {
		cmd.Stderr = n.logTo
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	exited := make(chan struct{})
	if n.slowable {
		c.t.must(n.startSlowable(cmd, exited))
	} else {
		c.t.must(cmd.Start())
	}
	n.cmd, n.exited = cmd, exited
	n.mayExit.Store(false)
	go func() {
		cmd.Wait()
		if !n.mayExit.Load() {
			c.t.broke("P35", "%s exited by itself, %v: %s", n.name, cmd.ProcessState, n.lastLine())
		}
		n.used.Store(false)
		close(exited)
	}()
	return n
}

func (n *Node) logPath() string { return filepath.Join(n.c.dir, n.name+".log") }

// log is what the node has logged since it was last started.
func (n *Node) log() string {
	b, _ := os.ReadFile(n.logPath())
	return string(b[max(0, strings.LastIndex(string(b), "--- start")):])
}

func (n *Node) lastLine() string {
	s := strings.TrimSpace(n.log())
	return s[strings.LastIndex(s, "\n")+1:]
}

func (n *Node) running() bool {
	if n.cmd == nil {
		return false
	}
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

func (n *Node) signal(s syscall.Signal) { n.cmd.Process.Signal(s) }

func (n *Node) end(s syscall.Signal) {
	if n.running() {
		n.mayExit.Store(true)
		n.signal(s)
		<-n.exited
	}
}
func (n *Node) kill()   { n.end(syscall.SIGKILL) }
func (n *Node) term()   { n.end(syscall.SIGTERM) }
func (n *Node) pause()  { n.signal(syscall.SIGSTOP) }
func (n *Node) resume() { n.signal(syscall.SIGCONT) }
func (n *Node) wipe()   { n.kill(); os.RemoveAll(n.data) }

func killAll(nodes ...*Node) {
	for _, n := range nodes {
		if n.running() {
			n.mayExit.Store(true)
			n.signal(syscall.SIGKILL)
		}
	}
	for _, n := range nodes {
		n.kill()
	}
}

var web = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (n *Node) fetch(path string) (int, string) {
	client, scheme := web, "http://"
	if n.c.secure != nil {
		client, scheme = n.c.secure, "https://"
	}
	r, err := client.Get(scheme + n.admin() + path)
	if err != nil {
		return 0, ""
	}
	defer r.Body.Close()
	b, _ := io.ReadAll(r.Body)
	return r.StatusCode, string(b)
}
func (n *Node) get(path string) int { code, _ := n.fetch(path); return code }

// ready waits for /readyz, and then lets the load use the nodes.
func (c *Cluster) ready(nodes ...*Node) {
	for _, n := range nodes {
		if !eventually(90*time.Second, n.isReady) {
			c.t.stop("%s is not ready after 90 s: %s", n.name, n.lastLine())
		}
		n.used.Store(true)
	}
}

// isReady asks /readyz. If that asks for a new client port after a recovery that may found a store, it gives one.
func (n *Node) isReady() bool {
	code, why := n.fetch("/readyz")
	if n.c.refounded.Load() && strings.Contains(why, "shapeshift listen") && n.try("listen", "--port", newPort).rc == 0 {
		n.movedPort.Store(true)
		pb.NewMaintenanceClient(n.conn).Status(within(5), &pb.StatusRequest{}, grpc.WaitForReady(true)) // until it has reconnected
	}
	return code == 200
}

type Output struct {
	out, err string
	rc       int
}

func (o Output) String() string { return fmt.Sprintf("rc=%d %s", o.rc, strings.TrimSpace(o.out+o.err)) }

// launch starts a command, and returns it and a function that waits for it.
func launch(stdin string, args ...string) (*exec.Cmd, func() Output) {
	return launchOf(binary, stdin, args...)
}

func launchOf(binary, stdin string, args ...string) (*exec.Cmd, func() Output) {
	ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
	cmd := exec.CommandContext(ctx, binary, args...)
	var out, errs strings.Builder
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		panic(err)
	}
	return cmd, func() Output {
		defer cancel()
		cmd.Wait()
		return Output{out.String(), errs.String(), cmd.ProcessState.ExitCode()}
	}
}

func command(args ...string) Output { _, wait := launch("", args...); return wait() }

// offInPlace is --they-are-off for a recovery that must found no new store. launch does not take this spelling to allow one.
const offInPlace = "--they-are-off=true"

func (n *Node) launch(args ...string) (*exec.Cmd, func() Output) {
	if slices.Contains(args, "--they-are-off") {
		n.c.refounded.Store(true)
	}
	if n.c.root.Load() != nil {
		args = append(slices.Clone(args), "--user", "root:"+rootPassword)
	}
	return launchOf(cmp.Or(n.binary, binary), "", append(args, "--admin", n.admin())...)
}

// try runs an operator's command against this node. do stops the scenario if it fails, and show prints it.
func (n *Node) try(args ...string) Output { _, wait := n.launch(args...); return wait() }

func (n *Node) do(args ...string) Output {
	o := n.try(args...)
	if o.rc != 0 {
		n.c.t.stop("%v at %s: %v", args, n.name, o)
	}
	return o
}

func (n *Node) show(args ...string) Output {
	began := time.Now()
	o := n.try(args...)
	n.c.t.logf("$ %s (at %s, %.1f s): %.2500v", strings.Join(args, " "), n.name, time.Since(began).Seconds(), o)
	return o
}

type Group struct {
	ID               uint64
	Start, End       string
	Protocol, Leader string
	Voters, Replicas []string
	Readers          []string
	Switches         int
	Nodes            []string
	VoterNodes       []string `json:"voter_nodes"`
	LeaderNode       string   `json:"leader_node"`
	Switching, Down  bool
	Waiting, Pledges json.RawMessage
}

func (n *Node) groups() (gs []Group) {
	json.Unmarshal([]byte(n.try("groups", "--json", "--system").out), &gs)
	for _, g := range gs {
		slices.Sort(g.Voters)
		slices.Sort(g.Replicas)
	}
	return gs
}

func (n *Node) groupOf(key string) (found Group) {
	for _, g := range n.groups() {
		if g.ID != 1 && g.Start <= key && (g.End == "" || key < g.End) {
			found = g
		}
	}
	return found
}

type Member struct {
	ID                     uint64
	Name, Standing, Health string
	Replicas               *int
}

func (n *Node) members() (ms []Member) {
	json.Unmarshal([]byte(n.try("nodes", "--json").out), &ms)
	return ms
}

// emptied waits until `nodes` says that the named node has no replicas.
func (n *Node) emptied(name string, limit time.Duration) bool {
	return eventually(limit, func() bool {
		return slices.ContainsFunc(n.members(), func(m Member) bool { return m.Name == name && m.Replicas != nil && *m.Replicas == 0 })
	})
}

// cut silences traffic between those sites and the rest. With none, it heals.
func (c *Cluster) cut(sites ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cutOff)
	c.scattered = false
	for _, s := range sites {
		c.cutOff[s] = true
	}
}

// scatter cuts each of those sites off from every other.
func (c *Cluster) scatter(sites ...string) {
	c.cut(sites...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.scattered = true
}

const farTrip = 60 * time.Millisecond

const thinRate = 2 << 20 // bytes a second

// carry takes as long as the thin link needs for those bytes, in turn with its other connections.
func (c *Cluster) carry(outwards bool, bytes int) {
	c.mu.Lock()
	free := &c.thinFree[map[bool]int{true: 1}[outwards]]
	if now := time.Now(); free.Before(now) {
		*free = now
	}
	*free = free.Add(time.Duration(bytes) * time.Second / thinRate)
	due := *free
	c.mu.Unlock()
	time.Sleep(time.Until(due) - 2*time.Millisecond)
}

func (c *Cluster) linked(a, b string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cutOff[a] == c.cutOff[b] && !(c.scattered && c.cutOff[a])
}

func (c *Cluster) awaitLink(a, b string) {
	for !c.closed.Load() && !c.linked(a, b) {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *Cluster) proxy(site string) string {
	if addr, ok := c.proxies[site]; ok {
		return addr
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	c.t.must(err)
	c.t.cleanups = append(c.t.cleanups, func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go c.connect(site, conn)
		}
	}()
	c.proxies[site] = l.Addr().String()
	return c.proxies[site]
}

func (c *Cluster) connect(from string, conn net.Conn) {
	defer conn.Close()
	in := bufio.NewReader(conn)
	request, err := http.ReadRequest(in)
	if err != nil {
		return
	}
	nodes := c.all()
	i := slices.IndexFunc(nodes, func(n *Node) bool { return strings.HasPrefix(request.Host, n.ip+":") })
	if i < 0 {
		return
	}
	to := nodes[i].site
	for c.dropAbandoned.Load() && !c.linked(from, to) {
		conn.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := in.Peek(1); !os.IsTimeout(err) {
			return
		}
		conn.SetReadDeadline(time.Time{})
	}
	c.awaitLink(from, to)
	out, err := net.Dial("tcp", request.Host)
	if err != nil {
		io.WriteString(conn, "HTTP/1.1 502 Bad Gateway\r\n\r\n")
		return
	}
	defer out.Close()
	io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
	done := make(chan bool, 2)
	thin, chunks, chunkSize := slices.Contains(c.thin, from) != slices.Contains(c.thin, to), 256, 64<<10
	if thin {
		chunks, chunkSize = 32, 8<<10
	}
	trip := c.oneWay
	if slices.Contains(c.far, from) != slices.Contains(c.far, to) {
		trip = farTrip
	}
	pipe := func(dst io.Writer, src io.Reader, sender string) {
		type chunk struct {
			due  time.Time
			data []byte
		}
		queue := make(chan chunk, chunks)
		go func() {
			defer close(queue)
			buf := make([]byte, chunkSize)
			for {
				n, err := src.Read(buf)
				queue <- chunk{time.Now().Add(trip), slices.Clone(buf[:n])}
				if err != nil {
					return
				}
			}
		}()
		for ch := range queue {
			time.Sleep(time.Until(ch.due))
			c.awaitLink(from, to)
			if thin {
				c.carry(slices.Contains(c.thin, sender), len(ch.data))
			}
			dst.Write(ch.data)
		}
		done <- true
	}
	go pipe(out, in, from)
	go pipe(conn, out, to)
	<-done
}
