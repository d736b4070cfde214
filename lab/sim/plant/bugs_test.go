package main

import "testing"

// Hunting every bug takes too long for each change. This much keeps them from going stale meanwhile.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	for _, b := range bugs {
		if _, err := b.overlay("../../..", t.TempDir()); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
