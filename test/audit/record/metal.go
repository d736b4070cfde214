package main

// Machines of our own in place of the lab: each node has a network namespace behind a packet router, and ext4 on a loop device.
// Run under `unshare -n -m`.

import (
	"cmp"
	"container/heap"
	"debug/elf"
	bin "encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func init() { runtime.LockOSThread() }

var siteNames = []string{"rotterdam", "genoa", "newark", "longbeach", "singapore"}
var rtt = [5][5]float64{{0, 20, 80, 140, 150}, {20, 0, 95, 150, 135}, {80, 95, 0, 65, 150}, {140, 150, 65, 0, 120}, {150, 135, 150, 120, 0}}

type box struct {
	i, site       int
	in            chan func()
	tun           *os.File
	out           chan packet
	mount, binary string
	dev           string
	cmd           *exec.Cmd
	exited        chan bool
	wanted        bool
	off           atomic.Bool
	skew          atomic.Int64
}

type packet struct {
	due  time.Time
	data []byte
}
type packets []packet

func (p packets) Len() int           { return len(p) }
func (p packets) Less(i, j int) bool { return p[i].due.Before(p[j].due) }
func (p packets) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *packets) Push(x any)        { *p = append(*p, x.(packet)) }
func (p *packets) Pop() any          { x := (*p)[len(*p)-1]; *p = (*p)[:len(*p)-1]; return x }

type way struct {
	cut, noUDP    bool
	loss, dup     float64
	jitter, extra time.Duration
	mtu           int
}

var net struct {
	sync.Mutex
	ways     [32][32]way
	rate     [5]float64 // bytes a second, each way
	up, down [5]time.Time
	udp, all int64
}

func must(err error) {
	if err != nil {
		panic(stop{err})
	}
}

func sh(format string, args ...any) error {
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %s", format, out)
	}
	return nil
}

func (b *box) inside(f func() error) error {
	done := make(chan error)
	b.in <- func() { done <- f() }
	return <-done
}

func (r *run) route(from *node) {
	buf, rng := make([]byte, 70000), rand.New(rand.NewPCG(r.seed, uint64(from.i)))
	for {
		n, err := from.tun.Read(buf)
		if err != nil {
			return
		}
		if buf[0]>>4 != 4 || buf[19] == 0 || int(buf[19]) > len(r.nodes) {
			continue
		}
		to := r.nodes[buf[19]-1]
		if from.off.Load() || to.off.Load() {
			continue
		}
		net.Lock()
		w, now := net.ways[from.i][to.i], time.Now()
		due, drop := now, w.cut || w.noUDP && buf[9] == 17 || rng.Float64() < w.loss || w.mtu > 0 && n > w.mtu
		if net.all++; buf[9] == 17 {
			net.udp++
		}
		shape := func(free *time.Time, rate float64) {
			if rate > 0 && !drop && from.site != to.site {
				if free.Before(now) {
					*free = now
				}
				if drop = free.Sub(now) > 100*ms; !drop {
					*free = free.Add(time.Duration(float64(n) / rate * 1e9))
					due = *free
				}
			}
		}
		shape(&net.up[from.site], net.rate[from.site])
		shape(&net.down[to.site], net.rate[to.site])
		net.Unlock()
		if drop {
			continue
		}
		due = due.Add(time.Duration(rtt[from.site][to.site]*r.far*5e5) + w.extra + time.Duration(rng.Float64()*float64(w.jitter)))
		if !due.After(now) {
			to.tun.Write(buf[:n])
			continue
		}
		data := slices.Clone(buf[:n])
		if to.out <- (packet{due, data}); rng.Float64() < w.dup {
			to.out <- packet{due.Add(between(rng, 0, 2*second)), data}
		}
	}
}

func (b *box) deliver() {
	var q packets
	t := time.NewTimer(time.Hour)
	for {
		select {
		case p := <-b.out:
			heap.Push(&q, p)
		case <-t.C:
		}
		for len(q) > 0 && !q[0].due.After(time.Now()) {
			b.tun.Write(heap.Pop(&q).(packet).data)
		}
		if len(q) > 0 {
			t.Reset(time.Until(q[0].due))
		}
	}
}

func (r *run) ways(from, to []string, f func(*way)) {
	net.Lock()
	defer net.Unlock()
	for _, a := range r.nodes {
		for _, b := range r.nodes {
			if a != b && slices.Contains(from, a.Name) && slices.Contains(to, b.Name) {
				f(&net.ways[a.i][b.i])
			}
		}
	}
}

