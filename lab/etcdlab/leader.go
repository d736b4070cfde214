package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

const probes = 3

// quickestWrite is what the network allows a write: to the leader and back, and from the leader to
// its nearest majority and back.
func quickestWrite(topo *topology.Topology, from, leader string) time.Duration {
	var rtts []time.Duration
	for _, site := range topo.Sites {
		rtts = append(rtts, topo.RTT(leader, site))
	}
	slices.Sort(rtts)
	return topo.RTT(from, leader) + rtts[len(rtts)/2]
}

// bestLeader returns the site that a careful operator would choose, so that etcd is measured at
// its best, and not at the luck of an election.
func bestLeader(topo *topology.Topology) string {
	total := func(leader string) (sum time.Duration) {
		for _, from := range topo.Sites {
			sum += quickestWrite(topo, from, leader)
		}
		return sum
	}
	return slices.MinFunc(topo.Sites, func(a, b string) int { return cmp.Compare(total(a), total(b)) })
}

func (l *etcdLab) awaitLeader(ctx context.Context, site string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := l.moveLeader(ctx, site)
		if err == nil {
			return nil
		}
		select {
		case err := <-l.exits:
			return err
		case <-ctx.Done():
			return fmt.Errorf("etcd did not start (%w): %v", ctx.Err(), err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// moveLeader succeeds if every member agrees that site leads, and otherwise asks for that.
func (l *etcdLab) moveLeader(ctx context.Context, site string) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	members := make([]pb.MaintenanceClient, len(l.file.Nodes))
	statuses := make([]*pb.StatusResponse, len(l.file.Nodes))
	for i, node := range l.file.Nodes {
		conn, err := connect(node)
		if err != nil {
			return err
		}
		defer conn.Close()
		members[i] = pb.NewMaintenanceClient(conn)
		if statuses[i], err = members[i].Status(ctx, &pb.StatusRequest{}); err != nil {
			return err
		}
	}
	want := statuses[l.topology.Index(site)].Header.MemberId
	var obstacle error
	for i, status := range statuses {
		if status.Leader == want {
			continue
		}
		obstacle = errors.New(site + " does not lead yet")
		if status.Leader == status.Header.MemberId {
			_, err := members[i].MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: want})
			return cmp.Or(err, obstacle)
		}
	}
	return obstacle
}

// verifyDelays prints how long a write takes from each site, and fails if one beats the network.
func (l *etcdLab) verifyDelays(ctx context.Context, w io.Writer, leader string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, node := range l.file.Nodes {
		took, err := timeWrite(ctx, node)
		if err != nil {
			return fmt.Errorf("write to %s: %w", node.Name, err)
		}
		allowed := quickestWrite(l.topology, node.Site, leader)
		fmt.Fprintf(w, "  %-12s %6.1f ms, where the network allows %v\n",
			node.Site, took.Seconds()*1000, allowed)
		if took < allowed {
			return fmt.Errorf("a write in %s took only %v: the delays do not apply", node.Site, took)
		}
	}
	return nil
}

// timeWrite deletes a key that is not there, which goes through the log and leaves nothing behind.
func timeWrite(ctx context.Context, node cluster.Node) (time.Duration, error) {
	conn, err := connect(node)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var took []time.Duration
	request := &pb.DeleteRangeRequest{Key: []byte("probe")}
	for range probes {
		began := time.Now()
		if _, err := pb.NewKVClient(conn).DeleteRange(ctx, request); err != nil {
			return 0, err
		}
		took = append(took, time.Since(began))
	}
	return slices.Min(took), nil
}

func connect(node cluster.Node) (*grpc.ClientConn, error) {
	return grpc.NewClient(node.Client, grpc.WithTransportCredentials(insecure.NewCredentials()))
}
