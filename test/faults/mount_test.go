package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

// Two of an owner's three voters boot before their volumes are mounted. The other three sites are a
// majority of the system group, so nothing but the owned group itself stands in their way.
func TestTwoVotersThatBootWithEmptyDisksKeepTheirIDs(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{})
	site, _ := s.backup()
	victims := slices.DeleteFunc(s.lab.Nodes(), func(n cluster.Node) bool { return n.Site != owner && n.Site != site })
	key := keys.Shelf(owned) + "precious"
	_, err := dial(t, victims[0]).Put(t.Context(), key, "kept")
	must(t, err)

	must(t, on(s.lab.Kill, owner, site)())
	for _, n := range victims {
		must(t, os.Rename(n.Data, n.Data+".real"))
	}
	must(t, on(s.lab.Start, owner, site)())
	for _, n := range victims {
		must(t, s.await(n.Name+" has its answer", timeout, logs(n, "its old disk may be needed", "msg=started")))
	}

	must(t, on(s.lab.Kill, owner, site)())
	for _, n := range victims {
		must(t, os.RemoveAll(n.Data))
		must(t, os.Rename(n.Data+".real", n.Data))
	}
	must(t, on(s.lab.Start, owner, site)())
	client := dial(t, victims[0])
	must(t, s.await("the key can be read", 30*time.Second, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), seconds)
		defer cancel()
		got, err := client.Get(ctx, key)
		if err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "kept") {
			t.Fatalf("read %v", got.Kvs)
		}
		return err
	}))
}

// logs checks that a node has logged one of some texts since it first started.
func logs(n cluster.Node, texts ...string) func() error {
	return func() error {
		log, err := os.ReadFile(n.Log)
		started := strings.Index(string(log), "msg=started") + 1
		if slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(string(log[started:]), text) }) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("%s has logged none of %q", n.Name, texts))
	}
}
