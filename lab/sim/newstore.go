package sim

import (
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
)

// Each disk has a cluster ID, and no packet passes between nodes whose IDs differ. A real node of the old store would also
// be stopped by the first node of the new one that it reached. These run on, as if behind a cut.

// assist carries out a recovery's request as package node does.
func (p *process) assist(request *recovery.Request, done func(*recovery.Report, error)) {
	origin := p.machine.disk.origin
	switch err := request.Check(origin); {
	case origin.Cluster != p.clusterID:
		done(nil, errors.New("the node is restarting"))
	case err != nil:
		done(nil, err)
	case request.Leave != nil:
		p.follow(*request.Leave)
		done(nil, nil)
	default:
		p.host.Assist(request, func(report *recovery.Report, err error) {
			if report != nil {
				report.Origin = origin
			}
			done(report, err)
		})
	}
}

// follow changes the disk's origin, and restarts the node if that gives it a new cluster ID.
func (p *process) follow(next membership.Origin) {
	m := p.machine
	if m.disk.origin = m.disk.origin.Follow(next); !m.disk.origin.Unfinished() {
		p.origin = m.disk.origin
	}
	if m.disk.origin.Cluster != p.clusterID {
		p.note("new cluster ID", "n%d takes %x", p.id, next.Cluster)
		p.leaving = true
		p.onDeath = append(p.onDeath, func() { p.after(0, func() { p.boot(m, false) }) })
		p.stopCleanly()
	}
}
