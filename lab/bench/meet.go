package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

const (
	meetingPoll = 500 * time.Millisecond
	// meetingLead is the time between the last arrival and the start, in which the others must hear of that arrival.
	meetingLead = 5 * time.Second
)

// Meet waits until a load process for every share of the traffic has called it with the same seed, and has Play start
// at the same time as theirs. They meet in the store: each writes the time of its arrival to a key for each of its sites.
func (b *Bench) Meet(ctx context.Context) error {
	sites := b.cfg.Workload.Sites
	home := cluster.File{Nodes: b.cfg.Nodes}.InSite(sites[b.share.Sites[0]])
	conn, err := grpc.NewClient(home[b.share.Shard%len(home)].Client, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	kv, prefix := pb.NewKVClient(conn), fmt.Sprintf("bench-start/%d/", b.cfg.Seed)
	for _, site := range b.share.Sites {
		if err := arrive(ctx, kv, fmt.Sprintf("%s%s/%d", prefix, sites[site], b.share.Shard+1)); err != nil {
			return fmt.Errorf("meeting the other load processes: %w", err)
		}
	}
	for {
		if arrivals := readArrivals(ctx, kv, prefix); len(arrivals) >= len(sites)*b.share.Shards {
			b.cfg.StartAt = time.UnixMilli(slices.Max(arrivals)).Add(meetingLead)
			return nil
		}
		select {
		case <-time.After(meetingPoll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// arrive writes the time to a key. It keeps trying for as long as a batch of the load would, since a process that gives up
// forgets what it has loaded.
func arrive(ctx context.Context, kv pb.KVClient, key string) error {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	for first := true; ; first = false {
		arrival := strconv.AppendInt(nil, time.Now().UnixMilli(), 10)
		put, err := kv.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: arrival, PrevKv: true})
		if first && put.GetPrevKv() != nil {
			return fmt.Errorf("%s exists, so this share has been played with this seed; choose another --seed", key)
		}
		if err == nil {
			return nil
		}
		select {
		case <-time.After(meetingPoll):
		case <-ctx.Done():
			return err
		}
	}
}

// readArrivals returns none if the store does not answer, since the others' loads may be overloading it.
func readArrivals(ctx context.Context, kv pb.KVClient, prefix string) (arrivals []int64) {
	ctx, cancel := context.WithTimeout(ctx, meetingLead/2)
	defer cancel()
	found, _ := kv.Range(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "\xff")})
	for _, row := range found.GetKvs() {
		if at, err := strconv.ParseInt(string(row.Value), 10, 64); err == nil {
			arrivals = append(arrivals, at)
		}
	}
	return arrivals
}
