package rpc

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A Message is an encoded response, after room for its prefix.
type Message []byte

// NewMessage returns an empty message, to which a response is to be appended. It overwrites buffer, which may be nil.
func NewMessage(buffer []byte) Message { return append(buffer[:0], 0, 0, 0, 0, 0) }

// Encode returns a response as a message. It overwrites buffer, which may be nil.
func Encode(buffer []byte, response any) (Message, error) {
	m := response.(proto.Message)
	buffer = NewMessage(slices.Grow(buffer[:0], prefixBytes+proto.Size(m)))
	buffer, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, m)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "the response cannot be encoded: %v", err)
	}
	return buffer, nil
}

func (m Message) sealed() []byte {
	binary.BigEndian.PutUint32(m[1:], uint32(len(m)-prefixBytes))
	return m
}

// Reply answers a call that a Session has taken, and ends it. It copies m, which is written at the next flush.
func (s *Stream) Reply(m Message) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.cause == nil && !s.frameAtOnce(m.sealed()) {
		s.keep(slices.Clone(m), nil)
	}
	s.finish(nil)
}

// SendMsg implements grpc.ServerStream.
func (s *Stream) SendMsg(response any) error {
	m, err := Encode(nil, response)
	if err != nil {
		return err
	}
	return s.Send(m, nil)
}

// Send takes a message over. It waits only for the call's previous one to leave. If sent is not nil, the caller is counting the
// message's memory, and sent is called once that is free, even if Send fails. It must not use the connection.
func (s *Stream) Send(m Message, sent func()) error {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for s.cause == nil && s.unsent != nil {
		s.changed.Wait()
	}
	if s.cause == nil && !s.frameAtOnce(m.sealed()) {
		s.keep(m, sent)
	} else if sent != nil {
		sent()
	}
	if s.head.method.ServerStreams { // or else its status is about to follow
		c.flushSoon()
	}
	return s.cause
}

// The methods below are called with the connection's lock held.

func (s *Stream) window() int64 { return s.conn.initialWindow + s.credit }

// frameAtOnce frames a small message, if the client and the buffer have room for it. So it may pass other calls' large
// ones, but never by more than a write.
func (s *Stream) frameAtOnce(message []byte) bool {
	c, size := s.conn, int64(len(message))
	if size > min(frameBytes, c.window, s.window()) || c.framed() >= writeBytes || len(c.ready) > 0 && c.framed() >= writeBytes/2 {
		return false
	}
	s.frameData(message)
	c.sent++
	return true
}

func (s *Stream) frameData(data []byte) {
	c := s.conn
	if !s.headed {
		s.headed = true
		c.frameUsual(s.id, responseHeaders)
	}
	c.window -= int64(len(data))
	s.credit -= int64(len(data))
	c.frame(http2.FrameData, 0, s.id, data)
}

// keep holds a message until the client can take it.
func (s *Stream) keep(message []byte, sent func()) {
	// Anything larger is a part of an answer that is counted as a whole elsewhere.
	const mostCounted = 128 << 10
	if s.unsent, s.sent = message, sent; sent == nil {
		s.count(&s.unsentBytes, min(cap(message), mostCounted))
	}
	s.conn.waiting++
	s.enqueue()
}

// enqueue gives the stream a turn to send, if it has something and may.
func (s *Stream) enqueue() {
	if s.queued || len(s.unsent) == 0 || s.window() <= 0 {
		return
	}
	if s.queued = true; s.spared() {
		s.conn.ready = slices.Insert(s.conn.ready, 0, s)
	} else {
		s.conn.ready = append(s.conn.ready, s)
	}
}

// takeTurn frames one frame of the message that waits.
func (s *Stream) takeTurn() {
	s.queued = false
	n := min(int64(len(s.unsent)), frameBytes, s.conn.window, s.window())
	if n <= 0 {
		return
	}
	s.frameData(s.unsent[:n])
	if s.unsent = s.unsent[n:]; len(s.unsent) > 0 {
		s.enqueue()
		return
	}
	s.conn.sent++
	if s.dropUnsent(); s.cause != nil {
		s.frameTrailers()
	}
}

func (s *Stream) dropUnsent() {
	c := s.conn
	if s.sent != nil {
		s.sent()
	}
	s.unsent, s.sent = nil, nil
	s.count(&s.unsentBytes, 0)
	s.changed.Broadcast()
	// A stream that is reset stays in the queue until its turn, which never comes if the client reads nothing.
	if c.waiting--; len(c.ready) > 2*c.waiting+mostReady {
		c.ready = slices.DeleteFunc(c.ready, func(s *Stream) bool { return s.closed })
	}
}

// frameTrailers gives the client the call's outcome, and closes the stream.
func (s *Stream) frameTrailers() {
	c := s.conn
	switch {
	case s.head.web || s.headed && s.head.httpStatus != 0:
		if !s.frameWebEnd() {
			return
		}
	case s.headed && s.outcome == nil:
		c.frameUsual(s.id, successTrailers)
	case s.headed:
		c.frameHeaders(s.id, true, statusFields(s.outcome))
	default:
		c.frameHeaders(s.id, true, slices.Concat(usualFields[responseHeaders], statusFields(s.outcome)))
	}
	if s.inputEnded {
		s.close()
	} else {
		s.reset(http2.ErrCodeNo) // the client need not send the rest
	}
}

// explain answers a request that is not gRPC.
func (s *Stream) explain() {
	s.headed = true
	s.conn.frameHeaders(s.id, false, []hpack.HeaderField{
		{Name: ":status", Value: strconv.Itoa(s.head.httpStatus)}, {Name: "content-type", Value: "text/plain"},
	})
	if s.head.get(":method") != "HEAD" {
		s.keep([]byte("Over HTTP/2 this port serves only gRPC.\n"), nil)
	}
	s.end(nil)
}

func statusFields(outcome error) []hpack.HeaderField {
	// Escaping may triple a message, and most clients accept 8 KiB of headers. That also fits in one frame.
	const mostText = 2 << 10
	st, ok := status.FromError(outcome)
	if !ok {
		st = status.FromContextError(outcome)
	}
	var escaped []byte
	text := st.Message()
	text = strings.ToValidUTF8(text[:min(len(text), mostText)], "\uFFFD")
	for i, b := range []byte(text) {
		if b < ' ' || b > '~' || b == '%' || b == ' ' && (i == 0 || i == len(text)-1) {
			escaped = fmt.Appendf(escaped, "%%%02X", b)
		} else {
			escaped = append(escaped, b)
		}
	}
	return []hpack.HeaderField{{Name: "grpc-status", Value: strconv.Itoa(int(st.Code()))}, {Name: "grpc-message", Value: string(escaped)}}
}
