package fec

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	ms     = time.Millisecond
	oneWay = 75 * ms
)

// A wire is a way between two nodes, in virtual time. Its conditions are guarded by mu.
type wire struct {
	mu       sync.Mutex
	random   *rand.Rand
	back     *rand.Rand // for the way back, so that the order of goroutines changes no draw
	loss     float64
	burst    float64 // the chance that the packet after a lost one is lost too
	lostLast bool
	blocked  bool          // for datagrams
	hostile  bool          // datagrams are also repeated, reordered and altered
	queue    time.Duration // added to every packet on the way out
	capacity float64       // in bytes a second, past which packets on the way out are dropped; or zero
	free     time.Time
	sent     int // bytes on the way out, with TCP's retransmissions

	segments, retransmitted uint32
}

func (w *wire) set(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

// carries reports whether a packet on the way out arrives. The caller holds mu.
func (w *wire) carries(size int) bool {
	w.sent += size
	if w.capacity > 0 {
		if now := time.Now(); w.free.Before(now) {
			w.free = now
		}
		if time.Until(w.free) > 10*ms {
			return false
		}
		w.free = w.free.Add(time.Duration(float64(size) / w.capacity * float64(time.Second)))
	}
	chance := w.loss
	if w.lostLast {
		chance = max(chance, w.burst)
	}
	w.lostLast = w.random.Float64() < chance
	return !w.lostLast
}

// A stream stands in for TCP: a segment that is lost comes a round trip and a quarter later, and holds up the rest.
type stream struct {
	net.Conn
	wire     *wire
	segments chan segment
	rest     []byte
	closed   chan struct{}
	once     sync.Once
}

type segment struct {
	data []byte
	due  time.Time
}

func (s *stream) Write(p []byte) (int, error) {
	for data := range slices.Chunk(bytes.Clone(p), 1448) {
		var due time.Time
		s.wire.set(func() {
			due = time.Now().Add(oneWay + s.wire.queue)
			for s.wire.segments++; !s.wire.carries(len(data)); s.wire.segments++ {
				s.wire.retransmitted++
				if due = due.Add(oneWay * 5 / 2); s.wire.capacity > 0 {
					break // by then there is room
				}
			}
		})
		select {
		case s.segments <- segment{data, due}:
		case <-s.closed:
			return 0, net.ErrClosed
		}
	}
	return len(p), nil
}

func (s *stream) Read(p []byte) (int, error) {
	if len(s.rest) == 0 {
		select {
		case next := <-s.segments:
			time.Sleep(time.Until(next.due))
			s.rest = next.data
		case <-s.closed:
			return 0, io.EOF
		}
	}
	n := copy(p, s.rest)
	s.rest = s.rest[n:]
	return n, nil
}

func (s *stream) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}

// A port hands datagrams to the endpoint at the other end of a wire.
type port struct {
	Socket
	wire     *wire
	outbound bool
	to       *Endpoint
}

func (p *port) WriteToUDPAddrPort(datagram []byte, _ netip.AddrPort) (int, error) {
	w := p.wire
	w.mu.Lock()
	defer w.mu.Unlock()
	deliver := func(delay time.Duration, datagram []byte) {
		time.AfterFunc(delay, func() { p.to.dispatch(datagram, netip.AddrPort{}) })
	}
	// Each gets its own instant, or the scheduler would choose their order.
	delay := oneWay + time.Duration(binary.BigEndian.Uint64(datagram[8:])&^reportFlag)
	switch {
	case p.outbound && w.carries(len(datagram)) && !w.blocked:
		delay += w.queue
	case p.outbound || w.back.Float64() < w.loss:
		return len(datagram), nil
	}
	if w.hostile {
		altered := bytes.Clone(datagram)
		altered[w.random.IntN(len(altered))]++
		deliver(delay/2, altered)
		deliver(time.Duration(w.random.Int64N(int64(time.Second))), bytes.Clone(datagram))
		delay += time.Duration(w.random.Int64N(int64(5 * ms)))
	}
	deliver(delay, bytes.Clone(datagram))
	return len(datagram), nil
}

// A rig sends messages from a Sender to a Receiver, and checks every byte.
type rig struct {
	*wire
	t      *testing.T
	path   Path
	sender *Sender
	source *rand.ChaCha8
	pause  chan time.Duration // for the reader
	delays chan time.Duration
}

