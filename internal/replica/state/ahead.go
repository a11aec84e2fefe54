package state

import (
	"bytes"
	"slices"
	"sync"
)

const (
	// aheadBytes is the shortest entry that takes longer to read than another goroutine does to start.
	aheadBytes = 4 << 10
	// maxExpected is how many entries are remembered. Any beyond that are read when they are applied.
	maxExpected = 4096
	// aheadEntries is how many of a backlog are read ahead. With only one, applying would often wait for it, and wake on a core with cold caches.
	aheadEntries = 6
	// earlyEntries is how many may be read before they are committed, and earlyBytes the longest of those.
	earlyEntries, earlyBytes = 24, 256 << 10
)

// lookahead reads entries on other goroutines, while they are being committed or earlier ones are applied. That changes no outcome.
type lookahead struct {
	mu sync.Mutex
	// last is the highest position that has been taken up.
	last     uint64
	expected []expectedEntry
	// begun is in order of position, and comes before expected.
	begun, spare []*aheadReader
}

type expectedEntry struct {
	position uint64
	entry    []byte
}

// aheadReader has, once finish returns, an entry as it reads after one of version.
type aheadReader struct {
	expectedEntry
	version Version
	// finish does the reading itself if no goroutine has started on it.
	finish func() error
	prepared
}

// Appended says that an entry has entered the log, where it may yet be replaced. Any goroutine may call it.
func (m *Machine) Appended(position uint64, entry []byte) {
	a := &m.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	behindBacklog := len(a.expected) > 0 || position > a.last+earlyEntries
	if position <= a.last || behindBacklog || len(a.begun) >= earlyEntries || len(entry) > earlyBytes {
		return
	}
	if a.last = position; len(entry) >= aheadBytes {
		m.beginReading(expectedEntry{position, entry}, m.Version())
	}
}

// Expect says that a committed entry is waiting to be applied. Any goroutine may call it, in order of position.
func (m *Machine) Expect(position uint64, entry []byte) {
	a := &m.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if position > a.last && len(entry) >= aheadBytes && len(a.expected) < maxExpected {
		a.expected = append(a.expected, expectedEntry{position, entry})
	}
	a.last = max(a.last, position)
}

// beginReading needs the lookahead's lock.
func (m *Machine) beginReading(next expectedEntry, inForce Version) {
	a := &m.ahead
	if len(a.spare) == 0 {
		a.spare = append(a.spare, new(aheadReader))
	}
	r := a.spare[len(a.spare)-1]
	a.begun, a.spare = append(a.begun, r), a.spare[:len(a.spare)-1]
	finish := sync.OnceValue(func() error { return r.prepare(inForce, next.entry, m.Map) })
	r.expectedEntry, r.version, r.finish = next, inForce, finish
	go func() { _ = finish() }() // Whoever uses it gets the error.
}

// read prepares the entry at position, unless that has been done, and starts on the next.
func (m *Machine) read(position uint64, entry []byte) (err error) {
	a, found := &m.ahead, false
	for r := a.takeUpTo(position); r != nil; r = a.takeUpTo(position) {
		if failure := r.finish(); r.position == position && r.version == m.version && bytes.Equal(r.entry, entry) {
			m.prepared, r.prepared, err, found = r.prepared, m.prepared, failure, true
		}
		a.giveBack(r)
	}
	if !found {
		err = m.prepare(m.version, entry, m.Map)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.expected) > 0 && len(a.begun) < aheadEntries {
		if a.expected[0].position > position {
			m.beginReading(a.expected[0], m.entryVersion)
		}
		a.expected[0], a.expected = expectedEntry{}, a.expected[1:]
	}
	return err
}

// takeUpTo takes the first reader, unless its entry comes after position.
func (a *lookahead) takeUpTo(position uint64) (first *aheadReader) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.begun) > 0 && a.begun[0].position <= position {
		first = a.begun[0]
		a.begun = slices.Delete(a.begun, 0, 1)
	}
	return first
}

func (a *lookahead) giveBack(r *aheadReader) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r.entry, r.finish, a.spare = nil, nil, append(a.spare, r)
}
