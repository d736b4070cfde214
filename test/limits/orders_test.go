package limits

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A merge needs every replica, so while a site is cut off it should say so, and leave the keys alone.
func TestAMergeInACutNamesTheNodeThatItNeeds(t *testing.T) {
	if testing.Short() || labtest.Race() {
		t.Skip("takes up to a minute, and counts time")
	}
	if labtest.Fails(t, "bug-merge-in-a-cut.md", `after .*deadline exceeded`) {
		return
	}
	s, lab := startSmall(t, "genoa", "newark", "rotterdam")
	s.split([]byte("m"))
	s.must(lab.WaitSettled(t.Context()))
	s.must(lab.Cut("rotterdam"))
	time.Sleep(4 * time.Second)

	ctx, stop := context.WithCancel(t.Context())
	waits := make(chan time.Duration)
	go func() {
		var longest time.Duration
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			_, _ = s.Put(ctx, &pb.PutRequest{Key: []byte("n")})
			longest = max(longest, time.Since(began))
		}
		waits <- longest
	}()
	began := time.Now()
	patient, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	err := admin.Client{Addr: s.nodes[0].Admin}.Post(patient, "/api/merge", admin.KeyRequest{Key: "m"})
	took := time.Since(began)
	stop()
	t.Logf("a put waited %v meanwhile", <-waits)
	if took > 5*time.Second || err != nil && !strings.Contains(err.Error(), "rotterdam") {
		t.Errorf("after %v: %v", took, err)
	}
	lab.Heal()
}

func TestAMergeThatTimesOutInACutNamesTheNodeThatItNeeded(t *testing.T) {
	if testing.Short() || labtest.Race() {
		t.Skip("takes up to a minute")
	}
	t.Parallel()
	s, lab := startSmall(t, "genoa", "newark", "rotterdam")
	s.split([]byte("m"))
	s.must(lab.WaitSettled(t.Context()))
	s.must(lab.Cut("rotterdam"))
	defer lab.Heal()
	time.Sleep(4 * time.Second)
	err := admin.Client{Addr: s.nodes[0].Admin}.Post(t.Context(), "/api/merge", admin.KeyRequest{Key: "m"})
	if err == nil || !strings.Contains(err.Error(), "rotterdam") {
		t.Errorf("the merge ended with %v", err)
	}
}

// The groups are empty, so there is nothing to hash, and the time is all round trips.
func TestACheckOfManyEmptyGroupsIsQuick(t *testing.T) {
	if testing.Short() || labtest.Race() {
		t.Skip("takes up to a minute, and counts time")
	}
	t.Parallel()
	lab := labtest.Start(t, cluster.Options{NodeFlags: []string{"--cache-mib=64", "--no-merging"}})
	s := &store{tb: t, nodes: lab.Nodes()}
	s.splitInto(300)
	s.must(lab.WaitSettled(t.Context()))
	leaders := map[string]int{}
	began := time.Now()
	patient, cancel := context.WithTimeout(t.Context(), 21*time.Second)
	defer cancel()
	report, err := admin.Client{Addr: s.nodes[0].Admin}.Check(patient, admin.CheckRequest{}, func(admin.CheckReport) {})
	for _, g := range report.Groups {
		leaders[g.LeaderNode]++
	}
	if took := time.Since(began); err != nil || took > 20*time.Second {
		t.Errorf("%d groups, led by %v, took %v: %v", len(report.Groups), leaders, took, err)
	}
}