func play(t *testing.T, tolerance float64, script func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{
			t: t, wire: &wire{random: rand.New(rand.NewPCG(1, 2)), back: rand.New(rand.NewPCG(2, 1))},
			source: rand.NewChaCha8([32]byte{}),
			pause:  make(chan time.Duration, 1), delays: make(chan time.Duration, 1<<16),
		}
		out, back := &port{wire: r.wire, outbound: true}, &port{wire: r.wire}
		back.to, out.to = NewEndpoint(out), NewEndpoint(back)
		tcp := &stream{wire: r.wire, segments: make(chan segment, 1<<15), closed: make(chan struct{})}
		r.sender = NewSender(tcp, Options{
			Endpoint: back.to, Path: &r.path, Tolerance: tolerance,
			RoundTrip: func() time.Duration { return 2 * oneWay },
			Progress:  func(uint64) {},
			TCP: func() (stats TCPStats) {
				r.set(func() { stats = TCPStats{r.segments, r.retransmitted, 2*oneWay + r.queue} })
				return stats
			},
		})
		go r.read(NewReceiver(tcp, out.to))
		defer time.Sleep(time.Minute) // for the goroutines to end
		defer r.sender.Close()
		script(r)
	})
}

func (r *rig) read(receiver *Receiver) {
	defer receiver.Close()
	source := rand.NewChaCha8([32]byte{})
	for {
		if len(r.pause) > 0 {
			time.Sleep(<-r.pause)
		}
		var header struct{ Sent, Size int64 }
		if binary.Read(receiver, binary.BigEndian, &header) != nil {
			return
		}
		got, want := make([]byte, header.Size), make([]byte, header.Size)
		source.Read(want)
		if _, err := io.ReadFull(receiver, got); err != nil || !bytes.Equal(got, want) {
			r.t.Errorf("a message is damaged: %v", err)
			return
		}
		r.delays <- time.Since(time.Unix(0, header.Sent)) - oneWay
	}
}

// An outcome is the delay beyond the distance, and the bytes on the wire for each one written.
type outcome struct {
	mean, p99, most time.Duration
	cost            float64
}

// send writes messages of about a size at an interval, and waits for all of them to arrive.
func (r *rig) send(count, size int, every time.Duration) (o outcome) {
	r.t.Helper()
	r.set(func() { r.sent = 0 })
	written := 0
	for i := range count {
		body := make([]byte, size/2+i*7919%size)
		r.source.Read(body)
		message, _ := binary.Append(nil, binary.BigEndian, []int64{time.Now().UnixNano(), int64(len(body))})
		n, err := r.sender.Write(append(message, body...))
		if written += n; err != nil {
			r.t.Fatal(err)
		}
		time.Sleep(every)
	}
	delays := make([]time.Duration, count)
	for i := range delays {
		select {
		case delays[i] = <-r.delays:
			o.mean += delays[i] / time.Duration(count)
		case <-time.After(time.Minute):
			r.t.Fatalf("only %d of %d messages arrived", i, count)
		}
	}
	slices.Sort(delays)
	o.p99, o.most = delays[count*99/100], delays[count-1]
	r.set(func() { o.cost = float64(r.sent) / float64(written) })
	r.t.Logf("mean %v, p99 %v, most %v, cost %.2f; %+v",
		o.mean.Round(1e5), o.p99.Round(1e5), o.most.Round(1e5), o.cost, r.path.Stats())
	return o
}

func TestACleanPathCostsNextToNothing(t *testing.T) {
	play(t, 2e-3, func(r *rig) {
		r.set(func() { r.loss = 0.0002 })
		if o := r.send(10_000, 1000, 3*ms); o.cost > 1.01 || r.path.Stats().Datagrams > 0 {
			r.t.Error("a clean path was protected")
		}
	})
}

func TestLossCostsNoRoundTrips(t *testing.T) {
	for _, loss := range []float64{0.02, 0.05} {
		play(t, 2e-3, func(r *rig) {
			r.set(func() { r.loss, r.blocked = loss, true })
			if o := r.send(3000, 1000, 3*ms); o.mean < 50*ms || o.cost > 1.02+loss {
				r.t.Error("where datagrams are blocked, it should be just as with TCP alone")
			}
			r.set(func() { r.blocked = false })
			r.send(300, 1000, 3*ms)
			if o := r.send(10_000, 1000, 3*ms); o.mean > 15*ms || o.cost > 1.7 {
				r.t.Error("parity is too slow or too dear")
			}
			r.set(func() { r.loss = 0 })
			r.send(20_000, 1000, 3*ms)
			if o := r.send(1000, 1000, 3*ms); o.cost > 1.01 {
				r.t.Error("parity has outlasted the loss")
			}
		})
	}
}

func TestShortBurstsOfLossAreMostlyRepaired(t *testing.T) {
	play(t, 2e-3, func(r *rig) {
		r.set(func() { r.loss, r.burst, r.blocked = 0.01, 0.5, true })
		alone := r.send(10_000, 1000, 3*ms)
		r.set(func() { r.blocked = false })
		if o := r.send(10_000, 1000, 3*ms); o.mean > alone.mean/2 {
			r.t.Error("parity was of little use")
		}
	})
}

