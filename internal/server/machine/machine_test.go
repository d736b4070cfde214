package machine

import "testing"

func TestANodeLeavesRoomInItsShare(t *testing.T) {
	for share, want := range map[int]int{512: 1056, 2048: 1843, 3072: 2048, 4096: 2048, 16384: 8192} {
		if got := limitWithin(share); got != want {
			t.Errorf("of %d MiB it takes %d, want %d", share, got, want)
		}
	}
}
