package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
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

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
)

type node struct {
	Name, Site, Client, Admin, State string
	conn                             *grpc.ClientConn
	*box
}

// A run is one record under way: its lab and its clients.
type run struct {
	*record
	options
	rng     *rand.Rand // for the goroutine that applies faults
	streams atomic.Uint64
	serial  atomic.Int64
	witness atomic.Int64 // the revision that the feed of the whole store has reached
	nodes   []*node
	sites   []string
	process *exec.Cmd

	alive, loading context.Context
	clients        sync.WaitGroup

	mu     sync.Mutex
	struck map[string]int // how many faults in force strike each node
	recent []int64        // writes' revisions, about twenty a second
}

// stop ends a run that cannot go on. It is raised by panic, in the goroutine that applies faults only.
type stop struct{ error }

func (r *run) now() time.Duration { return time.Since(r.Start) }

func (r *run) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *run) sleep(d time.Duration) {
	if !pause(r.alive, d) {
		panic(stop{errors.New("interrupted")})
	}
}

func (r *run) newRand() *rand.Rand            { return rand.New(rand.NewPCG(r.seed, r.streams.Add(1))) }
func pick[T any](rng *rand.Rand, list ...T) T { return list[rng.IntN(len(list))] }
func between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(rng.Int64N(int64(most-least)))
}

func (r *run) note(promise, broken string) {
	if broken != "" {
		fmt.Println(r.clock(r.now()), promise, broken)
	}
	r.locked(func() { r.Facts = append(r.Facts, fact{promise, r.now(), broken}) })
}

func (r *run) labDir() string { return filepath.Join(r.dir, "lab") }

func (r *run) up() {
	r.build()
	for _, n := range r.nodes {
		if r.Sites[n.Name] = n.Site; !slices.Contains(r.sites, n.Site) {
			r.sites = append(r.sites, n.Site)
		}
		n.conn, _ = grpc.NewClient("passthrough:///"+n.Client,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDisableRetry(), grpc.WithNoProxy(),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)), grpc.WithInitialWindowSize(4<<20), grpc.WithInitialConnWindowSize(16<<20),
			grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: 2 * second, Backoff: backoff.Config{BaseDelay: 50 * ms, Multiplier: 1, MaxDelay: 50 * ms}}))
		n.conn.Connect()
	}
}

// guardDisk ends the run if the lab outgrows its allowance, and notes whether any node keeps values in the log's files.
func (r *run) guardDisk(cancel func()) {
	for pause(r.alive, 2*second) {
		var bytes int64
		borrowed, seen := 0, map[uint64]bool{}
		filepath.WalkDir(r.labDir(), func(path string, d fs.DirEntry, err error) error {
			if err != nil {
				return nil
			} else if d.IsDir() && filepath.Dir(path) == r.labDir() && !strings.HasSuffix(path, ".saved") {
				return filepath.SkipDir
			} else if info, err := d.Info(); err == nil {
				if s := info.Sys().(*syscall.Stat_t); !seen[s.Ino] {
					bytes, seen[s.Ino] = bytes+s.Blocks*512, true
				}
			}
			if strings.Contains(path, "/values/") && strings.HasSuffix(path, ".log") {
				borrowed++
			}
			return nil
		})
		values, _ := filepath.Glob(r.labDir() + "/*/data/current/store/values/*.log")
		borrowed = len(values)
		r.locked(func() { r.mostBytes, r.mostBorrowed = max(r.mostBytes, bytes), max(r.mostBorrowed, borrowed) })
		if r.diskFull.Store(bytes > r.diskMiB<<20/4*3); bytes > r.diskMiB<<20 {
			fmt.Println("the lab has outgrown -disk-mib")
			cancel()
		}
	}
}

func (r *run) down() {
	r.demolish()
	logs, _ := filepath.Glob(filepath.Join(r.labDir(), "*.log"))
	for _, path := range logs {
		data, _ := os.ReadFile(path)
		for line := range strings.Lines(string(data)) {
			if strings.Contains(line, "broken invariant") || strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
				r.note("P35", filepath.Base(path)+": "+line[:min(len(line), 400)])
			} else if !r.damaged && (strings.Contains(line, "replica differs") || strings.Contains(line, "damaged")) {
				r.note("P36", filepath.Base(path)+": "+line[:min(len(line), 400)])
			}
		}
		os.Rename(path, filepath.Join(r.dir, filepath.Base(path)))
	}
	os.RemoveAll(r.labDir())
	os.Remove(filepath.Join(r.dir, "fsync-probe"))
}

func (r *run) command(limit time.Duration, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(r.alive, limit)
	defer cancel()
	out, err := exec.CommandContext(ctx, r.binary, args...).CombinedOutput()
	text := strings.Join(strings.Fields(string(out)), " ")
	if err != nil {
		return text, fmt.Errorf("%s (%w)", text[:min(len(text), 400)], err)
	}
	return text, nil
}

// named returns the nodes that a target of the lab names: nodes, sites or "*", with commas between.
func (r *run) named(target string) (names []string) {
	parts := strings.Split(target, ",")
	for _, n := range r.nodes {
		if target == "*" || slices.Contains(parts, n.Name) || slices.Contains(parts, n.Site) {
			names = append(names, n.Name)
		}
	}
	return names
}