func (r *run) others(names []string) []string {
	return slices.DeleteFunc(r.named("*"), func(n string) bool { return slices.Contains(names, n) })
}

func (r *run) node(name string) *node {
	return r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return n.Name == name })]
}

func (n *node) data() string { return n.mount + "/data" }
func (n *node) mountDisk() error {
	err := sh("mount -o loop,discard,commit=600,noauto_da_alloc %s.img %s", n.mount, n.mount)
	var st unix.Stat_t
	if unix.Stat(n.mount, &st); err == nil && unix.Major(st.Dev) != 7 {
		return fmt.Errorf("%s is not on a loop device", n.mount)
	}
	n.dev = fmt.Sprintf("7:%d", unix.Minor(st.Dev))
	return err
}

// ioctl acts on the node's own file system, and never on any other.
func (n *node) ioctl(request uint, arg int) error {
	f, err := os.Open(n.mount)
	if err != nil {
		return err
	}
	defer f.Close()
	var st unix.Stat_t
	if unix.Fstat(int(f.Fd()), &st); unix.Major(st.Dev) != 7 {
		return fmt.Errorf("%s is not on a loop device", n.mount)
	}
	return unix.IoctlSetPointerInt(int(f.Fd()), request, arg)
}

const fsShutdown, fsFreeze, fsThaw = 0x8004587d, 0xc0045877, 0xc0045878

func (n *node) remount() error {
	var err error
	for range 200 {
		if err = syscall.Unmount(n.mount, 0); err == nil {
			return n.mountDisk()
		}
		time.Sleep(25 * ms)
	}
	return err
}

func (r *run) build() {
	must(os.MkdirAll(r.labDir()+"/run", 0o755))
	must(sh("ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo; echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet; mount -t tmpfs none %s/run", r.labDir()))
	for s, site := range siteNames[:r.nSites] {
		for k := range r.perSite {
			i := len(r.nodes)
			n := &node{Name: fmt.Sprint(site, "-", k+1), Site: site, Client: fmt.Sprintf("127.21.%d.2:2379", i+1), Admin: fmt.Sprintf("127.21.%d.2:2381", i+1)}
			n.box = &box{i: i, site: s, in: make(chan func()), out: make(chan packet, 8192), mount: filepath.Join(r.labDir(), n.Name), binary: r.binary}
			if r.old != "" {
				n.binary = r.old
			}
			go func() {
				runtime.LockOSThread()
				for f := range n.in {
					f()
				}
			}()
			must(n.inside(func() error {
				if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
					return err
				}
				fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
				if err != nil {
					return err
				}
				req, _ := unix.NewIfreq("wan")
				req.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
				if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, req); err != nil {
					return err
				}
				n.tun = os.NewFile(uintptr(fd), "tun")
				return sh(`ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo; echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
					ip addr add 127.21.0.%[1]d/24 dev wan scope global; ip link set wan mtu %[3]d txqueuelen 5000 up
					ip link add name lan type veth peer name lan%[1]d netns %[2]d; ip addr add 127.21.%[1]d.2/24 dev lan scope global; ip link set lan up`, i+1, os.Getpid(), r.mtu)
			}))
			must(sh("ip addr add 127.21.%[1]d.1/24 dev lan%[1]d scope global; ip link set lan%[1]d up; mkdir -p %[2]s %[2]s.state; mkfs.ext4 -q -m 0 -J size=16 %[2]s.img %[3]dM", i+1, n.mount, r.diskSize))
			must(n.mountDisk())
			r.nodes = append(r.nodes, n)
		}
	}
	for _, n := range r.nodes {
		go r.route(n)
		go n.deliver()
	}
	r.lab("start", "*")
	var err error
	for range 20 {
		r.sleep(500 * ms)
		if _, err = r.command(time.Minute, "init", "--sites", strings.Join(siteNames[:r.nSites], ","), "--admin", r.nodes[0].Admin); err == nil {
			break
		}
	}
	must(err)
	r.await(r.named("*"), time.Minute)
	r.sleep(2 * second)
}

func (n *node) running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.cmd != nil
	}
}

func (n *node) signal(s syscall.Signal) {
	if n.running() {
		n.cmd.Process.Signal(s)
	}
}

func (n *node) end(s syscall.Signal) {
	if n.wanted = false; n.running() {
		n.signal(s)
		n.signal(syscall.SIGCONT)
		n.ioctl(fsThaw, 0)
		<-n.exited
	}
}

func (n *node) lastLine() string {
	data, _ := os.ReadFile(n.mount + ".log")
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return lines[len(lines)-1]
}

