package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// backlog is a scene in which every stream reaches the feed backlogTicks late, while reports and scans take no time.
type backlog struct {
	*scene
	// sent has, for each tick that is on its way, where each stream stood.
	sent  [][]uint64
	ticks []region.Timestamp
	// scans counts those that brought any keys.
	scans int
}

const backlogTicks = 24

func newBacklog(t *testing.T) *backlog {
	b := &backlog{scene: newScene(t)}
	b.pace, b.adopted = region.TimestampAt(time.UnixMilli(100)), b.announce
	for range 2 * backlogTicks {
		b.pass()
	}
	return b
}

// pass writes, ticks, and lets the feed have one tick's worth of each stream.
func (b *backlog) pass() {
	b.put(leftKey)
	b.ticks = append(b.ticks, b.tick())
	var heads []uint64
	for _, l := range b.feed.links {
		l.flush()
		heads = append(heads, l.batches[len(l.batches)-1].To)
	}
	b.sent = append(b.sent, heads)
	for i, l := range b.feed.links {
		for n := len(b.sent) - 1 - backlogTicks; n >= 0 && l.batches[0].To <= b.sent[n][i]; b.feed.advance() {
			l.receive(1)
		}
		for l.applyAnswers(); l.ask(); l.applyAnswers() {
			if l.serve(); len(l.answers[0].answer.Parts) > 0 {
				b.scans++
			}
			l.hear(0)
		}
	}
}

func (b *backlog) requireBehindByAtMost(ticks int) {
	b.t.Helper()
	require.GreaterOrEqual(b.t, b.left.Resolved(), b.ticks[len(b.ticks)-1-ticks])
}

func TestAMoveAddsNothingToABacklog(t *testing.T) {
	b := newBacklog(t)
	b.move(b.regionOf(leftKey), b.c)
	for range 3 * backlogTicks {
		b.pass()
		b.requireBehindByAtMost(backlogTicks + 2)
	}
	require.Equal(t, 1, b.scans)
	require.Equal(t, b.step(), b.whole.Resolved())
}

func TestARegionThatMovesManyTimesWithinABacklogKeepsUp(t *testing.T) {
	b := newBacklog(t)
	for hop := range 30 {
		b.move(b.regionOf(leftKey), b.nodes[(hop+1)%len(b.nodes)])
		for range 5 {
			b.pass()
			b.requireBehindByAtMost(backlogTicks + 2)
		}
	}
	b.feed.sync()
	require.Equal(t, b.step(), b.whole.Resolved())
}

func TestAHistoryOfManyAnswersIsReadWithinOneBacklog(t *testing.T) {
	b := newBacklog(t)
	b.pieceBytes = 1
	for key := leftKey + 1; key < middle; key++ {
		b.put(key)
	}
	b.split(leftKey + 1)
	moving := b.feed.watch(b.regionOf(leftKey + 1).span)
	b.move(b.regionOf(leftKey+1), b.c)
	moved := b.clock
	for range backlogTicks - 1 {
		b.pass()
	}
	require.Greater(t, moving.Resolved(), moved)
}

func TestAWrongStoreGainsNothingByItsBacklog(t *testing.T) {
	b := newBacklog(t)
	b.c.usurp(b.left.span)
	for range 4 * backlogTicks {
		b.pass()
	}
	b.requireRecovery(b.left)
}

// Keys that have had no store go to one that has left them at the map's rank. One whose answer is merely ahead has not left them.
func TestAnAnswerAheadOfItsStreamGivesNoKeysAgainstTheMap(t *testing.T) {
	s := newScene(t)
	s.pace = region.TimestampAt(time.UnixMilli(1000))
	s.b.usurp(s.left.span)
	s.startAfresh()
	for range 2 {
		s.tick()
		s.feed.sync(s.b, s.c)
	}
	s.usurped.version, s.usurped.term = s.regionOf(leftKey).version-1, s.regionOf(leftKey).term-1
	s.c.usurp(s.left.span)
	l := s.feed.links[s.c.id-1]
	l.flush()
	l.receive(len(l.batches))
	written := s.put(leftKey)
	s.tick()
	require.True(t, l.ask())
	l.serve()
	l.hear(0)
	require.True(t, l.applyAnswers())
	require.Less(t, s.left.Resolved(), written)
}
