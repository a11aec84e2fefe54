package feedsim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// listing is a feed's scan of the map for the keys that it has started.
type listing struct {
	*frontier.Listing
	// left has the ranges yet to be listed. lister, unless nil, has a page of the first, which may be out of date by now.
	left   []region.Range
	lister *frontier.Lister
}

// listStep reads a page of the map or takes it in, and reports whether there was anything to do.
func (f *feed) listStep(page int, mapped func(key int) *region.Span) bool {
	l := &f.listing
	switch {
	case l.Listing == nil:
		if l.Listing = f.frontier.NextListing(); l.Listing == nil {
			return false
		}
		l.left = l.Keys
	case len(l.left) == 0:
		l.End()
		l.Listing = nil
	case l.lister == nil:
		l.lister = l.NewLister(l.left[0])
		keys := slices.DeleteFunc(keysIn(region.Range{}), func(key int) bool { return !span{key, key + 1}.keys().Overlaps(l.left[0]) })
		for _, key := range keys[:min(page, len(keys))] {
			l.lister.Add(&mapped(key).Region)
		}
	default:
		l.lister.Flush()
		rest, some := l.lister.Rest()
		if l.lister, l.left[0] = nil, rest; some && f.frontier.Full() {
			l.GiveUp(rest)
			some = false
		}
		if !some {
			l.left = l.left[1:]
		}
	}
	return true
}

func (f *feed) list() {
	for f.listStep(len(allKeys), f.world.mapped) {
	}
}

// startAfresh gives the scene a feed that has listed the map, and has heard no store.
func (s *scene) startAfresh() {
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	s.left, s.right = s.feed.watch(s.left.span), s.feed.watch(s.right.span)
	s.feed.list()
	s.sums, s.scans = 0, 0
}

func TestAStoreIsAttachedByOneScanHoweverItsKeysAreCut(t *testing.T) {
	s := newScene(t)
	s.split(leftKey)
	s.move(s.regionOf(leftKey), s.c)
	held := s.open(rightKey)
	s.startAfresh()
	written := s.put(leftKey)
	now := s.step()
	require.Equal(t, []int{3, 0}, []int{s.sums, s.scans})
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
	require.Equal(t, now, s.left.Resolved())
	require.Equal(t, held.commit-1, s.right.Resolved())
}

// In each case the map is wrong about the left key in a way that no report or offer shows. The model checks that no write is passed.
func TestNoWrongListingPassesForAMatch(t *testing.T) {
	const beside = leftKey + 1
	for name, c := range map[string]struct {
		// leaders are those that the map names for the left key and the one beside it. a has the first, and c the second.
		leaders [2]uint64
		plant   func(*scene)
	}{
		"a store that has nothing of it":      {leaders: [2]uint64{2, 3}},
		"two stores with each other's keys":   {leaders: [2]uint64{3, 1}},
		"a border that is out by one key":     {leaders: [2]uint64{3, 3}},
		"a gap in what its store owns":        {leaders: [2]uint64{1, 3}, plant: func(s *scene) { s.release(s.regionOf(leftKey)) }},
		"a gap in the map, and two claimants": {leaders: [2]uint64{0, 3}, plant: func(s *scene) { s.b.usurp(span{leftKey, beside}) }},
		"an overlap with a later owner":       {leaders: [2]uint64{1, 3}, plant: func(s *scene) { s.replace() }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			for _, key := range []int{leftKey, beside, beside + 1} {
				s.split(key)
			}
			s.move(s.regionOf(beside), s.c)
			s.feeds, s.stubborn = nil, true
			if c.plant != nil {
				c.plant(s)
			}
			s.leaderOf = func(key int) uint64 {
				if key == leftKey || key == beside {
					return c.leaders[key-leftKey]
				}
				return s.ownerOf(key)
			}
			s.startAfresh()
			wrong, sound := s.feed.watch(span{leftKey, beside}), s.feed.watch(span{0, leftKey})
			s.feed.sync()
			for range 3 {
				before := s.clock
				if s.regionOf(leftKey).served() {
					s.put(leftKey)
				}
				now := s.step()
				require.LessOrEqual(t, wrong.Resolved(), before)
				require.Equal(t, now, min(sound.Resolved(), s.right.Resolved()), "the stores' other keys are attached by name")
			}
		})
	}
}

