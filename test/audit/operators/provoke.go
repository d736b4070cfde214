package main

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

func init() {
	register("clipped", "P2 P23", "range comparisons and deletes of which a group has exactly one key, under faults", clipped)
	register("clipped-deleted", "P2 P23", "a range comparison that a group has one key of, which has been deleted", clippedDeleted)
	register("old-disk-hearsay", "P1 P10 P11", "an old disk and a voter that is behind hear from a bystander that the third was removed", oldDiskHearsay)
	register("mounted-over", "P10 P11", "a node's volume is mounted while it runs on the directory beneath; needs the right to mount", mountedOver)
	register("old-disk-removed", "P1 P10 P11", "an old disk comes back beside a voter that is behind, after the third was replaced", oldDiskRemoved)
	register("ignore-value", "P52 P35", "a flood of ignore_value puts of large values, on small disks; needs the right to mount", ignoreValue)
	register("ignore-value-burst", "P52 P35", "a thousand ignore_value puts of one large value at once, on small disks; needs the right to mount", ignoreValueBurst)
	register("strangers", "P51 P63", "thousands of connections with no certificate on all three ports, and a stop meanwhile", strangers)
	register("backup-elsewhere", "P58 P59", "backup and restore where an advertised address leads to another store", backupElsewhere)
	register("packet-loss", "P44", "1 to 20% of the packets between nodes are lost, and some reordered; needs a network namespace and TUN", packetLoss)
}

func clipped(t *T) {
	c := t.cluster("a,b,c", 1, "--no-merging")
	c.spread()
	const keys = 12
	key := func(i int) string { return keyIn("g/", i/2) + strings.Repeat("\x00", i%2) } // in pairs, with no key between the two
	// A range can then have one key on either side of a boundary, or on both.
	for _, i := range []int{1, 4, 5, 7, 10} {
		c.nodes[0].do("split", strings.ReplaceAll(key(i), "\x00", `\x00`))
	}
	span := func() (string, string) {
		i := rand.IntN(keys)
		return key(i), key(i+pick([]int{0, 1, 1, 1, 2, 3})) + "\x00"
	}
	var gen func(depth int) *pb.TxnRequest
	gen = func(depth int) *pb.TxnRequest {
		from, to := span()
		compare := &pb.Compare{Key: []byte(from), RangeEnd: []byte(to), Result: pb.Compare_CompareResult(rand.IntN(4)),
			Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: rand.Int64N(2)}}
		if rand.IntN(3) == 0 {
			compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: []byte("v")}
		}
		if rand.IntN(3) == 0 { // holds unless a key is taken to be missing
			compare.Result, compare.Target, compare.TargetUnion = pb.Compare_GREATER, pb.Compare_MOD, &pb.Compare_ModRevision{}
		}
		branch := func() []*pb.RequestOp {
			switch r := rand.IntN(6); {
			case r < 2:
				return []*pb.RequestOp{opPut(key(rand.IntN(keys)), value())}
			case r < 3:
				return []*pb.RequestOp{opDelete(key(rand.IntN(keys)), "")}
			case r < 4:
				return []*pb.RequestOp{opDelete(from, to)}
			case r < 5 && depth == 0:
				return []*pb.RequestOp{opTxn(gen(1))}
			}
			return []*pb.RequestOp{opDelete(span())}
		}
		return &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: branch(), Failure: branch()}
	}
	l := c.idle().clients(4, 10*time.Millisecond, func(n *Node) {
		txn, r := gen(0), opPut(receipt(pick(append(prefixes, "g/a/", "g/"))), nil)
		txn.Success, txn.Failure = append(txn.Success, r), append(txn.Failure, r)
		if rand.IntN(3) > 0 {
			txn.Failure = nil
		}
		n.kv.Txn(within(10), txn)
	}).clients(2, 10*time.Millisecond, func(n *Node) {
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(key(rand.IntN(keys)), value()), opPut(receipt("g/"), nil)}})
	}).clients(2, 10*time.Millisecond, func(n *Node) {
		from, to := span()
		n.kv.Txn(within(10), &pb.TxnRequest{Compare: gen(0).Compare, Success: []*pb.RequestOp{opRange(&pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(to)})}})
	})
	for i := range 4 {
		sleep(8)
		c.fault(c.nodes[i%3], i, 2)
	}
	sleep(5)
	l.stop()
	c.verify()
}