func (r *run) start(n *node) error {
	if n.running() {
		return nil
	} else if n.wanted && !r.mayExit[n.Name] {
		r.note("P35", n.Name+" exited by itself: "+n.lastLine())
	}
	var join []string
	for i := 0; i < len(r.nodes); i++ {
		join = append(join, fmt.Sprintf("127.21.0.%d:2380", i+1))
	}
	runDir := filepath.Join(r.labDir(), "run", n.Name)
	os.MkdirAll(runDir, 0o700)
	cmd := exec.Command(n.binary, append(strings.Fields(r.nodeFlags), "node", "--name", n.Name, "--site", n.Site, "--data", n.data(), "--state-dir", n.mount+".state", "--run-dir", runDir,
		"--listen-client", n.Client, "--listen-admin", n.Admin, "--listen-peer", join[n.i], "--join", strings.Join(join, ","), "--survive", r.survive,
		fmt.Sprint("--retention=", r.Retention), fmt.Sprint("--cache-mib=", r.cache), fmt.Sprint("--memory-mib=", r.cache+1024))[len(strings.Fields(r.nodeFlags)):]...)
	cmd.Args = append(cmd.Args, strings.Fields(r.nodeFlags)...)
	cmd.Env = append(slices.DeleteFunc(os.Environ(), func(s string) bool { return strings.HasPrefix(s, "SHAPESHIFT_") }), fmt.Sprint("GOMAXPROCS=", r.procs))
	log, _ := os.OpenFile(n.mount+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	n.off.Store(false)
	if err := n.inside(cmd.Start); err != nil {
		return err
	}
	exited := make(chan bool)
	n.cmd, n.exited, n.wanted = cmd, exited, true
	go func() { cmd.Wait(); close(exited) }()
	for end := time.Now().Add(150 * ms); n.skew.Load() != 0 && time.Now().Before(end); time.Sleep(100 * time.Microsecond) {
		n.setClock(time.Duration(n.skew.Load()))
	}
	return nil
}

// lab applies one of the lab's verbs. A reboot here is a power cut: the machine falls silent, and loses what it had not synced.
func (r *run) lab(verb string, targets ...string) {
	target := strings.Join(targets, "")
	names, pair, cut := r.named(target), strings.Split(target, ","), func(w *way) { w.cut = true }
	switch verb {
	case "heal":
		r.ways(r.named("*"), r.named("*"), func(w *way) { w.cut = false })
		return
	case "cut", "cut-out", "cut-in":
		if verb != "cut-in" {
			r.ways(names, r.others(names), cut)
		}
		if verb != "cut-out" {
			r.ways(r.others(names), names, cut)
		}
		return
	case "cut-link", "cut-way":
		if len(pair) < 2 {
			return
		}
		if r.ways(r.named(pair[0]), r.named(pair[1]), cut); verb == "cut-link" {
			r.ways(r.named(pair[1]), r.named(pair[0]), cut)
		}
		return
	}
	errs := make(chan error, len(names))
	for _, name := range names {
		n := r.node(name)
		go func() {
			errs <- func() error {
				if verb != "start" && n.wanted && !n.running() && !r.mayExit[n.Name] {
					r.note("P35", n.Name+" exited by itself: "+n.lastLine())
					n.wanted = false
				}
				switch verb {
				case "start":
					return r.start(n)
				case "kill":
					n.end(syscall.SIGKILL)
				case "stop":
					n.end(syscall.SIGTERM)
				case "pause":
					n.signal(syscall.SIGSTOP)
				case "resume":
					n.signal(syscall.SIGCONT)
				case "reboot":
					n.off.Store(true)
					n.signal(syscall.SIGKILL)
					if err := n.ioctl(fsShutdown, 2); err != nil {
						return err
					}
					n.end(syscall.SIGKILL)
					os.RemoveAll(filepath.Join(r.labDir(), "run", n.Name))
					return n.remount()
				case "wipe":
					n.end(syscall.SIGKILL)
					return os.RemoveAll(n.data())
				case "save-disk":
					n.signal(syscall.SIGSTOP)
					defer n.signal(syscall.SIGCONT)
					time.Sleep(50 * ms)
					return sh("rm -rf %[1]s.saved; cp -a %[2]s %[1]s.saved", n.mount, n.data())
				case "rollback":
					n.end(syscall.SIGKILL)
					return sh("rm -rf %[2]s; cp -a %[1]s.saved %[2]s; rm -rf %[1]s.saved; sync -f %[2]s", n.mount, n.data())
				default:
					return fmt.Errorf("no verb %s", verb)
				}
				return nil
			}()
		}()
	}
	for range names {
		must(<-errs)
	}
}

func (r *run) demolish() {
	for _, n := range r.nodes {
		n.ioctl(fsThaw, 0)
		r.unlimit(n)
		n.end(syscall.SIGKILL)
		syscall.Unmount(n.mount, syscall.MNT_DETACH)
	}
	syscall.Unmount(r.labDir()+"/run", syscall.MNT_DETACH)
	fmt.Printf("%d packets, %d of them UDP\n", net.all, net.udp)
}

// cgroup is a child of our own.
func cgroup(kind string, n *node) string {
	data, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(data)) {
		if f := strings.Split(strings.TrimSpace(line), ":"); f[1] == kind {
			return filepath.Join("/sys/fs/cgroup", kind, f[2], fmt.Sprint("shapeshift-record-", os.Getpid(), "-", n.Name))
		}
	}
	panic(stop{fmt.Errorf("no cgroup %s", kind)})
}

