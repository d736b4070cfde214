package sim

import (
	"io"
	"slices"
)

// A crash is a reboot, which costs a machine its restart token, unless a run says otherwise. So no script or seed passes
// only because its restarts are warm.

// warmByDefault has every crash leave the machine up. The tests' -warm sets it.
var warmByDefault bool

// A token is a machine's wal.Token.
type token []byte

func (t *token) Load() []byte { return *t }

func (t *token) Store(stored []byte) error {
	*t = slices.Clone(stored)
	return nil
}

// RunWarm plays the seeds of Run and of RunDisaster with most crashes ending only the process.
func RunWarm(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	if seed%8 == 0 {
		s.withDisaster(w)
	}
	s.warm = 0.8
	return run(seed, w, s)
}

// staysUp draws whether a crash ends only the process.
func (c *cluster) staysUp() bool {
	return warmByDefault || c.scenario.warm > 0 && c.chance(c.scenario.warm)
}
