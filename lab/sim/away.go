package sim

import (
	"io"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
)

// In a run with absences, the other faults strike while a node or a site has been down for long enough to be noted as
// away, or just as it returns. Every fourth seed ends in a disaster and a recovery. In another fourth no disk is ever old,
// and an operator says so.

// RunAbsences is Run for one of those.
func RunAbsences(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	s.timed, s.sturdy, s.rounds, s.round = false, true, min(s.rounds, 3), (*nemesis).besideAnAbsence
	switch seed % 4 {
	case 0:
		s.withDisaster(w)
		s.absentInDisaster = true
	case 1:
		s.round = (*nemesis).waiveBesideAnAbsence
	}
	return run(seed, w, s)
}

// upsetNotes are the faults that make use of an away note, or could be hidden by one.
var upsetNotes = []fault{
	crash, powerCut, isolate, leave, wrongMount, decommission, splitUnderCommits, rollBackUnseen, rollBackUnseen,
	rollBackBesideAnEmptyDisk,
}

// absent takes a machine or its site away for some seconds, and returns once that has lasted long enough to be noted.
func (n *nemesis) absent() {
	m := pick(n.world, n.machines...)
	victims := []*machine{m}
	if len(n.scenario.sites) > 2 && n.chance(0.5) {
		victims = n.siteOf(m)
	}
	pick(n.world, crash, isolate, isolate, pauseProcess)(n, victims, n.between(4*time.Second, 12*time.Second))
	n.sleep(n.between(2*time.Second, 4*time.Second))
	for _, r := range n.replicas() {
		if len(r.State().Plan.Away) > 0 {
			n.counts["absence with notes"]++
			return
		}
	}
}

func (n *nemesis) besideAnAbsence() {
	n.faults = shuffled(n.world, upsetNotes)[:2+n.IntN(4)]
	n.rest()
	n.absent()
	n.storm()
}

// waiveBesideAnAbsence cuts the power, leaves one machine off for longer, and has an operator say that no disk was restored.
func (n *nemesis) waiveBesideAnAbsence() {
	n.faults = shuffled(n.world, passing)[:1+n.IntN(4)]
	n.await(recoverWithin, n.allServe)
	if n.chance(0.5) {
		n.absent()
	}
	crash(n, []*machine{pick(n.world, n.machines...)}, 20*time.Second)
	running := slices.DeleteFunc(slices.Clone(n.machines), func(m *machine) bool { return m.process == nil })
	crash(n, running, n.between(0, time.Second))
	terminal := &session{nemesis: n, timeout: 30}
	terminal.start(n.between(time.Second, 4*time.Second), func() {
		result, err := recovery.Run(terminal, n.members, recovery.Options{NoDiskWasRestored: true})
		if err == nil {
			n.note("waiver", "of %v", []plan.NodeID(result.Waived))
		}
	})
	n.sleep(3 * time.Second)
	n.storm()
}