func (r *run) limit(n *node, kind string, settings ...string) {
	dir := cgroup(kind, n)
	must(os.MkdirAll(dir, 0o755))
	for i := 0; i < len(settings); i += 2 {
		must(os.WriteFile(dir+"/"+settings[i], []byte(settings[i+1]), 0o644))
	}
	if n.running() {
		os.WriteFile(dir+"/cgroup.procs", fmt.Append(nil, n.cmd.Process.Pid), 0o644)
	}
}

func (r *run) unlimit(n *node) {
	for _, kind := range []string{"cpu", "blkio"} {
		dir := cgroup(kind, n)
		if _, err := os.Stat(dir); err == nil {
			if n.running() {
				os.WriteFile(filepath.Dir(dir)+"/cgroup.procs", fmt.Append(nil, n.cmd.Process.Pid), 0o644)
			}
			os.Remove(dir)
		}
	}
}

var symbolsOf sync.Map

// setClock is lab/wallclock's method: it makes the wall clock of our own child wrong.
func (n *node) setClock(by time.Duration) {
	if n.skew.Store(int64(by)); !n.running() {
		return
	}
	known, ok := symbolsOf.Load(n.binary)
	if !ok {
		all := map[string]int64{}
		f, _ := elf.Open(n.binary)
		list, _ := f.Symbols()
		for _, s := range list {
			all[s.Name] = int64(s.Value)
		}
		f.Close()
		known = all
		symbolsOf.Store(n.binary, all)
	}
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.cmd.Process.Pid), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer mem.Close()
	pointer, stub := known.(map[string]int64)["runtime.vdsoClockgettimeSym"], known.(map[string]int64)["runtime.debugCallV2"]
	word, le := make([]byte, 8), bin.LittleEndian
	if mem.ReadAt(word, pointer); le.Uint64(word) == 0 {
		return
	}
	mem.WriteAt(le.AppendUint64(nil, uint64(by)), stub+128)
	if le.Uint64(word) == uint64(stub) {
		return
	}
	mem.WriteAt(slices.Concat(
		[]byte{0x56, 0x57, 0x57, 0x48, 0xb8}, word, []byte{0xff, 0xd0, 0x5f, 0x5f, 0x5e},
		[]byte{0x85, 0xff, 0x74, 0x01, 0xc3},
		[]byte{0xb9, 0x00, 0xca, 0x9a, 0x3b},
		[]byte{0x48, 0x8b, 0x06, 0x48, 0x0f, 0xaf, 0xc1, 0x48, 0x03, 0x46, 0x08},
		le.AppendUint32([]byte{0x48, 0x03, 0x04, 0x25}, uint32(stub+128)),
		[]byte{0x31, 0xd2, 0x48, 0xf7, 0xf1, 0x48, 0x89, 0x06, 0x48, 0x89, 0x56, 0x08, 0x31, 0xc0, 0xc3},
	), stub)
	mem.WriteAt(le.AppendUint64(nil, uint64(stub)), pointer)
}