func TestAListingThatOverlapsItselfCountsEachKeyOnce(t *testing.T) {
	s := newScene(t)
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	l := s.feed.frontier.NextListing()
	lister := l.NewLister(region.Range{})
	// The second region has grown backwards between two pages. The third leaves a key out, which is nobody's and not its own.
	for _, r := range []struct {
		span
		leader uint64
	}{{span{0, 3}, 1}, {span{1, middle}, 1}, {span{middle + 1, len(allKeys)}, 2}} {
		lister.Add(&region.Region{Range: r.keys(), Leader: r.leader})
	}
	require.False(t, lister.Flush())
	l.End()
	s.scans = 0
	s.feed.sync(s.a)
	require.Zero(t, s.scans)
	s.feed.sync(s.b)
	require.NotZero(t, s.scans)
}

func TestKeysThatMoveAfterTheListingAreLeftOutOfTheSums(t *testing.T) {
	for _, reported := range []bool{false, true} {
		t.Run(fmt.Sprint("reported ", reported), func(t *testing.T) {
			s := newScene(t)
			s.startAfresh()
			for _, n := range s.nodes {
				if !reported {
					s.feed.connect(n)
				}
			}
			s.split(leftKey)
			if s.move(s.regionOf(leftKey), s.b); reported {
				s.announce(s.regionOf(leftKey))
			}
			written := s.put(leftKey)
			s.named = nil
			now := s.step()
			require.Equal(t, written, s.feed.keys[leftKey].delivered)
			require.Equal(t, now, s.feed.frontier.Advance())
			require.NotEmpty(t, s.named)
			for _, keys := range s.named {
				require.Subset(t, keysIn(s.regionOf(leftKey).keys()), keysIn(keys))
			}
		})
	}
}

func TestAPageThatIsOlderThanAMissedReportIsReadAgain(t *testing.T) {
	s := newScene(t)
	s.feeds, s.stubborn = nil, true
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	s.left = s.feed.watch(s.left.span)
	s.feed.listStep(0, nil)
	s.feed.listStep(len(allKeys), s.mapped)
	s.replace()
	s.feed.frontier.MissedReports()
	s.outlast(s.a)
	s.requireRecovery(s.left)
}

func TestAStoreThatKnowsNoSumsIsAttachedByName(t *testing.T) {
	s := newScene(t)
	s.noSums = func() bool { return true }
	s.startAfresh()
	written := s.put(leftKey)
	require.Equal(t, s.step(), s.feed.frontier.Advance())
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
	require.Equal(t, len(s.nodes), s.sums, "each is asked once")
}

// The old owner goes on ticking, and still has just what the listing has for it.
func TestKeysThatAnotherStoreClaimsAreNotAttachedByTheirSum(t *testing.T) {
	for name, hear := range map[string]func(*scene){
		"its report": func(s *scene) { s.announce(s.replace()) },
		"its offer": func(s *scene) {
			l := s.feed.connect(s.c)
			s.replace()
			l.flush()
			l.receive(len(l.batches))
		},
		"its answer": func(s *scene) {
			s.leaderOf = func(key int) uint64 { return uint64(1 + key/middle) }
			s.replace()
			s.feed.sync(s.c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.feeds, s.stubborn = nil, true
			s.startAfresh()
			hear(s)
			for range 20 {
				s.put(leftKey)
				s.tick(s.a)
				s.feed.sync(s.a)
			}
			s.stubborn = false
			s.requireRecovery(s.left)
		})
	}
}
