package feedsim

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storestep"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// These are failures that other change feeds have had, as journal/capture/capture-protocol.md lists them.
// Besides what each test asserts, the model checks every delivery and every resolved timestamp.

// scene is a settled cluster: a owns the left half, b the right, and c nothing.
type scene struct {
	*world
	a, b, c            *node
	feed               *feed
	left, right, whole watch
}

const leftKey, middle, rightKey = 2, 6, 8

func newScene(t *testing.T) *scene { return sceneIn(newWorld(t, 3)) }

func sceneIn(w *world) *scene {
	s := &scene{world: w, a: w.nodes[0], b: w.nodes[1], c: w.nodes[2], feed: w.addFeed().start(region.Range{}, w.clock)}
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

// disconnect cuts the feed off from a node. The next path to it begins with a gap.
func (s *scene) disconnect(n *node) (reconnect func() *link) {
	s.feed.links[n.id-1].drop()
	return func() *link {
		s.tick(n)
		l := s.feed.connectFrom(n, storewire.Cursor{})
		l.flush()
		l.receive(1)
		return l
	}
}

func (s *scene) putLarge(key, valueBytes int) region.Timestamp {
	wr := s.open(key)
	s.save(wr, valueBytes)
	s.finish(wr)
	return wr.commit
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
		require.Equal(t, beside, s.feed.keys[leftKey+1].delivered)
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
	l.flush()
	require.Len(t, l.batches, 1)
	var event storewire.Event
	require.Equal(t, len(l.batches[0].Events), event.Read(l.batches[0].Events))
	require.Equal(t, storewire.Tick, event.Kind)
	require.False(t, l.ask())
}

func TestNewOwnerHeardBeforeTheOldOne(t *testing.T) {
	s := newScene(t)
	s.put(leftKey)
	s.move(s.regionOf(leftKey), s.c)
	second := s.put(leftKey)
	now := s.tick()
	s.feed.sync(s.c)
	require.Equal(t, second, s.feed.keys[leftKey].delivered)
	require.Equal(t, now, s.left.Resolved())
	s.feed.sync()
	require.Zero(t, s.feed.repeats, "the old owner's late words are dropped")
}

func TestLateWordOfAFormerOwnerCostsNoTick(t *testing.T) {
	s := newScene(t)
	s.move(s.regionOf(leftKey), s.b)
	late := s.feed.links[1]
	late.flush()
	late.receive(len(late.batches))
	late.ask()
	late.serve() // b has read the range, and its answer is still on the way
	s.move(s.regionOf(leftKey), s.c)
	s.feed.sync(s.a, s.c)
	late.hear(0)
	s.feed.sync()
	written := s.put(leftKey)
	s.feed.sync()
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
}

func TestDeposedStoreCannotKeepARange(t *testing.T) {
	s := newScene(t)
	reconnect, lost := s.disconnect(s.a), s.regionOf(leftKey)
	s.put(leftKey)
	reconnect()
	s.depose(lost, true)
	s.adopt(lost, s.c)
	s.feed.sync(s.c)
	s.feed.sync(s.a) // thawed, and still claiming the range
	written := s.put(leftKey)
	now := s.step()
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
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
	for _, pieceBytes := range []int{0, 1 << 20} {
		s := newScene(t)
		s.pieceBytes = pieceBytes
		reconnect := s.disconnect(s.a)
		for range 4 {
			s.put(leftKey)
		}
		reconnect()
		s.meanwhile = sync.OnceFunc(func() { s.release(s.regionOf(leftKey)) })
		s.feed.sync(s.a)
		s.adopt(s.regionOf(leftKey), s.c)
		require.Equal(t, s.step(), s.whole.Resolved())
	}
}

func TestStoreReplacedInMidScanSendsNoHalfDeletedHistory(t *testing.T) {
	s := newScene(t)
	reconnect := s.disconnect(s.a)
	for range 4 {
		s.put(leftKey)
	}
	reconnect()
	s.meanwhile = sync.OnceFunc(func() {
		s.restart(s.a, true)
		s.adopt(s.regionOf(leftKey), s.a)
		s.move(s.regionOf(leftKey), s.c)
	})
	s.feed.sync(s.a)
	require.Equal(t, s.step(), s.whole.Resolved())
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
	require.Equal(t, held.commit, s.feed.keys[leftKey].delivered)
	require.Equal(t, now, s.whole.Resolved())
}

func TestTicksAndCommitsDoNotOvertakeAStalledScan(t *testing.T) {
	s := newScene(t)
	reconnect := s.disconnect(s.a)
	s.put(leftKey)
	s.put(leftKey)
	l := reconnect()
	s.meanwhile = func() {
		if s.lastTxn < 20 {
			s.finish(s.open(leftKey)) // rolled back
			s.put(leftKey)
			s.tick()
			for l.flush(); len(l.batches) > 0; s.feed.advance() {
				l.receive(1)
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
	s.pieceBytes = 40
	reconnect := s.disconnect(s.a)
	for key := range middle {
		s.put(key)
	}
	for range 2 {
		reconnect()
		s.feed.roundTrip(s.a)
		reconnect = s.disconnect(s.a)
		unread := 0
		for key := range middle {
			if s.feed.keys[key].delivered != s.committed[key][0].Timestamp {
				unread++
			}
		}
		require.Positive(t, unread)
	}
	require.Equal(t, s.step(), s.whole.Resolved())
}

func TestStalledFeedServerCatchesUpFromHistory(t *testing.T) {
	s := newScene(t)
	other := s.addFeed().start(region.Range{}, s.clock)
	const valueBytes = 1 << 20
	for range 2 * storestep.RingBytes / valueBytes {
		written := s.putLarge(leftKey, valueBytes)
		other.sync()
		require.Equal(t, written, other.keys[leftKey].delivered)
	}
	stalled := s.feed.links[0]
	stalled.flush()
	require.Empty(t, stalled.batches[0].Events, "the store has not kept all that for one reader")
	require.Equal(t, s.step(), s.whole.Resolved())
}

func TestResumingByAnotherPathReadsNoHistory(t *testing.T) {
	s := newScene(t)
	earlier := s.feed.streams[0].Cursor()
	s.put(leftKey)
	s.feed.sync()
	s.feed.links[0].drop()
	s.put(leftKey)
	s.feed.connectFrom(s.a, earlier).refilter()
	require.Equal(t, s.step(), s.whole.Resolved())
	require.Zero(t, s.a.read+s.feed.repeats)
}

func TestAMoveDoesNotHoldUpItsStoresLiveEvents(t *testing.T) {
	s := newScene(t)
	s.move(s.regionOf(leftKey), s.b)
	s.meanwhile = sync.OnceFunc(func() {
		written, l := s.put(rightKey), s.feed.links[1]
		now := s.tick()
		l.flush()
		l.receive(len(l.batches))
		s.feed.advance()
		require.Equal(t, written, s.feed.keys[rightKey].delivered)
		require.Equal(t, now, s.right.Resolved())
	})
	require.Equal(t, s.step()+2*s.pace, s.whole.Resolved())
}

func TestAKeyTooHotToAttachStillMakesProgress(t *testing.T) {
	s := newScene(t)
	l := s.disconnect(s.a)()
	promised := s.tick()
	require.True(t, l.ask())
	l.serve()
	for range 5 { // more than is kept for a scan
		s.putLarge(leftKey, 7<<20)
		l.flush()
		l.receive(len(l.batches))
	}
	l.hear(0)
	l.applyAnswers()
	require.Equal(t, promised, s.left.Resolved())
	require.Equal(t, frontier.CatchingUp, s.feed.frontier.Holders(s.left.keys(), 1)[0].Cause)
	require.Equal(t, s.step(), s.whole.Resolved())
}

func TestASuccessorResumesEachRangeFromItsOwnPoint(t *testing.T) {
	s := newScene(t)
	held := s.open(leftKey)
	for range 10 {
		s.put(leftKey + 1)
		s.put(rightKey)
	}
	now := s.step()
	successor := s.addFeed()
	marks := s.feed.progress(now, 10)
	require.Len(t, marks, 3)
	for _, mark := range marks {
		successor.start(mark.Keys, mark.Resolved)
	}
	s.commit(held)
	successor.sync()
	require.Equal(t, held.commit, successor.keys[leftKey].delivered)
	require.LessOrEqual(t, s.a.read+s.b.read, 1)
}

func TestOnlyAKeyHeldPastRetentionExpires(t *testing.T) {
	s := newScene(t)
	held := s.open(leftKey)
	s.put(leftKey + 1)
	s.discarded = s.step()
	s.step()
	require.Zero(t, s.feed.expired, "a live stream needs no history")
	s.move(s.regionOf(leftKey), s.c)
	s.step()
	require.Equal(t, 1, s.feed.expired)
	s.commit(held)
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

func TestARegionThatMovesOnBeforeEachAnswerArrivesStillAdvances(t *testing.T) {
	s := newScene(t)
	moving := s.regionOf(leftKey)
	s.move(moving, s.b)
	s.feed.sync(s.a)
	for hop := range 10 {
		written, now := s.put(leftKey), s.tick()
		l := s.feed.links[moving.owner.id-1]
		l.flush()
		l.receive(len(l.batches))
		require.True(t, l.ask())
		l.serve()
		s.move(moving, []*node{s.c, s.b}[hop%2])
		l.flush()
		l.receive(len(l.batches))
		l.hear(0)
		l.applyAnswers()
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
		require.Equal(t, now, s.left.Resolved())
	}
}

func TestOwnersAreTheStoresThatKeysAreAttachedTo(t *testing.T) {
	s := newScene(t)
	s.split(leftKey)
	s.release(s.regionOf(leftKey))
	s.step()
	owners := s.feed.frontier.Owners(region.Range{}, 0, 10)
	require.Len(t, owners, len(s.regions))
	for i, r := range s.regions {
		require.True(t, r.keys().Equal(owners[i].Range))
		require.Equal(t, s.ownerOf(r.lo), owners[i].Leader)
		require.Equal(t, r.owner == nil, owners[i].IsGap())
		require.Equal(t, r.owner == nil, owners[i].Term != 0)
	}
	require.Equal(t, owners[:2], s.feed.frontier.Owners(region.Range{}, 0, 2))
}

func TestKeysThatWaitForMemoryGetNoChangeBeforeTheirHistory(t *testing.T) {
	s := newScene(t)
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	whole := s.feed.watch(everything)
	s.put(leftKey)
	s.feed.frontier.Limit(s.feed.frontier.RegionBytes() - 1)
	s.feed.sync()
	s.put(leftKey)
	s.step()
	require.Zero(t, whole.Resolved())
	s.feed.frontier.Limit(1 << 20)
	require.Equal(t, s.step(), whole.Resolved())
}
