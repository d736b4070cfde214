package backup

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func TestANewStoreKnowsTheLeasesOfTheOneThatItLeft(t *testing.T) {
	r := &restore{prefix: []byte("p/"), claim: new(claim), cluster: &cluster{status: admin.Status{Cluster: "new", Former: []string{"old"}}}}
	for of, want := range map[string]bool{"new": true, "old": true, "other": false} {
		if r.Cluster = of; r.binding().Known != want {
			t.Errorf("for a backup of the %s cluster, the binding is %+v", of, r.binding())
		}
	}
}
