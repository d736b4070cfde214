package admin

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/host"
	"github.com/shapeshift-kv/shapeshift/internal/loop"
	"github.com/shapeshift-kv/shapeshift/internal/membership"
	"github.com/shapeshift-kv/shapeshift/internal/roster"
)

func hold(ctx context.Context, l *loop.Loop, request HoldRequest) error {
	now, err := loop.Read(ctx, l, (*host.Host).Reading)
	if err != nil {
		return err
	}
	until := now + clock.Revisions(time.Duration(request.Seconds)*time.Second)
	held := roster.Hold{ID: request.ID, Revision: request.Revision, Until: until}
	return membership.Registry{Node: l}.SetHold(ctx, held, now)
}
