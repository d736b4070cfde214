package sim

import "testing"

func TestTenants(t *testing.T) { playSeeds(t, RunLeased, share()/12) }
