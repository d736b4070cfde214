package fec

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
)

const (
	// receiveWindow bounds how far past what has been read a Receiver holds the stream.
	receiveWindow = 4 << 20
	// Shards are gathered for this many blocks at once, which allows for some reordering.
	openBlocks = 8
)

var errBadRecord = errors.New("a malformed record")

// A Receiver is a connection that reads what a Sender wrote. Its writes go straight to the connection.
//
// Until the Sender offers datagrams, it only strips the records' headers. From then on a goroutine reads
// the connection, and the pieces from both ways are put in order.
type Receiver struct {
	net.Conn
	// Offered, if not nil, is called by Read before that goroutine starts.
	Offered func()

	endpoint *Endpoint
	records  *bufio.Reader

	// Used only by Read.
	left    int // of the record being read, before the offer
	offered bool

	readable, roomy chan struct{}
	closed          chan struct{}
	closeOnce       sync.Once
	pumping         sync.WaitGroup

	mu             sync.Mutex
	session        *session
	read, received uint64            // offsets; read <= received
	ready          [][]byte          // from read to received
	early          map[uint64][]byte // by offset, past received; a piece has the same bounds whichever way it comes
	err            error             // of the connection
	decoders       *[openBlocks]decoder
	newest         uint64 // sequence number
	arrived        uint32
}

// NewReceiver takes over reading from c. With no endpoint, it leaves the Sender's probes unanswered.
func NewReceiver(c net.Conn, endpoint *Endpoint) *Receiver {
	return &Receiver{
		Conn: c, endpoint: endpoint, records: bufio.NewReaderSize(c, 16<<10),
		readable: make(chan struct{}, 1), roomy: make(chan struct{}, 1), closed: make(chan struct{}),
	}
}

// Close closes the connection, and waits for the goroutine. It must not be called during a Read.
func (r *Receiver) Close() error {
	r.closeOnce.Do(func() { close(r.closed) })
	err := r.Conn.Close()
	r.pumping.Wait()
	return err
}

func (r *Receiver) Read(p []byte) (n int, err error) {
	// Records that have already arrived are taken together, as the bare connection would give them.
	for !r.offered && err == nil && n < len(p) && (n == 0 || r.buffered()) {
		if r.left == 0 {
			err = r.nextRecord()
			continue
		}
		var got int
		got, err = r.records.Read(p[n:min(len(p), n+r.left)])
		n, r.left = n+got, r.left-got
	}
	for n == 0 && err == nil && len(p) > 0 {
		if n, err = r.take(p); n == 0 && err == nil {
			<-r.readable
		}
	}
	return n, err
}

// buffered reports whether more of a record, or the next one's header, can be read without waiting.
func (r *Receiver) buffered() bool {
	return r.records.Buffered() > 0 && (r.left > 0 || r.records.Buffered() > len(offer{}))
}

// nextRecord reads a header, before the offer. Until then, no other goroutine uses the offsets.
func (r *Receiver) nextRecord() error {
	offset, size, err := r.readHeader()
	switch {
	case err != nil:
		return err
	case size == 0:
		return r.accept()
	case offset != r.received:
		return errBadRecord
	}
	r.left, r.received = size, offset+uint64(size)
	return nil
}

func (r *Receiver) readHeader() (offset uint64, size int, err error) {
	length, err := binary.ReadUvarint(r.records)
	if err != nil || length == 0 {
		return 0, 0, err
	}
	if length > maxRecord {
		return 0, 0, errBadRecord
	}
	offset, err = binary.ReadUvarint(r.records)
	return offset, int(length), err
}

func (r *Receiver) accept() error {
	var o offer
	if _, err := io.ReadFull(r.records, o[:]); err != nil {
		return err
	}
	if r.Offered != nil {
		r.Offered()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offered, r.read, r.early, r.decoders = true, r.received, make(map[uint64][]byte), new([openBlocks]decoder)
	if r.endpoint != nil {
		r.session = r.endpoint.open(&o, false, r.handle)
	}
	r.pumping.Go(func() {
		err := r.pump()
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.err = err; r.session != nil {
			r.session.close()
		}
		signal(r.readable)
	})
	return nil
}

// pump reads records until the connection fails. It waits while there is no room, which holds back the Sender.
func (r *Receiver) pump() error {
	for {
		offset, size, err := r.readHeader()
		if err != nil {
			return err
		}
		if size == 0 {
			return errBadRecord
		}
		data := make([]byte, size)
		if _, err := io.ReadFull(r.records, data); err != nil {
			return err
		}
		if err := r.place(offset, data); err != nil {
			return err
		}
	}
}

// place waits until there is room for a record. A Sender fills every gap before it sends one that may have to
// wait, so if there is nothing to read meanwhile, the room would never come.
func (r *Receiver) place(offset uint64, data []byte) error {
	for {
		r.mu.Lock()
		placed, drained := r.placeLocked(offset, data), r.read == r.received
		r.mu.Unlock()
		switch {
		case placed:
			return nil
		case drained:
			return errBadRecord
		}
		select {
		case <-r.roomy:
		case <-r.closed:
			return net.ErrClosed
		}
	}
}

// placeLocked takes in a piece of the stream, unless there is no room for it yet.
func (r *Receiver) placeLocked(offset uint64, data []byte) bool {
	if offset >= r.read+receiveWindow {
		return false
	}
	if offset > r.received && len(data) > 0 {
		r.early[offset] = data
	}
	for ; offset == r.received && len(data) > 0; data = r.early[offset] {
		delete(r.early, offset)
		offset += uint64(len(data))
		r.ready, r.received = append(r.ready, data), offset
		signal(r.readable)
	}
	return true
}

// take reads what is ready, without waiting.
func (r *Receiver) take(p []byte) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.ready) > 0 && n < len(p) {
		got := copy(p[n:], r.ready[0])
		if n, r.ready[0] = n+got, r.ready[0][got:]; len(r.ready[0]) == 0 {
			r.ready[0], r.ready = nil, r.ready[1:]
		}
	}
	if n == 0 {
		return 0, r.err
	}
	r.read += uint64(n)
	signal(r.roomy)
	return n, nil
}

// handle takes in a datagram. One that comes twice, by accident or by malice, changes nothing in the stream.
func (r *Receiver) handle(sequence uint64, body []byte, from netip.AddrPort) {
	if len(body) < labelSize {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrived++
	l, shard, whole := parseLabel(body), body[labelSize:], false
	if len(shard) > 0 {
		whole = r.addShard(l, shard)
	}
	if sequence <= r.newest {
		return
	}
	r.newest = sequence
	if len(shard) == 0 || l.data > 0 {
		answer := report{l.sent, l.block, r.arrived, r.received, r.read + receiveWindow, whole}
		r.session.send(sequence|reportFlag, answer.append(make([]byte, 0, reportSize)), from)
	}
}

// addShard reports whether the shard's block is whole.
func (r *Receiver) addShard(l label, shard []byte) bool {
	if l.data == 0 {
		r.placeLocked(parseShard(shard))
	}
	d := &r.decoders[l.block%openBlocks]
	if int32(l.block-d.block) > 0 {
		*d = decoder{block: l.block}
	}
	if d.block != l.block {
		return false
	}
	for _, rebuilt := range d.add(l, shard) {
		r.placeLocked(parseShard(rebuilt))
	}
	return d.whole
}
