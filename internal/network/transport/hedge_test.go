package transport

import "testing"

func TestAPeersLanesShareOneHedgeUntilOneConnects(t *testing.T) {
	var p peer
	p.connectedAt.Store(int64(now() - patientDial))
	p.hedgedAt.Store(int64(now() - hedgeEvery))
	began, hedges := now(), 0
	for range 100 {
		if p.mayHedge() {
			hedges++
		}
	}
	if most := 1 + int((now()-began)/hedgeEvery); hedges < 1 || hedges > most {
		t.Errorf("%d attempts were allowed, want 1 to %d", hedges, most)
	}
	p.connectedAt.Store(int64(now()))
	for range 2 {
		if !p.mayHedge() {
			t.Error("a lane was held back after another had connected")
		}
	}
}
