package sim

import "testing"

func TestPledges(t *testing.T) { playSeeds(t, RunPledged, share()/16) }
