package main

import (
	"debug/elf"
	bin "encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
)

func init() {
	register("clock-one", "P42 P25", "one node's wall clock jumps, by up to a year either way, while nodes fail; needs amd64", func(t *T) { clocks(t, true) })
	register("clock-all", "P42 P24", "every node's wall clock jumps, each by its own amount, while nodes fail; needs amd64", func(t *T) { clocks(t, false) })
	register("power", "P43", "all or some of three machines lose power, and what ext4 had not synced; needs loop devices", func(t *T) { power(t, "a", "b", "c") })
	register("power-single", "P43", "the same, for a store of one node", func(t *T) { power(t, "a") })
	register("invariant", "P55", "a node is made to break an invariant on several kinds of goroutine; needs amd64", brokenInvariant)
}

var symbols = sync.OnceValue(func() map[string]int64 {
	all := map[string]int64{}
	if f, err := elf.Open(binary); err == nil && f.Machine == elf.EM_X86_64 {
		list, _ := f.Symbols()
		for _, s := range list {
			all[s.Name] = int64(s.Value)
		}
	}
	return all
})

func (t *T) symbol(suffix string) int64 {
	for name, at := range symbols() {
		if name == suffix || strings.HasSuffix(name, "/"+suffix) {
			return at
		}
	}
	t.stop("not tested: the binary has no %s", suffix)
	return 0
}

// setClock makes the node's wall clock wrong by so much until it exits. Go's runtime reads clocks through a pointer,
// which is turned to a few instructions that take the place of a function that only debuggers call.
func (n *Node) setClock(by time.Duration) {
	t := n.c.t
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.cmd.Process.Pid), os.O_RDWR, 0)
	if err != nil {
		return // callers ask the node whether it worked
	}
	defer mem.Close()
	pointer, stub := t.symbol("runtime.vdsoClockgettimeSym"), t.symbol("runtime.debugCallV2")
	word, le := make([]byte, 8), bin.LittleEndian
	if mem.ReadAt(word, pointer); le.Uint64(word) == 0 {
		return
	}
	write := func(b []byte, at int64) { mem.WriteAt(b, at) }
	write(le.AppendUint64(nil, uint64(by)), stub+128)
	if le.Uint64(word) == uint64(stub) {
		return
	}
	write(slices.Concat(
		[]byte{0x56, 0x57, 0x57, 0x48, 0xb8}, word, []byte{0xff, 0xd0, 0x5f, 0x5f, 0x5e}, // call the real one, keeping rdi and rsi
		[]byte{0x85, 0xff, 0x74, 0x01, 0xc3},                                                             // return, unless CLOCK_REALTIME
		[]byte{0xb9, 0x00, 0xca, 0x9a, 0x3b},                                                             // rcx = 1e9
		[]byte{0x48, 0x8b, 0x06, 0x48, 0x0f, 0xaf, 0xc1, 0x48, 0x03, 0x46, 0x08},                         // rax = seconds*rcx + nanoseconds
		le.AppendUint32([]byte{0x48, 0x03, 0x04, 0x25}, uint32(stub+128)),                                // rax += the error
		[]byte{0x31, 0xd2, 0x48, 0xf7, 0xf1, 0x48, 0x89, 0x06, 0x48, 0x89, 0x56, 0x08, 0x31, 0xc0, 0xc3}, // divide, and store both
	), stub)
	write(le.AppendUint64(nil, uint64(stub)), pointer)
}

// clock is how wrong the node's wall clock is, to the second, by its own word.
func (n *Node) clock() time.Duration {
	r, err := web.Get("http://" + n.admin() + "/healthz")
	n.c.t.must(err)
	r.Body.Close()
	at, err := time.Parse(time.RFC1123, r.Header.Get("Date"))
	n.c.t.must(err)
	return time.Until(at)
}

