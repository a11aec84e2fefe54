package simulation

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storestep"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// These are failures that other change feeds have had, as journal/capture-protocol.md lists them.
// Besides what each test asserts, the model checks every delivery and every resolved timestamp.

// scene is a settled cluster: a owns the left half, b the right, and c nothing.
type scene struct {
	*world
	a, b, c            *node
	feed               *feed
	left, right, whole watch
}

const leftKey, middle, rightKey = 2, 6, 8

func newScene(t *testing.T) *scene {
	w := newWorld(t, 3)
	s := &scene{world: w, a: w.nodes[0], b: w.nodes[1], c: w.nodes[2], feed: w.addFeed(w.clock)}
	w.split(middle)
	w.move(w.regionOf(rightKey), s.b)
	s.left, s.right, s.whole = s.feed.watch(span{0, middle}), s.feed.watch(span{middle, len(allKeys)}), s.feed.watch(everything)
	s.step()
	return s
}

// step ticks the nodes, or else all of them, and lets the feed hear of it.
func (s *scene) step(nodes ...*node) region.Timestamp {
	now := s.tick(nodes...)
	s.feed.sync()
	return now
}

func (s *scene) requireHolder(cause frontier.Cause, store *node) frontier.Holder {
	s.t.Helper()
	holder := s.feed.frontier.Holders(region.Range{}, 1)[0]
	require.Equal(s.t, cause.String(), holder.Cause.String())
	require.Equal(s.t, store.id, holder.Store)
	return holder
}

func TestOpenTransactionHoldsOnlyItsOwnKey(t *testing.T) {
	s := newScene(t)
	neighbours := s.feed.watch(span{leftKey + 1, middle})
	held := s.open(leftKey)
	for range 300 { // 30 seconds of ticks
		beside := s.put(leftKey + 1)
		now := s.step()
		require.Equal(t, beside, s.feed.delivered[leftKey+1])
		require.Equal(t, now, neighbours.Resolved())
		require.Equal(t, now, s.right.Resolved())
		require.Equal(t, held.commit-1, s.left.Resolved())
	}
	holder := s.requireHolder(frontier.OpenWrite, s.a)
	require.Equal(t, held.id, holder.Txn)
	require.Equal(t, allKeys[leftKey], string(holder.Keys.Start))

	s.commit(held)
	s.feed.sync()
	require.Equal(t, s.right.Resolved(), s.left.Resolved(), "the commit alone frees the key, with no further tick")
}

func TestRangeInTransitHoldsItsLastTimestamp(t *testing.T) {
	s := newScene(t)
	last, moving := s.left.Resolved(), s.regionOf(leftKey)
	s.release(moving)
	now := s.step()
	require.Equal(t, last, s.whole.Resolved())
	require.Equal(t, now, s.right.Resolved())
	require.True(t, s.requireHolder(frontier.InTransit, s.a).Keys.Equal(moving.keys()))

	s.adopt(moving, s.c)
	s.feed.sync()
	require.Equal(t, now, s.whole.Resolved())
}

func TestSplitsAndMergesSendNothing(t *testing.T) {
	s := newScene(t)
	s.split(leftKey)
	s.merge(s.regionOf(0))
	s.tick()
	l := s.feed.links[0]
	require.False(t, l.serve(unlimited))
	require.Equal(t, []storewire.Message{{Op: storewire.Tick, Timestamp: s.clock}}, l.events)
}

func TestNewOwnerHeardBeforeTheOldOne(t *testing.T) {
	s := newScene(t)
	s.put(leftKey)
	s.move(s.regionOf(leftKey), s.c)
	second := s.put(leftKey)
	now := s.tick()
	s.feed.sync(s.c)
	require.Equal(t, second, s.feed.delivered[leftKey])
	require.Equal(t, now, s.left.Resolved())
	s.feed.sync()
	require.Zero(t, s.feed.repeats, "the old owner's late words are dropped")
}

func TestLateWordOfAFormerOwnerCostsNoTick(t *testing.T) {
	s := newScene(t)
	s.move(s.regionOf(leftKey), s.b)
	late := s.feed.links[1]
	late.serve(unlimited)
	late.receive(unlimited)
	late.serve(unlimited) // b has attached the range, and its word of that is still on the wire
	s.move(s.regionOf(leftKey), s.c)
	s.feed.sync(s.a, s.c)
	s.feed.sync()
	written := s.put(leftKey)
	s.feed.sync()
	require.Equal(t, written, s.feed.delivered[leftKey])
}

func TestDeposedStoreCannotKeepARange(t *testing.T) {
	s := newScene(t)
	s.feed.links[0].drop()
	lost := s.regionOf(leftKey)
	s.depose(lost, true)
	s.adopt(lost, s.c)
	s.feed.sync(s.c)
	s.feed.sync(s.a) // thawed, and still claiming the range
	written := s.put(leftKey)
	now := s.step()
	require.Equal(t, written, s.feed.delivered[leftKey])
	require.Equal(t, now, s.whole.Resolved())
}

