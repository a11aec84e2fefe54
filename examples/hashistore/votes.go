package main

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"
)

// A follower campaigns once it has heard no leader for electionAfter. One that has not caught up waits for ever.
const electionAfter, never = time.Second, 100_000 * time.Hour

var errBehind = errors.New("the copy has yet to catch up")

func (g *group) joined() position {
	_, c := g.find(g.id)
	return c.Joined
}

func (g *group) caughtUp() bool { return g.standing().Last.compare(g.joined()) >= 0 }

// campaignOnceCaughtUp gives the library its timeouts. It takes its peers from as much of the log as has arrived, so until then
// it may find the store to be the only voter, and would elect it without a word to anybody.
func (g *group) campaignOnceCaughtUp() error {
	r := g.raft.Load()
	config := r.ReloadableConfig()
	if config.HeartbeatTimeout != never || !g.caughtUp() {
		return nil
	}
	config.HeartbeatTimeout, config.ElectionTimeout = electionAfter, electionAfter
	return r.ReloadConfig(config)
}

// The library refuses a candidate that is no voter in its own log. But a voter that has missed a change of peers may be needed
// to elect the newcomer. Terms and logs alone keep an election safe.

func (g *group) answerPreVote(_ context.Context, m *raft.RequestPreVoteRequest) (any, error) {
	if !g.caughtUp() {
		return nil, errBehind
	}
	own, leader := g.standing(), g.leader()
	unled := leader == 0 || leader == storeOf(raft.ServerID(m.ID))
	granted := unled && m.Term >= own.Term && own.Last.compare(position{m.LastLogTerm, m.LastLogIndex}) <= 0
	return raft.RequestPreVoteResponse{RPCHeader: raft.RPCHeader{ProtocolVersion: m.ProtocolVersion}, Term: own.Term, Granted: granted}, nil
}

func (g *group) answerVote(ctx context.Context, m *raft.RequestVoteRequest) (any, error) {
	if !g.caughtUp() {
		return nil, errBehind
	}
	// The vote is saved under the candidate's address, and only its ID is looked for among the voters.
	m.ID = nil
	return g.deliver(ctx, m.Term, m)
}

// takeOver adds a term to the library's message. Without one, a late message would start an election at any time.
type takeOver struct {
	raft.TimeoutNowRequest
	Term uint64
}

func (g *group) answerTakeOver(ctx context.Context, m *takeOver) (any, error) {
	if !g.caughtUp() {
		return nil, errBehind
	} else if m.Term != g.raft.Load().CurrentTerm() {
		return nil, errors.New("that term is over")
	}
	return g.deliver(ctx, m.Term, &m.TimeoutNowRequest)
}

func (g *group) RequestPreVote(id raft.ServerID, _ raft.ServerAddress, m *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) (err error) {
	if running, c := g.find(g.id); running != g {
		return errors.New("the copy is not running")
	} else if c.Restored {
		err = g.checkNoneIsAhead()
	}
	if err == nil {
		*response, err = ask[raft.RequestPreVoteResponse](g, storeOf(id), "pre-vote", m)
	}
	return err
}

func (g *group) RequestVote(id raft.ServerID, _ raft.ServerAddress, m *raft.RequestVoteRequest, response *raft.RequestVoteResponse) (err error) {
	*response, err = ask[raft.RequestVoteResponse](g, storeOf(id), "vote", m)
	return err
}

func (g *group) TimeoutNow(id raft.ServerID, _ raft.ServerAddress, m *raft.TimeoutNowRequest, response *raft.TimeoutNowResponse) (err error) {
	*response, err = ask[raft.TimeoutNowResponse](g, storeOf(id), "take-over", takeOver{*m, g.raft.Load().CurrentTerm()})
	return err
}