func clocks(t *T, one bool) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	c.skewed = !one
	l := c.load()
	l.reshape()
	for _, n := range c.nodes {
		l.at(n, 50*time.Millisecond, calm)
	}
	l.clients(3, 10*time.Millisecond, func(n *Node) { // a read that follows a write at once, at another node
		k := receipt(pick(prefixes))
		n.kv.Put(within(10), &pb.PutRequest{Key: []byte(k)})
		pick(c.nodes).kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opRange(&pb.RangeRequest{Key: []byte(k)}), opRange(&pb.RangeRequest{Key: []byte(keyIn(pick(prefixes), 0))})}})
	})
	const day = 24 * time.Hour
	errors := []time.Duration{300 * time.Millisecond, -300 * time.Millisecond, 3 * time.Second, -3 * time.Second, time.Minute, -time.Hour, time.Hour, -400 * day, 365 * day}
	for i, by := range errors {
		sleep(2)
		wrong := map[*Node]time.Duration{c.nodes[i%3]: by}
		if !one {
			wrong[c.nodes[(i+1)%3]], wrong[c.nodes[(i+2)%3]] = pick([]time.Duration{by, by / 2}), pick([]time.Duration{by, -by})
		}
		began := time.Now()
		for n, by := range wrong {
			n.setClock(by)
			if got := n.clock(); (got - by).Abs() > 2*time.Second {
				t.stop("%s's clock is wrong by %v, and not %v", n.name, got, by)
			}
		}
		sleep(6)
		count, failed, slowest := c.history.window(began, time.Now(), calmAt(c.nodes...))
		t.logf("a jump of %v: %d requests, %d failed, slowest %v", by, count, len(failed), slowest)
		t.expect(len(failed) == 0 && count > 0, "P42", "after a jump of %v, requests failed: %v", by, failed)
		n := c.nodes[(i+i/3)%3]
		if i%2 == 0 {
			n.kill()
			sleep(2)
			n.start()
			for end := time.Now().Add(time.Second); time.Now().Before(end); sleep(0.0002) { // a setting does not last as it starts
				n.setClock(wrong[n])
			}
			c.ready(n)
			if got := n.clock(); (got - wrong[n]).Abs() > 2*time.Second {
				t.stop("%s has started with a clock that is wrong by %v, and not %v", n.name, got, wrong[n])
			}
		} else {
			c.fault(n, 1+i/2%2, 3)
		}
		for _, n := range c.nodes {
			n.mustServe("P42", "after a fault", 20*time.Second)
		}
		for n := range wrong {
			n.setClock(0)
		}
	}
	sleep(3)
	l.stop()
	c.fresh(c.verify())
}

// fresh holds every read of the present to the writes to its own keys that had been acknowledged, whatever its header.
func (c *Cluster) fresh(m *Model) {
	calls, acked := c.history.snapshot(), map[int64]time.Time{}
	for _, w := range calls {
		if w.wrote() {
			acked[w.rev] = w.end
		}
	}
	for _, r := range calls {
		if r.err != nil || !r.resp.Succeeded {
			continue
		}
		for _, op := range r.req.Success {
			g := op.GetRequestRange()
			if g == nil && op.GetRequestPut() != nil {
				g = &pb.RangeRequest{Key: op.GetRequestPut().Key}
			}
			if g == nil || g.Revision > 0 {
				continue
			}
			for i, _ := slices.BinarySearch(m.keys, string(g.Key)); i < len(m.keys) && (m.keys[i] == string(g.Key) || m.keys[i] < string(g.RangeEnd)); i++ {
				for _, v := range slices.Backward(m.versions[m.keys[i]]) {
					if v.ModRevision <= r.rev {
						break
					}
					if at, ok := acked[v.ModRevision]; ok && at.Before(r.began) {
						c.t.broke("P24", "it misses the write to %q at %d: %v", m.keys[i], v.ModRevision, r)
					}
				}
			}
		}
	}
}

// A Disk is ext4 on a loop device of its own.
type Disk struct {
	t          *T
	image, dir string
}

func (d Disk) mount() {
	if out, err := exec.Command("mount", "-o", "loop,commit=600,noauto_da_alloc", d.image, d.dir).CombinedOutput(); err != nil {
		d.t.stop("not tested: %v: %s", err, out)
	}
}

