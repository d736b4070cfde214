package sim

import "testing"

func TestWatches(t *testing.T) { playSeeds(t, RunWatched, share()/6) }

func TestAWatchedSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	count := max(*seedsFlag, share()/100, 1)
	once, again := runMany(RunWatched, *firstFlag, count), runMany(RunWatched, *firstFlag, count)
	for i := range min(len(once), len(again)) {
		if once[i].Fingerprint != again[i].Fingerprint {
			t.Errorf("seed %d ran differently the second time", once[i].Seed)
		}
	}
}