// volume mounts a small file system at a new directory.
func (c *Cluster) volume(name string, mib int) string {
	if os.Getenv("PRIVATE_MOUNTS") == "" {
		c.t.stop("not tested: no mount namespace")
	}
	dir := filepath.Join(c.dir, name)
	c.t.must(os.Mkdir(dir, 0o700))
	c.t.must(syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm", mib)))
	c.t.cleanups = append(c.t.cleanups, func() { c.close(); syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

func hashes(dir string) map[string][32]byte {
	sums := map[string][32]byte{}
	for _, f := range filesOf(dir) {
		data, _ := os.ReadFile(filepath.Join(dir, f))
		sums[f] = sha256.Sum256(data)
	}
	return sums
}

func mountedOver(t *T) {
	c := t.empty()
	n, via := c.define("a"), c.define("b")
	c.define("c")
	disk, point := c.volume("disk", 1000), filepath.Join(c.dir, "point")
	t.must(os.Mkdir(point, 0o700))
	mount := func() { t.must(syscall.Mount(disk, point, "", syscall.MS_BIND, "")) }
	t.cleanups = append(t.cleanups, func() { syscall.Unmount(point, syscall.MNT_DETACH) })
	mount()
	n.data = filepath.Join(point, "data")
	c.found("a,b,c")
	c.spread()
	l := c.load()
	for _, when := range []string{"while it starts", "while its peers are out of reach", "while it waits", "once it has rejoined"} {
		sleep(3)
		n.kill()
		t.must(syscall.Unmount(point, 0))
		os.RemoveAll(n.data)
		before := hashes(disk)
		if strings.Contains(when, "reach") {
			c.cut("a")
		}
		n.start().mayExit.Store(true)
		for end := time.Now().Add(10 * time.Second); len(filesOf(n.data)) == 0 && !exists(filepath.Join(n.data, "LOCK")) && time.Now().Before(end); {
			sleep(0.001)
		}
		if when != "while it starts" {
			sleep(3)
		}
		if when == "once it has rejoined" {
			via.show("replace", n.name)
			c.ready(n)
			t.expect(eventually(time.Minute, func() bool { return len(via.members()) == 3 && via.try("check").rc == 0 }), "P10", "it is not refilled")
		}
		mount()
		c.cut()
		for i := range 20 { // enough to start new files
			via.put(fmt.Sprint("z/", i), bulk)
		}
		eventually(8*time.Second, func() bool { return !n.running() })
		t.logf("mounted %s: running %v: %.400s", when, n.running(), n.lastLine())
		n.kill()
		t.expect(maps.Equal(before, hashes(disk)), "P11", "a volume that was mounted %s has been changed", when)
		n.start()
		if when == "once it has rejoined" { // the member's disk is now the one beneath, and hiding it takes the operator's word
			sleep(3)
			via.show("replace", n.name)
		}
		c.ready(n)
		n.mustServe("P10", "restarted on the volume", time.Minute)
	}
	l.stop()
	c.verify()
}

func oldDiskRemoved(t *T) {
	for _, how := range []string{"drained unknown to b", "removed when dead", "wiped"} {
		c := t.cluster("a,b,c", 1)
		a, b, third := c.nodes[0], c.nodes[1], c.nodes[2]
		c.spread()
		next := third
		if how != "wiped" {
			next = c.define("c").start()
			c.ready(next)
		}
		l := c.load()
		sleep(3)
		old := filepath.Join(c.dir, "old.data")
		a.pause()
		t.copyDir(a.data, old)
		if how[0] == 'd' {
			c.cut("b")
		}
		a.resume()
		third.mayExit.Store(true)
		switch how[0] {
		case 'd':
			eventually(10*time.Second, func() bool { return a.try("drain", third.name).rc == 0 })
			a.emptied(third.name, 20*time.Second)
		case 'r':
			third.kill()
		case 'w':
			third.wipe()
			c.ready(third.start())
		}
		removed := true
		if next != third {
			var o Output
			removed = eventually(20*time.Second, func() bool { o = a.try("remove", third.name); return o.rc == 0 })
			t.logf("%s: remove: %v", how, o)
		}
		eventually(30*time.Second, func() bool { return len(a.members()) == 3 })
		c.cut("b")
		a.mustServe("P13", how+", without b", 30*time.Second)
		sleep(3) // these writes are on a and in c alone
		killAll(a, third, next)
		t.copyDir(old, a.data)
		c.cut()
		a.start().used.Store(true)
		sleep(10)
		t.logf("%s: with the old disk and b alone, b serves: %v; a says: %.300s", how, b.serves(), a.lastLine())
		next.start()
		if !removed {
			third.start()
		}
		if !b.mustServe("P10", how+", with every disk back", 45*time.Second) {
			b.show("recover", "--yes")
		}
		c.ready(a, b, next)
		sleep(2)
		l.stop()
		c.verify()
		c.discard()
	}
}

func ignoreValue(t *T) {
	c := t.empty()
	for _, site := range []string{"a", "b", "c"} {
		c.define(site).data = filepath.Join(c.volume(site, 400), "data")
	}
	c.found("a,b,c")
	c.spread()
	a := c.nodes[0]
	var keys []string
	for i := range 120 {
		keys = append(keys, fmt.Sprintf("%s/%03d", []string{"a", "z", "z", "z"}[i%4], i))
		_, err := a.raw.Put(within(20), &pb.PutRequest{Key: []byte(keys[i]), Value: noise(1 << 20)})
		t.must(err)
	}
	l := c.load()
	var done, refused atomic.Int64
	flood := c.idle().clients(200, 50*time.Millisecond, func(n *Node) {
		txn := &pb.TxnRequest{}
		for _, i := range rand.Perm(len(keys))[:pick([]int{1, 4, 40, 120})] {
			op := opPut(keys[i], nil)
			op.GetRequestPut().IgnoreValue = true
			txn.Success = append(txn.Success, op)
		}
		if _, err := n.raw.Txn(within(10), txn); err == nil {
			done.Add(int64(len(txn.Success)))
		} else if says(err, "space exceeded") {
			refused.Add(1)
		}
	})
	sleep(15)
	c.fault(c.nodes[1], 0, 3)
	sleep(10)
	flood.stop()
	t.logf("%d MiB copied, %d requests refused for space; %d MiB on a's disk", done.Load(), refused.Load(), size(a.data)>>20)
	killAll(c.nodes...)
	for _, n := range c.nodes {
		n.start()
	}
	c.ready(c.nodes...)
	for _, p := range []string{"a", "z"} {
		var err error
		t.expect(eventually(30*time.Second, func() bool {
			var r *pb.DeleteRangeResponse
			if r, err = a.raw.DeleteRange(within(20), &pb.DeleteRangeRequest{Key: []byte(p + "/"), RangeEnd: []byte(p + "0")}); err == nil {
				_, err = a.kv.Compact(within(20), &pb.CompactionRequest{Revision: r.Header.Revision})
			}
			return err == nil
		}), "P52", "a delete and Compact while full: %v", err)
	}
	a.mustServe("P52", "after a delete and Compact", 2*time.Minute)
	l.stop()
	c.verify()
}

func ignoreValueBurst(t *T) {
	c := t.empty()
	for _, site := range []string{"a", "b", "c"} {
		c.define(site).data = filepath.Join(c.volume(site, 256), "data")
	}
	c.found("a,b,c")
	c.spread()
	a := c.nodes[0]
	_, err := a.raw.Put(within(20), &pb.PutRequest{Key: []byte("z"), Value: noise(1400 << 10)})
	t.must(err)
	l := c.load()
	sleep(2)
	var done atomic.Int64
	var wg sync.WaitGroup
	for range 1000 {
		wg.Go(func() {
			if _, err := a.raw.Put(within(20), &pb.PutRequest{Key: []byte("z"), IgnoreValue: true}); err == nil {
				done.Add(1)
			}
		})
	}
	wg.Wait()
	sleep(5)
	t.logf("%d copies were acknowledged; %d MiB on a's disk", done.Load(), size(a.data)>>20)
	if slices.ContainsFunc(c.nodes, func(n *Node) bool { return !n.running() }) {
		t.broke("P52", "the puts have stopped a node")
		return
	}
	killAll(c.nodes...)
	for _, n := range c.nodes {
		n.start()
	}
	c.ready(c.nodes...)
	t.expect(eventually(30*time.Second, func() bool {
		var r *pb.DeleteRangeResponse
		if r, err = a.raw.DeleteRange(within(20), &pb.DeleteRangeRequest{Key: []byte("z")}); err == nil {
			_, err = a.kv.Compact(within(20), &pb.CompactionRequest{Revision: r.Header.Revision})
		}
		return err == nil
	}), "P52", "a delete and Compact while full: %v", err)
	a.mustServe("P52", "after a delete and Compact", 2*time.Minute)
	l.stop()
	c.verify()
}

func strangers(t *T) {
	dir := t.path("certs")
	c := t.empty("--certs", dir)
	command("certs", "--dir", dir, "--admin", "admin")
	os.Setenv("SHAPESHIFT_CERTS", dir)
	t.cleanups = append(t.cleanups, func() { os.Unsetenv("SHAPESHIFT_CERTS") })
	ca, _ := os.ReadFile(filepath.Join(dir, "ca.crt"))
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, "admin.crt"), filepath.Join(dir, "admin.key"))
	t.must(err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{cert}}
	config.RootCAs.AppendCertsFromPEM(ca)
	for _, site := range []string{"a", "b", "c"} {
		n := c.define(site)
		c.join = append(c.join, n.peer())
		command("certs", "--dir", dir, "--node", n.name, "--hosts", n.ip)
		n.conn.Close()
		n.conn, err = grpc.NewClient("passthrough:///"+n.client(), append(slices.Clone(dialOptions), grpc.WithTransportCredentials(credentials.NewTLS(config)))...)
		t.must(err)
		n.raw, n.kv, n.openFiles = pb.NewKVClient(n.conn), pb.NewKVClient(recorded{n.conn, c.history, n.name}), 1024
	}
	ready := func(n *Node) {
		t.expect(eventually(time.Minute, n.healthy), "P39", "%s is not ready: %s", n.name, n.lastLine())
		n.used.Store(true)
	}
	for _, n := range c.nodes {
		n.start()
	}
	sleep(2)
	a := c.nodes[0]
	a.do("init", "--sites", "a,b,c")
	for _, n := range c.nodes {
		ready(n)
	}
	c.spread()
	l := c.load()
	l.clients(1, 200*time.Millisecond, func(n *Node) { // so that the store needs new files
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut("z/bulk", bulk), opPut(receipt("z/"), nil)}})
	})
	sleep(2)
	// Each says nothing, or noise, or all but the end of the largest ClientHello, and then stays.
	hello := slices.Concat([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 16380))
	for range 2 {
		hello = slices.Concat(hello, []byte{22, 3, 1, 0x40, 0}, make([]byte, 16384))
	}
	held := make(chan net.Conn, 9000)
	t.cleanups = append(t.cleanups, func() {
		for len(held) > 0 {
			(<-held).Close()
		}
	})
	var dialed atomic.Int64
	began := time.Now()
	crowd := c.idle().clients(6, 2*time.Millisecond, func(*Node) {
		dialer := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, 0, byte(1+rand.IntN(200)))}}
		conn, err := dialer.Dial("tcp", pick([]string{a.client(), a.peer(), a.admin()}))
		if err != nil {
			return
		}
		dialed.Add(1)
		conn.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		conn.Write(pick([][]byte{nil, nil, nil, hello, hello, noise(100)}))
		if len(held) > cap(held)-100 {
			(<-held).Close()
		}
		held <- conn
	}).clients(1, time.Millisecond, func(*Node) {
		if conn, err := net.Dial("udp", a.peer()); err == nil {
			conn.Write(noise(rand.IntN(1400)))
			conn.Close()
		}
	})
	sleep(25)
	if !a.running() {
		t.stop("%s has stopped after %d connections", a.name, dialed.Load())
	}
	t.expect(a.try("status").rc == 0, "P63", "the admin is shut out")
	count, failed, slowest := c.history.window(began, time.Now(), nil)
	t.logf("%d strangers: %d requests, %d failed, slowest %v; peak memory %d MiB", dialed.Load(), count, len(failed), slowest, a.peakMiB())
	t.expect(len(failed) == 0, "P51", "requests failed: %v", failed)
	t.expect(a.peakMiB() <= 1600, "P51", "%d MiB, over --memory-mib", a.peakMiB())
	a.mayExit.Store(true)
	a.signal(syscall.SIGTERM)
	t.expect(eventually(20*time.Second, func() bool { return !a.running() }), "P38", "strangers keep it from stopping")
	a.kill()
	ready(a.start())
	a.mustServe("P39", "restarted among strangers", 30*time.Second)
	crowd.stop()
	l.stop()
	c.verify()
}

