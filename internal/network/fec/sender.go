package fec

import (
	"crypto/rand"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A block is open for this share of a round trip, which is the longest that a repair waits. A
	// longer one would need less parity.
	spanDivisor      = 4
	minSpan, maxSpan = 2 * time.Millisecond, 40 * time.Millisecond

	// A round trip has met a queue if it is longer than the least by queueMargin and an eighth.
	queueMargin = 10 * time.Millisecond

	// How often at most the kernel is asked about retransmissions, and a way for datagrams is tried.
	pollEvery, probeEvery = 200 * time.Millisecond, 200 * time.Millisecond
	// With fewer segments than this between polls, delayed acknowledgements add up to delayedAck to the kernel's round trip.
	busySegments = 16
	delayedAck   = 40 * time.Millisecond

	// The congestion window bounds the unconfirmed bytes. It starts at firstWindow, and doubles in each
	// round trip that needs it and meets no queue. Congestion ends datagrams, so it never has to shrink.
	firstWindow = 256 << 10
	// Datagrams leave at no more than 25 MB/s, in bursts of no more than 64 KB.
	timePerByte = 40 * time.Nanosecond
	burstTime   = 64 << 10 * timePerByte
)

// Options describe a Sender's connection.
type Options struct {
	Endpoint *Endpoint      // with none, the Sender only measures
	To       netip.AddrPort // the Receiver's Endpoint
	Path     *Path

	// Tolerance is the acceptable chance that a block cannot be rebuilt, which stalls the stream for a round trip.
	Tolerance float64

	RoundTrip func() time.Duration  // the least of late
	TCP       func() TCPStats       // zero if unknown
	Progress  func(received uint64) // is told when a report shows that more of the stream has arrived
}

// TCPStats is what the kernel knows of a connection.
type TCPStats struct {
	Sent, Retransmitted uint32        // total segments, which may wrap
	RoundTrip           time.Duration // smoothed; unlike the stream's, it leaves out waits for retransmissions
}

// A block is data shards that share their parity.
type block struct {
	number uint32
	shards [][]byte
	bytes  int
	end    uint64    // in the stream
	due    time.Time // when it is to be closed, and after that when it is to be resent
	closed time.Time
}

// A Sender is a connection whose writes are for a Receiver. Its reads come straight from the connection.
// Only one goroutine may write at a time.
type Sender struct {
	net.Conn
	options   Options
	room      chan struct{} // the congestion window may have opened
	closed    chan struct{}
	closeOnce sync.Once

	// writing is taken before mu, and is held from choosing records until they are written.
	writing  sync.Mutex
	records  []byte
	polledAt time.Time
	polled   TCPStats

	mu      sync.Mutex
	offset  uint64   // of the next byte
	session *session // nil until the path has been lossy
	works   bool     // datagrams get through without queueing, as far as is known
	body    []byte

	sequence uint64 // of the last datagram sent
	probedAt time.Time
	pacedTo  time.Time
	answered uint64    // the sequence number of the newest report,
	report   report    // and that report
	promptAt time.Time // when a report last came that had met no queue

	blocks      uint32
	open        *block   // has no parity yet
	unconfirmed []*block // closed, oldest first
	inFlight    int      // the bytes of those and the open one
	window      int

	closer, resender *time.Timer
}

// NewSender takes over writing to c.
func NewSender(c net.Conn, options Options) *Sender {
	return &Sender{Conn: c, options: options, room: make(chan struct{}, 1), closed: make(chan struct{})}
}

// Close closes the connection, and abandons whatever is unconfirmed. It ends a Write that is waiting.
func (s *Sender) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	err := s.Conn.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session != nil {
		s.session.close()
		s.closer.Stop()
		s.resender.Stop()
	}
	s.open, s.unconfirmed = nil, nil
	return err
}

func (s *Sender) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

func (s *Sender) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n, wait := s.sendShards(rest)
		if n == 0 && wait == 0 {
			n = min(len(rest), maxRecord)
			if err := s.writeRecord(rest[:n]); err != nil {
				return len(p) - len(rest), err
			}
		}
		if rest = rest[n:]; wait > 0 {
			select {
			case <-time.After(wait):
			case <-s.room:
			case <-s.closed:
			}
		}
	}
	return len(p), nil
}

