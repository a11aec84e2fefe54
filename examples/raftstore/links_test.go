package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// liveLink is listen, with a peer from which a byte comes whenever the test calls trickle.
func liveLink(s *store, peer uint64) (l *link, trickle func()) {
	listen(s, peer)
	l = s.links[peer]
	l.life, l.hangUp = context.WithCancel(s.life)
	l.incoming = &inlet{Reader: strings.NewReader(strings.Repeat("x", 10_000))}
	return l, func() { must(l.incoming.Read(make([]byte, 1))) }
}

func TestALinkIsUpWhileALongMessageArrives(t *testing.T) {
	l, trickle := liveLink(idleStore(t), 2)
	for range 3 * silentTicks {
		trickle()
		l.tick()
		require.True(t, l.up)
		require.False(t, (<-l.queue).Deaf)
	}
	for range silentTicks {
		l.tick()
	}
	require.False(t, l.up)
}

func TestAnEntryThatComesLateIsKept(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 1, 1, 1, 2))
	l, _ := liveLink(s, 2)
	l.setUp(false)
	one, two := new(uint64(1)), new(uint64(2))
	l.receive(&envelope{Kind: raftMessage, Group: 7},
		&pb.Message{Type: pb.MsgApp.Enum(), From: two, To: one, Term: one, Index: one, LogTerm: one, Entries: []*pb.Entry{{Index: two, Term: one}}})
	s.group(7).advance()
	require.EqualValues(t, 2, s.group(7).Last.Index)
	require.False(t, s.group(7).hasLeader(), "it would sleep, and nothing would wake it")
}

func TestAStoreThatAloneGetsNoTimestampsFallsSilent(t *testing.T) {
	s, began := idleStore(t), time.Now()
	l, _ := liveLink(s, 2)
	at := func(tick int) region.Timestamp {
		return region.TimestampAt(began.Add(time.Duration(tick) * storefeed.TickInterval))
	}
	upAfter := func(from, to int) bool {
		for tick := from; tick <= to; tick++ {
			l.receive(&envelope{Time: at(tick)}, nil)
		}
		return l.up
	}
	s.now = at(30)
	require.True(t, upAfter(0, 31), "these beats were held up")
	require.True(t, upAfter(100, 101), "the replicas were away for both")
	require.False(t, upAfter(102, 101+silentTicks))
	s.now = at(120)
	l.tick()
	require.True(t, upAfter(121, 121))
}

func TestGroupsThatWakeTogetherDoNotBreakALink(t *testing.T) {
	s := idleStore(t)
	l, trickle := liveLink(s, 2)
	const groups = maxQueued + 1
	for id := range uint64(groups) {
		g := s.group(id + 1)
		g.state, g.supported = stateOf(g.ID, "", "", 1, 1, 1, 2), 2
	}
	tick := func() {
		trickle()
		s.tick()
		require.NoError(t, l.life.Err())
	}
	for range 20 {
		tick()
	}
	heard := map[uint64]bool{}
	for range 20 {
		for len(l.queue) > 0 {
			if e := <-l.queue; e.Kind != beat {
				heard[e.Group] = true
			}
		}
		tick()
	}
	require.Equal(t, groups, len(heard))
}

func TestACandidateOutwaitsSlowVotes(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 1, 1, 1, 2, 3))
	listen(s, 2)
	listen(s, 3)
	g, votes := s.group(7), map[int]uint64{}
	grant := func(kind pb.MessageType, term uint64) {
		g.advance()
		g.step(&envelope{}, &pb.Message{Type: &kind, From: new(uint64(2)), Term: &term})
	}
	for tick := 0; !g.leads; tick++ {
		require.Less(t, tick, 1000)
		if g.tick(1); g.raft.BasicStatus().RaftState == raft.StatePreCandidate {
			grant(pb.MsgPreVoteResp, g.term+1)
			votes[tick+4*silentTicks] = g.term
		}
		if term, due := votes[tick]; due {
			grant(pb.MsgVoteResp, term)
		}
	}
}

func TestAFollowerCampaignsOnceItsLeaderIsSilent(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 1, 1, 1, 2))
	l, _ := liveLink(s, 2)
	l.receive(&envelope{Kind: raftMessage, Group: 7}, &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &l.store, Term: new(uint64(1))})
	s.tick()
	require.Empty(t, s.awake)
	for range silentTicks + 3*electionTicks {
		s.tick()
	}
	require.Equal(t, raft.StatePreCandidate, s.group(7).raft.BasicStatus().RaftState)
}

func TestALeaderThatHearsItsMajorityLateResigns(t *testing.T) {
	for delay, leads := range map[time.Duration]bool{0: true, time.Minute: false} {
		s, now := idleStore(t, stateOf(7, "a", "b", 1, 1, 1, 2)), time.Now()
		l, _ := liveLink(s, 2)
		g := s.group(7)
		require.NoError(t, g.raft.Campaign())
		for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgAppResp} {
			g.advance()
			g.step(&envelope{Supports: true}, &pb.Message{Type: &kind, From: &l.store, Term: new(uint64(2)), Index: new(uint64(2))})
		}
		for range 3 * silentTicks {
			now = now.Add(storefeed.TickInterval)
			s.now = region.TimestampAt(now)
			s.tick()
			g.advance()
			l.receive(&envelope{Time: region.TimestampAt(now.Add(-delay))}, nil)
			s.promise()
		}
		require.True(t, l.up)
		require.Equal(t, leads, g.leads, "beats take %v", delay)
	}
}