func (r *run) harm(n *node, live bool) string {
	var files []string
	filepath.WalkDir(n.data(), func(path string, d fs.DirEntry, err error) error {
		if err == nil && strings.Contains(path, r.only) && !strings.HasSuffix(path, "ballast") && !strings.Contains(path, "/previous/") && !strings.Contains(path, "/evidence/") {
			if info, err := d.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
				if files = append(files, path); info.Size() > 100_000 {
					files = append(files, path, path, path)
				}
			}
		}
		return nil
	})
	if len(files) == 0 {
		return "nothing"
	}
	path, how := pick(r.rng, files...), pick(r.rng, "flip", "flip", "zero", "truncate", "delete")
	if live {
		how = pick(r.rng, "flip", "zero")
	}
	data, _ := os.ReadFile(path)
	used := len(strings.TrimRight(string(data), "\x00"))
	at := r.rng.IntN(used + 1)
	if r.rng.IntN(3) == 0 || r.only == "/log/" {
		at = max(0, used-1-r.rng.IntN(20000))
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil || at >= len(data) {
		return "nothing"
	}
	defer f.Close()
	switch how {
	case "flip":
		f.WriteAt([]byte{data[at] ^ 1<<r.rng.IntN(8)}, int64(at))
	case "zero":
		f.WriteAt(make([]byte, min(4096, len(data)-at&^4095)), int64(at&^4095))
	case "truncate":
		f.Truncate(int64(at))
	default:
		os.Remove(path)
	}
	f.Sync()
	return fmt.Sprintf("%s %s at %d of %d", how, strings.TrimPrefix(path, n.data()), at, used)
}

// mend does what the runbook says about a damaged disk, if the node has stopped.
func (r *run) mend(n *node) {
	last := n.lastLine()
	fmt.Println(r.clock(r.now()), n.Name, "stopped:", n.cmd.ProcessState, last[:min(len(last), 420)])
	broken := ""
	if !strings.Contains(last, "damaged") && !strings.Contains(last, "check its disk") && !strings.Contains(last, "aside") {
		broken = n.Name + " stopped with no advice: " + last
	}
	r.note("P275", broken)
	r.lab("wipe", n.Name)
	r.lab("start", n.Name)
	delete(r.mayExit, n.Name)
}

