package sim

import "testing"

func TestRestores(t *testing.T) { playSeeds(t, RunRestores, share()/7) }
