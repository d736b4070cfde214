package main

import (
	"os/exec"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func init() {
	register("slow-disk", "P45 P9", "one node's syncs take 0.3 s, and then one's never end; needs seccomp", slowDisk)
	register("slow-disks", "P17 P35 P9", "every node's syncs take 0.1, 0.2 and 0.3 s, and a leader is killed; needs seccomp", slowDisks)
}

// startSlowable starts the node under a seccomp filter, by which this process holds each of its syncs for n.syncDelay.
func (n *Node) startSlowable(cmd *exec.Cmd, exited chan struct{}) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the filter stays on this thread, and the node inherits it
		const equal, load, ret = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_RET | unix.BPF_K
		filter := []unix.SockFilter{{Code: load}, {Code: equal, K: unix.SYS_FSYNC, Jt: 2}, {Code: equal, K: unix.SYS_FDATASYNC, Jt: 1},
			{Code: ret, K: unix.SECCOMP_RET_ALLOW}, {Code: ret, K: unix.SECCOMP_RET_USER_NOTIF}}
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
			uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
		if errno != 0 {
			result <- errno
			return
		}
		result <- cmd.Start()
		for {
			select {
			case <-exited:
				return // the listener stays open, for syncs that are still held
			default:
			}
			if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 200); ready <= 0 {
				continue
			}
			var notice [10]uint64 // struct seccomp_notif, which starts with its ID
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notice))); errno != 0 {
				continue
			}
			go func() {
				for began := time.Now(); time.Since(began) < time.Duration(n.syncDelay.Load()); {
					time.Sleep(5 * time.Millisecond)
				}
				reply := struct {
					id, value    uint64
					errno, flags uint32
				}{id: notice[0], flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
				unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&reply)))
			}()
		}
	}()
	return <-result
}

// slowable deploys three sites, 80 ms apart, whose syncs can be delayed.
func (t *T) slowable() (*Outage, *Load) {
	c := t.empty("--no-merging")
	c.oneWay = 40 * time.Millisecond
	for _, site := range []string{"a", "b", "c"} {
		c.define(site).slowable = true
	}
	c.found("a,b,c")
	c.spread()
	l := c.load()
	for _, n := range c.nodes {
		l.at(n, 50*time.Millisecond, calm)
	}
	sleep(3)
	return &Outage{Cluster: c}, l
}

func slowDisk(t *T) {
	o, l := t.slowable()
	for i, delay := range []time.Duration{300 * time.Millisecond, time.Hour} {
		n, began := o.nodes[i], time.Now()
		n.syncDelay.Store(int64(delay))
		sleep(12)
		n.syncDelay.Store(0)
		ended := time.Now()
		o.judge = append(o.judge, func() {
			count, failed, slowest := o.history.window(began, ended, calmAt(slices.DeleteFunc(o.all(), func(m *Node) bool { return m == n })...))
			t.logf("%s's syncs take %v: %d requests at the others, %d failed, slowest %v", n.name, delay, count, len(failed), slowest)
			t.expect(len(failed) == 0 && slowest < 2300*time.Millisecond, "P45", "the others waited for %s: %v", n.name, failed) // 2 s, and a write's usual time
		})
		sleep(10)
	}
	l.stop()
	for _, f := range o.judge {
		f()
	}
	o.verify()
}

func slowDisks(t *T) {
	o, l := t.slowable()
	for i, n := range o.nodes {
		delay := time.Duration(i+1) * 100 * time.Millisecond
		for _, n := range o.nodes {
			n.syncDelay.Store(int64(delay))
		}
		sleep(4)
		n.kill()
		began := time.Now()
		// No promise bounds the time when every disk is slow. Twenty seconds are some seventy syncs or more.
		served := eventually(20*time.Second, o.nodes[(i+1)%3].serves)
		t.logf("syncs of %v, and %s killed: served %v after %.1f s", delay, n.name, served, time.Since(began).Seconds())
		if !t.expect(served, "P17", "with syncs of %v, two of three voters do not serve 20 s after the third was killed", delay) {
			o.nodes[(i+1)%3].show("groups", "--system")
		}
		for _, n := range o.nodes {
			n.syncDelay.Store(0)
		}
		o.ready(n.start())
		o.returns("P35", o.nodes...)
		sleep(4)
	}
	l.stop()
	o.verify()
}
