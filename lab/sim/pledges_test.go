package sim

import "testing"

func TestPledges(t *testing.T) { playSeeds(t, RunPledged, share()/38) }

func TestPledgedReads(t *testing.T) { playSeeds(t, RunPledgedReads, share()/25) }
