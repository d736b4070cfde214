package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// backups saves files, and a chain in a directory, while the faults go on.
func (r *run) backups() {
	dest, begun, revision := r.labDir()+"/chain", false, regexp.MustCompile(`revision (\d+)`)
	os.MkdirAll(dest, 0o755)
	r.loop(1, 7*second, func(rng *rand.Rand) {
		o, args := &op{Verb: "backup", Class: "backup", Call: r.now(), Outcome: answered}, []string{"--to", dest, "--keep-history", "5m"}
		if rng.IntN(2) == 0 {
			o.Name = fmt.Sprint(r.labDir(), "/backup", r.serial.Add(1))
			args = []string{o.Name}
		} else if begun {
			args = append(args, "--incremental")
		}
		text, err := r.command(time.Minute, append([]string{"backup", "--admin", r.healthy(rng).Admin}, args...)...)
		m := revision.FindAllStringSubmatch(text, -1)
		if o.Ret = r.now(); err != nil || m == nil {
			fmt.Println("    backup", args[len(args)-1], text[:min(len(text), 250)])
			return
		}
		o.Rev, _ = strconv.ParseInt(m[len(m)-1][1], 10, 64)
		begun = begun || o.Name == ""
		r.locked(func() { r.saved = append(r.saved, o) })
	})
}

// restores loads each into a new store of one node, and records its keys.
func (r *run) restores() {
	sh("ip addr add 127.21.100.1/32 dev lo")
	var last int64
	for _, o := range r.saved {
		args := []string{o.Name}
		if o.Name == "" {
			if rev := o.Rev; last != 0 && r.rng.IntN(2) == 0 {
				o.Rev, o.Kind, last = last+r.rng.Int64N(rev-last), "as-of", rev
			} else {
				last = rev
			}
			args = []string{"--from", r.labDir() + "/chain", "--as-of", fmt.Sprint(o.Rev)}
		}
		dir := r.labDir() + "/restored"
		cmd := exec.Command(r.binary, "node", "--data", dir+"/d", "--state-dir", dir+"/s", "--listen-client", "127.21.100.1:2379", "--listen-admin", "127.21.100.1:2381", "--cache-mib", "64")
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(cmd.Start())
		for i := 0; i < 200 && !ready(&node{Admin: "127.21.100.1:2381"}); i++ {
			r.sleep(25 * ms)
		}
		_, err := r.command(time.Minute, append([]string{"restore", "--no-policies", "--admin", "127.21.100.1:2381"}, args...)...)
		conn, _ := grpc.NewClient("passthrough:///127.21.100.1:2379", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
		var a *pb.RangeResponse
		if err == nil {
			a, err = pb.NewKVClient(conn).Range(r.alive, &pb.RangeRequest{Key: []byte{1}, RangeEnd: []byte{255}})
		}
		if err != nil {
			r.note("P59", fmt.Sprint(args, err))
		} else {
			o.Result.Cells = cells(a.Kvs...)
			r.locked(func() { r.Ops = append(r.Ops, o) })
		}
		conn.Close()
		cmd.Process.Kill()
		cmd.Wait()
		os.RemoveAll(dir)
	}
}

func (c *checker) checkBackups() {
	for _, o := range c.byVerb["backup"] {
		want := c.draft(o.Rev+1).scan(prefixSpan(""), 0)
		differs := ""
		for i := 0; differs == "" && i < max(len(want), len(o.Result.Cells)); i++ {
			a, b := append(slices.Clip(want[min(i, len(want)):min(i+1, len(want))]), cell{})[0], append(slices.Clip(o.Result.Cells[min(i, len(o.Result.Cells)):min(i+1, len(o.Result.Cells))]), cell{})[0]
			if a.Key != b.Key || a.Value != b.Value || a.Lease != b.Lease {
				differs = fmt.Sprintf("want %+v, got %+v; %d and %d keys", a, b, len(want), len(o.Result.Cells))
			}
		}
		c.judge(differs == "", c.about(o, "%s", differs), "P59", map[bool]string{true: "P121", false: "P58"}[o.Name == ""])
		c.judge(o.Kind == "as-of" || !slices.ContainsFunc(c.between(o.Rev, c.horizon), func(at *commit) bool { return at.known < o.Call }), c.about(o, "it lacks an earlier write"), "P58")
	}
}
