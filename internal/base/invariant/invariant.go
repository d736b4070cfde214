// Package invariant stops a node whose own logic has gone wrong.
//
// A node that stops costs its cluster a failover. One that carries on from a broken state can give
// wrong answers, or spread the damage to other replicas. So these checks stay on in production.
// They are for what no input, peer or disk can cause: such failures are returned as errors.
package invariant

import "fmt"

// A Violation is the value that Check and Failf panic with.
type Violation string

func (v Violation) Error() string { return "broken invariant: " + string(v) }

// Check panics unless holds is true. It costs one comparison, so it suits hot paths.
func Check(holds bool, what string) {
	if !holds {
		panic(Violation(what))
	}
}

// Failf panics with a formatted description of what is broken.
func Failf(format string, args ...any) { panic(Violation(fmt.Sprintf(format, args...))) }
