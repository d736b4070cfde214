package rpc

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
)

// This file gives Config.Web the requests that are not gRPC. A proxy sends both kinds on one connection. Each is a call like
// any other, so it is admitted and counted in the same way.

const (
	// webBytes is what such a request is counted for, besides StreamBytes. One must fit in a connection's least share of memory.
	webBytes = 4 << 10
	// Before an error, so much of a body is read and dropped, for so long. curl loses an answer that comes while it is sending.
	mostDropped, dropWithin = 64 << 20, 5 * time.Second
	// A response's header is left out if it is longer than this. They must all fit in one frame.
	mostWebHeader = 2 << 10
)

var errAborted = errors.New("the handler has panicked")

// An exchange is a call as an http.Handler sees it: the request's body, and the http.ResponseWriter.
type exchange struct {
	stream  *Stream
	header  http.Header
	overdue *time.Timer // of the body
	expects bool        // the client waits to be told to send that; guarded by the connection's lock
}

func serveWeb(handler any, call grpc.ServerStream) (err error) {
	s := call.(*Stream)
	if s.Charge(webBytes) && !s.isSpared() {
		return s.conn.server.config.NoRoom(s.Method())
	}
	if err := s.Commit(); err != nil {
		return err
	}
	e := &exchange{stream: s, header: make(http.Header), expects: strings.EqualFold(s.head.get("expect"), "100-continue")}
	request, err := e.request()
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	defer func() {
		if _ = e.SetReadDeadline(time.Time{}); recover() != nil { // as in net/http, that ends only this request
			err = errAborted
		}
	}()
	handler.(http.Handler).ServeHTTP(e, request)
	e.WriteHeader(http.StatusOK)
	return nil
}

func (s *Stream) isSpared() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.spared()
}

func (e *exchange) request() (*http.Request, error) {
	s := e.stream
	target, err := url.ParseRequestURI(s.head.path)
	r := &http.Request{
		Method: s.head.get(":method"), URL: target, RequestURI: s.head.path, Host: s.head.get(":authority"), Proto: "HTTP/2.0", ProtoMajor: 2,
		Header: make(http.Header), Body: io.NopCloser(e), ContentLength: s.head.length, RemoteAddr: s.conn.socket.RemoteAddr().String(),
	}
	for _, f := range s.head.fields {
		if !f.IsPseudo() {
			r.Header.Add(f.Name, f.Value)
		}
	}
	return r.WithContext(s.Context()), err
}

func (e *exchange) Read(p []byte) (int, error) {
	s, c := e.stream, e.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.expects && !s.headed && s.cause == nil {
		c.frameHeaders(s.id, false, []hpack.HeaderField{{Name: ":status", Value: "100"}})
	}
	e.expects = false
	if err := s.await(1); err != nil || len(s.input) == 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	n := copy(p, s.input)
	s.consume(n)
	c.flushSoon()
	return n, nil
}

// SetReadDeadline is for http.ResponseController. The call ends if its body has not arrived by then.
func (e *exchange) SetReadDeadline(deadline time.Time) error {
	if e.overdue != nil {
		e.overdue.Stop()
	}
	if s := e.stream; !deadline.IsZero() {
		e.overdue = time.AfterFunc(time.Until(deadline), func() {
			s.conn.mu.Lock()
			defer s.conn.flushAndUnlock()
			if !s.inputEnded {
				s.end(status.Error(codes.InvalidArgument, os.ErrDeadlineExceeded.Error()))
			}
		})
	}
	return nil
}

func (e *exchange) Header() http.Header { return e.header }

func (e *exchange) WriteHeader(code int) {
	s := e.stream
	if code >= http.StatusMultipleChoices && s.head.length > 0 {
		_ = e.SetReadDeadline(time.Now().Add(dropWithin))
		_, _ = io.CopyN(io.Discard, e, mostDropped) // if that fails, the call has ended
	}
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.headed || s.cause != nil {
		return
	}
	fields := []hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(code)}}
	for name, values := range e.header {
		for _, value := range values {
			if f := (hpack.HeaderField{Name: strings.ToLower(name), Value: value}); wellFormed(f, nil) && f.Size() <= mostWebHeader {
				fields = append(fields, f)
			}
		}
	}
	s.headed = true
	s.conn.frameHeaders(s.id, false, fields)
}

// Write returns once all of p has been framed, so its caller counts the memory.
func (e *exchange) Write(p []byte) (int, error) {
	e.WriteHeader(http.StatusOK)
	s, c := e.stream, e.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.cause == nil && len(p) > 0 && s.head.get(":method") != http.MethodHead && !s.frameAtOnce(p) {
		s.keep(p, func() {})
		for c.flushSoon(); s.unsent != nil; {
			s.changed.Wait()
		}
	}
	if s.cause != nil {
		return 0, s.cause
	}
	return len(p), nil
}

// Flush implements http.Flusher.
func (e *exchange) Flush() {
	e.WriteHeader(http.StatusOK)
	e.stream.conn.Flush()
}

// frameWebEnd is frameTrailers for a request that is not gRPC. It reports false if it has had to reset the stream.
func (s *Stream) frameWebEnd() bool {
	switch {
	case !s.headed:
		code := runtime.HTTPStatusFromCode(status.Code(s.outcome))
		s.headed = true
		s.conn.frameHeaders(s.id, false, []hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(code)}, {Name: "content-type", Value: "application/json"}})
		if body, err := protojson.Marshal(status.Convert(s.outcome).Proto()); err == nil && s.head.get(":method") != http.MethodHead {
			s.frameAtOnce(body) // or else the status must do
		}
		s.conn.frame(http2.FrameData, http2.FlagDataEndStream, s.id, nil)
	case s.outcome != nil: // or the client would take a part of the body for the whole
		s.reset(http2.ErrCodeInternal)
		return false
	default:
		s.conn.frame(http2.FrameData, http2.FlagDataEndStream, s.id, nil)
	}
	return true
}
