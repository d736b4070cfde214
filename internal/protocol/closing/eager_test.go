package closing_test

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

func (l *link) promiseEagerly(id plan.GroupID, index uint64) {
	to := plan.Nodes{follower}
	l.promise(id, closing.Promise{Last: group.Position{Term: 1, Index: index}, Running: true}, closing.Terms{Audience: to, Eager: to})
}

func TestAClosingThatRidesPutsOffTheNextThatIsDue(t *testing.T) {
	l := newLink()
	l.promiseEagerly(1, 1)
	for range 10 {
		if l.send(); l.publisher.Rides(follower, true) {
			t.Fatal("two closings ride at one instant")
		}
		l.advance(3 * time.Millisecond)
		if due := l.publisher.Due(follower).Sub(l.clock.Now()); !l.publisher.Rides(follower, false) || due != 2*time.Millisecond {
			t.Fatalf("3 ms after a closing, another should ride, and be due in 2 ms; it is due in %v", due)
		}
	}
	if l.publisher.Promise(1, closing.Promise{}); l.publisher.AnyEager() || l.publisher.Due(follower) != 0 {
		t.Error("closings are due for a group that has stopped")
	}
}

// With so many groups no message repeats the one before it.
func TestClosingsThatOvertakeAnotherAreUsedOnceItArrives(t *testing.T) {
	const groups, messages = 1000, 4
	l := newLink()
	for index := range uint64(messages) {
		l.advance(time.Millisecond)
		for id := range plan.GroupID(groups) {
			if index == 0 || id == 1 {
				l.promiseEagerly(id, index+1)
			}
		}
		l.send()
	}
	for _, i := range []int{0, 3, 2, 1} {
		if closed := l.table.Best(1, logUpTo(messages)); closed.Revision > l.sent[0].Base {
			t.Fatalf("%+v is used before message %d has come", closed, i)
		}
		for m := &l.sent[i]; m != nil; m = l.table.TakeEarly(leader) {
			l.table.Receive(leader, m)
		}
	}
	if closed := l.table.Best(1, logUpTo(messages)); closed.Revision != l.clock.Reading() {
		t.Errorf("the group is closed to %v before the last message", clock.Duration(l.clock.Reading()-closed.Revision))
	}
}
