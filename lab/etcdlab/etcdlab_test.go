package main

import (
	"os"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == memberVerb {
		runMember()
		return
	}
	labtest.Main(m)
}

func TestDelaysApplyToEtcd(t *testing.T) {
	topo := labtest.Topology(t, "five-regions").ScaleDelays(0.5)
	lab, err := start(t.Context(), t.TempDir(), topo, bestLeader(topo))
	if err != nil {
		t.Fatal(err)
	}
	defer lab.close()
	if err := lab.verifyDelays(t.Context(), t.Output(), bestLeader(topo)); err != nil {
		t.Fatal(err)
	}
}
