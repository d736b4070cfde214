package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// On one machine the clocks agree, and a read that waits for its revision to be closed has every acknowledged write by
// that alone. So no ordinary run can tell whether writes wait for their readers. That takes a lab of its own, in which
// reads start in the past, as they would with a clock that is behind, and one reader is much further from the leader
// than its majority is. A write that did not wait would be acknowledged, and read there, before it had arrived.

const (
	// readLag outlasts every lease.
	readLag = 5 * time.Second
	// So many writes are read back at the far site while it is a reader, and so many once it has been cut off.
	readerRounds, cutRounds = 20, 2

	nearSite, farSite = "near", "far"
)

var farReader = topology.Topology{
	Sites:     []string{nearSite, "beside", farSite},
	RTTMillis: [][]float64{{0, 2, 200}, {2, 0, 200}, {200, 200, 0}},
}

// ReaderPromises are those by which the history of RunReaders can be judged. Its lag gives up the order between unrelated keys.
var ReaderPromises = []history.Promise{history.Linearizability, history.NoGoingBack}

// RunReaders starts that lab in a new directory, and returns what its clients saw. An empty binary is the running one.
func RunReaders(ctx context.Context, dir, binary string, nodeFlags ...string) (*history.History, error) {
	lab, err := cluster.Start(ctx, cluster.Options{
		Dir: dir, Binary: binary, Topology: new(farReader), NodesPerSite: 1, NodeFlags: nodeFlags,
		NodeEnv: []string{"SHAPESHIFT_READ_LAG=" + readLag.String()},
	})
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "history.json.gz")
	err = errors.Join(recordReaders(ctx, lab, path), lab.Close())
	for _, crash := range lab.Crashes() {
		err = errors.Join(err, crash)
	}
	if err != nil {
		return nil, err
	}
	return history.Load(path)
}

func recordReaders(ctx context.Context, lab *cluster.Lab, path string) (err error) {
	if err := lab.WaitSettled(ctx); err != nil {
		return err
	}
	recorder, err := history.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close(true)) }()
	load, err := NewLoad(lab.Nodes(), "readers/", recorder)
	if err != nil {
		return err
	}
	defer load.Close()
	at := func(site string) *Client {
		return load.Clients[slices.IndexFunc(load.Clients, func(c *Client) bool { return c.Node.Site == site })]
	}
	near, far, key := at(nearSite), at(farSite), load.Keys.register(0, 0, 0)
	admin := Admin(near.Node.Admin)
	writeAndRead := func() (write, read *history.Op) {
		write = near.Do(Request{Kind: "put", Writes: []history.Write{{Key: key, Value: load.Value()}}})
		return write, far.Do(Request{Kind: "get", Gets: []string{key}})
	}
	farReads := eachGroup(only(key), func(g Group) error {
		if g.Leader != nearSite || g.Switching || !slices.Contains(g.Readers, farSite) {
			return unmet("the group is %+v", g)
		}
		return nil
	})

	pin := map[string]string{"prefix": load.Keys.Prefix, "protocol": "rowaa", "leader": nearSite}
	if err := retry(ctx, func() error { return admin.Post(ctx, "pin", pin) }); err != nil {
		return err
	}
	// A round counts only if it could have shown a stale read.
	for range readerRounds {
		err := load.await(ctx, admin, func(ctx context.Context, _ Admin) error {
			if err := farReads(ctx, admin); err != nil {
				return err
			}
			write, read := writeAndRead()
			unrelated := far.Do(Request{Kind: "get", Gets: []string{key + "/unwritten"}})
			if write.Outcome != history.OK || read.Outcome != history.OK || unrelated.Outcome != history.OK {
				return fmt.Errorf("a request failed: %s%s%s", write.Error, read.Error, unrelated.Error)
			}
			if unrelated.Revision >= write.Revision {
				return errors.New("the nodes' reads do not lag; a build without --read-lag needs --readers=false")
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	// The writes now go on without it, so it must have stopped answering.
	if err := lab.Cut(farSite); err != nil {
		return err
	}
	for range cutRounds {
		writeAndRead()
	}
	lab.Heal()
	return nil
}
