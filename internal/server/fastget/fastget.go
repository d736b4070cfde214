// Package fastget answers gets of one key on the goroutines that read connections, without the node's event loop.
package fastget

import "github.com/shapeshift-kv/shapeshift/internal/base/kv"

// An Answer is a key as of a revision.
type Answer struct {
	Revision kv.Revision
	Found    bool
	Record   kv.Record // without its Key
}

// A State says what has become of a get.
type State uint8

// The states.
const (
	Declined  State = iota // it must take the ordinary path
	Answered               // it is over
	Forwarded              // to another node of the site, so the Waiter will be told
)

// A Waiter is told the ends of a connection's forwarded gets, on other goroutines. Neither method may block.
type Waiter interface {
	// Got is called once for each. If a is nil, the get must take the ordinary path. Neither key nor a may be kept.
	Got(tag uint64, key []byte, a *Answer)
	// Flush follows the last of the calls of Got that come together.
	Flush()
}

// A Service is one node's. Nil declines every get.
type Service struct{}

// A Getter is for the one goroutine that reads a connection.
type Getter struct{}

// NewGetter returns the getter of a connection.
func (s *Service) NewGetter(Waiter) *Getter { return new(Getter) }

// Try starts a get of a client's key, which it does not keep. It never blocks. The answer lasts until the next call.
func (g *Getter) Try(key []byte, tag uint64) (*Answer, State) { return nil, Declined }

// Flush must be called before the connection is next read. It sends the gets that have been forwarded. Those tried
// between two calls share one reading of the clock, so all of them must have arrived before the first is tried.
func (g *Getter) Flush() {}
