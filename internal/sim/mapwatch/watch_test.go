package mapwatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

// merged is a map of three regions, of which the first took over the second at position 10, in a
// report sent at 5 s.
type merged struct {
	*Group
	initial [3]region.Region
	union   region.Region
	news    []truth.News
}

func newMerged() *merged {
	w := workload.Default()
	w.Cluster.Regions = len(merged{}.initial)
	keys := keyspace.New(w, 1)
	m := &merged{Group: &Group{Config: Config{Workload: w, Keys: keys}, lives: newLives(keys), told: newToldTable(w.Watches.Count)}}
	for slot := range m.initial {
		keys.Fill(&m.initial[slot], slot)
	}
	m.union = m.initial[0]
	m.union.Range.End, m.union.Epoch.Version = m.initial[1].Range.End, 2
	history := truth.NewHistory(keys)
	history.Add(&truth.Record{Region: m.union, Milestones: truth.Milestones{Sent: 5 * time.Second, Acked: 6 * time.Second, Position: 10, Doubted: measure.Never}})
	m.news = history.TakeNews()
	return m
}

func TestAWatchIsStaleIfItPassesAChangeWithoutIt(t *testing.T) {
	m := newMerged()
	first, second, third := m.initial[0], m.initial[1], m.initial[2]
	madeUp := third
	madeUp.Leader = 99
	regions := func(r ...region.Region) []region.Region { return r }
	removed := []uint64{second.ID}
	for name, c := range map[string]struct {
		then           client.MapUpdate
		whole, changes uint64
	}{
		"told of both":         {client.MapUpdate{Position: 10, Removed: removed, Regions: regions(m.union)}, 0, 0},
		"a lost removal":       {client.MapUpdate{Position: 10, Regions: regions(m.union)}, 1, 1},
		"a lost region":        {client.MapUpdate{Position: 10, Removed: removed}, 1, 1},
		"the old region again": {client.MapUpdate{Position: 10, Removed: removed, Regions: regions(m.union, first)}, 1, 1},
		"a made-up region":     {client.MapUpdate{Position: 10, Removed: removed, Regions: regions(m.union, madeUp)}, 2, 1},
		"a wrong removal":      {client.MapUpdate{Position: 10, Removed: []uint64{second.ID, third.ID}, Regions: regions(m.union)}, 1, 0},
		"never gets there":     {client.MapUpdate{Position: 9}, 1, 1},
		"the whole map again":  {client.MapUpdate{Position: 10, Clear: true, Regions: regions(m.union, third)}, 0, 0},
		"a clear alone":        {client.MapUpdate{Position: 10, Clear: true}, 2, 0},
	} {
		for index, want := range []uint64{c.whole, c.changes} {
			m, sheet := newMerged(), measure.NewSheet()
			w, opening := newWatch(m.Group, index), client.MapUpdate{Position: 5, Clear: true}
			if w.whole {
				opening.Regions = m.initial[:]
			}
			w.note(w.reduce(opening, time.Second))
			w.note(w.reduce(c.then, 7*time.Second))
			m.watches = []*watch{w}
			m.Check(m.news, 8*time.Second, time.Millisecond, sheet)
			m.Finish(10, 0, time.Millisecond, sheet)
			require.Equal(t, want, sheet.Counts[measure.StaleWatches], "%s, watch %d: %v", name, index, sheet.Examples)
		}
	}
}

func TestAWatchIsCheckedHoweverFarBehindItIs(t *testing.T) {
	m, sheet := newMerged(), measure.NewSheet()
	w := newWatch(m.Group, 0)
	m.watches = []*watch{w}
	m.Check(m.news, time.Hour, 0, sheet)
	w.note(w.reduce(client.MapUpdate{Position: 5, Clear: true, Regions: m.initial[:]}, time.Hour))
	w.note(w.reduce(client.MapUpdate{Position: 10, Removed: []uint64{m.initial[1].ID}, Regions: []region.Region{m.union}}, time.Hour))
	m.Check(nil, 2*time.Hour, 0, sheet)
	require.Empty(t, sheet.Examples)
	require.Len(t, m.lives.byPrint, 1)
	require.Len(t, m.told.rows, 1, "an ID that is gone keeps no row")
}

func TestARouteIsStaleIfItOutlivesItsRegion(t *testing.T) {
	m := newMerged()
	m.Check(m.news, 8*time.Second, 0, measure.NewSheet())
	c := &cache{Group: m.Group, asked: 9 * time.Second, keys: [][]byte{m.initial[1].Range.Start, m.initial[2].Range.Start}}
	m.caches = []*cache{c}
	settled := func(since time.Duration, answers ...*region.Region) bool {
		c.answers = answers
		return m.Settled(10, since)
	}
	require.True(t, settled(8*time.Second, &m.union, &m.initial[2]))
	require.False(t, settled(8*time.Second, &m.initial[1], &m.initial[2]), "replaced")
	sheet := measure.NewSheet()
	m.Finish(10, 8*time.Second, 0, sheet)
	require.EqualValues(t, 1, sheet.Counts[measure.StaleRoutes], "the run's verdict has the route that was merged away")
	require.False(t, settled(8*time.Second, &m.union, &m.union), "another key's region")
	require.False(t, settled(10*time.Second, &m.union, &m.initial[2]), "not asked lately")
}
