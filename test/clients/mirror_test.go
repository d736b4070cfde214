package clients

import (
	"os/exec"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// The mirror copies what is there, and then follows a watch of the whole store while its groups switch.
func TestMakeMirrorFollowsTheStore(t *testing.T) {
	needEtcdctl(t)
	t.Parallel()
	s := startStore(t, "berth/", "ship/")
	copied := labtest.Start(t, cluster.Options{Topology: topology.Uniform(time.Millisecond, "genoa")}).Nodes()[0].Client
	source, mirror := etcdctl{t, s.node(1).Client, nil}, etcdctl{t, copied, nil}
	awaitMirror := func(want string) {
		t.Helper()
		labtest.Eventually(t, timeout, "the mirror has "+want, func() bool {
			got, _ := mirror.try("", "get", "", "--from-key")
			return got == want
		})
	}
	source.says("OK", "put", "berth/1", "open")
	source.says("OK", "put", "ship/1", "tea")
	command := exec.CommandContext(t.Context(), "etcdctl", "--endpoints", s.node(0).Client, "make-mirror", copied)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	awaitMirror("berth/1\nopen\nship/1\ntea")

	source.answers("\nput berth/1 full\nput ship/2 silk\n\n\n", "SUCCESS\n\nOK\n\nOK", "txn")
	awaitMirror("berth/1\nfull\nship/1\ntea\nship/2\nsilk")
	source.says("2", "del", "berth/", "ship/2")
	awaitMirror("ship/2\nsilk")
}
