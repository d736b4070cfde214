package limits

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A merge needs every replica, so while a site is cut off it should say so, leave the keys alone, and go on afterwards.
func TestAMergeInACutNamesTheNodeThatItNeeds(t *testing.T) {
	if testing.Short() || labtest.Race() {
		t.Skip("takes up to a minute, and counts time")
	}
	s, lab := startSmall(t, "genoa", "newark", "rotterdam")
	s.split([]byte("m"))
	s.must(lab.WaitSettled(t.Context()))
	s.must(lab.Cut("rotterdam"))
	time.Sleep(4 * time.Second)

	merge := exec.CommandContext(t.Context(), labtest.Binary(t), "merge", "m", "--admin", s.nodes[0].Admin)
	output, err := merge.StderrPipe()
	s.must(err)
	began := time.Now()
	s.must(merge.Start())
	var said string
	for lines := bufio.NewScanner(output); !strings.Contains(said, "rotterdam") && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	if t.Logf("after %v: %s", time.Since(began), said); time.Since(began) > 5*time.Second || !strings.Contains(said, "rotterdam") {
		t.Fatal("the command did not name the node in time")
	}
	labtest.Eventually(t, 10*time.Second, "`groups` and the leader's log name the node", func() bool {
		var groups []admin.Group
		if err := (admin.Client{Addr: s.nodes[0].Admin}).Get(t.Context(), "/api/groups", &groups); err != nil {
			return false
		}
		g := groups[len(groups)-1]
		log, _ := os.ReadFile(filepath.Join(lab.Dir(), g.LeaderNode+".log"))
		return g.Waiting != nil && g.Waiting.Reason == "merge" && strings.Contains(g.Waiting.Message, "rotterdam") &&
			strings.Contains(string(log), "waiting: "+g.Waiting.Message)
	})
	labtest.Eventually(t, 5*time.Second, "the keys are served meanwhile", func() bool {
		_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("n")})
		return err == nil
	})
	lab.Heal()
	rest, _ := io.ReadAll(output)
	if err := merge.Wait(); err != nil {
		t.Errorf("the merge did not go on after the cut: %v: %s", err, rest)
	}
	t.Log("it ended after", time.Since(began))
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
