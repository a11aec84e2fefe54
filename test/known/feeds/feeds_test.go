//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storestep"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/storefeed"
)

// server is a feed server's frontier of every key, which talks to its stores a step at a time.
type server struct {
	*frontier.Frontier
	t      *testing.T
	now    region.Timestamp
	mapped region.Span
}

type store struct {
	storefeed.Storage
	feed     *storefeed.Store
	stream   *frontier.Stream
	follower storestep.Follower
	// reading is called during each read of history.
	reading func()
}

func (s *store) History(region.Range, region.Timestamp, region.Timestamp, func(region.Change) error) error {
	s.reading()
	return nil
}

// start gives every key to the first of two stores, which adopts them in a term.
func start(t *testing.T, term uint64) (f *server, first, second *store) {
	f = &server{Frontier: frontier.New(frontier.Output{}), t: t, now: 1}
	f.Start(region.Range{}, f.now)
	first, second = f.add(1), f.add(2)
	f.adopt(first, storefeed.Handover{}, term)
	f.report(1, 1)
	f.hear(first, second)
	require.Equal(t, f.now, f.Advance())
	return f, first, second
}

func (f *server) add(id uint64) *store {
	s := &store{stream: f.Follow(id, func(frontier.Lane) {}), reading: func() {}}
	s.feed = storefeed.New(id, s)
	s.follower = storestep.Follow(s.feed, storewire.Cursor{})
	return s
}

func (f *server) adopt(s *store, h storefeed.Handover, term uint64) {
	h.Epoch.Version, h.Term = 1, term
	require.NoError(f.t, s.feed.Adopt(h))
}

func (f *server) report(leader, term uint64) {
	f.mapped.Region = region.Region{ID: 1, Leader: leader, Epoch: region.Epoch{Version: 1}, Term: term}
	f.Reported(f.mapped.Region)
}

func (f *server) drain(s *store) {
	for more := true; more; {
		batch, err := s.follower.Next()
		require.NoError(f.t, err)
		require.NoError(f.t, s.stream.Apply(&batch))
		more = len(batch.Events) > 0
	}
}

// hear has some stores tick a hundred times, and answer a scan in each lane every time.
func (f *server) hear(stores ...*store) {
	for range 100 {
		f.now++
		for _, s := range stores {
			s.feed.Tick(f.now)
			for lane := range frontier.Lanes {
				f.drain(s)
				if scan := s.stream.NextScan(lane); scan != nil {
					f.answer(s, scan)
					s.stream.ApplyAnswer(lane)
				}
			}
		}
	}
}

func (f *server) answer(s *store, scan *frontier.Scan) {
	answer, err := storestep.Scan(f.t.Context(), s.feed, &scan.Scan, func() bool { return false })
	require.NoError(f.t, err)
	for i := range answer.Parts {
		if scan.Doubts(&answer.Parts[i]) {
			scan.Mapped(&answer.Parts[i], &f.mapped)
		}
	}
	f.drain(s)
	s.stream.Answer(scan, answer)
}

// Keys are not resolved by a store that ticks on after a takeover.
func TestKF1_NoFeedPassesAnHeirThatNobodyHasHeardOf(t *testing.T) { unheardHeir(t, false) }

// The heir's report has arrived.
func TestKF1_Control(t *testing.T) { unheardHeir(t, true) }

func unheardHeir(t *testing.T, reported bool) {
	f, old, heir := start(t, 1)
	if f.adopt(heir, storefeed.Handover{}, 2); reported {
		f.report(2, 2)
	}
	takenOver := f.now
	f.hear(old)
	require.Equal(t, takenOver, f.Advance())
}

// Keys follow the map from a store that no longer ticks, though that claims too high a term.
func TestKC21_AStoreWithTooHighATermHoldsUpNoTakeover(t *testing.T) { hungLeader(t, 9) }

// It gave its true term.
func TestKC21_Control(t *testing.T) { hungLeader(t, 1) }

func hungLeader(t *testing.T, term uint64) {
	f, _, heir := start(t, term)
	f.adopt(heir, storefeed.Handover{}, 2)
	f.report(2, 2)
	f.hear(heir)
	require.Equal(t, f.now, f.Advance())
}

// A region advances though it moves on before each read of its history ends.
func TestKF11_ARegionThatOutrunsEveryReadAdvances(t *testing.T) { outrun(t, 1000) }

// It comes to rest.
func TestKF11_Control(t *testing.T) { outrun(t, 10) }

func outrun(t *testing.T, moves uint64) {
	f, first, second := start(t, 1)
	stores, term, began := [...]*store{second, first}, uint64(1), f.now
	move := func() {
		if term <= moves {
			handover := stores[term%2].feed.Release(region.Range{})
			term++
			f.adopt(stores[term%2], handover, term)
			f.report(2-term%2, term)
		}
	}
	first.reading, second.reading = move, move
	move()
	f.hear(first, second)
	require.Greater(t, f.Advance(), began)
}
