package ttl

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

var downKeys = keys.Prefix(keys.User("eu/"))

// A dividedNode knows that downKeys are a group.
type dividedNode struct{ *testNode }

func (dividedNode) Group(key string) keys.Span {
	if downKeys.Contains(key) {
		return downKeys
	}
	return keys.Span{Start: downKeys.End, End: keys.Users.End}
}

// lapseInAnOutage lets many leases lapse, most with a key in a group that is down. The others must end within some time.
func lapseInAnOutage(t *testing.T, within time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s, back := newStore(t), time.Now().Add(within)
		for id := range int64(5 * maxWorkers) {
			prefix := "eu/"
			if id%10 == 0 {
				prefix = "sound/"
			}
			s.grant(Lease{id + 1, 2}, fmt.Sprint(prefix, id))
		}
		s.refuse = func(t *kv.Txn) error {
			if t.Footprint().All.Touches(downKeys) && time.Now().Before(back) {
				time.Sleep(8*time.Second + pollEvery/2) // so that no poll races the failures
				return kv.ErrUnavailable
			}
			return nil
		}
		n := dividedNode{&testNode{testStore: s, began: time.Now(), lasts: within + 20*time.Second}}
		defer n.Wait()
		Reap(n, NewKeeper(n.Self, n.Now))
		time.Sleep(within)
		s.expect(keys.Prefix(keys.User("sound/")), 0)
		n.Wait()
		s.expect(keys.Clients, 0)
	})
}

func TestLeasesWithKeysInAFailedGroupHoldUpOthersOnlyOnce(t *testing.T) {
	lapseInAnOutage(t, 16*time.Second)
}

func TestLeasesWithKeysInAFailedGroupHoldUpNoOthers(t *testing.T) {
	lapseInAnOutage(t, 6*time.Second)
}