// sendShards sends the start of p in datagrams, or says how long to wait at most. If it does neither,
// the connection must be used.
func (s *Sender) sendShards(p []byte) (n int, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.works || s.isClosed() {
		return 0, 0
	}
	now := time.Now()
	if _, s.works = s.options.Path.protection(now); !s.works {
		return 0, 0
	}
	for n < len(p) && s.offset < s.report.limit {
		if ahead := s.pacedTo.Sub(now); ahead > burstTime {
			return n, ahead - burstTime/2
		}
		if s.inFlight >= s.window {
			return n, period
		}
		piece := p[n:min(len(p), n+shardSize-shardHeader)]
		s.addShard(now, piece)
		n += len(piece)
	}
	return n, 0
}

func (s *Sender) span() time.Duration {
	return min(max(s.options.RoundTrip()/spanDivisor, minSpan), maxSpan)
}

// unqueued returns the longest round trip that has met no queue.
func (s *Sender) unqueued() time.Duration { return s.options.RoundTrip()*9/8 + queueMargin }

func (s *Sender) addShard(now time.Time, piece []byte) {
	if s.open == nil {
		span := s.span()
		s.blocks++
		s.open = &block{number: s.blocks, due: now.Add(span)}
		s.closer.Reset(span)
	}
	b, shard := s.open, newShard(s.offset, piece)
	s.send(now, label{block: b.number, index: uint8(len(b.shards))}, shard)
	s.offset, s.inFlight = s.offset+uint64(len(piece)), s.inFlight+len(piece)
	b.shards, b.bytes, b.end = append(b.shards, shard), b.bytes+len(piece), s.offset
	if len(b.shards) == maxData {
		s.closeBlock(now)
	}
}

func (s *Sender) send(now time.Time, l label, shard []byte) {
	l.sent = uint32(now.Sub(epoch).Microseconds())
	s.body = append(l.append(s.body[:0]), shard...)
	s.sequence++
	size := s.session.send(s.sequence, s.body, s.options.To)
	if s.pacedTo.Before(now) {
		s.pacedTo = now
	}
	s.pacedTo = s.pacedTo.Add(time.Duration(size) * timePerByte)
	s.options.Path.noteBytes(size, 0)
}

var epoch = time.Now()

func (s *Sender) closeIfDue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); s.open != nil && !now.Before(s.open.due) {
		s.closeBlock(now)
	}
}

// closeBlock sends the open block's parity.
func (s *Sender) closeBlock(now time.Time) {
	b := s.open
	loss, _ := s.options.Path.protection(now)
	data, parity := len(b.shards), parityFor(len(b.shards), loss, s.options.Tolerance)
	for i, shard := range encode(b.shards, parity) {
		s.send(now, label{block: b.number, index: uint8(data + i), data: uint8(data), parity: uint8(parity)}, shard)
	}
	// If the report is lost, that on the next block may yet serve.
	b.closed, b.due = now, now.Add(s.unqueued()+s.span())
	if s.open, s.unconfirmed = nil, append(s.unconfirmed, b); len(s.unconfirmed) == 1 {
		s.resender.Reset(b.due.Sub(now))
	}
}

// handle takes in a report.
func (s *Sender) handle(sequence uint64, body []byte, _ netip.AddrPort) {
	if len(body) != reportSize {
		return
	}
	if r := parseReport(body); s.hear(time.Now(), sequence, r) {
		s.options.Progress(r.received)
	}
}

func (s *Sender) hear(now time.Time, sequence uint64, r report) (progress bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sequence <= s.answered {
		return false
	}
	// Only what was sent while datagrams were known to get through says anything of the rate of loss.
	if sent := int(sequence - s.answered); s.works {
		s.options.Path.notePackets(now, sent, sent-int(r.arrived-s.report.arrived))
	}
	queued := time.Duration(uint32(now.Sub(epoch).Microseconds())-r.sent)*time.Microsecond > s.unqueued()
	s.options.Path.noteRoundTrip(queued)
	if !queued {
		if !s.works {
			s.works, s.window = true, firstWindow
		}
		s.promptAt = now
	}
	progress = r.received > s.report.received
	s.answered, s.report = sequence, r

	before := s.inFlight
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(b *block) bool {
		confirmed := b.end <= r.received || r.whole && b.number == r.block
		if confirmed {
			s.inFlight -= b.bytes
		}
		return confirmed
	})
	if !queued && before > s.window/2 {
		s.window += before - s.inFlight
	}
	signal(s.room)
	return progress
}

