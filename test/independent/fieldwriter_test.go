package independent

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// wideTimeout ends one call that carries thousands of regions.
const wideTimeout = 3 * time.Second

// fieldClients are the field's writer and its readers. Only the writer uses model and steps.
type fieldClients struct {
	*mapClients
	readers   *crowd
	rng       *rand.Rand
	store     *store
	model     *field
	steps     []step
	position  uint64
	lastID    atomic.Uint32
	sightings tape[sighting]
	watchers  []*fieldWatcher
	caches    []*client.RouteCache
	// stale says that a watch or cache has used up the patience, so that no more is spent on them.
	stale bool
}

func (m *mapClients) startField(writers, readers *crowd) *fieldClients {
	f := &fieldClients{mapClients: m, readers: readers, rng: random(900), store: &store{clients: m, pending: fieldCells}, model: newField()}
	f.lastID.Store(fieldCells)
	f.startWatchers(readers)
	f.startFieldReaders(readers)
	writers.repeat(50*time.Millisecond, func() {
		f.write(f.draw())
		if len(f.steps)%12 == 0 {
			f.compareRoutes()
		}
	})
	return f
}

// finish resets the field once the other writers have stopped, since a reset forgets their departed IDs too.
func (f *fieldClients) finish() {
	f.compareRoutes()
	s := step{sent: now(), reset: true}
	_, regions, err := f.client.ResetRange(f.ctx, fieldRange(0, fieldCells))
	require.NoError(f.t, err)
	assert.LessOrEqual(f.t, regions, uint64(len(f.model.byID)), "the reset took other regions")
	size, err := f.client.Size(f.ctx, fieldRange(0, fieldCells))
	require.NoError(f.t, err)
	s.back, f.position = now(), size.Position
	f.model.apply(s)
	f.steps = append(f.steps, s)
	f.compareRoutes()
	// The oldest report of all now gets back in.
	f.write(step{tiles: f.steps[0].tiles})
	f.compareRoutes()
	f.store.close()
}

func (f *fieldClients) draw() step {
	width := 1 + f.rng.IntN(fieldCells)
	from, version := f.rng.IntN(fieldCells-width+1), uint32(len(f.steps)+1)
	var s step
	switch choice := f.rng.IntN(8); {
	case choice == 0 && len(f.steps) > 0:
		earlier := f.steps[len(f.steps)-1-f.rng.IntN(min(len(f.steps), 4))]
		return step{tiles: earlier.tiles, separate: earlier.separate, late: true}
	case choice < 4:
		// One region evicts all that it touches, perhaps under the ID of one of them.
		s.tiles = []tile{{1 + f.rng.Uint32N(fieldCells), version, uint16(from), uint16(from + width)}}
	default:
		// A split brings the same IDs back in other places, also while their eviction is being swept.
		shift := f.rng.IntN(fieldCells)
		s.separate = choice == 7
		for cell := from; cell < from+width; cell++ {
			id := uint32(1 + (cell+shift)%fieldCells)
			if s.separate {
				id = f.lastID.Add(1)
			}
			s.tiles = append(s.tiles, tile{id, version, uint16(cell), uint16(cell + 1)})
		}
	}
	return s
}

func (f *fieldClients) write(s step) {
	evicted := f.model.idsUnder(s.tiles)
	s.sent = now()
	if !s.separate && f.rng.IntN(2) == 0 {
		s.saved = f.announce(s.tiles)
	} else {
		s.saved = f.send(s)
	}
	s.back = now()
	f.askAfter(evicted)
	f.model.apply(s)
	f.steps = append(f.steps, s)
}

func (f *fieldClients) announce(tiles []tile) []bool {
	var pieces []region.Report
	for _, t := range tiles {
		pieces = append(pieces, region.Report{Counter: 1, Region: region.Region{
			ID: firstFieldID + uint64(t.id), Range: fieldRange(int(t.from), int(t.to)), Epoch: region.Epoch{Version: uint64(t.version)},
			Leader: fieldStore, Term: 1, Peers: []uint64{fieldStore}, Bytes: uint64(t.version),
		}})
	}
	reporter, answers := f.store.ready()
	if !assert.NoError(f.t, reporter.Announce(pieces, 0)) {
		return nil
	}
	saved := make([]bool, len(tiles))
	for range tiles {
		select {
		case answer := <-answers:
			saved[answer.Piece], f.position = answer.Verdict == region.Saved, max(f.position, answer.Position)
		case <-f.ctx.Done():
			return nil
		}
	}
	return saved
}

// fieldStore leads no lane and none of the ballast, so the leader has a heavy store to keep apart.
const fieldStore = stores

func (f *fieldClients) send(s step) (saved []bool) {
	request := &quarryv1.ReportRequest{}
	for i, t := range s.tiles {
		if i == 0 || s.separate {
			request.Reports = append(request.Reports, &quarryv1.Report{})
		}
		report := request.Reports[len(request.Reports)-1]
		report.Pieces = append(report.Pieces, &quarryv1.RegionReport{Seen: max(f.position, 1), Counter: 1, Region: &quarryv1.Region{
			Id: firstFieldID + uint64(t.id), Range: fieldKeyRange(int(t.from), int(t.to)), Epoch: &quarryv1.Epoch{Version: uint64(t.version)},
			Leader: fieldStore, Term: 1, Peers: []uint64{fieldStore}, Bytes: uint64(t.version),
		}})
	}
	for rest(f.ctx, pace()) {
		ctx, cancel := context.WithTimeout(f.ctx, wideTimeout)
		responses := streamReports(ctx, f.target(f.rng), request)
		cancel()
		for _, response := range responses {
			f.position = max(f.position, response.GetPosition())
			for _, answer := range response.GetAnswers() {
				saved = append(saved, answer.GetVerdict() == quarryv1.Verdict_VERDICT_SAVED)
			}
			return saved
		}
	}
	return nil
}

func fieldKeyRange(from, to int) *quarryv1.KeyRange {
	return &quarryv1.KeyRange{Start: fieldKey(from), End: fieldKey(to)}
}

// judge must follow the end of the readers.
func (f *fieldClients) judge() {
	record, seen := fieldRecord{f.steps, f.sightings.all()}, map[string]int{}
	record.check().report(f.t)
	for _, s := range record.sightings {
		seen[s.kind]++
	}
	f.t.Logf("the field: %d steps; seen: %v", len(f.steps), seen)
	assert.GreaterOrEqual(f.t, len(f.steps), 12, "too few steps in the field")
	for _, kind := range []string{fieldByKey, fieldByID, fieldSize, fieldWatch, fieldRoutes} {
		assert.GreaterOrEqual(f.t, seen[kind], 5, "too few of %q", kind)
	}
}
