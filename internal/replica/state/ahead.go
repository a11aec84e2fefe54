package state

import "sync"

const (
	// aheadBytes is the shortest entry that takes longer to read than another goroutine does to start.
	aheadBytes = 4 << 10
	// maxExpected is how many entries are remembered. Any beyond that are read when they are applied.
	maxExpected = 4096
	// aheadEntries is how many are read ahead. With only one, applying would often wait for it, and wake on a core with cold caches.
	aheadEntries = 6
)

// lookahead reads the next entries on other goroutines, while this one is applied. That changes no outcome.
type lookahead struct {
	mu       sync.Mutex
	expected []expectedEntry
	readers  [aheadEntries]aheadReader
}

// aheadReader has, once it is done, the entry at position as it reads after one of version.
type aheadReader struct {
	done     sync.WaitGroup
	position uint64
	version  Version
	prepared
	err error
}

type expectedEntry struct {
	position uint64
	entry    []byte
}

// Expect says that a committed entry is waiting to be applied. Any goroutine may call it, in order of position.
func (m *Machine) Expect(position uint64, entry []byte) {
	a := &m.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(entry) >= aheadBytes && len(a.expected) < maxExpected {
		a.expected = append(a.expected, expectedEntry{position, entry})
	}
}

// read prepares the entry at position, unless that has been done, and starts on the next.
func (m *Machine) read(position uint64, entry []byte) (err error) {
	found := false
	for i := range m.ahead.readers {
		if r := &m.ahead.readers[i]; r.position == position && r.version == m.version {
			r.done.Wait()
			m.prepared, r.prepared, r.position, err, found = r.prepared, m.prepared, 0, r.err, true
		}
	}
	if !found {
		err = m.prepare(m.version, entry, m.Map)
	}
	for i := range m.ahead.readers {
		r := &m.ahead.readers[i]
		if r.position > position {
			continue
		}
		next, found := m.ahead.after(position)
		if !found {
			break
		}
		r.done.Wait()
		r.position, r.version = next.position, m.entryVersion
		r.done.Go(func() { r.err = r.prepare(r.version, next.entry, m.Map) })
	}
	return err
}

// after takes the first expected entry after position.
func (a *lookahead) after(position uint64) (next expectedEntry, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.expected) > 0 && !found {
		next, a.expected[0], a.expected = a.expected[0], expectedEntry{}, a.expected[1:]
		found = next.position > position
	}
	return next, found
}
