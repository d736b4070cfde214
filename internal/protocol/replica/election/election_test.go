package election

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts plays node 1's replica, and Raft inside it. The replica is one of three voters, in term 3, and its log
// ends with entry 5 of that term, which is written 3/5. Chance always gives the middle of its range, so a round is
// 40 + 50 + 50 = 140 ms.
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) { return newScript().run })
}

type middle struct{}

func (middle) Uint64() uint64 { return 1<<63 + 1<<20 }

type script struct {
	node  *envtest.Node
	log   *raftlog.Log
	state *group.State
	*Election
	held []*wire.Raft // requests that wait for the disk

	absent  *Absent
	headers map[plan.GroupID]raftlog.Header
}

func newScript() *script {
	s := &script{node: envtest.NewNode(), state: group.New(7, keys.Users, plan.Quorum, 1)}
	s.state.Plan = &plan.Plan{Replicas: plan.Nodes{1, 2, 3}, Voters: plan.Nodes{1, 2, 3}}
	s.log, _ = new(raftlog.Writer).Open(s.state.ID, group.Position{Term: 3, Index: 5})
	s.Election = New(&s.node.Node, s.log, s.state, rand.New(middle{}))
	s.absent, s.headers = NewAbsent(&s.node.Node), make(map[plan.GroupID]raftlog.Header)
	return s
}

func (s *script) run(c envtest.Command) {
	switch c.Name {
	case "plan":
		voters := c.Option("voters", "1,2,3").Nodes()
		s.state.Plan = &plan.Plan{Replicas: voters, Voters: voters, Goal: plan.Layout{Leader: c.Option("goal", "").Node()}}
	case "group":
		s.state.ID = plan.GroupID(c.Arg(0).Int())
	case "append":
		term, index := s.term, s.log.Last().Index+1
		s.log.Append([]*raftpb.Entry{{Term: &term, Index: &index}})
		if header := s.log.Header(); c.Has("committed") {
			header.Commit = index
			s.log.SetHeader(header)
		}
	case "become":
		role := Role(c.Arg(0).Among("follower", "pre-candidate", "candidate", "leader"))
		if !s.become(role, c.Option("leader", "").Node(), c.Option("term", "").Uint(), c.Option("vote", "").Node()) {
			c.Printf("same term and leader")
		}
	case "ticks":
		for d := time.Duration(0); d <= c.Arg(0).Duration(); d += 5 * time.Millisecond {
			if d > 0 {
				s.node.Advance(5 * time.Millisecond)
			}
			s.tick(c, d)
		}
	case "rejoin":
		s.Rejoin()
	case "status":
		c.Printf("leader=%d favourite=%d attempts=%d transferred=%v", s.Leader(), s.Favourite(), s.Attempts(), s.Transferred())
	case "absent":
		s.runAbsent(c)
	default:
		s.runMessage(c)
	}
}

func (s *script) become(role Role, leader plan.NodeID, term uint64, vote plan.NodeID) (changed bool) {
	if role == Candidate {
		vote = 1
	} else if role == Leader {
		leader = 1
	}
	if header := s.log.Header(); term > header.Term {
		header.Term, header.Vote = term, vote
		s.log.SetHeader(header)
	}
	return s.Observe(role, leader)
}

func (s *script) tick(c envtest.Command, at time.Duration) {
	if s.CheckLeader(c.Has("in-use")) {
		c.Printf("%v: give up on %d", at, s.Leader())
		s.GiveUp()
		s.Observe(Follower, 0)
	}
	if s.Leader() != 0 {
		return
	}
	action := s.Tick(!c.Has("untrusted"), s.state.Plan)
	if action != Wait {
		c.Printf("%v: %s", at, []string{Inquire: "inquire", PreVote: "pre-vote", Vote: "vote"}[action])
	}
	if action == PreVote {
		s.Observe(PreCandidate, 0)
	} else if action == Vote {
		s.become(Candidate, 0, s.term+1, 0)
	}
}

func (s *script) request(c envtest.Command, kind raftpb.MessageType) *wire.Raft {
	last := c.Option("last", "3/5").Position()
	return &wire.Raft{
		Group: plan.GroupID(c.Option("group", "7").Int()), Type: uint8(kind), Reject: c.Has("refused"),
		Term: c.Option("term", fmt.Sprint(s.term+1)).Uint(), LogTerm: last.Term, Index: last.Index,
	}
}

