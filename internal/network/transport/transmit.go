package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/fec"
	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// maxWrite cuts a large packet into writes, each of which is timed apart.
	maxWrite = 256 << 10

	// A connection is taken for a black hole when bytes are outstanding and nothing has been heard
	// for this long, plus two round trips. TCP itself would keep trying for minutes, ever more rarely.
	silenceLimit = time.Second
	// It gets this long if all those bytes are known to have arrived as datagrams.
	confirmedSilenceLimit = 10 * time.Second

	// bulkLinger gathers a trickle of Bulk packets into fewer writes. Nobody waits for them.
	bulkLinger = 2 * time.Millisecond
	// On the other lanes, a busy link to a far site writes at most this many times a round trip. A
	// write costs both ends more than all the work in it, and the wait is lost in the distance.
	lingerDivisor = 80
	minLinger     = 500 * time.Microsecond // timers are no finer
	smallWrite    = 32 << 10
)

// A transmitter is a link's use of one connection: one goroutine writes what the flusher does not, and one reads
// acknowledgements.
type transmitter struct {
	*link
	conn  *conn
	acked chan struct{}   // the window may have opened
	timer *time.Timer     // for the writer's pauses
	ctx   context.Context // ends with the connection
	fail  context.CancelCauseFunc

	writing sync.Mutex      // is held from popping a segment until it is written, so that segments stay in order
	backlog *socket.Backlog // nil if a write may block

	protected *fec.Sender // nil unless conn writes through it
	confirmed int64       // bytes, by reports on datagrams; guarded by peer.mu
	pacer     pacer
	tcpWindow windowWatch // for the goroutine that reads acknowledgements
}