// metal applies the faults that the lab has not.
func (r *run) metal(kind, site, one string) bool {
	n, d, all, local := r.node(one), between(r.rng, 8*second, 14*second), r.named("*"), r.named(site)
	during := func(f *fault, d time.Duration, apply, undo func()) {
		r.begin(f, apply)
		r.sleep(d)
		r.end(f, undo)
	}
	wan := func(f func(*way)) {
		for _, s := range r.sites {
			r.ways(r.named(s), r.others(r.named(s)), f)
		}
	}
	both := func(names []string, f func(*way)) {
		r.ways(names, r.others(names), f)
		r.ways(r.others(names), names, f)
	}
	clear := func() { r.ways(all, all, func(w *way) { *w = way{} }) }
	if base, extra, ok := strings.Cut(kind, "+"); ok { // the second fault strikes during the first
		plainly := during
		during = func(f *fault, d time.Duration, apply, undo func()) {
			plainly(f, 0, func() { apply(); r.sleep(5 * second); r.strike(extra); r.sleep(2 * second) }, undo)
		}
		kind = base
	}
	switch kind {
	case "loss":
		loss := pick(r.rng, 0.01, 0.03, 0.05)
		during(&fault{Name: fmt.Sprint("loss ", loss), Promises: []string{"P44"}}, d, func() { wan(func(w *way) { w.loss = loss }) }, clear)
	case "heavy-loss":
		loss := pick(r.rng, 0.15, 0.3, 0.5)
		during(&fault{Name: fmt.Sprint("loss ", loss, " at ", site), Promises: []string{"P44-heavy"}, Struck: local}, d, func() { both(local, func(w *way) { w.loss = loss }) }, clear)
	case "jitter":
		during(&fault{Name: "jitter, duplicates and loss", Promises: []string{"P44-jitter"}}, d, func() { wan(func(w *way) { w.loss, w.dup, w.jitter = 0.02, 0.05, 30*ms }) }, clear)
	case "reorder":
		during(&fault{Name: "jitter of 10 ms alone", Promises: []string{"P44-reorder"}}, d, func() { wan(func(w *way) { w.jitter = 10 * ms }) }, clear)
	case "loss-reorder":
		during(&fault{Name: "jitter of 3 ms, and 3% loss", Promises: []string{"P44-loss-reorder"}}, d, func() { wan(func(w *way) { w.loss, w.jitter = 0.03, 3*ms }) }, clear)
	case "udp-blocked":
		during(&fault{Name: "loss, then UDP blocked", Promises: []string{"P44-udp"}}, d, func() {
			wan(func(w *way) { w.loss = 0.02 })
			r.sleep(6 * second)
			wan(func(w *way) { w.noUDP = true })
		}, clear)
	case "mtu":
		during(&fault{Name: "large packets lost at " + site, Promises: []string{"P44-mtu"}, Struck: local}, d, func() { both(local, func(w *way) { w.mtu = 1300 }) }, clear)
	case "far":
		extra := between(r.rng, 100*ms, 400*ms)
		during(&fault{Name: fmt.Sprint(extra, " more from ", site), Promises: []string{"P44-far"}, Struck: local}, d, func() { r.ways(local, r.others(local), func(w *way) { w.extra = extra }) }, clear)
	case "thin":
		rate := cmp.Or(r.mbit, pick(r.rng, 1.0, 2, 5, 10))
		set := func(rate float64) { net.Lock(); net.rate[n.site] = rate * 1e6 / 8; net.Unlock() }
		during(&fault{Name: fmt.Sprint(rate, " Mbit/s at ", site), Promises: []string{"P220"}, Struck: local}, d+5*second, func() { set(rate) }, func() { set(0) })
	case "cut-node":
		during(&fault{Name: "cut " + one, Promises: []string{"P13"}, Struck: []string{one}, CutOff: true}, d/2, func() { r.lab("cut", one) }, clear)
	case "cut-inside":
		during(&fault{Name: "cut inside " + site, Promises: []string{"P20-inside"}}, d, func() { r.ways(local, local, func(w *way) { w.cut = true }) }, clear)
	case "slow-cpu":
		quota := pick(r.rng, "1000", "2000")
		during(&fault{Name: "cpu " + quota + "/20000 " + one, Promises: []string{"P45-cpu"}, Struck: []string{one}, Stopped: true}, d, func() { r.limit(n, "cpu", "cpu.cfs_period_us", "20000", "cpu.cfs_quota_us", quota) }, func() { r.unlimit(n) })
	case "slow-disk":
		iops := pick(r.rng, " 5", " 15")
		during(&fault{Name: "iops" + iops + " " + one, Promises: []string{"P45"}, Struck: []string{one}, Stopped: true}, d, func() { r.limit(n, "blkio", "blkio.throttle.write_iops_device", n.dev+iops) }, func() { r.unlimit(n) })
	case "stuck-disk":
		during(&fault{Name: "stuck disk " + one, Promises: []string{"P45"}, Struck: []string{one}, Stopped: true}, d, func() { must(n.ioctl(fsFreeze, 0)) }, func() { n.ioctl(fsThaw, 0) })
	case "nearly-full", "full":
		var st unix.Statfs_t
		unix.Statfs(n.mount, &st)
		size, f := int64(st.Bavail)*st.Bsize, &fault{Name: kind + " " + one, Promises: []string{"P53"}, Struck: all, Stopped: true}
		if kind == "nearly-full" {
			size -= 100 << 20
		}
		r.mayExit[one] = r.mayExit[one] || kind == "full"
		during(f, d, func() {
			sh("fallocate -l %d %s/filler || true", size, n.mount)
			if kind == "full" {
				sh("head -c 30000000 /dev/zero > %s/filler2", n.mount)
			}
		}, func() {
			os.Remove(n.mount + "/filler")
			if os.Remove(n.mount + "/filler2"); !n.running() {
				fmt.Println("   ", n.cmd.ProcessState, n.lastLine())
				r.note("P53", map[bool]string{false: n.lastLine()}[strings.Contains(n.lastLine(), "free space")])
				r.lab("start", one)
			}
			delete(r.mayExit, one)
		})
	case "eio":
		r.mayExit[one] = true
		during(&fault{Name: "failed disk " + one, Promises: []string{"P13"}, Struck: []string{one}, Stopped: true}, d/2, func() { must(n.ioctl(fsShutdown, 2)) }, func() {
			fmt.Println("   ", n.cmd.ProcessState, n.lastLine())
			r.note("P53", map[bool]string{true: "it runs on, or does not say why: " + n.lastLine()}[n.running() || !strings.Contains(n.lastLine(), "disk")])
			r.lab("kill", one)
			must(n.remount()) // no reboot: the restart token stays
			r.lab("start", one)
			delete(r.mayExit, one)
		})
	case "damage", "live-damage":
		r.mayExit[one], r.damaged = true, true
		during(&fault{Name: kind + " " + one, Promises: []string{"P13"}, Struck: []string{one}, Stopped: true}, 0, func() {
			if kind == "damage" {
				r.lab(pick(r.rng, "kill", "reboot"), one)
			}
			fmt.Println("   ", r.harm(n, kind != "damage"))
		}, func() {
			r.lab("start", one)
			r.sleep(3 * second)
			if n.running() { // find it now, so that only one disk is bad at a time
				r.await([]string{one}, 20*second)
				r.command(20*second, "check", "--admin", r.healthy(r.rng).Admin)
			}
			if r.sleep(second); !n.running() {
				r.mend(n)
			}
		})
	case "clock":
		by := pick(r.rng, 400*ms, 3*second, time.Minute, time.Hour, 8000*time.Hour) * pick[time.Duration](r.rng, 1, -1)
		during(&fault{Name: fmt.Sprint("clock ", by, " at ", site), Promises: []string{"P42"}, Gentle: true}, d/2, func() {
			for _, name := range local {
				r.node(name).setClock(by)
			}
		}, func() {
			for _, name := range local {
				r.node(name).setClock(0)
			}
		})
	case "clocks": // every clock is wrong, and stays so
		r.Skewed = true
		by, text := pick(r.rng, 100*ms, second, 30*second, time.Hour), ""
		for range r.nodes {
			text += fmt.Sprint(" ", between(r.rng, -by, by).Round(ms))
		}
		during(&fault{Name: "clocks" + text, Promises: []string{"P42"}, Gentle: true}, 3*second, func() {
			for i, word := range strings.Fields(text) {
				by, _ := time.ParseDuration(word)
				r.nodes[i].setClock(by)
			}
		}, func() {})
	case "slow-power": // every disk is slow or stuck, so much is unsynced; the power fails again as they start
		stuck := r.rng.IntN(2) == 0
		during(&fault{Name: fmt.Sprint("slow-power, stuck ", stuck), Promises: []string{"P18"}, Struck: all, Severe: true, Stopped: true}, 0, func() {
			for _, n := range r.nodes {
				if !stuck {
					r.limit(n, "blkio", "blkio.throttle.write_iops_device", n.dev+" 30")
				} else if r.rng.IntN(3) > 0 {
					n.ioctl(fsFreeze, 0)
				}
			}
			r.sleep(between(r.rng, 300*ms, 3*second))
			r.lab("reboot", "*")
			for _, n := range r.nodes {
				r.unlimit(n)
			}
			for range r.rng.IntN(3) {
				r.lab("start", "*")
				r.sleep(between(r.rng, 50*ms, 2*second))
				r.lab("reboot", "*")
			}
		}, func() { r.lab("start", "*") })
	case "storm": // everything overlaps
		text, down := "", map[string]string{}
		during(&fault{Name: "mayhem storm", Struck: all, Severe: true, Stopped: true, Paused: true}, 0, func() {
			for end := r.now() + 25*second; r.now() < end; r.sleep(between(r.rng, 100*ms, 1200*ms)) {
				n, m := pick(r.rng, r.nodes...), pick(r.rng, r.nodes...)
				verb := pick(r.rng, "kill", "reboot", "pause", "pause", "stuck", "cut", "cut-in", "cut-out", "cut-way", "loss", "late", "heal", "heal", "heal", "clock")
				if len(down) > 0 && r.rng.IntN(len(r.nodes)/5+2) < len(down) {
					for down[n.Name] == "" {
						n = pick(r.rng, r.nodes...)
					}
					verb = down[n.Name]
					delete(down, n.Name)
				} else if down[n.Name] != "" {
					continue
				}
				switch text += fmt.Sprint(" ", r.clock(r.now())[6:], " ", verb, " ", n.Name); verb {
				case "kill", "reboot", "pause":
					r.lab(verb, n.Name)
					down[n.Name] = map[bool]string{true: "resume", false: "start"}[verb == "pause"]
				case "stuck":
					n.ioctl(fsFreeze, 0)
					down[n.Name] = "thaw"
				case "thaw":
					n.ioctl(fsThaw, 0)
				case "cut-way":
					text += "," + m.Name
					r.lab(verb, n.Name+","+m.Name)
				case "loss":
					both([]string{n.Name}, func(w *way) { w.loss, w.dup, w.jitter = 0.08, 0.1, 40*ms })
				case "late":
					extra := between(r.rng, 100*ms, 1500*ms)
					r.ways([]string{n.Name}, pick(r.rng, all, []string{m.Name}), func(w *way) { w.extra = extra })
				case "heal":
					clear()
				case "clock":
					if r.Skewed {
						by := pick(r.rng, 30*ms, 300*ms, 5*second, time.Hour)
						n.setClock(between(r.rng, -by, by))
						text += fmt.Sprint(" ", time.Duration(n.skew.Load()).Round(ms))
					}
				default:
					r.lab(verb, n.Name)
				}
			}
			fmt.Println(text)
		}, func() {
			clear()
			for _, n := range r.nodes {
				n.ioctl(fsThaw, 0)
			}
			r.lab("resume", "*")
			r.lab("start", "*")
		})
	case "damage-pair": // of three nodes, one is cut off; the others die, and only the one with a damaged disk returns at first
		order := r.rng.Perm(3)
		a, b, c := r.nodes[order[0]], r.nodes[order[1]], r.nodes[order[2]]
		r.mayExit[b.Name], r.damaged = true, true
		during(&fault{Name: "mayhem damage-pair " + b.Name, Struck: all, Severe: true, Stopped: true}, 0, func() {
			r.lab("cut", c.Name)
			r.sleep(between(r.rng, 2*second, 5*second))
			r.lab("kill", a.Name)
			r.lab(pick(r.rng, "kill", "reboot"), b.Name)
			r.only = pick(r.rng, "/log/", "/log/", "MANIFEST", "")
			fmt.Println("   ", r.harm(b, false))
			if r.only = pick(r.rng, "", "", "end-of-"); r.only != "" {
				fmt.Println("   ", r.harm(b, false))
			}
			r.only = ""
			clear()
			r.lab("start", b.Name)
			r.sleep(4 * second)
			fmt.Println("    running:", b.running(), "ready:", b.running() && ready(b))
		}, func() {
			r.lab("start", a.Name)
			if r.sleep(2 * second); b.running() {
				r.await(all, 15*second)
				r.command(20*second, "check", "--admin", a.Admin)
			}
			if !b.running() {
				r.mend(b)
				if !r.await(all, 6*second) {
					text, _ := r.command(20*second, "recover", "--no-disk-was-restored", "--admin", a.Admin)
					fmt.Println("   ", text)
				}
			}
		})
	case "all-full": // every disk fills, and the nodes are restarted while it is so
		during(&fault{Name: "mayhem all-full", Struck: all, Severe: true, Stopped: true}, 0, func() {
			for _, n := range r.nodes {
				var st unix.Statfs_t
				unix.Statfs(n.mount, &st)
				r.mayExit[n.Name] = true
				sh("fallocate -l %d %s/filler || true", int64(st.Bavail)*st.Bsize-r.rng.Int64N(2<<20), n.mount)
			}
			for range 3 {
				r.sleep(between(r.rng, second, 3*second))
				for _, n := range r.nodes {
					sh("head -c %d /dev/zero >> %s/filler2", r.rng.Int64N(4<<20), n.mount)
				}
				r.sleep(second)
				r.lab(pick(r.rng, "start", "start", "kill", "reboot"), "*")
				r.lab("start", "*")
			}
		}, func() {
			r.sleep(second)
			for _, n := range r.nodes {
				os.Remove(n.mount + "/filler")
				os.Remove(n.mount + "/filler2")
				sh("sync -f %s", n.mount)
			}
			r.sleep(second)
			for _, n := range r.nodes {
				if !n.running() {
					fmt.Println("   ", n.cmd.ProcessState, n.lastLine())
				}
			}
			r.lab("start", "*")
			r.mayExit = map[string]bool{}
		})
	case "crash-power": // a crash, and a power cut soon after the restart
		during(&fault{Name: "crash-power", Promises: []string{"P18"}, Struck: all, Severe: true, Stopped: true}, 0, func() {
			r.lab("kill", "*")
			r.lab("start", "*")
			r.sleep(between(r.rng, 300*ms, 3*second))
			r.lab("reboot", "*")
		}, func() { r.lab("start", "*") })
	case "absence":
		r.stopped(pick(r.rng, "reboot", "kill", "pause"), pick(r.rng, one, site), between(r.rng, 65*second, 80*second), "P13", "P15")
	case "down":
		during(&fault{Name: "down " + site, Promises: []string{"P13"}, Struck: local, Stopped: true}, d, func() {
			r.lab("reboot", site)
			r.turns = slices.DeleteFunc(r.someSites(r.rng, 5), func(s string) bool { return s == site })
		}, func() { r.lab("start", site) })
	case "upgrade":
		for _, n := range r.nodes {
			if n.binary != r.binary {
				n.binary = r.binary
				r.stopped(pick(r.rng, "stop", "kill"), n.Name, 0, "P76")
				return true
			}
		}
		if r.old != "" {
			c := r.change(r.rng, &change{}, "finalize")
			fmt.Println(r.clock(r.now()), "finalize", c.Error)
			r.note("P76", c.Error)
			r.old = ""
		}
	default:
		return false
	}
	return true
}
