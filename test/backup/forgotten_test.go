package backup_test

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// These tests are of restores that resume once the history since their start has gone.

// resumeWithoutHistory interrupts the restore of p/a and p/z, and ends their lease.
func (s store) resumeWithoutHistory(meanwhile func()) error {
	return s.resumeAfter(func() {
		meanwhile()
		s.put("compacted", "")
		s.compact()
	})
}

func (s store) resumeAfter(meanwhile func()) error {
	ctx, dir, lease := s.t.Context(), s.t.TempDir(), s.grantAs(7, 1000)
	s.does(s.kv.Put(ctx, "p/a", "saved", lease))
	s.does(s.kv.Put(ctx, "p/z", "saved", lease))
	s.succeeds("backup", "--to", dir)
	s.clear("p/")
	s.interrupt(fromDirectory(dir, "p/", ""))
	s.revokeAmid(7)
	meanwhile()
	_, err := s.cli("restore", "--from", dir, "--prefix", "p/")
	return err
}

func TestARestoreResumesWithAllItsKeysBeyondTheRetention(t *testing.T) {
	t.Parallel()
	s := start(t, "a", "--retention", "20s")
	err := s.resumeAfter(func() {
		ended := s.put("marker", "")
		labtest.Eventually(t, timeout, "the history is collected", func() bool {
			s.fill("other/", "") // garbage, so that collecting is worth the node's while
			time.Sleep(time.Second)
			_, err := s.kv.Get(t.Context(), "marker", clientv3.WithRev(ended))
			return errors.Is(err, rpctypes.ErrCompacted)
		})
	})
	if restored := s.records("p/", 0); err != nil || len(restored) != 2 {
		t.Errorf("the restore left %v (%v)", restored, err)
	}
}

func TestARestoreResumesWithItsConfinedKeysWithoutTheHistory(t *testing.T) {
	t.Parallel()
	s := start(t, "a")
	s.succeeds("policy", "set", "--prefix", "p/", "--sites", "a")
	if err := s.resumeWithoutHistory(func() {}); err != nil || len(s.records("p/", 0)) != 2 {
		t.Errorf("the confined keys were left out (%v)", err)
	}
	s.settles(1, map[string]string{"compacted": "", "p/a": "saved", "p/z": "saved"})
}
