package main

import "testing"

// Hunting every bug takes too long for each change. This much keeps them from going stale meanwhile.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	if _, err := prepare("../../.."); err != nil {
		t.Error(err)
	}
}
