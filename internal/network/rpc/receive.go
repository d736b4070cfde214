package rpc

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"math"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A message follows a byte that says whether it is compressed, and four of length.
const prefixBytes = 5

// measure reads the prefix of the message at the start of data. Its size is zero while that is incomplete.
func measure(data []byte) (size int, plain bool) {
	if len(data) < prefixBytes {
		return 0, false
	}
	return int(min(binary.BigEndian.Uint32(data[1:]), math.MaxInt32)), data[0] == 0
}

// RecvMsg implements grpc.ServerStream.
func (s *Stream) RecvMsg(request any) error {
	encoded, err := s.Receive()
	if err != nil {
		return err
	}
	return Decode(encoded, request)
}

// Decode fills a request from what Receive has returned.
func Decode(encoded []byte, request any) error {
	if err := proto.Unmarshal(encoded, request.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "the request cannot be decoded: %v", err)
	}
	return nil
}

// Receive waits for the next message, and returns io.EOF after the last. Any other error has ended the call. Only now may
// the client send more of a message than the stream's window.
func (s *Stream) Receive() ([]byte, error) {
	c := s.conn
	c.mu.Lock()
	message, err := s.next()
	if err == nil && message[0] == 0 {
		message = message[prefixBytes:]
	} else if err == nil {
		s.count(&s.requestBytes, len(message)) // while it waits for its turn
		c.flushAndUnlock()
		message, err = s.inflate(message)
		c.mu.Lock()
	}
	if err != nil && err != io.EOF {
		s.end(err)
	}
	c.flushSoon()
	c.mu.Unlock()
	return message, err
}

// next takes a message, with its prefix, from the input. The caller has the lock, as for the next four.
func (s *Stream) next() ([]byte, error) {
	c, single := s.conn, !s.head.method.ClientStreams
	if err := s.await(prefixBytes); err != nil {
		return nil, err
	}
	if len(s.input) == 0 && (!single || s.arrived > 0) {
		return nil, io.EOF
	}
	size, _ := measure(s.input)
	if most := c.server.config.MaxMessage; size > most {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, most)
	}
	end := prefixBytes + size
	// One byte more, since some clients need an open window to send the empty frame that ends a request.
	if lacking := end + 1 - len(s.input) - s.allowed; lacking > 0 && !s.inputEnded {
		if s.count(&s.inputBytes, end); c.settle() {
			return nil, c.server.config.NoRoom(s.Method())
		}
		s.input = append(make([]byte, 0, end), s.input...)
		s.allow(lacking)
	}
	wanted := end
	if single {
		wanted++ // which never comes, so this waits for the request's end
	}
	switch err := s.await(wanted); {
	case err != nil:
		return nil, err
	case len(s.input) < end:
		return nil, status.Error(codes.Internal, "the request ended without a whole message")
	case single && len(s.input) > end:
		return nil, status.Error(codes.Internal, "this method takes only one message")
	}
	message := s.input[:end:end]
	s.consume(end)
	return message, nil
}

// consume drops the start of the input, and lets the client replace it.
func (s *Stream) consume(bytes int) {
	if s.input = s.input[bytes:]; len(s.input) <= s.inputBytes/4 { // or a little would keep a large buffer alive
		rest := append([]byte(nil), s.input...)
		s.setInput(nil)
		s.setInput(rest)
	}
	if used := streamWindow - s.allowed - len(s.input); used >= streamWindow/4 {
		s.allow(used)
	}
}

// await returns once the input has so many bytes, or no more will come.
func (s *Stream) await(bytes int) error {
	for s.awaited = bytes; s.cause == nil && len(s.input) < bytes && !s.inputEnded; {
		s.conn.flushSoon()
		s.changed.Wait()
	}
	return s.cause
}

// allow lets the client send more.
func (s *Stream) allow(bytes int) {
	if bytes > 0 && !s.inputEnded {
		s.allowed += bytes
		_ = s.conn.control.WriteWindowUpdate(s.id, uint32(bytes))
	}
}

// setInput counts the input for the whole of its buffer, of which it may be only the end.
func (s *Stream) setInput(input []byte) {
	if s.input = input; input == nil {
		s.count(&s.inputBytes, 0)
	} else {
		s.count(&s.inputBytes, max(s.inputBytes, cap(input)))
	}
}

var spareInflaters = sync.Pool{New: func() any { return new(gzip.Reader) }}

// inflate decompresses a message. A few kibibytes may become mebibytes, which nothing counts until they are decoded, so
// only a few are inflated at once. A message has arrived whole before it takes a turn, so a slow client cannot hold one.
func (s *Stream) inflate(message []byte) (inflated []byte, err error) {
	if message[0] != 1 || !s.head.gzip {
		return nil, status.Errorf(codes.Internal, "a message has the flags %d, which its grpc-encoding does not allow", message[0])
	}
	server, ctx := s.conn.server, s.Context()
	select {
	case server.inflating <- struct{}{}:
		defer func() { <-server.inflating }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	source, inflater, most := bytes.NewReader(message[prefixBytes:]), spareInflaters.Get().(*gzip.Reader), server.config.MaxMessage
	defer spareInflaters.Put(inflater)
	defer source.Reset(nil)
	if err = inflater.Reset(source); err == nil {
		inflated, err = io.ReadAll(io.LimitReader(inflater, int64(most)+1))
	}
	switch {
	case err != nil:
		return nil, status.Errorf(codes.Internal, "a message cannot be decompressed: %v", err)
	case len(inflated) > most:
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", most)
	}
	return inflated, nil
}
