package backup_test

import (
	"bytes"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// An empty transaction is answered with its node's cluster time, so two in a row show the skew. A slow machine can only
// make that seem smaller.
func TestARestoreFromAClusterThatWasAheadKeepsHeadersInOrder(t *testing.T) {
	t.Parallel()
	source := start(t, "a")
	ahead := admin.AdvanceRequest{Revision: clock.FromTime(time.Now().Add(time.Hour))}
	must(t, source.admin.Post(t.Context(), "/api/advance", ahead))
	source.put("key", "saved")
	var file bytes.Buffer
	_, err := backup.Save(t.Context(), source.admin, &file, quiet)
	must(t, err)

	lab := labtest.Start(t, cluster.Options{Topology: topology.Uniform(60*time.Millisecond, "a", "b", "c"), MaxProcs: 4})
	must(t, lab.WaitSettled(t.Context()))
	_, err = backup.Restore(t.Context(), admin.Client{Addr: lab.Nodes()[0].Admin}, backup.RestoreOptions{File: bytes.NewReader(file.Bytes())}, quiet)
	must(t, err)

	var clients []*clientv3.Client
	for _, node := range lab.Nodes() {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{node.Client}, Logger: zap.NewNop()})
		must(t, err)
		defer client.Close()
		clients = append(clients, client)
		store{t: t, kv: client}.put("other", node.Name) // so it has heard from the others since the restore
	}
	var highest kv.Revision
	for i := range 300 {
		got, err := clients[i%len(clients)].Txn(t.Context()).Commit()
		if err != nil {
			continue // on a crowded machine a node may think itself cut off
		}
		header := kv.Revision(got.Header.Revision)
		if behind := clock.Duration(highest - header); behind > 5*time.Millisecond {
			t.Fatalf("a header is %v below an earlier one", behind)
		}
		highest = max(highest, header)
	}
	if highest < ahead.Revision {
		t.Errorf("the highest header is %d, and the old cluster had reached %d", highest, ahead.Revision)
	}
}