func TestOnlyLossWithoutCongestionOrDatagramsExcusesDelay(t *testing.T) {
	play(t, 2e-3, func(r *rig) {
		for i, step := range []struct {
			change  func()
			excused bool
		}{
			{func() {}, false},
			{func() { r.loss, r.blocked = 0.02, true }, true},
			{func() { r.blocked = false }, false},
			{func() { r.blocked = true }, true},
			{func() { r.queue = 60 * ms }, false},
		} {
			r.set(step.change)
			if r.send(400, 1000, 3*ms); r.sender.Excused() > 0 != step.excused {
				r.t.Errorf("after step %d, %v is excused", i, r.sender.Excused())
			}
		}
	})
}

func TestHeartbeatsAreNeverLateEnoughForDoubt(t *testing.T) {
	play(t, 1e-5, func(r *rig) {
		r.set(func() { r.loss = 0.05 })
		r.send(600, 80, 100*ms)
		if o := r.send(5000, 80, 100*ms); o.most > 50*ms {
			r.t.Error("a heartbeat waited for a retransmission")
		}
	})
}

func TestAFullLinkGetsNoParity(t *testing.T) {
	for name, fill := range map[string]func(*wire){
		"with a queue":   func(w *wire) { w.queue = 60 * ms },
		"with no buffer": func(w *wire) { w.loss, w.capacity = 0, 0.98*1016/0.001 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2e-3, func(r *rig) {
				r.set(func() { r.loss = 0.02 })
				r.send(5000, 1000, ms)
				r.set(func() { fill(r.wire) })
				if o := r.send(5000, 1000, ms); o.cost > 1.3 {
					r.t.Error("it was slow to give way")
				}
				r.send(30_000, 1000, ms)
				if o := r.send(60_000, 1000, ms); o.cost > 1.06 {
					r.t.Error("it added to the congestion")
				}
			})
		})
	}
}

func TestTheStreamSurvivesAnything(t *testing.T) {
	play(t, 0.2, func(r *rig) {
		script := rand.New(rand.NewPCG(3, 4))
		for range 60 {
			r.set(func() { r.loss, r.blocked, r.hostile = 0.08*script.Float64(), script.IntN(5) == 0, script.IntN(2) == 0 })
			if script.IntN(4) == 0 {
				r.pause <- time.Second // for long enough that the Receiver fills up
			}
			size := []int{20, 3000, 400_000}[script.IntN(3)]
			r.send(min(500, 8<<20/size), size, 2*ms)
		}
		if stats := r.path.Stats(); stats.Datagrams < 20<<20 || stats.Resent == 0 {
			r.t.Errorf("too little was tested: %+v", stats)
		}
	})
}

func TestAnyShardsAsManyAsTheDataRebuildABlock(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 500 {
		data, parity := make([][]byte, 1+random.IntN(maxData)), 1+random.IntN(maxParity)
		for i := range data {
			data[i] = newShard(uint64(i), bytes.Repeat([]byte{byte(random.Int())}, 1+random.IntN(200)))
		}
		shards, got := slices.Concat(data, encode(data, parity)), make([][]byte, len(data))
		var d decoder
		for _, i := range random.Perm(len(shards))[:len(data)] {
			l := label{index: uint8(i), data: uint8(len(data)), parity: uint8(parity)}
			if i < len(data) {
				l, got[i] = label{index: uint8(i)}, shards[i]
			}
			for _, rebuilt := range d.add(l, shards[i]) {
				offset, piece := parseShard(rebuilt)
				got[offset] = newShard(offset, piece)
			}
		}
		if !slices.EqualFunc(got, data, bytes.Equal) {
			t.Fatalf("a block of %d and %d was rebuilt wrongly", len(data), parity)
		}
	}
}

// FuzzReceiver gives a Receiver any records, and any datagram that a peer with the key might send.
func FuzzReceiver(f *testing.F) {
	offered := append(appendRecord(nil, 0, []byte("ab")), make([]byte, 1+len(offer{}))...)
	parity := append(label{index: 1, data: 1, parity: 1}.append(nil), newShard(3, []byte("d"))...)
	f.Add(appendRecord(offered, 2, []byte("c")), parity)
	f.Add(appendRecord(make([]byte, 1+len(offer{})), 2*receiveWindow, []byte("there will never be room")), []byte{})
	f.Fuzz(func(_ *testing.T, records, body []byte) {
		client, server := net.Pipe()
		go func() {
			client.Write(records)
			client.Close()
		}()
		r := NewReceiver(server, NewEndpoint(&port{wire: &wire{loss: 1, back: rand.New(rand.NewPCG(1, 2))}}))
		defer r.Close()
		for buf := make([]byte, 2); ; {
			if _, err := r.Read(buf); err != nil || r.offered {
				break
			}
		}
		if r.offered {
			r.handle(1, body, netip.AddrPort{})
		}
	})
}
