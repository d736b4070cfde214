package node

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/overview"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// A call between nodes goes outside the host, on a connection of its own. Its first byte is its topic.
const (
	aboutMembership byte = iota
	aboutOverview
	aboutCensus
	aboutFounding
	aboutEmptyDisk
	aboutRecovery
	aboutNewStore byte = 40
)

const aboutAddresses byte = 110

func (l *incarnation) caller(topic byte) registry.Caller {
	return func(ctx context.Context, address string, request []byte) ([]byte, error) {
		if l == nil {
			return nil, errStarting
		}
		if topic == aboutOverview || topic == aboutCensus || topic == aboutRecovery { // these are for a member, wherever it is
			address = l.peers.Follow(address)
		}
		return l.peers.Call(ctx, address, append([]byte{topic}, request...))
	}
}

func (l *incarnation) answer(ctx context.Context, call []byte) ([]byte, error) {
	switch {
	case len(call) > 0 && call[0] == aboutMembership:
		reception := registry.Reception{Cluster: l.cluster.Load()}
		if l.applying.Load() {
			reception.Applicant = l.Name
		}
		if reception.Cluster == 0 {
			l.newcomer.Overhear(call[1:])
		} else {
			reception.Refounded = l.identity.Load().Refounded
		}
		if reception.Refounded != nil && reception.Refounded.Cluster != reception.Cluster {
			return nil, errNewStore
		}
		if running, err := l.running(); err == nil {
			reception.Node, reception.Call = running, l.caller(aboutMembership)
			reception.Census, reception.Auth, reception.Vouch = l.census(running).Groups, l.guard.PresentCopy, l.vouch
		}
		return reception.Answer(ctx, call[1:])
	case len(call) > 0 && (call[0] == aboutAuth || call[0] == aboutRules):
		return l.answerAuth(ctx, call[0], call[1:])
	case len(call) > 0 && call[0] == aboutLease:
		return l.answerAsKeeper(call[1:])
	case len(call) > 0 && call[0] == aboutOverview:
		return l.answerOverview(ctx, call[1:])
	case len(call) > 0 && call[0] == aboutHot:
		return l.answerHot(ctx, call[1:])
	case len(call) > 0 && call[0] == aboutCensus:
		running, err := l.running()
		if err != nil {
			return nil, err
		}
		return l.census(running).Answer(ctx, call[1:])
	case len(call) > 0 && call[0] == aboutAddresses:
		return l.answerAddresses(call[1:])
	case len(call) > 0 && call[0] == aboutEmptyDisk:
		return l.answerEmpty(call[1:])
	case len(call) > 0 && call[0] == aboutFounding:
		if !l.identified.Load() {
			return nil, errStarting
		}
		return l.newcomer.Answer(l.applicant, l.clusterID(), call[1:])
	case len(call) > 0 && call[0] == aboutNewStore:
		l.unused.Store(false)
		return nil, l.answerNotice(call[1:])
	case len(call) > 0 && call[0] == aboutRecovery:
		return l.answerRecovery(ctx, call[1:])
	default:
		return nil, errors.New("this node knows no such call")
	}
}

func (l *incarnation) census(running *loop.Loop) census.Node {
	return census.Node{Loop: running, Cluster: l.clusterID(), Call: l.caller(aboutCensus)}
}

// A nodeReportRequest asks a node of a cluster for its part of an overview.
type nodeReportRequest struct {
	Cluster uint64
	Last    time.Duration
}

// Code implements codec.Value.
func (r *nodeReportRequest) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Cluster)
	codec.Int(c, 2, &r.Last)
}

func (l *incarnation) answerOverview(ctx context.Context, data []byte) ([]byte, error) {
	var request nodeReportRequest
	if err := codec.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	running, err := l.running()
	if err != nil {
		return nil, err
	}
	if request.Cluster != l.clusterID() {
		return nil, errors.New("this node is in another cluster")
	}
	report, err := overview.ReportNode(ctx, running, &l.metrics.meter, request.Last)
	if err != nil {
		return nil, err
	}
	return codec.Marshal(report), nil
}

func (p *process) newRecorder(ctx context.Context) *overview.Recorder {
	members := func() []membership.Member {
		running, err := p.incarnation.Load().running()
		if err != nil {
			return nil
		}
		return registry.Present(running.Membership())
	}
	return overview.NewRecorder(ctx, overview.Config{Node: p.Name, Members: members, Ask: p.askForNodeReport})
}

func (p *process) askForNodeReport(
	ctx context.Context, m membership.Member, last time.Duration,
) (*overview.NodeReport, error) {
	l := p.incarnation.Load()
	running, err := l.running()
	if err != nil {
		return nil, err
	}
	if m.ID == running.Self() {
		return overview.ReportNode(ctx, running, &p.metrics.meter, last)
	}
	response, err := l.caller(aboutOverview)(ctx, m.Peer, codec.Marshal(&nodeReportRequest{l.clusterID(), last}))
	if err != nil {
		return nil, err
	}
	report := new(overview.NodeReport)
	return report, codec.Unmarshal(response, report)
}
