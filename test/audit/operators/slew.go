package main

import (
	bin "encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
)

func init() {
	register("leases-slewed", "P124 P96 P98", "the scenario leases, while every clock is slewed 10% fast; needs amd64", func(t *T) { leases(t, "a,b,c", slewAll) })
	register("auth-slewed", "P124 P71", "a right is revoked by nodes that run 10% fast, while one that runs 10% slow is cut off; needs amd64", authSlewed)
	register("pledges-slewed", "P124 P104 P3", "far readers that run 10% slow are cut off from leaders that run 10% fast; needs amd64", func(t *T) {
		pledged(t, "rowaa", slices.Repeat([]string{"2ms"}, 5), slewApart)
	})
}

// edit gives f the node's memory while it is paused.
func (n *Node) edit(f func(read func(at int64, size int) []byte, write func(at int64, b []byte))) {
	t := n.c.t
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.cmd.Process.Pid), os.O_RDWR, 0)
	t.must(err)
	defer mem.Close()
	n.pause()
	defer n.resume()
	sleep(0.02)
	f(func(at int64, size int) []byte {
		b := make([]byte, size)
		_, err := mem.ReadAt(b, at)
		t.must(err)
		return b
	}, func(at int64, b []byte) {
		_, err := mem.WriteAt(b, at)
		t.must(err)
	})
}

// slew makes the node gain one part in so many until it exits, or lose it if that is negative. Like a time service, it changes
// CLOCK_REALTIME, CLOCK_MONOTONIC and CLOCK_BOOTTIME, and not CLOCK_MONOTONIC_RAW. Sleeps in the kernel keep their true length.
// It uses the same space as setClock, so a process can have only one of them.
func (n *Node) slew(parts int64) {
	t, le := n.c.t, bin.LittleEndian
	pointer, rawSyscall := t.symbol("runtime.vdsoClockgettimeSym"), t.symbol("unix.RawSyscall.abi0")
	slewed := t.symbol("runtime.debugCallV2")
	filter, divisor, origins := slewed+96, slewed+176, slewed+184
	absolute := func(at int64, op ...byte) []byte { return le.AppendUint32(op, uint32(at)) }
	jump := func(from, to int64) []byte { return le.AppendUint32([]byte{0xe9}, uint32(to-from-5)) }
	n.edit(func(read func(int64, int) []byte, write func(int64, []byte)) {
		old := read(rawSyscall, 5)
		if old[0] != 0xe9 {
			t.stop("not tested: unix.RawSyscall is not a jump")
		}
		write(slewed, slices.Concat( // clock_gettime(rdi, rsi)
			absolute(unix.SYS_CLOCK_GETTIME, 0xb8), []byte{0x0f, 0x05},
			absolute(1e9, 0x48, 0x69, 0x06), []byte{0x48, 0x03, 0x46, 0x08, 0x48, 0x89, 0xc1}, // rcx = rax = the time in nanoseconds
			absolute(origins, 0x48, 0x2b, 0x04, 0xfd),                                                        // rax -= origins[rdi]
			absolute(divisor, 0x48, 0x99, 0x48, 0xf7, 0x3c, 0x25),                                            // rax /= parts
			absolute(1e9, 0x48, 0x01, 0xc8, 0xb9),                                                            // rax += rcx; rcx = 1e9
			[]byte{0x31, 0xd2, 0x48, 0xf7, 0xf1, 0x48, 0x89, 0x06, 0x48, 0x89, 0x56, 0x08, 0x31, 0xc0, 0xc3}, // divide, and store both
		))
		boot := slices.Concat(
			[]byte{0x48, 0x8b, 0x7c, 0x24, 16, 0x48, 0x8b, 0x74, 0x24, 24}, absolute(slewed, 0xb8), []byte{0xff, 0xd0}, // call that with the arguments
			[]byte{0x48, 0x89, 0x44, 0x24, 40, 0x48, 0x89, 0x44, 0x24, 56, 0xc3}, // return 0, and no error
		)
		code := slices.Concat(
			absolute(unix.SYS_CLOCK_GETTIME, 0x48, 0x81, 0x7c, 0x24, 8), []byte{0x75, byte(8 + len(boot))}, // pass on other calls
			[]byte{0x48, 0x83, 0x7c, 0x24, 16, unix.CLOCK_BOOTTIME, 0x75, byte(len(boot))}, boot, // and other clocks
		)
		write(filter, append(code, jump(filter+int64(len(code)), rawSyscall+5+int64(int32(le.Uint32(old[1:]))))...))
		write(divisor, le.AppendUint64(nil, uint64(parts)))
		for _, id := range []int32{unix.CLOCK_REALTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME} {
			var now unix.Timespec
			t.must(unix.ClockGettime(id, &now))
			write(origins+8*int64(id), le.AppendUint64(nil, uint64(now.Nano())))
		}
		write(rawSyscall, jump(rawSyscall, filter))
		write(pointer, le.AppendUint64(nil, uint64(slewed)))
	})
}

