package node

import (
	"context"
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/hot"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// aboutHot is the topic of a sampleRequest.
const aboutHot byte = 135

// A sampleRequest asks a node of a cluster for its busiest keys, users and tags, as they may be shown in some site.
type sampleRequest struct {
	Cluster uint64
	Site    plan.Site
}

// Code implements codec.Value.
func (r *sampleRequest) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Cluster)
	codec.String(c, 2, &r.Site)
}

func (m *localMember) answerHot(ctx context.Context, running *loop.Loop, data []byte) ([]byte, error) {
	var request sampleRequest
	if err := codec.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	if request.Cluster != m.clusterID() {
		return nil, errors.New("this node is in another cluster")
	}
	policies := func() policy.Table { return running.Membership().Policies }
	report, err := m.metrics.hot.Sample(ctx, hot.Window, policies, request.Site, m.self.Site)
	if err != nil {
		return nil, err
	}
	return codec.Marshal(report), nil
}

// sample is admin.Config.Sample.
func (p *process) sample(ctx context.Context, m membership.Member) (*hot.Report, error) {
	l := p.incarnation.Load()
	running, err := l.running()
	if err != nil {
		return nil, err
	}
	var answer []byte
	request := codec.Marshal(&sampleRequest{l.clusterID(), l.self.Site})
	if m.ID == running.Self() {
		answer, err = l.answerHot(ctx, running, request)
	} else {
		answer, err = l.caller(aboutHot)(ctx, l.peers.Follow(m.Peer), request)
	}
	if err != nil {
		return nil, err
	}
	report := new(hot.Report)
	return report, codec.Unmarshal(answer, report)
}
