package server

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

const modelKeys = 4

// importModel drives a source by hand: the stores, its capture, and the servers that it imports from. Keys are one byte.
type importModel struct {
	Capture
	t      *testing.T
	rng    *rand.Rand
	source *source
	now    region.Timestamp
	// committed is each key's changes, and open the timestamp of its open write, or 0.
	committed [modelKeys][]region.Timestamp
	open      [modelKeys]region.Timestamp
	// captured is how far the capture has come with each key, or 0, and sent how far each import has.
	captured [modelKeys]region.Timestamp
	sent     map[*importer]*[modelKeys]region.Timestamp
	readers  []*modelReader
}

type modelReader struct {
	span   *span
	cursor *changelog.Cursor
	floor  region.Timestamp
	// taken is how far it has each key.
	taken [modelKeys]region.Timestamp
}

func keysIn(keys region.Range) (in []int) {
	for k := range modelKeys {
		if keys.Contains([]byte{byte(k)}) {
			in = append(in, k)
		}
	}
	return in
}

func everyKeyAt(ts region.Timestamp) [modelKeys]region.Timestamp {
	return [modelKeys]region.Timestamp{ts, ts, ts, ts}
}

func (m *importModel) someKeys() region.Range {
	first := m.rng.IntN(modelKeys)
	return region.Range{Start: []byte{byte(first)}, End: []byte{byte(first + 1 + m.rng.IntN(modelKeys-first))}}
}

// following returns a key's first change after a timestamp, or Never.
func (m *importModel) following(k int, after region.Timestamp) region.Timestamp {
	if i, _ := slices.BinarySearch(m.committed[k], after+1); i < len(m.committed[k]) {
		return m.committed[k][i]
	}
	return changelog.Never
}

// promise returns how far keys are resolved for one who has come so far with each.
func (m *importModel) promise(keys region.Range, come *[modelKeys]region.Timestamp) region.Timestamp {
	resolved := m.now
	for _, k := range keysIn(keys) {
		if resolved = min(resolved, m.following(k, come[k])-1); m.open[k] != 0 {
			resolved = min(resolved, m.open[k]-1)
		}
	}
	return resolved
}

// send returns the next change of some of the keys.
func (m *importModel) send(keys region.Range, come *[modelKeys]region.Timestamp) (encoded []byte) {
	for _, k := range keysIn(keys) {
		if next := m.following(k, come[k]); come[k] != 0 && next != changelog.Never && m.rng.IntN(4) > 0 {
			encoded, come[k] = feedwire.AppendChange(encoded, &region.Change{Key: []byte{byte(k)}, Timestamp: next}), next
		}
	}
	return encoded
}

func (m *importModel) Start(keys region.Range, after region.Timestamp) {
	for _, k := range keysIn(keys) {
		m.captured[k] = after
	}
}

func (m *importModel) Stop(keys region.Range) { m.Start(keys, 0) }

func (m *importModel) Follow(keys region.Range) Watch {
	var resolved region.Timestamp
	return Watch{Close: func() {}, Resolved: func() region.Timestamp {
		if !slices.ContainsFunc(keysIn(keys), func(k int) bool { return m.captured[k] == 0 }) {
			resolved = max(resolved, m.promise(keys, &m.captured))
		}
		return resolved
	}}
}

func (m *importModel) tick() {
	m.now = region.TimestampAt(m.now.Time().Add(100 * time.Millisecond))
	v := &view{now: m.now}
	v.cutoff = v.ago(laggingAfter)
	m.source.view.Store(v)
}

func (m *importModel) write(k int) {
	if m.tick(); m.open[k] == 0 {
		m.open[k] = m.now
	}
	// The last key's writes stay open for long.
	if k < modelKeys-1 || m.rng.IntN(12) == 0 {
		m.commit(k)
	}
}

func (m *importModel) commit(k int) {
	if m.open[k] != 0 {
		m.committed[k], m.open[k] = append(m.committed[k], m.open[k]), 0
	}
}

func (m *importModel) imports() []*importer {
	return slices.SortedFunc(maps.Values(m.source.imports), func(a, b *importer) int {
		return slices.Compare(slices.Concat(a.keys.Start, a.keys.End), slices.Concat(b.keys.Start, b.keys.End))
	})
}

func (m *importModel) feed(i *importer) {
	if m.sent[i] == nil {
		m.sent[i] = new(everyKeyAt(i.through()))
	}
	changes := m.send(i.keys, m.sent[i])
	(&importAttempt{importer: i}).Receive(changes, m.promise(i.keys, m.sent[i]), false)
}

func (m *importModel) subscribe() {
	s, keys := m.source, m.someKeys()
	after := s.view.Load().ago(time.Duration(m.rng.IntN(3)*m.rng.IntN(4)) * time.Second)
	sp := s.join(keys, after, len(s.having(keys, uncaptured)) == 0 && m.rng.IntN(2) == 0)
	m.readers = append(m.readers, &modelReader{span: sp, cursor: s.log.Open(keys, after), floor: after, taken: everyKeyAt(after)})
}

