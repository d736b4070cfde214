// Command record runs a lab of five sites under faults, records every request and answer, and checks the record. README.md says more.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type options struct {
	binary, dir, nodeFlags, copies, survive, faults string
	seed                                            uint64
	perSite, cache, flying, holders                 int
	scale, bigMB, contended, heat                   float64
	length, churnRest                               time.Duration
	policies, compacts                              bool
	diskMiB, mostBytes                              int64
	mostBorrowed                                    int
	diskFull                                        atomic.Bool
	nSites, mtu, procs, diskSize                    int
	far                                             float64
	mbit                                            float64
	fuzzers                                         int
	only                                            string
	backup                                          bool
	saved                                           []*op
	old                                             string
	auth, damaged, inOrder                          bool
	mayExit                                         map[string]bool
	turns                                           []string
}

func main() {
	r := &run{record: &record{Sites: map[string]string{}, Switch: "P6"}, struck: map[string]int{}}
	check := flag.Bool("check", false, "judge saved records again")
	list := flag.Bool("list", false, "with -check: print every request and change instead")
	plant := flag.Bool("plant", false, "also plant violations in each record, and fail unless every one is found")
	flag.StringVar(&r.dir, "out", "", "where to keep the record and the logs (default: a new temporary folder)")
	flag.Uint64Var(&r.seed, "seed", 1, "chooses the faults and the requests")
	flag.DurationVar(&r.length, "for", 4*time.Minute, "how long faults go on")
	flag.StringVar(&r.faults, "faults", "all", "all, none, or some of the kinds in faults.go")
	flag.IntVar(&r.perSite, "nodes", 1, "in each site")
	flag.IntVar(&r.cache, "cache-mib", 64, "256 lets values stay in the log's files")
	flag.DurationVar(&r.Retention, "retention", 20*second, "the nodes'")
	flag.StringVar(&r.nodeFlags, "node-flags", "", "more flags for every node, such as --clock-error=5ms")
	flag.StringVar(&r.copies, "copies", "", "for all keys")
	flag.StringVar(&r.survive, "survive", "site", "for all keys")
	flag.DurationVar(&r.churnRest, "churn", second, "each operator's mean rest between pins, splits and merges; 0 for none")
	flag.BoolVar(&r.policies, "policies", true, "keep changing --sites, --copies and --survive of some prefixes")
	flag.BoolVar(&r.compacts, "compact", true, "send Compact")
	flag.IntVar(&r.holders, "holders", 2, "clients that take long holds")
	flag.Float64Var(&r.scale, "scale", 1, "multiplies the load, of about 700 requests a second")
	flag.Float64Var(&r.bigMB, "big", 0, "MB a second of large values")
	flag.Float64Var(&r.contended, "contended", 0, "more transactions a second that compare two hot keys")
	flag.Float64Var(&r.heat, "heat", 1, "multiplies the load on hot keys and counters, and the splits among those")
	flag.IntVar(&r.flying, "in-flight", 0, "more transactions to keep in flight")
	flag.Int64Var(&r.diskMiB, "disk-mib", 8000, "end the run if the lab takes more")
	flag.IntVar(&examples, "examples", 3, "of each broken promise")
	flag.IntVar(&r.nSites, "sites", 5, "1, 3 or 5")
	flag.IntVar(&r.mtu, "mtu", 1500, "between nodes")
	flag.IntVar(&r.procs, "procs", 2, "each node's GOMAXPROCS")
	flag.IntVar(&r.diskSize, "disk-size", 1500, "of each node, in MiB")
	flag.Float64Var(&r.far, "far", 1, "multiplies the delays")
	flag.StringVar(&r.old, "old", "", "the binary to start with, for the fault upgrade")
	flag.BoolVar(&r.auth, "auth", false, "turn Auth on")
	flag.BoolVar(&r.inOrder, "in-order", false, "apply the faults once each, in order")
	flag.BoolVar(&r.Skewed, "skewed", false, "let most clocks be wrong")
	flag.BoolVar(&r.backup, "backups", false, "take backups, and restore them at the end")
	flag.Float64Var(&r.mbit, "mbit", 0, "of the fault thin")
	flag.IntVar(&r.fuzzers, "fuzz", 0, "clients that send random transactions")
	r.mayExit = map[string]bool{}
	flag.Parse()
	if *check {
		worst, total := 0, verdicts{}
		for _, path := range flag.Args() {
			rec, err := loadRecord(path)
			if err != nil {
				fmt.Println(err)
				os.Exit(2)
			}
			if *list {
				rec.list()
			} else {
				worst = max(worst, judge(rec, *plant, total))
			}
		}
		if flag.NArg() > 1 {
			fmt.Println("== together")
			total.print(0)
		}
		os.Exit(worst)
	}
	if r.dir == "" {
		r.dir, _ = os.MkdirTemp("", "record")
	}
	os.MkdirAll(r.dir, 0o755)
	os.Setenv("XDG_STATE_HOME", filepath.Join(r.labDir(), "state"))
	r.binary, r.Name, r.Start, r.rng = flag.Arg(0), filepath.Base(r.dir), time.Now(), rand.New(rand.NewPCG(r.seed, 0))
	for promise, applies := range map[string]bool{"P104": strings.Contains(r.nodeFlags, "clock-error"), "P155": r.copies != "" || r.policies, "P9": r.faults != "none",
		"P8": r.flying > 0, "P101": r.perSite > 1, "P10": r.faults == "all" || strings.Contains(r.faults, "wipe") || strings.Contains(r.faults, "rollback") || strings.Contains(r.faults, "disk")} {
		if applies {
			r.Also = append(r.Also, promise)
		}
	}
	if r.flying > 0 {
		r.Switch = "P8"
	}
	var cancel func()
	r.alive, cancel = signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	go r.watchMachine(r.alive)
	go r.guardDisk(cancel)
	status := 0
	func() {
		defer func() {
			if p := recover(); p != nil {
				if s, stopped := p.(stop); !stopped || s.error != nil {
					fmt.Println("the run could not go on:", p)
					status = 2
				}
			}
		}()
		r.play()
	}()
	cancel()
	r.clients.Wait()
	time.Sleep(500 * ms)
	r.down()
	r.mu.Lock() // for good
	if r.mostBorrowed > 0 {
		r.Also = append(r.Also, "P458")
	}
	fmt.Printf("at most %d MB on disk, and %d files of the log under store/values\n", r.mostBytes/1e6, r.mostBorrowed)
	if err := r.save(filepath.Join(r.dir, "record.gz")); err != nil {
		fmt.Println(err)
	}
	os.Exit(max(status, judge(r.record, *plant, verdicts{})))
}
