package sim

import "testing"

func TestBookings(t *testing.T) { playSeeds(t, RunBookings, share()/25) }

func TestBookingsInDisasters(t *testing.T) { playSeeds(t, RunBookingsDisaster, share()/50) }
