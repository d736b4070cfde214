package backup

import "testing"

func TestOnlyASmallRestoreLoadsItsKeysManyTimes(t *testing.T) {
	for bytes, want := range map[int64]int{0: 10, 1 << 30: 10, 4 << 30: 4, 2 << 40: 3} {
		if got := roundsFor(Size{Bytes: bytes}); got != want {
			t.Errorf("a restore of %d bytes may take %d rounds, want %d", bytes, got, want)
		}
	}
}
