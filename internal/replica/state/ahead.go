package state

import "sync"

const (
	// aheadBytes is the shortest entry that takes longer to read than another goroutine does to start.
	aheadBytes = 4 << 10
	// maxExpected is how many entries are remembered. Any beyond that are read when they are applied.
	maxExpected = 4096
)

// lookahead reads the next entry on another goroutine, while this one is applied. That changes no outcome.
type lookahead struct {
	mu       sync.Mutex
	expected []expectedEntry

	// read has the entry at position, or 0, as it is under version, once reading is done.
	reading  sync.WaitGroup
	position uint64
	version  Version
	read     prepared
	err      error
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
	a := &m.ahead
	if a.reading.Wait(); a.position == position && a.version == m.version {
		m.prepared, a.read, err = a.read, m.prepared, a.err
	} else {
		err = m.prepare(m.version, entry, m.Map)
	}
	if a.position > position {
		return err
	}
	if next, found := a.after(position); found {
		a.position, a.version = next.position, m.entryVersion
		a.reading.Go(func() { a.err = a.read.prepare(a.version, next.entry, m.Map) })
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
