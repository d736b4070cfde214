package operating_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestAClusterComesBackWhenEveryAddressHasChanged(t *testing.T) {
	t.Parallel()
	dir, names := t.TempDir(), []string{"a", "b", "c", "d", "e"}
	fresh := func() (peers []string) {
		for range names {
			peers = append(peers, labtest.Address(t))
		}
		return peers
	}
	var nodes []*process
	restartAt := func(peers []string, join ...string) {
		for _, p := range nodes {
			p.end(syscall.SIGKILL)
		}
		nodes = nil
		for i, peer := range peers {
			nodes = append(nodes, startNode(t, dir, names[i], "--listen-peer", peer, "--join", strings.Join(join, ",")))
		}
	}
	peers := fresh()
	restartAt(peers, peers...)
	for _, p := range nodes {
		p.waiting()
	}
	mustCLI(t, "init", "--admin", nodes[0].admin, "--sites", strings.Join(names, ","))
	settled(t, nodes[0].admin, names...)
	dial(t, nodes[0].serving().client, nil).put("key", "kept")
	allServe := func() {
		t.Helper()
		for _, p := range nodes {
			dial(t, p.serving().client, nil).expect("key", "kept")
		}
		eventually(t, func() error {
			for _, n := range read[[]admin.Node](t, nodes[0].admin, "/api/nodes") {
				if i := slices.Index(names, n.Name); i < len(nodes) && n.Peer != peers[i] {
					return fmt.Errorf("%s is listed at %s, and is at %s", n.Name, n.Peer, peers[i])
				}
			}
			return nil
		})
	}

	t.Log("--join names one node, and an address where there is none")
	peers = fresh()
	restartAt(peers, labtest.Address(t), peers[4])
	allServe()

	t.Log("each has another's address")
	peers = append(peers[1:], peers[0])
	restartAt(peers, peers[:2]...)
	allServe()

	t.Log("the survivors of a disaster, which cannot record that they have moved")
	peers = fresh()[:2]
	restartAt(peers, peers[0])
	nodes[0].logs("msg=started")
	eventually(t, func() error {
		_, err := cli(t, "recover", "--admin", nodes[0].flag("--listen-admin"), "--lost", "c,d,e", "--they-are-off", "--yes")
		return err
	})
	for _, p := range nodes {
		giveNewPort(t, p.flag("--listen-admin"))
	}
	allServe()
}
