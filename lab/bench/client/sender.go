package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/lab/bench/unary"
)

// ErrUnknownOutcome marks the error of a write that may have been applied, or may yet be.
var ErrUnknownOutcome = errors.New("outcome unknown")

var errNoNode = errors.New("no node of the site is reachable")

// A Handler is told what becomes of a sender's requests. Its methods are called one at a time, on any goroutine, and
// must not block.
type Handler interface {
	// Sending comes just before each attempt.
	Sending()
	// Decode takes an answer, whose bytes last until the next request. An error fails the attempt.
	Decode(answer []byte) error
	// Done ends the request, and may send the next. For a write, an error that is not ErrUnknownOutcome means that it
	// was not applied.
	Done(error)
}

// A Sender has one request at a time under way to a site.
type Sender struct {
	site    *Site
	handler Handler
	call    unary.Call
	last    *unary.Conn   // of the latest attempt; nil if no node was reachable
	backoff time.Duration // the most that the latest pause could be
}

// Init must precede the first request. The sender may not be copied afterwards.
func (s *Sender) Init(site *Site, handler Handler) {
	s.site, s.handler, s.call.Done = site, handler, s.attempted
}

// Send starts a request, and keeps nothing of the message. One that is not ReadOnly takes effect at most once.
func (s *Sender) Send(method string, request proto.Message, opts unary.Options) {
	s.call.Options, s.last, s.backoff = opts, nil, 0
	if err := s.call.SetRequest(method, request); err != nil {
		s.handler.Done(err)
		return
	}
	s.attempt()
}

func (s *Sender) attempt() {
	if err := s.site.ctx.Err(); err != nil {
		s.handler.Done(err)
		return
	}
	s.last = s.site.pick(s.last)
	if s.last == nil {
		s.retry(errNoNode)
		return
	}
	s.handler.Sending()
	if err := s.last.Start(&s.call); err != nil {
		s.attempted(err)
	}
}

func (s *Sender) attempted(err error) {
	if err == nil {
		err = s.call.Decode(s.handler.Decode)
	}
	switch {
	case err == nil || hopeless(err):
		s.handler.Done(err)
	case s.call.ReadOnly || notApplied(err):
		s.retry(err)
	default:
		s.handler.Done(fmt.Errorf("%w: %w", ErrUnknownOutcome, err))
	}
}

// retry makes another attempt after a pause, or else ends the request with the error of the last.
func (s *Sender) retry(err error) {
	switch {
	case status.Code(err) != codes.ResourceExhausted:
		s.backoff = min(max(2*s.backoff, firstBackoff), maxBackoff)
	case s.site.busyRetries.Allow():
		s.backoff = min(max(2*s.backoff, firstBusyBackoff), maxBusyBackoff)
	default:
		s.handler.Done(err)
		return
	}
	pause := s.backoff/2 + rand.N(s.backoff/2)
	if time.Until(s.call.Deadline) <= pause {
		s.handler.Done(err)
		return
	}
	go func() {
		select {
		case <-time.After(pause):
			s.site.retries.Add(1)
		case <-s.site.ctx.Done():
		}
		s.attempt()
	}()
}

// notApplied reports whether an error proves that a write did not and will not take effect.
func notApplied(err error) bool {
	s := status.Convert(err)
	busy := s.Code() == codes.ResourceExhausted
	leaderless := s.Code() == codes.Unavailable && s.Message() == "etcdserver: no leader"
	return busy || leaderless || errors.Is(err, unary.ErrNotSent)
}

// hopeless reports whether the request itself is at fault. It has then had no effect, and sending it again cannot help.
func hopeless(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.OutOfRange, codes.NotFound, codes.FailedPrecondition, codes.Unimplemented:
		return true
	}
	return false
}
