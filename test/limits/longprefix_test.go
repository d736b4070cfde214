package limits

import (
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// Keys may have 8 KiB, so a group must be able to start at one that is longer than 256 bytes.
func TestKeysWithALongCommonPrefixAreSplit(t *testing.T) {
	labtest.UnderLoad(t)
	for name, length := range map[string]int{"short": 30, "long": 300} {
		t.Run(name, func(t *testing.T) {
			s, _ := startSmall(t)
			const n, size = 40_000, 20_000
			s.fill(strings.Repeat("p", length), n, size)
			time.Sleep(15 * time.Second)
			var groups []admin.Group
			s.must(admin.Client{Addr: s.nodes[0].Admin}.Get(t.Context(), "/api/groups", &groups))
			for _, g := range groups {
				if g.Bytes > n*size*2/3 {
					t.Errorf("of %d groups, one has %d MB", len(groups), g.Bytes/1e6)
				}
			}
		})
	}
}