// cut shuts the file system down with no flush, not even of its journal, and mounts what had reached the device.
func (d Disk) cut() {
	canary := filepath.Join(d.dir, receipt("")+"unsynced")
	d.t.must(os.WriteFile(canary, []byte("data"), 0o600))
	f, err := os.Open(d.dir)
	d.t.must(err)
	var st unix.Stat_t
	d.t.must(unix.Fstat(int(f.Fd()), &st))
	if unix.Major(st.Dev) != 7 { // never any other file system
		d.t.stop("%s is not on a loop device", d.dir)
	}
	const shutdown, noLogFlush = 0x8004587d, 2
	d.t.must(unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush))
	f.Close()
	if !eventually(10*time.Second, func() bool { return syscall.Unmount(d.dir, 0) == nil }) {
		d.t.stop("cannot unmount %s", d.dir)
	}
	d.mount()
	if data, _ := os.ReadFile(canary); len(data) > 0 {
		d.t.stop("the cut did not lose what was unsynced")
	}
}

func power(t *T, sites ...string) {
	if os.Getenv("PRIVATE_MOUNTS") == "" {
		t.stop("not tested: no mount namespace")
	}
	c, disks := t.empty(), map[*Node]Disk{}
	for _, site := range sites {
		n, d := c.define(site), Disk{t, filepath.Join(c.dir, site+".image.data"), filepath.Join(c.dir, site)}
		t.must(os.Mkdir(d.dir, 0o700))
		t.must(exec.Command("mkfs.ext4", "-q", d.image, "3G").Run())
		d.mount()
		t.cleanups = append(t.cleanups, func() { c.close(); syscall.Unmount(d.dir, syscall.MNT_DETACH) })
		n.reboots = true
		n.data, n.alone, disks[n] = filepath.Join(d.dir, "data"), len(sites) == 1, d
	}
	if len(sites) == 1 {
		c.ready(c.nodes[0].start())
	} else {
		c.found(strings.Join(sites, ","))
		c.spread()
	}
	l := c.load()
	l.reshape()
	l.clients(1, 100*time.Millisecond, func(n *Node) { // so that the store makes and drops files
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut("z/bulk", bulk[:min(len(bulk), 200<<10)]), opPut(receipt("z/"), nil)}})
	})
	for i := range 20 {
		sleep(pick([]float64{0.1, 0.7, 2.3, 4.1}))
		struck := c.nodes
		if len(sites) > 1 && i%4 == 3 {
			struck = []*Node{c.nodes[i%3], c.nodes[(i+1)%3]}[:1+i/4%2]
		}
		for range 1 + i%3/2 { // and sometimes again as they start
			killAll(struck...)
			for _, n := range struck {
				disks[n].cut()
			}
			for _, n := range struck {
				n.start()
			}
			sleep(pick([]float64{0.05, 0.15, 0.4}))
		}
		c.ready(c.nodes...)
		if !c.nodes[0].mustServe("P43", fmt.Sprintf("cut %d, of %d", i+1, len(struck)), 30*time.Second) {
			break
		}
	}
	l.stop()
	c.verify()
}

func brokenInvariant(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	fail := t.symbol("invariant.fail") // which spills two words, so each function below must take as many
	for i, name := range []string{"datadir.file.SyncData", "pebble/v2.(*DB).applyInternal", "rpc.(*reader).apply", "net/http.(*ServeMux).ServeHTTP", "etcdapi.(*kvService).Txn"} {
		sleep(3)
		n, at := c.nodes[i%3], t.symbol(name)
		n.mayExit.Store(true)
		n.pause()
		sleep(0.05)
		mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.cmd.Process.Pid), os.O_RDWR, 0)
		t.must(err)
		// That function now calls fail("") instead.
		_, err = mem.WriteAt(bin.LittleEndian.AppendUint32([]byte{0x31, 0xc0, 0x31, 0xdb, 0x31, 0xc9, 0x31, 0xff, 0x31, 0xf6, 0xe9}, uint32(fail-at-15)), at)
		t.must(err)
		mem.Close()
		n.resume()
		began := time.Now()
		if t.expect(eventually(10*time.Second, func() bool { n.get("/healthz"); return !n.running() }), "P55", "in %s: the node runs on: %s", name, n.lastLine()) {
			t.logf("in %s: %v after %.1f s", name, n.cmd.ProcessState, time.Since(began).Seconds())
			t.expect(n.cmd.ProcessState.ExitCode() == 70 && strings.Contains(n.log(), "stopped: broken invariant"), "P55", "in %s: %v: %s", name, n.cmd.ProcessState, n.lastLine())
		}
		n.kill()
		c.nodes[(i+1)%3].mustServe("P13", "without it", 20*time.Second)
		c.ready(n.start())
	}
	l.stop()
	c.verify()
}
