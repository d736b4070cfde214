package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 3 is asked to stop reading an idle group, and does. Its answer is lost, and the leader no longer needs one.
func TestAReaderWhoseReleaseWentUnheardReadsAgain(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.sleep(5 * time.Second)
	lost := 0
	mend := s.network.censor(func(_ *machine, m wire.Message) bool {
		release, ok := m.(*wire.Release)
		if ok && release.Done {
			lost++
		}
		return ok && release.Done
	})
	n := &nemesis{operator: s.operator}
	n.setBackground(func(m *machine) bool { return m.disk.id == 3 })
	s.sleep(60 * time.Millisecond)
	n.setBackground(func(*machine) bool { return false })
	s.sleep(100 * time.Millisecond)
	if mend(); lost == 0 {
		t.Fatal("the reader was not released")
	}
	s.expect(5*time.Second, s.settled)
}