// healthy returns a node that no fault in force has struck, if there is one.
func (r *run) healthy(rng *rand.Rand) *node {
	r.mu.Lock()
	defer r.mu.Unlock()
	if list := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return r.struck[n.Name] > 0 }); len(list) > 0 {
		return pick(rng, list...)
	}
	return pick(rng, r.nodes...)
}

var web = &http.Client{Timeout: 10 * second, Transport: &http.Transport{}}

func ready(n *node) bool {
	resp, err := web.Get("http://" + n.Admin + "/readyz")
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// await waits until the nodes say that they serve.
func (r *run) await(names []string, limit time.Duration) bool {
	end := r.now() + limit
	for _, n := range r.nodes {
		for slices.Contains(names, n.Name) && !ready(n) {
			if r.sleep(25 * ms); r.now() > end || !n.running() {
				return false
			}
		}
	}
	return true
}

type group struct {
	Start, End, Protocol, Leader string
	Voters, Replicas, Nodes      []string
	VoterNodes                   []string `json:"voter_nodes"`
	Switching, Down              bool
	Waiting                      json.RawMessage
}

func (r *run) ask(rng *rand.Rand, into any, args ...string) error {
	ctx, cancel := context.WithTimeout(r.alive, 10*second)
	defer cancel()
	out, err := exec.CommandContext(ctx, r.binary, append(args, "--json", "--admin", r.healthy(rng).Admin)...).Output()
	if err != nil {
		return err
	}
	return json.Unmarshal(out, into)
}

// settle waits until no group is down or waits, and every member is active and up. The manual asks for that between two lost disks.
func (r *run) settle(limit time.Duration) (trouble string) {
	for end := r.now() + limit; ; r.sleep(500 * ms) {
		var groups []group
		var members []struct{ Name, Standing, Health string }
		if trouble = ""; errors.Join(r.ask(r.rng, &groups, "groups"), r.ask(r.rng, &members, "nodes")) != nil {
			trouble = "the groups or nodes cannot be listed"
		}
		for _, g := range groups {
			if g.Down || len(g.Waiting) > 0 {
				trouble = fmt.Sprintf("the group at %q is down (%v) or waits: %s", g.Start, g.Down, strings.Join(strings.Fields(string(g.Waiting)), " "))
			}
		}
		for _, m := range members {
			if m.Standing == "removed" || m.Health == "down" {
				trouble = fmt.Sprintf("%s is %s and %s", m.Name, m.Standing, m.Health)
			}
		}
		if trouble == "" || r.now() > end {
			return trouble
		}
	}
}

func (r *run) dump(name string) {
	var text []byte
	for _, what := range []string{"groups --system", "nodes", "policy list", "hold list", "groups --system --json"} {
		out, _ := exec.Command(r.binary, append(strings.Fields(what), "--admin", r.healthy(r.rng).Admin)...).CombinedOutput()
		text = append(text, out...)
	}
	os.WriteFile(filepath.Join(r.dir, name+".txt"), text, 0o644)
}

// recovered notes whether the cluster has mended itself, and ends the run if it has not.
func (r *run) recovered(after string) {
	for _, n := range r.nodes {
		if n.wanted && !n.running() && r.mayExit[n.Name] {
			r.mend(n)
			r.await([]string{n.Name}, time.Minute)
		} else if n.wanted && !n.running() {
			r.lab("start", n.Name)
		}
	}
	trouble := r.settle(100 * second)
	if trouble != "" {
		trouble = "100 s after " + after + ", " + trouble
		r.dump("trouble")
	}
	if r.note("P35", trouble); trouble != "" {
		panic(stop{})
	}
}

// begin records a fault, and applies it.
func (r *run) begin(f *fault, apply func()) *fault {
	fmt.Println(r.clock(r.now()), f.Name)
	r.locked(func() {
		f.Start, f.Applied, f.End, f.Recovered = r.now(), never, never, never
		r.Faults = append(r.Faults, f)
		for _, name := range f.Struck {
			r.struck[name]++
		}
	})
	apply()
	f.Applied = r.now()
	return f
}

// end undoes a fault, and waits until the nodes that it struck say that they serve.
func (r *run) end(f *fault, undo func()) {
	f.End = r.now()
	undo()
	if !r.await(f.Struck, time.Minute) {
		r.recovered(f.Name)
		if !r.await(f.Struck, 20*second) {
			r.note("P35", "80 s after "+f.Name+", its nodes do not serve")
			r.dump("trouble")
			panic(stop{})
		}
	}
	r.locked(func() {
		f.Recovered = r.now()
		for _, name := range f.Struck {
			r.struck[name]--
		}
	})
}

// change runs an operator's command on a prefix, and records it.
func (r *run) change(rng *rand.Rand, c *change, args ...string) *change {
	via := r.healthy(rng)
	c.Verb, c.Text, c.Start = args[0], strings.Join(args, " ")+" through "+via.Name, r.now()
	_, err := r.command(130*second, append(args, "--admin", via.Admin)...)
	if c.End = r.now(); err != nil {
		c.Error = err.Error()
	}
	r.locked(func() { r.Changes = append(r.Changes, c) })
	return c
}
