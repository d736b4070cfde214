package main

import "testing"

func TestTheProgramStartsAgainOnlyOnceThoughASettingIsTakenAway(t *testing.T) {
	t.Setenv("_SHAPESHIFT_RESTARTED", "1") // as its parent may have left it
	for start, want := range []bool{true, false} {
		t.Setenv("MALLOC_ARENA_MAX", "")
		if got := prepareRestart(); got != want {
			t.Errorf("at start %d, it would start again: %v", start, got)
		}
	}
}
