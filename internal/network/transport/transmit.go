package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/fec"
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

// A transmitter is a link's use of one connection: one goroutine writes, and one reads acknowledgements.
type transmitter struct {
	*link
	conn  *conn
	acked chan struct{} // the window may have opened
	timer *time.Timer   // for the writer's pauses

	protected *fec.Sender // nil unless conn writes through it
	confirmed int64       // bytes, by reports on datagrams; guarded by peer.mu
	pacer     pacer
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
	tx := &transmitter{link: l, conn: c, acked: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	if c.path != nil {
		tx.protect()
	}
	context.AfterFunc(ctx, func() {
		c.abort()
		c.Close() // which now only releases what is above the socket
	})
	defer tx.timer.Stop()
	deaf := make(chan struct{})
	go func() {
		defer close(deaf)
		fail(tx.readAcks())
	}()
	err := tx.writeQueue(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	fail(err)
	<-deaf
	return err
}

func (tx *transmitter) writeQueue(ctx context.Context) error {
	idle := time.NewTicker(tx.idleAfter())
	defer idle.Stop()
	tx.queue.expire(now() - staleUnconnected)
	for used := false; ; {
		s := tx.queue.pop()
		if s == nil {
			select {
			case <-tx.wake:
			case <-idle.C:
				if !used && !tx.standsBy() {
					return nil
				}
				used = false
			case <-ctx.Done():
				return ctx.Err()
			}
			continue
		}
		used = true
		if err := tx.writeSegment(ctx, s); err != nil {
			return err
		}
	}
}

func (tx *transmitter) writeSegment(ctx context.Context, s *segment) error {
	if tx.expires() && now()-s.born > staleConnected {
		tx.queue.discard(s, len(s.data))
		return nil
	}
	if tx.conn.versions.Latest < tx.transport.Versions().Floor {
		tx.queue.discard(s, len(s.data))
		return errBelowFloor
	}
	for rest := s.data; len(rest) > 0; {
		n, err := tx.admit(ctx, min(len(rest), maxWrite))
		if err == nil {
			_, err = tx.conn.Write(rest[:n])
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
		return tx.pause(ctx, linger, nil)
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
