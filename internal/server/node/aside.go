package node

// This file erases barred keys from what a node has set aside for its operator: the evidence of replicas that differed,
// and the files of its previous ID. Either may have the only copy of other data, which must not go with them.

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/checksum"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// An asideErasure is the last step of an erasure. It is not recorded on disk, and so is taken again after a restart.
type asideErasure struct {
	due      bool
	redacted bool   // the evidence has been, so its files are not read again while previous/ is waited for
	obstacle string // the last that was logged
}

// eraseAside takes that step, once the store and the log are rid of some keys. Only if it succeeds does it log a message
// that says so. So a node never says that it has erased what one of its files still has.
func (c *cleaner) eraseAside(ctx context.Context, running *loop.Loop, e *asideErasure, barred keys.Set, message string) {
	var err error
	if !e.redacted {
		err = c.eraseEvidence(barred)
		e.redacted = err == nil
	}
	if c.dir.HasSetAside() {
		err = errors.Join(err, c.erasePrevious(ctx, running))
	}
	c.barredAside.Store(err != nil)
	switch {
	case err == nil:
		e.due = false
		c.Logger.Info(message, "ranges", len(barred))
	case ctx.Err() == nil && err.Error() != e.obstacle:
		e.obstacle = err.Error()
		c.Logger.Warn("cannot erase the barred keys from what is set aside", "because", err,
			"hint", "if this lasts, move those files to a permitted site, or delete them")
	}
}

// eraseEvidence takes the lines of some keys out of each file of evidence, and keeps the others.
func (c *cleaner) eraseEvidence(barred keys.Set) error {
	tells := func(row string, value []byte) bool {
		return barred.Contains(row) || ttl.Index.Contains(row) && ttl.Names(row, value, barred)
	}
	return c.dir.RedactEvidence(func(w io.Writer, r io.Reader) (bool, error) { return checksum.Redact(w, r, barred, tells) })
}

// erasePrevious deletes the files of the node's previous ID, if the cluster has every write that they have. They cannot be
// redacted: they may be damaged, and one entry of their log may write both barred keys and others.
func (c *cleaner) erasePrevious(ctx context.Context, running *loop.Loop) error {
	previous, found, err := c.dir.PreviousIdentity()
	if err == nil && found {
		replaced := func() error { return c.census(running).CheckReplaced(ctx, previous.ID) }
		err = checkSuperseded(previous, c.clusterID(), running.Membership, replaced)
	}
	if err != nil {
		return fmt.Errorf("%s may have the only copy of some writes, since %w", c.dir.Previous(), err)
	}
	return c.dir.DiscardPrevious()
}

// checkSuperseded returns why an earlier ID's disk may have an acknowledged write that the cluster lacks, or nil. replaced
// fails unless every group has taken that ID out of its plan.
//
// A group does that by its log, and so keeps all that it has committed. Only a recovery gives up a replica in another way.
func checkSuperseded(disk datadir.Identity, cluster uint64, members func() *membership.View, replaced func() error) error {
	if disk.Cluster != cluster {
		return errors.New("it is from another cluster, or from before a recovery")
	}
	if members().Recovered() {
		return errRecovered
	}
	if err := replaced(); err != nil {
		return err
	}
	if members().Recovered() { // meanwhile, so that may be why no plan has the ID
		return errRecovered
	}
	return nil
}

var errRecovered = errors.New("the cluster has been recovered")
