package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// loneLeader commits by itself, and sends its log to store 2, which is caught up.
func loneLeader(s *store, id uint64) *group {
	st := stateOf(id, string(rune('a'+id)), string(rune('b'+id)), 1, 1, 1)
	st.Conf.Learners = []uint64{2}
	g := s.group(id)
	g.reset(st)
	check(g.raft.Campaign())
	g.settle()
	g.answer(pb.MsgAppResp, g.Last.Index, 0)
	return g
}

func (g *group) settle() {
	for g.raft.HasReady() {
		g.advance()
	}
}

func (g *group) answer(kind pb.MessageType, index uint64, echo region.Timestamp) {
	g.step(&envelope{Supports: true, Echo: echo}, &pb.Message{Type: &kind, From: new(uint64(2)), Term: new(g.term), Index: &index})
	g.settle()
}

func (g *group) commit(size int) {
	check(g.propose(command{Write: &region.Change{Value: make([]byte, size)}}))
	g.settle()
}

// pass ticks a link's store, whose beats come back after a delay.
func (l *link) pass(ticks int, delay time.Duration) {
	for s := l.s; ticks > 0; ticks-- {
		now := time.Unix(1.8e9, 0).Add(time.Duration(s.ticks) * storefeed.TickInterval)
		s.now = region.TimestampAt(now)
		s.tick()
		l.receive(&envelope{Time: s.now, Echo: region.TimestampAt(now.Add(-delay))}, nil)
	}
}

func (l *link) drainEntries() (count, size int) {
	for len(l.queue) > 0 {
		e := <-l.queue
		count, size = count+len(messageIn(e).GetEntries()), size+len(e.Raft)
	}
	return count, size
}

func TestAFollowerBehindABacklogIsLagging(t *testing.T) {
	l, _ := liveLink(idleStore(t), 2)
	g := loneLeader(l.s, 7)
	g.serving = true
	l.pass(silentTicks, time.Minute)
	require.Empty(t, g.lagging())
	require.Empty(t, l.s.awake)
	clear(l.s.touched)
	l.pass(1, time.Minute)
	require.Equal(t, []uint64{2}, g.lagging())
	require.True(t, l.s.touched[g], "a region that sleeps must report it too")
	require.True(t, l.up)
	l.pass(2, 0)
	require.Empty(t, g.lagging())
}

func TestAFollowerThatLacksAnOldEntryIsLagging(t *testing.T) {
	l, _ := liveLink(idleStore(t), 2)
	g := loneLeader(l.s, 7)
	for range 3 * dueTicks {
		g.commit(1)
		g.answer(pb.MsgAppResp, g.Last.Index-1, 0)
		l.pass(1, 0)
		require.Empty(t, g.lagging(), "it keeps pace")
	}
	l.pass(dueTicks, 0)
	require.Equal(t, []uint64{2}, g.lagging())
	g.answer(pb.MsgAppResp, g.Last.Index, 0)
	require.Empty(t, g.lagging())
}

func TestALinksQueueIsBoundedByBytes(t *testing.T) {
	l, _ := liveLink(idleStore(t), 2)
	for id := range uint64(32) {
		loneLeader(l.s, id+1).commit(1 << 20)
	}
	_, size := l.drainEntries()
	require.InDelta(t, maxQueuedBytes, size, 2<<20)
	require.NoError(t, l.life.Err(), "what is on its way must not be lost")
}

func TestEntriesAreSentAgainOnlyAfterARoundTrip(t *testing.T) {
	l, _ := liveLink(idleStore(t), 2)
	g := loneLeader(l.s, 7)
	l.pass(1, 0)
	g.commit(1)
	g.raft.ReportUnreachable(2)
	l.drainEntries()
	for range 2 {
		for range 5 {
			g.answer(pb.MsgHeartbeatResp, 0, l.s.now)
		}
		count, _ := l.drainEntries()
		require.Equal(t, 1, count)
		l.pass(1, 0)
	}
}

func TestALeaderThatIsLateByItsOwnWorkStays(t *testing.T) {
	s, now := idleStore(t, stateOf(7, "a", "b", 1, 1, 1, 2)), time.Now()
	l, _ := liveLink(s, 2)
	g := s.group(7)
	require.NoError(t, g.raft.Campaign())
	g.settle()
	g.step(new(envelope), &pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: &l.store, Term: new(g.term + 1)})
	g.settle()
	g.answer(pb.MsgVoteResp, 0, 0)
	g.answer(pb.MsgAppResp, g.Last.Index, 0)
	for range maxEvents {
		s.post(func() {})
	}
	s.now = region.TimestampAt(now)
	for range 3 * silentTicks {
		s.excuseIfBusy()
		s.tick()
		l.receive(&envelope{Time: region.TimestampAt(now.Add(-time.Minute))}, nil)
		s.promise()
	}
	require.True(t, g.leads)
}
