package upgrade

// This file tests upgrades from before version.Oldest, for which every node is stopped.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A helloReply is how a release with a range of versions answers a handshake.
type helloReply struct {
	reason   transport.Reason
	versions version.Range
}

func (r *helloReply) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.reason)
	codec.Struct(c, 80, &r.versions)
}

func greeting(reason transport.Reason, floor, latest version.Version) []byte {
	body := codec.Marshal(&helloReply{reason, version.Range{Floor: floor, Latest: latest}})
	return append(binary.BigEndian.AppendUint32([]byte("SHFT\x00\x00\x00\x0a"), uint32(len(body))), body...)
}

// One node starts with this build, while another's address answers handshakes as an older node does.
func TestANodeWaitsBesideAnOlderClusterAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Binary: labtest.Binary(t), NamedPeers: true, NodeFlags: nodeFlags})
	for _, older := range []struct {
		release  string
		greeting []byte
	}{
		{"376ec710", []byte("SHFT\x00\x00\x00\x09")},
		{"634469ea", greeting(transport.WrongVersion, 11, 11)},
		{"5fc0fa62", greeting(0, 13, 14)}, // the other has a build that would talk, but its upgrade was never finalized
	} {
		archive, _ := openRelease(t, filepath.Join("testdata", older.release))
		s.takeDisks(archive)
		upgraded, other := s.Nodes()[0], s.Nodes()[1]
		listener, err := net.Listen("tcp", other.Peer)
		must(t, err)
		go greetAll(listener, older.greeting)
		s.expectWait(upgraded, other)
		must(t, listener.Close())
	}
}

func greetAll(listener net.Listener, greeting []byte) {
	for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
		go func() {
			defer c.Close()
			c.Write(greeting)
			io.Copy(io.Discard, c)
		}()
	}
}

// expectWait starts a node with this build, which must wait for another to be stopped, and leave its own disk alone.
func (s *store) expectWait(upgraded, other cluster.Node) {
	must(s.t, s.Stop(upgraded.Name))
	before := contents(s.t, upgraded.Data)
	s.swap(upgraded.Name, labtest.Binary(s.t))
	labtest.Eventually(s.t, patience, "the node says why it waits", func() bool {
		why := fmt.Sprint(admin.Client{Addr: upgraded.Admin}.Get(s.t.Context(), "/readyz", nil))
		return strings.Contains(why, other.Name) && strings.Contains(why, "stop every node")
	})
	if !bytes.Equal(before, contents(s.t, upgraded.Data)) {
		s.t.Error("the node has changed its data directory, so its old binary may refuse it")
	}
}

// This has a real binary in place of those stand-ins, so it runs only when given one. If it is also given -previous, the
// nodes first take that release without finalizing it.
func TestAnOlderReleaseIsUpgradedAllAtOnce(t *testing.T) {
	if *binaryFlag == "" {
		t.Skip("it needs the binary of a release from before version.Oldest as -binary")
	}
	s, old := start(t, cluster.Options{Binary: *binaryFlag}), *binaryFlag
	if *previousFlag != "" {
		old = *previousFlag
		s.restart(cluster.All, old)
	}
	_, err := s.client(s.Sites()[0]).Put(s.context(), "key", "kept")
	must(t, err)
	first := s.Nodes()[0]
	s.expectWait(first, s.Nodes()[1])
	s.restart(first.Name, old)
	s.restart(cluster.All, *binaryFlag) // no other node has lost its way back either

	for _, n := range s.Nodes() { // as an operator would who waits for nothing
		s.swap(n.Name, labtest.Binary(t))
	}
	must(t, s.WaitReady(s.context(), cluster.All))
	s.expectVersions(version.From(version.Oldest), version.Oldest)
	s.run("finalize")
	s.checkReplicas()
	if rows := s.read(s.client(s.Sites()[0]), "key", 0); len(rows) != 1 {
		t.Errorf("the store has %v", rows)
	}
	s.expectRefusal(first.Name, *binaryFlag, fmt.Sprint("has format ", version.Latest.DiskFormat()))
}