func backupElsewhere(t *T) {
	other := t.single()
	other.put("the other store's", []byte("key"))
	// A store of one node whose only address leads elsewhere.
	n := t.single()
	n.put("x/empty", nil)
	_, wait := n.backup("good")
	good := wait()
	before, _ := os.ReadFile(good.file)
	n.term()
	n.flags = []string{"--advertise-client", other.client()}
	n.c.ready(n.start())
	_, wait = n.backup("good")
	if b := wait(); b.out.rc == 0 {
		t.restoreAlone(b, n.c.verify(), n.c)
	} else {
		after, _ := os.ReadFile(good.file)
		t.expect(bytes.Equal(before, after), "P58", "a failed backup replaced a good one")
	}
	t.must(os.WriteFile(good.file, before, 0o600))
	bystander := t.single()
	target := t.single("--advertise-client", bystander.client())
	o := target.show("restore", good.file)
	t.expect(len(bystander.dump(false).Kvs) == 0, "P59", "restore wrote to another store")
	t.expect(o.rc != 0 || len(target.dump(false).Kvs) == 1, "P59", "restore succeeded, and the keys are not there")

	// One node of three does, and the node that the backup was given dies.
	c := t.empty()
	a, wrong := c.define("a"), c.define("b", "--advertise-client", other.client())
	c.define("c")
	c.found("a,b,c")
	c.spread()
	a.awkward(20)
	l := c.load()
	sleep(2)
	_, wait = wrong.backup("direct")
	backups := []Backup{wait()}
	p, wait := a.held("failover")
	a.kill()
	p.Signal(syscall.SIGCONT)
	backups = append(backups, wait())
	c.ready(a.start())
	l.stop()
	m := c.verify()
	c.discard()
	for _, b := range backups {
		if t.expect(b.out.rc == 0, "P58", "no backup, though other addresses are right: %v", b.out) {
			t.restoreAlone(b, m, c)
		}
	}
	other.c.verify()
}

