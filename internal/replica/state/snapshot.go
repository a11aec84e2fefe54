package state

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A snapshot is the cluster version and the tables as one byte string, then the map. The tables are
// five numbers, then counted lists of stores, feed servers and subscriptions as protobuf messages.
// From version 2 on, sections follow: each is a number and a byte string.

// Snapshot is the state at one log position, which can be written while applying goes on.
type Snapshot struct {
	version   Version
	numbers   []uint64
	stores    func() []*quarryv1.Store
	feedLists func(buf []byte) ([]byte, error)
	// sections are encoded already, and captured are not.
	sections []byte
	captured map[uint64]func() []byte
	regions  *regionmap.Snapshot
}

// Snapshot captures the state. Only one may be open at a time, and it must be closed.
func (m *Machine) Snapshot() *Snapshot {
	s := &Snapshot{
		version:   m.version,
		numbers:   []uint64{m.counters.LastID, uint64(m.counters.LastTimestamp), uint64(m.feeds.Retention), uint64(m.feeds.Window), uint64(m.feeds.Swept)},
		stores:    m.stores.CaptureRecords(),
		feedLists: m.feeds.CaptureLists(),
		captured:  map[uint64]func() []byte{},
		regions:   m.Map.Snapshot(),
	}
	sections := m.sections()
	slices.SortFunc(sections, func(a, b rules.Section) int { return cmp.Compare(a.Number, b.Number) })
	for _, section := range sections {
		switch {
		case m.version < max(section.Since, legacySections[section.Number]):
		case section.Capture != nil:
			s.captured[section.Number] = section.Capture()
		default:
			s.sections = wire.AppendBytes(wire.AppendUints(s.sections, section.Number), section.Save())
		}
	}
	return s
}

// WriteTo writes the snapshot. The caller adds a checksum.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	body, err := rules.AppendRecords(wire.AppendUints(nil, s.numbers...), s.stores())
	if err == nil {
		body, err = s.feedLists(body)
	}
	if err != nil {
		return 0, err
	}
	body = append(body, s.sections...)
	for _, number := range slices.Sorted(maps.Keys(s.captured)) {
		body = wire.AppendBytes(wire.AppendUints(body, number), s.captured[number]())
	}
	head, err := w.Write(wire.AppendBytes([]byte{byte(s.version)}, body))
	if err != nil {
		return int64(head), err
	}
	rest, err := s.regions.WriteTo(w)
	return int64(head) + rest, err
}

// Close releases the snapshot.
func (s *Snapshot) Close() { s.regions.Close() }

// Restore replaces the whole state with a snapshot that was taken at position.
func (m *Machine) Restore(position uint64, r *bufio.Reader) error {
	restored, err := readTables(r, m.Map)
	if err != nil {
		return fmt.Errorf("reading the snapshot: %w", err)
	}
	// The tables go first, because a watch takes the map's position as the tables' too.
	m.mu.Lock()
	m.tables, m.window = *restored, window{}
	m.publishClosure()
	m.publishRevocations()
	m.mu.Unlock()
	m.publishedVersion.Store(uint32(restored.version))
	return m.Map.Restore(position, r)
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
	body, err := io.ReadAll(io.LimitReader(r, int64(min(length, math.MaxInt64))))
	if err != nil {
		return nil, err
	}
	t, d := new(newTables(Version(format), regions)), wire.Decode(body)
	t.counters.LastID, t.counters.LastTimestamp = d.Uint(), region.Timestamp(d.Uint())
	t.feeds.Retention, t.feeds.Window, t.feeds.Swept = region.Timestamp(d.Uint()), int64(d.Uint()), int64(d.Uint())
	rules.ReadRecords(&d, t.stores.LoadRecord)
	t.feeds.LoadLists(&d)
	for sections := t.sections(); d.More() && d.Err() == nil; {
		number, content := d.Uint(), wire.Decode(d.Bytes())
		at := slices.IndexFunc(sections, func(s rules.Section) bool { return s.Number == number })
		if at < 0 {
			return nil, fmt.Errorf("it has a section %d, which this version of Quarry does not know", number)
		}
		if sections[at].Load(&content); content.Err() != nil {
			return nil, content.Err()
		}
	}
	return t, d.Err()
}
