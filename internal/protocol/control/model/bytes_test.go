package model_test

import (
	"math"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

var (
	rowaaAtGenoa     = model.Choice{Protocol: plan.Rowaa, Leader: modeltest.Genoa}
	ownerAtGenoa     = model.Choice{Protocol: plan.Owner, Leader: modeltest.Genoa}
	ownerAtRotterdam = model.Choice{Protocol: plan.Owner, Leader: modeltest.Rotterdam}
)

// filing returns a group to which Genoa writes 1 MB a second, and from which Singapore reads 0.1.
func filing(w *model.World, bounds model.Bounds) *model.Model {
	rates := modeltest.From(modeltest.Genoa, model.Mix{Writes: 100})
	rates[modeltest.Singapore].Reads = 10
	sizes := modeltest.Everywhere(model.Mix{Reads: 5 * 10_000, Writes: 5 * 10_000})
	return model.New(w, bounds, model.Demand{Rates: rates, Sizes: sizes, Home: modeltest.Genoa})
}

func TestTheBytesThatAPlanPutsOnEachLink(t *testing.T) {
	spared := modeltest.Bounds()
	spared.Live &^= model.Only(modeltest.Singapore)
	for _, test := range []struct {
		name                  string
		bounds                model.Bounds
		choice                model.Choice
		genoaOut, singaporeIn float64 // MB/s
	}{
		{"every site is sent each write", modeltest.Bounds(), rowaaAtGenoa, 4, 1},
		{"two voters are, and pass it on; the reads are remote", modeltest.Bounds(), ownerAtGenoa, 2.1, 1.1},
		{"a write leaves once for a leader elsewhere", modeltest.Bounds(), ownerAtRotterdam, 1, 1.1},
		{"a spared site gets only what it reads", spared, ownerAtRotterdam, 1, 0.1},
	} {
		got := filing(modeltest.FiveRegions(), test.bounds).Transfers(test.choice)
		out, in := got[modeltest.Genoa].Out/1e6, got[modeltest.Singapore].In/1e6
		if math.Abs(out-test.genoaOut) > 0.05 || math.Abs(in-test.singaporeIn) > 0.05 {
			t.Errorf("%s: %.2f MB/s leave Genoa, and %.2f reach Singapore", test.name, out, in)
		}
	}
}

func TestAPlanMustFitAndBytesAreFreeUntilALinkIsCrowded(t *testing.T) {
	w := modeltest.FiveRegions()
	w.Links[modeltest.Genoa].Out = model.Pipe{Capacity: 7e6, Used: 1e6}
	m := filing(w, modeltest.Bounds())
	m.Demand.Present = m.Transfers(ownerAtRotterdam)
	if m.Fits(rowaaAtGenoa) || !m.Fits(ownerAtGenoa) {
		t.Error("two replicas of each write should fit, and four should not")
	}
	if w.Links[modeltest.Genoa].Out.Capacity = 3.5e6; m.Fits(ownerAtGenoa) {
		t.Error("a leader should not come to a link that has no room for a surge")
	}
	if m.AnticipateCrowding(); m.BytesCost(rowaaAtGenoa) != 0 {
		t.Error("bytes have a price on a link with room")
	}

	m.Demand.Present = m.Transfers(rowaaAtGenoa)
	if m.AnticipateCrowding(); m.BytesCost(rowaaAtGenoa) <= m.BytesCost(ownerAtGenoa) || m.BytesCost(ownerAtGenoa) <= m.BytesCost(ownerAtRotterdam) {
		t.Error("a group that would fill the link by itself should pay for each byte, before there is a queue")
	}
}