// hasSlewed stops the scenario unless the node's wall clock has moved by 2 s that way.
func (n *Node) hasSlewed(sign time.Duration) {
	by := n.clock()
	if n.c.t.logf("%s's clock is wrong by about %v", n.name, by.Round(time.Second)); by*sign < 2*time.Second {
		n.c.t.stop("so this shows nothing")
	}
}

func slewAll(c *Cluster) {
	for _, n := range c.nodes {
		n.slew(10)
	}
	var long sync.WaitGroup // a tenth of the other leases' time to live is less than an expiry's writes take
	defer long.Wait()
	for _, n := range c.nodes {
		long.Go(func() {
			e, key := grant(n, 30), []byte(receipt("y/"))
			if !c.t.expect(e != nil, "P42", "%s grants no lease during the slew", n.name) {
				return
			}
			_, err := n.raw.Put(within(10), &pb.PutRequest{Key: key, Lease: e.id})
			c.t.expect(err == nil && eventually(time.Minute, func() bool {
				r, err := n.raw.Range(within(1), &pb.RangeRequest{Key: key})
				return err == nil && r.Count == 0
			}), "P97", "a lease of 30 s has not ended after a minute; its put got %v", err)
			late := time.Since(e.due)
			c.t.logf("a lease of 30 s was seen to expire %v after its TTL", late)
			c.t.expect(late > 0, "P124", "it ended early")
		})
	}
	for i := range 4 { // pauses and cuts, since a restart would end the slew
		sleep(5)
		c.fault(c.nodes[i%3], 1+i%2, 1)
	}
	sleep(10)
	c.nodes[0].hasSlewed(1)
}

// slewApart slows the far sites and speeds up the rest, and then cuts off the former for longer than each kind of lease.
func slewApart(c *Cluster) {
	c.skewed = true
	for _, n := range c.nodes {
		n.slew(map[bool]int64{true: -10, false: 10}[slices.Contains(c.far, n.site)])
	}
	for range 5 {
		c.blips(3)
		c.fault(pick(c.in(c.far...)), 2, 5)
		sleep(3)
	}
	c.nodes[0].hasSlewed(1)
	c.in(c.far...)[0].hasSlewed(-1)
	for _, n := range c.nodes {
		n.mustServe("P42", "during the slew", 20*time.Second)
	}
}

func authSlewed(t *T) {
	c := t.empty()
	c.far = []string{"c"}
	for _, site := range []string{"a", "b", "c"} {
		c.define(site)
	}
	c.found("a,b,c")
	c.spread()
	c.addUser("app", authpb.Permission_READWRITE)
	c.enableAuth(newRights(), func() {})
	r, token, l := newRights(), c.login("app", "app"), c.load()
	key, end := home("app")
	l.toggle(r, "app")
	for _, n := range c.nodes {
		l.at(n, 50*time.Millisecond, func(n *Node) { l.wg.Go(func() { r.use(n, "app", token, key, end, true) }) })
	}
	slewApart(c)
	l.stop()
	r.check(t)
	c.fresh(c.verify())
}