func (m *importModel) unsubscribe(i int) {
	r := m.readers[i]
	if r.cursor.Close(); r.span.users.Add(-1) == 0 {
		m.source.spans.Delete(r.span)
		r.span.plan.Load().close()
	}
	m.readers = slices.Delete(m.readers, i, i+1)
}

// read does what a session does, and checks each key's order and that the floor passes no change.
func (m *importModel) read(r *modelReader) {
	available := r.span.resolved()
	r.cursor.Require(r.span.gate(), r.floor)
	batch := changelog.Batch{Changes: make([]byte, 0, 32<<m.rng.IntN(6))}
	progress := r.cursor.Read(&batch, r.floor)
	if progress.Base != 0 {
		r.floor = max(r.floor, min(available, progress.Base))
		for k := range r.taken {
			r.taken[k] = max(r.taken[k], r.floor)
		}
		return
	}
	for change, rest := new(region.Change), batch.Changes; len(rest) > 0; {
		rest = rest[feedwire.ReadChange(rest, change):]
		if k := int(change.Key[0]); change.Timestamp > r.taken[k] {
			require.Equal(m.t, m.following(k, r.taken[k]), change.Timestamp, "a change has overtaken another")
			r.taken[k] = change.Timestamp
		}
	}
	if floor := r.cursor.Resolve(available, progress.Through, r.floor); floor > r.floor {
		require.LessOrEqual(m.t, floor, m.promise(r.span.keys, &r.taken), "a change is lost")
		r.floor = floor
	}
}

func (m *importModel) step() {
	s, imports := m.source, m.imports()
	switch n := m.rng.IntN(200); {
	case n < 40:
		m.write(m.rng.IntN(modelKeys))
	case n < 100 && len(imports) > 0:
		// Later ones are fed less often, and fall behind.
		m.feed(imports[m.rng.IntN(1+m.rng.IntN(len(imports)))])
	case n < 102 && len(imports) > 0:
		delete(m.sent, imports[m.rng.IntN(len(imports))]) // It connects again.
	case n < 103 && len(imports) > 0:
		i := imports[m.rng.IntN(len(imports))]
		i.resumeAfter(max(i.through()+1, s.view.Load().ago(time.Second)))
		delete(m.sent, i)
	case n < 115:
		s.append(m.send(region.Range{}, &m.captured))
	case n < 135:
		s.log.Seal()
	case n < 180 && len(m.readers) > 0:
		m.read(m.readers[m.rng.IntN(len(m.readers))])
	case n < 188 && len(m.readers) < 8:
		m.subscribe()
	case n < 192 && len(m.readers) > 0:
		m.unsubscribe(m.rng.IntN(len(m.readers)))
	case n < 194:
		s.noteImported(nil)
		s.attach(m.someKeys(), s.view.Load().ago(time.Duration(m.rng.IntN(8))*time.Second))
	case n < 196:
		s.serve(m.someKeys())
	case n < 199:
		s.detach(s.having(m.someKeys(), attaching+duty(m.rng.IntN(2))))
	default:
		s.noteImported(nil)
	}
}

// settle ends the trouble, after which every reader must catch up.
func (m *importModel) settle() {
	m.commit(modelKeys - 1)
	m.tick()
	for rounds := 0; slices.ContainsFunc(m.readers, func(r *modelReader) bool { return r.floor < m.now }); rounds++ {
		require.Less(m.t, rounds, 10_000, "a reader is stuck")
		for _, i := range m.imports() {
			m.feed(i)
		}
		m.source.append(m.send(region.Range{}, &m.captured))
		m.source.log.Seal()
		for _, r := range m.readers {
			m.read(r)
		}
	}
}

// Overlapping imports start, fall behind, reconnect and skip, while their keys are captured and let go.
func TestNoInterleavingOfImportsLosesOrReordersAChange(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		for seed := range uint64(300) {
			s := newSource(b.config, changelog.New("", changelog.Never, changelog.Limits{MemoryBytes: 1 << 20}), nil, nil)
			m := &importModel{t: t, rng: rand.New(rand.NewPCG(seed, 0)), source: s, now: region.TimestampAt(time.Now()), sent: map[*importer]*[modelKeys]region.Timestamp{}}
			func() {
				// With the lock held, no import connects or falls back.
				s.mu.Lock()
				defer s.mu.Unlock()
				defer func() {
					for len(m.readers) > 0 {
						m.unsubscribe(0)
					}
					if t.Failed() {
						t.Log("seed", seed)
					}
				}()
				s.capture = m
				m.tick()
				for range 1500 {
					m.step()
				}
				m.settle()
			}()
		}
	})
}
