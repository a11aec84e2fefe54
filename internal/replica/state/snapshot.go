package state

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A snapshot is the cluster version and the tables as one byte string, then the map. The tables are
// five numbers, then counted lists of stores, feed servers and subscriptions as protobuf messages.
// From version 2 on, sections follow: each is a number and a byte string.

// maxTablesBytes is far more than all tables at their limits take.
const maxTablesBytes = 16 << 30

// Snapshot is the state at one log position, which can be written while applying goes on.
type Snapshot struct {
	version   Version
	numbers   []uint64
	stores    func() []*quarryv1.Store
	feedLists func(buf []byte) ([]byte, error)
	// first and last are the sections, in the order in which they are written.
	first, last []section
	regions     *regionmap.Snapshot
}

type section struct {
	number  uint64
	content rules.Content
}

// Snapshot captures the state. Only one may be open at a time, and it must be closed.
func (m *Machine) Snapshot() *Snapshot {
	s := &Snapshot{
		version:   m.version,
		numbers:   []uint64{m.counters.LastID, uint64(m.counters.LastTimestamp), uint64(m.feeds.Retention), uint64(m.feeds.Window), uint64(m.feeds.Swept)},
		stores:    m.stores.CaptureRecords(),
		feedLists: m.feeds.CaptureLists(),
		regions:   m.Map.Snapshot(),
	}
	for _, of := range m.savedSections() {
		if taken := (section{of.Number, capture(of)}); of.Capture != nil || of.Last {
			s.last = append(s.last, taken)
		} else {
			s.first = append(s.first, taken)
		}
	}
	return s
}

// savedSections returns, by number, those that a snapshot of the version in force has.
func (t *tables) savedSections() []rules.Section {
	sections := slices.DeleteFunc(t.sections(), func(s rules.Section) bool { return t.version < max(s.Since, legacySections[s.Number]) })
	slices.SortFunc(sections, func(a, b rules.Section) int { return cmp.Compare(a.Number, b.Number) })
	return sections
}

func capture(s rules.Section) rules.Content {
	switch {
	case s.Stream != nil:
		return s.Stream()
	case s.Capture != nil:
		encode := sync.OnceValue(s.Capture())
		return func(e *rules.Encoder) { e.Raw(encode()) }
	default:
		saved := s.Save()
		return func(e *rules.Encoder) { e.Raw(saved) }
	}
}

// WriteTo writes the snapshot. The caller adds a checksum.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	stores := s.stores()
	feedLists, err := s.feedLists(nil)
	if err != nil {
		return 0, err
	}
	body := func(e *rules.Encoder) {
		e.Uints(s.numbers...)
		rules.WriteRecords(e, stores)
		e.Raw(feedLists)
		for _, section := range slices.Concat(s.first, s.last) {
			e.Uints(section.number)
			e.Nested(section.content)
		}
	}
	head, err := rules.Content(func(e *rules.Encoder) {
		e.Raw([]byte{byte(s.version)})
		e.Nested(body)
	}).WriteTo(w)
	if err != nil {
		return head, err
	}
	rest, err := s.regions.WriteTo(w)
	return head + rest, err
}

// Close releases the snapshot.
func (s *Snapshot) Close() { s.regions.Close() }

// Restore replaces the whole state with a snapshot that was taken at position. If it fails, it has replaced nothing.
func (m *Machine) Restore(position uint64, r *bufio.Reader) error {
	restored, err := readTables(r, m.Map)
	if err != nil {
		return fmt.Errorf("reading the snapshot: %w", err)
	}
	// The tables go first, because a watch takes the map's position as the tables' too.
	return m.Map.Restore(position, r, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.tables, m.window = *restored, window{}
		m.publishClosure()
		m.publishRevocations()
		m.publishedVersion.Store(uint32(restored.version))
	})
}

func readTables(r *bufio.Reader, regions *regionmap.Map) (*tables, error) {
	format, err := r.ReadByte()
	if err = cmp.Or(err, Version(format).Check()); err != nil {
		return nil, err
	}
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if length > maxTablesBytes {
		return nil, fmt.Errorf("its tables claim %d bytes", length)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	t, d := new(newTables(Version(format), regions)), wire.Decode(body)
	t.counters.LastID, t.counters.LastTimestamp = d.Uint(), region.Timestamp(d.Uint())
	t.feeds.Retention, t.feeds.Window, t.feeds.Swept = region.Timestamp(d.Uint()), int64(d.Uint()), int64(d.Uint())
	rules.ReadRecords(&d, t.stores.LoadRecord)
	t.feeds.LoadLists(&d)
	missing := t.savedSections()
	for sections := t.sections(); d.More() && d.Err() == nil; {
		number, content := d.Uint(), wire.Decode(d.Bytes())
		at := slices.IndexFunc(sections, func(s rules.Section) bool { return s.Number == number })
		if at < 0 {
			return nil, fmt.Errorf("it has a section %d, which this version of Quarry does not know", number)
		}
		if sections[at].Load(&content); content.Err() != nil {
			return nil, content.Err()
		}
		missing = slices.DeleteFunc(missing, func(s rules.Section) bool { return s.Number == number })
	}
	// Earlier versions have fewer sections than their tables would write today.
	if len(missing) > 0 && t.version >= Version6 && d.Err() == nil {
		return nil, fmt.Errorf("it lacks section %d, which every snapshot of format %d has", missing[0].Number, t.version)
	}
	return t, d.Err()
}
