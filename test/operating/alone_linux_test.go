package operating_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestAClustersOnlyMemberServesUnaidedAfterARestart(t *testing.T) {
	t.Parallel()
	memory := labtest.RunDir(t)
	restartOnlyMember(t, memory, memory)
}