// lossyNetwork gives this namespace 10.77.0.1 to 3. What is sent to 10.77.1.x arrives at 10.77.0.x 10 ms later, if it is not lost.
// The source is changed the other way, so answers return by the same path and checksums stay right.
func (t *T) lossyNetwork(percent, sent, lost *atomic.Int64) {
	if os.Getenv("PRIVATE_NETWORK") == "" {
		t.stop("not tested: no network namespace")
	}
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.stop("not tested: %v", err)
	}
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], "lossy")
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		t.stop("not tested: %v", errno)
	}
	tun := os.NewFile(uintptr(fd), "tun")
	t.cleanups = append(t.cleanups, func() { tun.Close() })
	for _, line := range []string{"addr add 10.77.0.1/23 dev lossy", "addr add 10.77.0.2/23 dev lossy", "addr add 10.77.0.3/23 dev lossy", "link set lossy up txqueuelen 10000"} {
		t.must(exec.Command("ip", strings.Fields(line)...).Run())
	}
	type packet struct {
		due  time.Time
		data []byte
	}
	queue := make(chan packet, 10000)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			tun.Write(p.data)
		}
	}()
	go func() {
		defer close(queue)
		for {
			data := make([]byte, 1600)
			n, err := tun.Read(data)
			if err != nil {
				return
			}
			if data = data[:n]; n < 20 || data[0]>>4 != 4 || data[14] != 0 || data[18] != 1 {
				continue
			}
			data[14], data[18] = 1, 0
			sent.Add(1)
			switch r, p := rand.Int64N(100), percent.Load(); {
			case r < p:
				lost.Add(1)
			case r < 2*p:
				time.AfterFunc(time.Duration(10+rand.IntN(10))*time.Millisecond, func() { tun.Write(data) })
			default:
				queue <- packet{time.Now().Add(10 * time.Millisecond), data}
			}
		}
	}()
}

