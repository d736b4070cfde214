package sim

import "testing"

// This seed found journal/bug-late-put.md.
func TestAPutKeepsTheBoundOnSeed27025284(t *testing.T) {
	if report := Run(27025284, nil); report.Failure != nil {
		t.Error(report.Failure)
	}
}
