package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestAVoterThatIsNeededCatchesUpAsFastAsItsLinkCarriesTheDataAndItsHistory(t *testing.T) {
	t.Parallel()
	if took, data := catchUpNeededVoter(t); took > 2*5*data {
		t.Error("that is over twice as long as the data and its history take")
	}
}

// This limit held while a voter could be caught up without its history.
func TestAVoterThatIsNeededCatchesUpAsFastAsItsLinkCarriesTheData(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "whole-voters.md", `over twice as long as the data takes`) {
		return
	}
	if took, data := catchUpNeededVoter(t); took > 2*data {
		t.Error("that is over twice as long as the data takes")
	}
}

// catchUpNeededVoter returns how long node 2 takes to catch up, and how long its link needs for the data alone.
//
// Node 2 has missed the writing of one group, which has four times as much history as data. Node 3 then fails, while
// that group and three others are offered more writes than node 2's link can carry.
func catchUpNeededVoter(t *testing.T) (took, data time.Duration) {
	const rate, rows, value = 1e6, 256, 16 << 10
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	for key := 1; key < 4; key++ {
		s.cutAt(key)
	}
	s.expect(5*time.Second, s.settled)
	leader, unknown := s.leaders()[keys.Users.Start], 0
	write := func(key, row int) {
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(key), row%rows)), Value: make([]byte, value)}
		p := s.byID[1].process
		p.input(func() {
			p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
				if errors.Is(err, kv.ErrUnknown) {
					unknown++
				}
			})
		})
	}
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return to.disk.id == 2 && (ok && about.GroupID() == leader.State().ID || is[*wire.Offer](m))
	})
	for row := range 5 * rows {
		write(0, row)
		s.sleep(2 * time.Millisecond)
	}
	s.tuning.knobs.AssumeThin = 1 << 2
	s.network.capacity.limit(1, rate, 0)
	s.crash(s.byID[3])
	mend()
	var flood func()
	flood = func() {
		write(s.IntN(4), s.IntN(rows))
		s.after(10*time.Millisecond, flood)
	}
	flood()
	began, missed := s.now, leader.State().Applied.Index
	s.expect(2*time.Minute, func() error {
		if !leader.Leadership().Holds(2, missed) {
			return errors.New("node 2 has not caught up")
		}
		return nil
	})
	took, data = s.now-began, rows*value*time.Second/rate
	s.sleep(10 * time.Second)
	t.Logf("it took %v, and the data takes %v; %d writes timed out", took, data, unknown)
	return took, data
}