func packetLoss(t *T) {
	var percent, sent, lost atomic.Int64
	t.lossyNetwork(&percent, &sent, &lost)
	c := t.empty()
	for i, site := range []string{"a", "b", "c"} {
		far := fmt.Sprintf("10.77.1.%d:7380", i+1)
		c.define(site, "--listen-peer", fmt.Sprintf("10.77.0.%d:7380", i+1), "--advertise-peer", far).direct = true
		c.join = append(c.join, far)
	}
	for _, n := range c.nodes {
		n.start()
	}
	a := c.nodes[0]
	eventually(30*time.Second, func() bool { return a.get("/healthz") == 200 })
	a.do("init", "--sites", "a,b,c")
	c.ready(c.nodes...)
	c.spread()
	l := c.load()
	var clean time.Duration
	for _, p := range []int64{0, 1, 5, 20} {
		percent.Store(p)
		sleep(6)
		began := time.Now()
		sleep(12)
		var took []time.Duration
		_, failed, slowest := c.history.window(began, time.Now(), func(call *Call) bool {
			if call.wrote() {
				took = append(took, call.end.Sub(call.began))
			}
			return true
		})
		if !t.expect(len(took) > 0, "P44", "no write is served at %d%%", p) {
			continue
		}
		slices.Sort(took)
		median := took[len(took)/2]
		t.logf("%d%% lost: %d writes, median %v, 99th percentile %v; %d requests failed, slowest %v", p, len(took), median, took[len(took)*99/100], len(failed), slowest)
		_, metrics := a.fetch("/metrics")
		for line := range strings.Lines(metrics) {
			if strings.HasPrefix(line, "shapeshift_peer_loss_ratio") || strings.HasPrefix(line, "shapeshift_peer_datagram_bytes_total") {
				t.logf("%s", line)
			}
		}
		if p == 0 {
			clean = median
		}
		t.expect(p > 5 || len(failed) == 0 && median < clean*3/2, "P44", "at %d%% the median write takes %v, against %v, and %d requests failed", p, median, clean, len(failed))
	}
	percent.Store(5)
	l.reshape()
	for i, kind := range []int{0, 1, 3} {
		sleep(3)
		c.fault(c.nodes[i], kind, 2)
	}
	percent.Store(0)
	a.mustServe("P44", "with no more loss", 30*time.Second)
	l.stop()
	t.logf("%d of %d packets were lost", lost.Load(), sent.Load())
	c.verify()
}

