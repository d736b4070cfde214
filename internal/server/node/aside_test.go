package node

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

func TestPreviousFilesGoOnlyIfTheClusterHasAllTheirWrites(t *testing.T) {
	const cluster = 7
	for name, test := range map[string]struct {
		diskOf        uint64
		before, after membership.View // the roll call
		unreplaced    error
		superseded    bool
	}{
		"every group has replaced them": {diskOf: cluster, superseded: true},
		"some group has not":            {diskOf: cluster, unreplaced: errors.New("not yet")},
		"they are another cluster's":    {diskOf: cluster + 1},
		"a node has been given up":      {diskOf: cluster, before: membership.View{Fenced: plan.Nodes{3}}},
		"a group is rebuilt meanwhile":  {diskOf: cluster, after: membership.View{Rebuilt: 1}},
	} {
		view := &test.before
		err := checkSuperseded(datadir.Identity{Cluster: test.diskOf}, cluster, func() *membership.View { return view }, func() error {
			view = &test.after
			return test.unreplaced
		})
		if (err == nil) != test.superseded {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
