package admin

import (
	"context"
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// These calls are for backups. LeasePage bounds the leases in each.
const LeasePage = 1000

// A ListLeasesRequest asks for a page of the leases at a revision. One that is not full is the last.
type ListLeasesRequest struct {
	Revision kv.Revision `json:"revision"`
	After    int64       `json:"after,string"` // the ID that ended the page before, or zero
}

var errPageFull = errors.New("the page is full")

func (s *server) listLeases(ctx context.Context, l *loop.Loop, r ListLeasesRequest) (page []ttl.Saved, err error) {
	_, err = ttl.ListSaved(s.Leases(l).Store(ctx), r.Revision, r.After, func(lease ttl.Saved) error {
		if page = append(page, lease); len(page) == LeasePage {
			return errPageFull
		}
		return nil
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return page, err
}

func checkLeases(leases []ttl.Lease) error {
	for _, lease := range leases {
		if lease.ID == 0 || lease.TTL < ttl.MinTTL || lease.TTL > ttl.MaxTTL {
			return bad("no lease can have the ID %d and a TTL of %d", lease.ID, lease.TTL)
		}
	}
	return nil
}
