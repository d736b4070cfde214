package sim

import "testing"

func TestHolds(t *testing.T) { playSeeds(t, RunHolds, share()/25) }
