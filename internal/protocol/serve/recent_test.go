package serve

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// The scripts have only one group, so they cannot merge.
func TestAMergeMayBringNewVersionsOfAnyKey(t *testing.T) {
	r := recent{above: 10}
	r.note(&group.State{LastWrite: 50}, &replica.Entry{Entry: group.Entry{Command: &group.Merge{}}})
	if newest := r.newest(keys.Set{keys.Point(keys.User("z"))}, 20); newest != 50 {
		t.Errorf("a read at 20 is raised to %d, and would miss the right half's write at 50", newest)
	}
}
