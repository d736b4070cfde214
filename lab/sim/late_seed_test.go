package sim

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestAPutKeepsTheBoundOnSeed27025284(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-late-put.md", `a delay of more than two seconds`) {
		return
	}
	if report := Run(27025284, nil); report.Failure != nil {
		t.Error(report.Failure)
	}
}