func TestDeposedStoresOpenWriteHoldsNothing(t *testing.T) {
	s := newScene(t)
	s.split(leftKey)
	held, lost := s.open(leftKey), s.regionOf(leftKey)
	taken := s.feed.watch(lost.span)
	s.step()
	s.a.paused = true
	s.depose(lost, true)
	s.adopt(lost, s.c)
	s.commit(held)
	require.Equal(t, s.step(), taken.Resolved())
}

func TestRangeReleasedInMidScanSendsNoHalfDeletedHistory(t *testing.T) {
	for _, padding := range []int{0, storestep.WriteBytes} {
		s := newScene(t)
		s.feed.links[0].drop()
		for range 4 {
			wr := s.open(leftKey)
			s.save(wr, padding)
			s.finish(wr)
		}
		l := s.feed.connect(s.a, false)
		l.serve(unlimited)
		l.receive(unlimited)
		s.meanwhile = sync.OnceFunc(func() { s.release(s.regionOf(leftKey)) })
		s.feed.sync(s.a)
		s.adopt(s.regionOf(leftKey), s.c)
		require.Equal(t, s.step(), s.whole.Resolved())
	}
}

func TestNothingResolvedIsReplayedAfterAMerge(t *testing.T) {
	s := newScene(t)
	s.put(leftKey)
	s.put(rightKey)
	ahead := s.step(s.b)
	s.move(s.regionOf(rightKey), s.a)
	s.merge(s.regionOf(leftKey))
	s.move(s.regionOf(leftKey), s.c)
	s.feed.sync()
	require.Equal(t, 1, s.feed.repeats, "only the left key's unresolved change is repeated")
	require.Equal(t, ahead, s.right.Resolved())
	s.split(middle)
	s.move(s.regionOf(leftKey), s.a)
	require.Equal(t, s.step(s.a), s.left.Resolved())
	require.Equal(t, ahead, s.right.Resolved())
}

func TestRecoveredWriteDoesNotPullARangeBack(t *testing.T) {
	s := newScene(t)
	reached, moving := s.left.Resolved(), s.regionOf(leftKey)
	s.begin(leftKey)
	s.depose(moving, false)
	s.adopt(moving, s.c)
	s.step()
	require.Equal(t, reached, s.left.Resolved())
}

func TestMergeKeepsAnOpenWrite(t *testing.T) {
	s := newScene(t)
	held := s.open(leftKey)
	s.step()
	s.move(s.regionOf(leftKey), s.b)
	s.merge(s.regionOf(leftKey))
	now := s.step()
	require.Equal(t, held.commit-1, s.whole.Resolved())
	s.commit(held)
	s.feed.sync()
	require.Equal(t, held.commit, s.feed.delivered[leftKey])
	require.Equal(t, now, s.whole.Resolved())
}

func TestTicksAndCommitsDoNotOvertakeAStalledScan(t *testing.T) {
	s := newScene(t)
	s.feed.links[0].drop()
	s.put(leftKey)
	s.save(s.open(leftKey), storestep.WriteBytes)
	s.finish(s.writes[0])
	s.meanwhile = func() {
		if l := s.feed.links[0]; s.lastTxn < 20 {
			s.finish(s.open(leftKey)) // rolled back
			s.put(leftKey)
			s.tick()
			for l.receive(1) {
				s.feed.advance()
			}
		}
	}
	s.feed.sync()
	s.meanwhile = func() {}
	require.Equal(t, s.step(), s.whole.Resolved())
	require.Greater(t, len(s.committed[leftKey]), 5)
}

func TestScanInterruptedTwiceLosesNothing(t *testing.T) {
	s := newScene(t)
	s.feed.links[0].drop()
	for key := range middle {
		s.put(key)
	}
	for _, events := range []int{2, 4} {
		l := s.feed.connect(s.a, false)
		s.tick()
		l.serve(unlimited)
		l.receive(unlimited)
		l.serve(unlimited)
		l.receive(events)
		s.feed.advance()
		l.drop()
		require.NotEqual(t, s.committed[middle-1][0].Timestamp, s.feed.delivered[middle-1])
	}
	require.Equal(t, s.step(), s.whole.Resolved())
}

func TestStalledFeedServerIsCutOffAndCatchesUp(t *testing.T) {
	s := newScene(t)
	stalled, other := s.feed.links[0].session, s.addFeed(s.clock)
	const valueBytes = 1 << 20
	for range 2 * storestep.MaxBacklogBytes / valueBytes {
		wr := s.open(leftKey)
		s.save(wr, valueBytes)
		s.finish(wr)
		other.sync()
		require.Equal(t, wr.commit, other.delivered[leftKey])
		require.LessOrEqual(t, stalled.BacklogBytes(), storestep.MaxBacklogBytes+2*valueBytes)
	}
	require.ErrorIs(t, stalled.Failure(), refusal.Overloaded)
	require.Equal(t, s.step(), s.whole.Resolved())
}

func TestSilentStoreHoldsOnlyItsOwnRanges(t *testing.T) {
	s := newScene(t)
	last := s.left.Resolved()
	s.a.paused = true
	require.Equal(t, s.step(), s.right.Resolved())
	require.Equal(t, last, s.left.Resolved())
	s.requireHolder(frontier.Ticking, s.a)
	s.feed.links[0].drop()
	s.requireHolder(frontier.Disconnected, s.a)
}