// writeRecord sends the next bytes on the connection, and tries to open a way for datagrams if one is wanted.
func (s *Sender) writeRecord(data []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	now := time.Now()
	s.poll(now)

	s.mu.Lock()
	s.records = s.records[:0]
	if s.offset >= s.report.limit {
		// The Receiver may stop reading at this record until the gaps before it are filled.
		if s.open != nil {
			s.open, s.unconfirmed = nil, append(s.unconfirmed, s.open)
		}
		s.appendResent(len(s.unconfirmed))
	}
	if _, wanted := s.options.Path.protection(now); wanted && s.options.Endpoint != nil && !s.isClosed() {
		s.probe(now)
	}
	s.records = appendRecord(s.records, s.offset, data)
	s.offset += uint64(len(data))
	s.mu.Unlock()
	return s.flush()
}

// poll tells the Path what has become of the connection's segments.
func (s *Sender) poll(now time.Time) {
	if now.Sub(s.polledAt) < pollEvery {
		return
	}
	s.polledAt = now
	stats := s.options.TCP()
	if stats.Sent == 0 {
		return
	}
	sent := int(stats.Sent - s.polled.Sent)
	s.options.Path.notePackets(now, sent, int(stats.Retransmitted-s.polled.Retransmitted))
	if s.polled = stats; sent >= busySegments || stats.RoundTrip > s.unqueued()+delayedAck {
		s.options.Path.noteRoundTrip(stats.RoundTrip > s.unqueued())
	}
}

// Excused returns how long bytes written now may wait for retransmissions, if that would be no sign of
// congestion. It is zero unless the path is lossy, shows no congestion, and yet has no way for datagrams.
func (s *Sender) Excused() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, wanted := s.options.Path.protection(time.Now()); !wanted || s.works {
		return 0
	}
	return s.options.RoundTrip() * 5 / 2 // two retransmissions
}

// probe offers a session the first time, and afterwards asks for a report.
func (s *Sender) probe(now time.Time) {
	switch {
	case s.session == nil:
		var o offer
		rand.Read(o[:])
		s.session = s.options.Endpoint.open(&o, true, s.handle)
		s.closer, s.resender = time.AfterFunc(time.Hour, s.closeIfDue), time.AfterFunc(time.Hour, s.resendOverdue)
		s.records = append(append(s.records, 0), o[:]...)
	case now.Sub(s.probedAt) >= probeEvery:
		s.probedAt = now
		s.send(now, label{}, nil)
	}
}

// resendOverdue sends on the connection the blocks that have not been confirmed in time.
func (s *Sender) resendOverdue() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	now, overdue := time.Now(), 0
	for _, b := range s.unconfirmed {
		if now.Before(b.due) {
			s.resender.Reset(b.due.Sub(now))
			break
		}
		overdue++
	}
	if overdue > 0 && s.promptAt.Before(s.unconfirmed[0].closed) {
		s.works = false // datagrams no longer get through, or they are in a queue
	}
	s.records = s.records[:0]
	s.appendResent(overdue)
	s.mu.Unlock()
	if s.flush() != nil {
		s.Conn.Close() // the stream has a gap for good
	}
}

// appendResent hands the oldest unconfirmed blocks over to the connection.
func (s *Sender) appendResent(blocks int) {
	for _, b := range s.unconfirmed[:blocks] {
		for _, shard := range b.shards {
			offset, data := parseShard(shard)
			s.records = appendRecord(s.records, offset, data)
		}
		s.inFlight -= b.bytes
		s.options.Path.noteBytes(0, b.bytes)
		signal(s.room)
	}
	s.unconfirmed = slices.Delete(s.unconfirmed, 0, blocks)
}

func (s *Sender) flush() (err error) {
	if len(s.records) > 0 {
		_, err = s.Conn.Write(s.records)
	}
	if cap(s.records) > 2*maxRecord {
		s.records = nil
	}
	return err
}