// transmit sends until the connection fails, or returns nil once it is idle.
func (l *link) transmit(ctx context.Context, c *conn) error {
	l.peer.mu.Lock()
	l.flight = flight{}
	if l.lane == wire.Bulk {
		l.window = newWindow(now())
	}
	l.peer.mu.Unlock()
	l.connected.Store(true)
	defer l.connected.Store(false)
	l.rouseSiblings()

	ctx, fail := context.WithCancelCause(ctx)
	tx := &transmitter{link: l, conn: c, acked: make(chan struct{}, 1), timer: time.NewTimer(time.Hour), ctx: ctx, fail: fail}
	if c.path != nil {
		tx.protect()
	} else if l.lane != wire.Bulk {
		tx.backlog = socket.NeverBlock(c.Conn)
	}
	tx.queue.expire(now() - staleUnconnected)
	l.transmitter.Store(tx)
	context.AfterFunc(ctx, func() {
		c.abort()
		c.Close() // which now only releases what is above the socket
	})
	defer tx.timer.Stop()
	deaf := make(chan struct{})
	go func() {
		defer close(deaf)
		began, err := now(), tx.readAcks()
		tx.explain(err, now()-began)
		fail(err)
	}()
	err := tx.writeQueue(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	fail(err)
	<-deaf
	tx.writing.Lock() // the flusher must not add to the next connection's flight
	defer tx.writing.Unlock()
	l.transmitter.Store(nil)
	return err
}

func (tx *transmitter) writeQueue(ctx context.Context) error {
	idle := time.NewTicker(tx.idleAfter())
	defer idle.Stop()
	for sent := tx.sent.Load(); ; {
		if err := tx.flush(); err != nil {
			return err
		}
		select {
		case <-tx.wake:
		case <-idle.C:
			if !tx.standsBy() && tx.endIfUnused(sent) {
				return nil
			}
			sent = tx.sent.Load()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// endIfUnused ends the connection if the link has still sent only so many bytes.
func (tx *transmitter) endIfUnused(sent int64) (ended bool) {
	tx.writing.Lock()
	defer tx.writing.Unlock()
	if ended = tx.sent.Load() == sent; ended {
		tx.fail(nil)
	}
	return ended
}

// flush writes until the queue is empty.
func (tx *transmitter) flush() error {
	tx.writing.Lock()
	defer tx.writing.Unlock()
	err := tx.drain()
	for err == nil && tx.queue.bytes.Load() > 0 {
		if wait := time.Duration(tx.lingersUntil.Load()) - now(); wait > 0 {
			err = tx.pause(tx.ctx, wait, nil)
		} else if s := tx.queue.pop(); s != nil {
			err = tx.writeSegment(tx.ctx, s)
		}
	}
	return err
}

// drain waits until the socket has taken all that has been written.
func (tx *transmitter) drain() error {
	if tx.backlog == nil {
		return nil
	}
	return tx.backlog.Drain()
}

// tryFlush writes the queue if that is small, and never waits. It reports whether nothing is left for flush.
func (tx *transmitter) tryFlush() (done bool) {
	if tx.backlog == nil || !tx.writing.TryLock() {
		return false
	}
	defer tx.writing.Unlock()
	if tx.ctx.Err() != nil || tx.backlog.Len() > 0 {
		return false
	}
	s, empty := tx.queue.popLast(smallWrite)
	if s != nil {
		if err := tx.write(tx.ctx, s, func() error { return nil }); err != nil {
			tx.fail(err)
		}
	}
	return empty && tx.backlog.Len() == 0
}

func (tx *transmitter) writeSegment(ctx context.Context, s *segment) error {
	return tx.write(ctx, s, tx.drain)
}

// write calls settle after each write, before the bytes cease to count as queued.
func (tx *transmitter) write(ctx context.Context, s *segment, settle func() error) error {
	if tx.expires() && now()-s.born > staleConnected {
		tx.queue.discard(s, len(s.data))
		return nil
	}
	if max(tx.conn.versions.Floor, tx.conn.offered) < tx.transport.Versions().Floor {
		tx.queue.discard(s, len(s.data))
		return errBelowFloor
	}
	for rest := s.data; len(rest) > 0; {
		n, err := tx.admit(ctx, min(len(rest), maxWrite))
		if err == nil {
			_, err = tx.conn.Write(rest[:n])
		}
		if err == nil {
			err = settle()
		}
		if err != nil {
			tx.queue.discard(s, len(rest))
			return err
		}
		tx.sent.Add(int64(n))
		tx.queue.bytes.Add(-int64(n))
		rest = rest[n:]
	}
	trickle := len(s.data) < smallChunk || (tx.lane != wire.Bulk && len(s.data) < smallWrite)
	s.recycle()
	if linger := tx.linger(); linger > 0 && trickle {
		tx.lingersUntil.Store(int64(now() + linger))
	}
	return nil
}

// expires reports whether the lane drops packets that have waited for long. The lanes that carry entries and
// snapshots do not. A gap there makes useless all that follows it, which is then sent again and waits as long.
func (tx *transmitter) expires() bool { return tx.lane != wire.Log && tx.lane != wire.Bulk }

// linger returns how long to gather packets after a small write.
func (tx *transmitter) linger() time.Duration {
	if tx.lane == wire.Bulk {
		return bulkLinger
	}
	tx.peer.mu.Lock()
	defer tx.peer.mu.Unlock()
	if linger := min(tx.peer.base.min()/lingerDivisor, bulkLinger); tx.lane != wire.Control && linger > minLinger {
		return linger
	}
	return 0
}

// admit waits until some of the wanted bytes may be written, and records them as in flight.
func (tx *transmitter) admit(ctx context.Context, want int) (int, error) {
	for {
		n, wait := tx.tryAdmit(want)
		if n > 0 {
			return n, nil
		}
		opened := tx.acked
		if wait > 0 {
			opened = nil // only time will help
		} else {
			wait = silenceLimit
		}
		if err := tx.pause(ctx, wait, opened); err != nil {
			return 0, err
		}
	}
}

func (tx *transmitter) tryAdmit(want int) (n int, wait time.Duration) {
	tx.peer.mu.Lock()
	defer tx.peer.mu.Unlock()
	at := now()
	if tx.window != nil {
		pace := float64(tx.peer.pace.Load())
		if want, wait = tx.pacer.admit(at, want, pace); want == 0 {
			return 0, wait
		}
		want, wait = tx.window.admit(at, want, tx.flight.outstanding(), tx.peer.base.min())
		if want == 0 {
			return 0, wait
		}
		tx.pacer.wrote(want, pace)
	}
	idle := tx.flight.written == max(tx.flight.acked, tx.confirmed)
	tx.flight.add(at, want)
	if idle {
		tx.expectAck()
	}
	return want, 0
}

func (tx *transmitter) pause(ctx context.Context, d time.Duration, early <-chan struct{}) error {
	tx.timer.Reset(d)
	select {
	case <-tx.timer.C:
	case <-early:
		tx.timer.Stop()
	case <-ctx.Done():
	}
	return ctx.Err()
}

// expectAck arms the black hole detector. The caller holds peer.mu.
func (tx *transmitter) expectAck() {
	limit := silenceLimit
	if tx.confirmed >= tx.flight.written {
		limit = confirmedSilenceLimit
	}
	tx.conn.SetReadDeadline(time.Now().Add(limit + 2*tx.peer.base.latest))
}

func (tx *transmitter) readAcks() error {
	r := bufio.NewReaderSize(tx.conn, 32*ackSize)
	var ack [ackSize]byte
	for {
		if _, err := io.ReadFull(r, ack[:]); err != nil {
			return fmt.Errorf("awaiting an acknowledgement: %w", err)
		}
		if !tx.acknowledge(binary.BigEndian.Uint64(ack[:]), time.Duration(binary.BigEndian.Uint64(ack[8:]))) {
			return errors.New("the peer acknowledged bytes that were never sent")
		}
		signal(tx.acked)
	}
}

func (tx *transmitter) acknowledge(ack uint64, peerClock time.Duration) bool {
	excused := tx.excuse()
	tx.peer.mu.Lock()
	defer tx.peer.mu.Unlock()
	at := now()
	tx.peer.narrowing.heardAt = at
	bytes, written, ok := tx.flight.acknowledge(int64(ack &^ ackLate))
	if !ok {
		return false
	}
	if bytes > 0 && ack&ackLate == 0 {
		rtt := at - written
		tx.peer.base.observe(at, rtt)
		tx.meter.observe(at, rtt)
		base := tx.peer.base.min()
		outbound := tx.peer.oneWay.observe(at, peerClock-written, max(rtt-base, 0))
		if tx.window != nil {
			tx.window.observe(at, rtt, base, max(outbound-excused, 0))
		}
	}
	if tx.flight.outstanding() > 0 {
		tx.expectAck()
	} else {
		tx.conn.SetReadDeadline(time.Time{})
	}
	return true
}
