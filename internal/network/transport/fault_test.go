package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
	"github.com/shapeshift-kv/shapeshift/lab/wan"
)

func startNetwork(t testing.TB, sites *topology.Topology) *wan.Network {
	network, err := wan.Start(sites)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

func startIn(t testing.TB, network *wan.Network, site string, id plan.NodeID, options ...func(*Config)) *testNode {
	n := startBlank(t, id, "", append(options, func(c *Config) { c.Proxy = network.Proxy(site) })...)
	n.member.Site = plan.Site(site)
	network.Attach(site, n.member.Peer)
	return n
}

func TestRefusals(t *testing.T) {
	for reason, arrange := range map[Reason]func(a, b *testNode){
		NoIdentity:   func(_, b *testNode) { b.identity.Store(nil) },
		WrongCluster: func(_, b *testNode) { b.SetIdentity(testCluster+1, b.member) },
		WrongNode:    func(_, b *testNode) { b.SetIdentity(testCluster, membership.Member{ID: 9}) },
		Removed: func(a, b *testNode) {
			sendUntilHeard(t, a, b, wire.Client, 1) // an open connection must be cut too
			gone := a.member
			gone.Standing = membership.Removed
			b.SetMembership(&membership.View{Members: []membership.Member{gone, b.member}})
		},
	} {
		a, b := startPair(t)
		arrange(a, b)
		eventually(t, "the dialler is refused", func() bool {
			a.Send(2, wire.Client, numbered(1, 0))
			for len(b.arrivals) > 0 {
				<-b.arrivals
				if reason != Removed {
					t.Fatalf("delivered, although %v", reason)
				}
			}
			return len(a.refusals) > 0
		})
		if got := next(t, a.refusals); got.Reason != reason || got.Inbound || got.Peer != b.member {
			t.Errorf("the dialler was told %#v, wanted %v", got, reason)
		}
		want := Refusal{Reason: reason, Inbound: true, Cluster: testCluster, Peer: a.member, Expected: 2}
		if got := next(t, b.refusals); got != want {
			t.Errorf("the listener was told %#v, wanted %#v", got, want)
		}
	}
}

func TestAnotherVersionIsRefused(t *testing.T) {
	for _, format := range []uint32{uint32(version.Unversioned), greetingFormat + 1} {
		_, b := startPair(t)
		c, err := net.Dial("tcp", b.member.Peer)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.Write(append(binary.BigEndian.AppendUint32([]byte(magic), format), "anything"...))
		var v helloReply
		if err := readGreeting(c, &v); err != nil || v.Reason != WrongVersion {
			t.Errorf("got %+v and %v", v, err)
		}
		if got := next(t, b.refusals); got.Reason != WrongVersion {
			t.Errorf("the listener was told %v", got)
		}
	}
}

func TestOnlyNodesConnectOverTLS(t *testing.T) {
	authority, _, err := certs.OpenAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	as := func(role certs.Role) func(*Config) {
		files, err := authority.Issue(certs.Request{Role: role, Name: string(role)})
		credentials, loadErr := certs.Load(files)
		if err = errors.Join(err, loadErr); err != nil {
			t.Fatal(err)
		}
		return func(c *Config) { c.ServerTLS, c.ClientTLS = credentials.PeerListener(), credentials.Dialer() }
	}
	a, b := startPair(t, as(certs.Node))
	sendUntilHeard(t, a, b, wire.Bulk, 1)

	plain := func(*Config) {}
	for _, option := range []func(*Config){as(certs.Client), as(certs.Admin), plain} {
		intruder := startBlank(t, 3, "", option)
		intruder.SetIdentity(testCluster, intruder.member)
		intruder.SetMembership(&membership.View{Members: []membership.Member{b.member}})
		if _, err := intruder.peer(2).links[wire.Control].dial(t.Context(), timeout, false, nil); err == nil {
			t.Error("an intruder was accepted")
		}
	}
	_, err = a.Call(t.Context(), startBlank(t, 4, "").member.Peer, nil)
	if !errors.As(err, new(tls.RecordHeaderError)) {
		t.Errorf("calling a node without TLS gave %v", err)
	}
}

func TestBlackHoleIsNoticedAndStalePacketsDropped(t *testing.T) {
	network := startNetwork(t, topology.Uniform(20*ms, "east", "west"))
	a, b := startIn(t, network, "east", 1), startIn(t, network, "west", 2)
	introduce(a, b)
	sendUntilHeard(t, a, b, wire.Client, 1)
	if network.Bytes()["east"]["west"] == 0 {
		t.Fatal("the proxy was not used")
	}

	network.Cut([]string{"east"}, []string{"west"})
	eventually(t, "the connection is given up", func() bool {
		for len(b.arrivals) > 0 {
			<-b.arrivals // a receiver that is held up says so, and is rightly waited for
		}
		a.Send(2, wire.Client, numbered(2, 0))
		return !a.lane(2, wire.Client).Connected
	})
	a.Send(2, wire.Client, numbered(3, 0))
	eventually(t, "the queue expires", func() bool { return a.Queued(2, wire.Client) == 0 })
	network.Heal()
	if earlier := sendUntilHeard(t, a, b, wire.Client, 4); slices.Contains(earlier, 3) {
		t.Error("a stale packet was delivered")
	}
}

func TestSlowReceiverFillsABoundedQueueAndKeepsItsConnection(t *testing.T) {
	a, b := startPair(t)
	var accepted uint64
	eventually(t, "the queue overflows", func() bool {
		a.Send(2, wire.Bulk, numbered(accepted, 256<<10))
		if a.lane(2, wire.Bulk).Dropped > 0 {
			return true
		}
		accepted++
		return false
	})
	if queued := a.Queued(2, wire.Bulk); queued > int(queueBounds[wire.Bulk])+257<<10 {
		t.Errorf("%d bytes are queued", queued)
	}
	eventually(t, "a black hole would have been given up", func() bool {
		return a.lane(2, wire.Bulk).Delay > 2*silenceLimit
	})
	for want := range accepted {
		if got := next(t, b.arrivals).packet.SyncCount; got != want {
			t.Fatalf("got packet %d, wanted %d", got, want)
		}
	}
}

func TestIdleLinkClosesAndReopens(t *testing.T) {
	a, b := startPair(t)
	a.idleAfter = 50 * ms
	for number := range uint64(3) {
		sendUntilHeard(t, a, b, wire.Log, number)
		eventually(t, "the link ends", func() bool { return !a.peer(2).links[wire.Log].running.Load() })
	}
}

func TestTheLanesOfAFailoverOpenWithTheHeartbeats(t *testing.T) {
	a, b := startPair(t)
	a.SetPartners(plan.Nodes{2})
	sendUntilHeard(t, a, b, wire.Control, 1)
	for _, lane := range []wire.Lane{wire.Client, wire.Log} {
		eventually(t, "the lane is connected", a.peer(2).links[lane].connected.Load)
	}
}

func TestHeartbeatsOpenNoOtherLaneUntilAGroupIsShared(t *testing.T) {
	a, b := startPair(t)
	sendUntilHeard(t, a, b, wire.Control, 1)
	log := a.peer(2).links[wire.Log]
	if log.running.Load() {
		t.Error("a lane stands by for a node that is only watched")
	}
	a.SetPartners(plan.Nodes{2})
	eventually(t, "the lane is connected", log.connected.Load)
}

func TestClaimedSizeAllocatesLittle(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := readFrame(bytes.NewReader(binary.BigEndian.AppendUint32(nil, MaxPacket)), MaxPacket, new(wire.Packet))
	runtime.ReadMemStats(&after)
	if grew := after.TotalAlloc - before.TotalAlloc; err == nil || grew > 4<<20 {
		t.Errorf("got %v after allocating %d bytes", err, grew)
	}
}

// A scriptedConn reads what it was given, and swallows writes.
type scriptedConn struct {
	net.Conn
	script io.Reader
}

func (c scriptedConn) Read(p []byte) (int, error)    { return c.script.Read(p) }
func (scriptedConn) Write(p []byte) (int, error)     { return len(p), nil }
func (scriptedConn) Close() error                    { return nil }
func (scriptedConn) LocalAddr() net.Addr             { return &net.TCPAddr{} }
func (scriptedConn) RemoteAddr() net.Addr            { return &net.TCPAddr{} }
func (scriptedConn) SetDeadline(time.Time) error     { return nil }
func (scriptedConn) SetReadDeadline(time.Time) error { return nil }

func FuzzListener(f *testing.F) {
	var packets, call bytes.Buffer
	writeGreeting(&packets, &hello{Cluster: testCluster, From: membership.Member{ID: 1}, Expected: 2, Versions: version.From(0)})
	f.Add(appendFrame(appendFrame(packets.Bytes(), numbered(1, 40)), numbered(2, 0)))
	writeGreeting(&call, &hello{Call: true, Versions: version.From(0)})
	f.Add(appendFrame(call.Bytes(), &callBody{Data: []byte("join")}))
	_, b := startPair(f, func(c *Config) { c.Deliver = func(plan.NodeID, wire.Lane, []*wire.Packet) {} })
	f.Fuzz(func(_ *testing.T, input []byte) { b.serve(scriptedConn{script: bytes.NewReader(input)}) })
}

func FuzzDialler(f *testing.F) {
	var accepted bytes.Buffer
	writeGreeting(&accepted, &helloReply{Versions: version.From(0)})
	f.Add(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(accepted.Bytes(), 150), 300|ackLate))
	f.Add([]byte("HTTP/1.1 200 OK\r\n\r\n"))
	a, _ := startPair(f)
	f.Fuzz(func(_ *testing.T, input []byte) {
		tunnel(scriptedConn{script: bytes.NewReader(input)}, "peer:1")
		c := &conn{Conn: scriptedConn{script: bytes.NewReader(input)}}
		if greet(c, &hello{}) != nil {
			return
		}
		tx := &transmitter{link: newLink(a.Transport, a.peer(2), wire.Bulk), conn: c}
		tx.window = newWindow(0)
		for range 5 {
			tx.flight.add(now(), 100)
		}
		tx.readAcks()
	})
}

// On a thin link a queue of entries can be seconds long. Were its head dropped, the follower would reject
// all the rest, which would be sent again and wait as long.
func TestOldEntriesAreSentButOldRequestsAreNot(t *testing.T) {
	for lane, kept := range map[wire.Lane]bool{wire.Client: false, wire.Log: true, wire.Bulk: true} {
		l := newLink(startBlank(t, 1, "").Transport, &peer{}, lane)
		l.queue.push(numbered(1, 0), now()-2*staleConnected)
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		tx := &transmitter{link: l, conn: &conn{Conn: near, versions: version.From(version.Oldest)}, timer: time.NewTimer(time.Hour)}
		if err := tx.writeSegment(t.Context(), l.queue.pop()); err != nil {
			t.Fatal(err)
		}
		near.Close()
		if sent := l.sent.Load() > 0; sent != kept {
			t.Errorf("lane %v: sent is %v", lane, sent)
		}
	}
}
