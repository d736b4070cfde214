package mvcc

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const slackGroups, slackRounds, slackRows, slackValue = 5, 8, 20, 8 << 10

func groupPrefix(group int) string { return fmt.Sprintf("g%d/", group) }

// openMixed returns a store in which every blob file has values of every group, and the bytes of one group.
func openMixed(t *testing.T) (*Store, int64) {
	o := Options{FS: vfs.NewMem(), Small: true}
	tuning := tuningFor(o)
	tuning.floorBytes = 1
	s, err := open("store", o, tuning)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	for round := range slackRounds {
		for group := range slackGroups {
			fill(t, s, fmt.Sprint(groupPrefix(group), round), slackRows, kv.Revision(1+round), slackValue)
		}
		must(t, s.Flush())
	}
	return s, slackRounds * slackRows * slackValue
}

// idle compacts the keys, lets some of Reclaim's intervals pass, and returns the size of the blob files.
func idle(t *testing.T, s *Store, rounds int) int64 {
	must(t, s.compact(context.Background(), everything))
	for range rounds {
		time.Sleep(10 * time.Second)
		_, err := s.Reclaim(context.Background())
		must(t, err)
	}
	time.Sleep(time.Second)
	return int64(s.db.Metrics().BlobFiles.LiveSize)
}

func TestTheValuesOfAGroupThatHasLeftAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, groupBytes := openMixed(t)
		must(t, s.Save(Change{Clear: []keys.Span{keys.Prefix(groupPrefix(2))}}))
		if size, live := idle(t, s, 3), (slackGroups-1)*groupBytes; size > live*105/100 {
			t.Errorf("%d bytes of blob files hold %d", size, live)
		}
	})
}

func TestOverwrittenValuesAreRemovedOnlyOnceNoMoreAreLikelyToDie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, groupBytes := openMixed(t)
		for round := range slackRounds {
			fill(t, s, fmt.Sprint(groupPrefix(2), round), slackRows, 100, slackValue)
		}
		_, err := s.Collect(everything, 100)
		must(t, err)
		live := slackGroups * groupBytes
		if size := idle(t, s, 3); size < live+groupBytes {
			t.Errorf("blob files were rewritten at once: %d bytes hold %d", size, live)
		}
		if size := idle(t, s, 4*rememberedRounds); size > live*105/100 {
			t.Errorf("two hours later, %d bytes of blob files hold %d", size, live)
		}
	})
}

func TestTheSegmentsOfAGroupThatHasLeftAreGivenUp(t *testing.T) {
	l := newLending(t)
	l.tuning.floorBytes, l.borrowed.budget = 1, 256<<10
	for round := range slackRounds {
		var names []string
		for i := range 15 {
			names = append(names, fmt.Sprint(groupPrefix(i%slackGroups), round, "/", i))
		}
		l.put(names...)
		l.checkpoint()
	}
	before := l.borrowed.bytes()
	must(t, l.Tidy(context.Background()))
	if after := l.borrowed.bytes(); after != before || before == 0 {
		t.Fatalf("with no garbage, the segments went from %d bytes to %d", before, after)
	}
	l.borrowed.budget = before * 7 / 5 // they are within three quarters of it, and may be a third garbage
	must(t, l.Save(Change{Clear: []keys.Span{keys.Prefix(groupPrefix(1)), keys.Prefix(groupPrefix(2))}}))
	must(t, l.Tidy(context.Background()))
	if after := l.borrowed.bytes(); after == before {
		t.Errorf("two groups of five have left, and the segments still take %d bytes", after)
	}
}