// clippedDeleted compares a range with its first key's revision, after its last key, which starts a group, was put and deleted.
func clippedDeleted(t *T) {
	c := t.cluster("a,b,c", 1, "--no-merging")
	c.spread()
	c.nodes[0].do("split", "g/x2")
	l := c.load()
	for i := range 30 {
		n := c.nodes[i%3]
		rev := n.put("g/x1", value())
		n.put("g/x2", value())
		_, err := n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opDelete("g/x2", ""), opPut(receipt("g/"), nil)}})
		t.must(err)
		n.kv.Txn(within(10), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("g/x1"), RangeEnd: []byte("g/x2\x00"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: rev}}},
			Success: []*pb.RequestOp{opPut("g/x1", value()), opPut("g/x3", value()), opPut(receipt("g/"), nil)}})
	}
	l.stop()
	c.verify()
}

// oldDiskHearsay has an old disk and a voter that is behind hear of a removal from a node that cannot tell that the disk is old.
func oldDiskHearsay(t *T) {
	c := t.cluster("a,b,c", 1)
	a, b, third := c.nodes[0], c.nodes[1], c.nodes[2]
	c.spread()
	witness, next := c.define("b").start(), c.define("c")
	c.ready(witness)
	a.do("drain", witness.name)
	a.emptied(witness.name, 30*time.Second)
	c.join = append(c.join, witness.peer(), next.peer())
	l := c.load()
	sleep(2)
	a.show("groups", "--system")
	killAll(b, witness)
	sleep(2)
	old := filepath.Join(c.dir, "old.data")
	a.pause()
	t.copyDir(a.data, old)
	a.resume()
	c.ready(next.start())
	third.mayExit.Store(true)
	eventually(10*time.Second, func() bool { return a.try("drain", third.name).rc == 0 })
	eventually(20*time.Second, func() bool {
		return !slices.ContainsFunc(a.groups(), func(g Group) bool { return slices.Contains(g.VoterNodes, third.name) })
	})
	third.kill() // it keeps its replicas while b is away, and can be removed with them only if it is dead
	var o Output
	if !eventually(20*time.Second, func() bool { o = a.try("remove", third.name); return o.rc == 0 }) {
		a.show("groups", "--system")
		t.stop("remove: %v", o)
	}
	a.mustServe("P13", "without b", 30*time.Second)
	sleep(3) // these writes are on a and next alone
	killAll(a, third)
	witness.start()
	sleep(4)
	next.kill()
	t.copyDir(old, a.data)
	a.start().used.Store(true)
	b.start().used.Store(true)
	sleep(12)
	if b.serves() { // then it must have the writes
		l.stop()
		c.replay(b.dump(true).Kvs)
		return
	}
	t.logf("with the old disk, b does not serve; a says: %.400s", a.lastLine())
	next.start()
	b.mustServe("P10", "with every disk back", 45*time.Second)
	sleep(2)
	l.stop()
	c.verify()
}
