package history

import "testing"

func TestLeasesAndLocksAreJudged(t *testing.T) {
	first := Tenancy{Lock: "m", Acquired: 10, Until: 20, EndedBy: 21}
	for name, c := range map[string]struct {
		second        Tenancy
		leases, locks int
	}{
		"in turn":               {Tenancy{Lock: "m", Acquired: 20, Until: 30}, 0, 0},
		"another lock":          {Tenancy{Lock: "e", Acquired: 15, Until: 30}, 0, 0},
		"told after it ran out": {Tenancy{Lock: "m", Acquired: 15, Until: 8}, 0, 0},
		"two holders":           {Tenancy{Lock: "m", Acquired: 19, Until: 30}, 0, 1},
		"ended early":           {Tenancy{Lock: "m", Until: 30, EndedBy: 29}, 1, 0},
		"never ended":           {Tenancy{Lock: "m", Until: 30, Outlived: true}, 1, 0},
	} {
		var leases, locks Verdict
		if (&History{Leases: []Tenancy{c.second, first}}).checkLeases(&leases, &locks); leases.Violations != c.leases || locks.Violations != c.locks {
			t.Errorf("%s: %v %v", name, leases.Examples, locks.Examples)
		}
	}
}
