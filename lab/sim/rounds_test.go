package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The witness counts only the rounds that leave their node, so these reads go through node 4, which has no replica.

// Its clock is seconds behind, and one of the two groups has a later version. It waits for its clock, and then asks once.
func TestAReadThatOutlastsALongCutTakesOneRound(t *testing.T) {
	t.Parallel()
	s := newScript(t, 4)
	s.quorum(1, 2, 3)
	s.cutAt(1)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	mend := s.sever(4)
	s.sleep(time.Minute)
	s.put(1, 1, bound)
	s.put(1, 0, bound)
	written := s.lastOperation().result.Revision
	read := s.start(4, func(*operation) []step { return []step{s.clients.workload.get(1), s.clients.workload.get(2)} })
	s.after(1500*time.Millisecond, mend)
	if s.expect(2*bound, s.clients.idle); read.err != nil || read.result.Revision < written {
		t.Errorf("%v, though %d had been acknowledged", read, written)
	}
	if rounds := s.witness.rounds[read.id]; len(rounds) != 1 {
		t.Errorf("the witness saw the rounds %v", rounds)
	}
	s.checkAnswers()
}

// Its monotonic clock stops too, so the read's deadline does not pass. But its snapshot is collected.
func TestAReadThatIsFrozenBetweenItsRoundsTimesOut(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(1)
	s.expect(5*time.Second, s.settled)
	var at kv.Revision
	lost := func(*wire.Read) bool { return true }
	mend := s.network.censor(func(_ *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		if !ok {
			return false
		}
		read, ok := request.Body.(*wire.Read)
		if ok && read.Mode == wire.Again {
			at = read.At
		}
		return ok && lost(read)
	})
	read := s.start(4, func(*operation) []step { return []step{s.clients.workload.get(0), s.clients.workload.get(1)} })
	s.write(1, 0, 8) // the first round arrives after this
	s.sleep(200 * time.Millisecond)
	lost = func(read *wire.Read) bool { return read.Mode == wire.Again }
	s.expect(2*bound, func() error {
		if at == 0 {
			return errors.New("the read has no second round")
		}
		return nil
	})
	const lasts = 2 * time.Minute
	thawsAt := s.now + lasts
	s.byID[4].process.freeze(lasts)
	for range 10 {
		s.write(1, 0, 1<<20)
		s.write(1, 1, 1<<20)
		s.sleep(time.Second)
	}
	s.sleep(thawsAt - s.now)
	if s.gcThresholdOf(1) <= at {
		t.Fatal("the snapshot has not been collected")
	}
	mend()
	if s.expect(2*bound, s.clients.idle); !errors.Is(read.err, kv.ErrUnavailable) {
		t.Error(read)
	}
}

// Between its rounds, the only replica that had its snapshot is joined by two over thin links, and is destroyed.
func TestAReadThatLosesItsReplicaBetweenItsRoundsHasNoThird(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(1)
	s.expect(5*time.Second, s.settled)
	s.move(0, 1)
	var at kv.Revision
	lost := func(*wire.Read) bool { return true }
	mend := s.network.censor(func(_ *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		if !ok {
			return false
		}
		read, ok := request.Body.(*wire.Read)
		if ok && read.Mode == wire.Again {
			at = read.At
		}
		return ok && lost(read)
	})
	read := s.start(4, func(*operation) []step { return []step{s.clients.workload.get(0), s.clients.workload.get(1)} })
	s.write(1, 1, 8) // the first round arrives after this
	s.sleep(200 * time.Millisecond)
	lost = func(read *wire.Read) bool { return read.Mode == wire.Again }
	s.expect(2*bound, func() error {
		if at == 0 {
			return errors.New("the read has no second round")
		}
		return nil
	})
	for range 10 {
		s.write(1, 0, 1<<20)
		s.sleep(50 * time.Millisecond)
	}
	s.sleep(time.Second)
	s.addThinVoters(plan.Nodes{1}, 2, 3)
	s.destroyNode(1)
	mend()
	if s.expect(2*bound, s.clients.idle); read.err != nil || read.result.Revision != at {
		t.Error(read)
	}
}

// Its own replica has the old revision, but the header is of the present, and its clock is seconds behind.
func TestAReadOfThePastInALongCutHasAHeaderOfThePresent(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	old := s.lastOperation().result.Revision
	s.retainAll() // or the replica may catch up and collect it, while the read waits for the clock
	s.sleep(time.Second)
	mend := s.sever(3)
	s.sleep(time.Minute)
	s.put(1, 0, bound)
	written := s.lastOperation().result.Revision
	read := s.startReadAt(3, 0, old)
	s.after(1500*time.Millisecond, mend)
	if s.expect(2*bound, s.clients.idle); read.err != nil || read.result.Revision < written {
		t.Errorf("%v, though %d had been acknowledged", read, written)
	}
	s.checkAnswers()
}