func (s *script) runMessage(c envtest.Command) {
	say := func(yes bool, ifSo, ifNot string) { c.Printf("%s", map[bool]string{true: ifSo, false: ifNot}[yes]) }
	switch c.Name {
	case "pre-vote-from":
		answer := s.ConsiderPreVote(c.Arg(0).Node(), s.request(c, raftpb.MsgPreVote))
		if say(answer, "answer", "ignore"); answer && s.Leader() != 0 {
			c.Printf("give up on %d", s.Leader())
			s.Observe(Follower, 0)
		}
	case "vote-from":
		s.NoteRival(c.Arg(0).Node(), s.request(c, raftpb.MsgVote))
	case "pre-vote-answer":
		say(s.CountsPreVote(s.request(c, raftpb.MsgPreVoteResp)), "count", "drop")
	case "message-from":
		say(s.Ignores(c.Arg(0).Node()), "ignore", "heed")
	case "solicit":
		m := s.request(c, []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote}[c.Arg(0).Among("pre-vote", "vote")])
		timing := s.Solicit(2, m, false)
		if c.Printf("send %s", []string{Never: "never", Now: "now", AfterSync: "after a sync"}[timing]); timing == AfterSync {
			s.held = append(s.held, m)
		}
	case "synced":
		for _, m := range s.held {
			say(s.Synced(2, m, AfterSync), "send", "drop")
		}
		s.held = nil
	case "transfer":
		until := s.node.Clock.Reading() + clock.Revisions(TransferLasts)
		s.OfferTransfer(&wire.Handover{Term: c.Option("term", "").Uint(), Last: c.Option("last", "").Uint(), Until: until})
	case "accepts-transfer":
		say(s.AcceptsTransfer(), "yes", "no")
	default:
		s.node.Run(c)
	}
}

// runAbsent plays the host, for a group that the node has no replica of.
func (s *script) runAbsent(c envtest.Command) {
	var message wire.ToGroup
	id := plan.GroupID(c.Option("group", "7").Int())
	switch c.Arg(0).Text {
	case "header":
		s.headers[id] = raftlog.Header{Commit: c.Option("commit", "").Uint(), Removed: plan.Epoch(c.Option("removed", "").Int())}
		return
	case "awaited":
		s.absent.Expire()
		c.Printf("%v", plan.NewNodes(s.absent.Awaited()...))
		return
	case "crowd": // with so many other groups that ask for votes
		for other := range plan.GroupID(c.Arg(1).Int()) {
			s.absent.Receive(2, &wire.Raft{Group: 100 + other, Type: uint8(raftpb.MsgPreVote), Term: 3}, raftlog.Header{}, false)
		}
		return
	case "pre-vote":
		message = s.request(c, raftpb.MsgPreVote)
	case "vote":
		message = s.request(c, raftpb.MsgVote)
	case "append":
		message = s.request(c, raftpb.MsgApp)
	case "notice":
		message = &wire.Notice{Group: id, Ask: c.Has("ask")}
	case "query":
		message = &wire.LogQuery{Group: id}
	case "report":
		message = &wire.LogReport{
			Group: id, Nonce: 1, Epoch: 1, Voters: plan.Nodes{1, 2, 3},
			Term: c.Option("term", "").Uint(), Last: c.Option("last", "").Position(),
		}
	default:
		c.Unknown()
	}
	answer := s.absent.Receive(c.Option("from", "2").Node(), message, s.headers[id], !c.Has("untrusted"))
	if answer.Query != nil {
		c.Printf("query %v", answer.Ask)
	}
	if answer.Reply != nil {
		c.Printf("reply: %s", describe(answer.Reply))
	}
	if answer.Header != nil {
		s.headers[id] = *answer.Header
		c.Printf("write term=%d vote=%d", answer.Header.Term, answer.Header.Vote)
	}
	if answer.Vote != nil {
		c.Printf("after a sync: %s", describe(answer.Vote))
	}
}

func describe(message wire.Message) string {
	switch m := message.(type) {
	case *wire.Raft:
		return fmt.Sprintf("%v term=%d granted=%v", raftpb.MessageType(m.Type), m.Term, !m.Reject)
	case *wire.LogReport:
		return fmt.Sprintf("empty log, term=%d", m.Term)
	}
	return "no replica"
}
