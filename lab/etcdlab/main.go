// Etcdlab runs real etcd, one member in each site, behind the same network as a lab, so that the
// two stores can be measured by the same benchmark:
//
//	go run ./lab/etcdlab --dir /tmp/etcd --topology topologies/five-regions.yaml
//	shapeshift bench workloads/harbourline.yaml --cluster /tmp/etcd/cluster.json
//
// It is a program of its own so that etcd's server stays out of the shapeshift binary.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// memberVerb, as the first argument, makes this program the etcd command itself.
const memberVerb = "etcd"

func main() {
	if len(os.Args) > 1 && os.Args[1] == memberVerb {
		runMember()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil && !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "etcdlab:", err)
		os.Exit(1)
	}
}

func runMember() {
	os.Args = os.Args[1:]
	etcdmain.Main(os.Args)
}

func run(ctx context.Context) error {
	dir := flag.String("dir", "", "a new or empty directory for the members' data and logs")
	path := flag.String("topology", "", "a file of sites, round trips and caps")
	capScale := flag.Float64("cap-scale", 1, "multiply the topology's caps by this; use bench's --rate-scale")
	leader := flag.String("leader", "", "the site that leads (default the one that is quickest on average)")
	flag.Parse()
	if *dir == "" || *path == "" || !(*capScale > 0) {
		return errors.New("give --dir and --topology, and keep --cap-scale above 0")
	}
	topo, err := topology.Load(*path)
	if err != nil {
		return err
	}
	if *leader == "" {
		*leader = bestLeader(topo)
	}
	if topo.Index(*leader) < 0 {
		return fmt.Errorf("--leader: use one of %s", strings.Join(topo.Sites, ", "))
	}

	lab, err := start(ctx, *dir, topo.ScaleCaps(*capScale), *leader)
	if err != nil {
		return err
	}
	defer lab.close()
	fmt.Printf("%s leads. The quickest of %d writes from each site:\n", *leader, probes)
	if err := lab.verifyDelays(ctx, os.Stdout, *leader); err != nil {
		return err
	}
	file := filepath.Join(*dir, cluster.FileName)
	if err := lab.file.Save(file); err != nil {
		return err
	}
	defer os.Remove(file)
	fmt.Printf("%d etcd members serve, and are listed in %s\n", len(lab.file.Nodes), file)
	select {
	case <-ctx.Done():
		return nil
	case err := <-lab.exits:
		return err
	}
}
