// Package invariant stops a node whose own logic has gone wrong.
//
// A node that stops costs its cluster a failover. One that carries on from a broken state can give
// wrong answers, or spread the damage to other replicas. So these checks stay on in production.
// They are for what no input, peer or disk can cause: such failures are returned as errors.
//
// A violation panics, which tests and the simulation catch. A real node exits on the spot instead: see SetHandler.
package invariant

import "fmt"

// A Violation describes a broken invariant.
type Violation string

func (v Violation) Error() string { return "broken invariant: " + string(v) }

var handler func(Violation)

// SetHandler has every violation passed to a function that ends the process. A panic is not enough for that: it would
// first run deferred calls on the broken state, and libraries such as net/http and fmt recover it and carry on.
// SetHandler must be called before any other goroutine that might check an invariant is started.
func SetHandler(exit func(Violation)) { handler = exit }

// Check fails unless holds is true. It costs one comparison, so it suits hot paths.
func Check(holds bool, what string) {
	if !holds {
		fail(Violation(what))
	}
}

// Failf fails with a formatted description of what is broken. It does not return.
func Failf(format string, args ...any) { fail(Violation(fmt.Sprintf(format, args...))) }

//go:noinline
func fail(v Violation) {
	if handler != nil {
		handler(v)
	}
	panic(v)
}
