package state

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// A snapshot is the cluster version and the tables as one byte string, then the map. The tables are
// five numbers, then counted lists of stores, feed servers and subscriptions as protobuf messages.
// From version 2 on, sections follow: each is a number and a byte string.

// sections holds, by number, whatever else the tables keep. save is called between two entries and
// must be quick. load is called after the lists have been read.
var sections = map[uint64]struct {
	since Version
	save  func(t *tables) []byte
	load  func(t *tables, d *wire.Decoder)
}{
	1:  {Version2, saveCounters, loadCounters},
	30: {Version2, saveFeeds, loadFeeds},
	31: {Version2, saveSessions, loadSessions},
	32: {Version2, saveShards, loadShards},
	40: {Version4, saveOwners, loadOwners},
	41: {Version4, saveStatuses, loadStatuses},
	42: {Version4, saveOrders, loadOrders},
	50: {Version4, saveMissingServers, loadMissingServers},
	60: {Version5, saveRanks, loadRanks},
	61: {Version5, saveAhead, loadAhead},
	65: {Version5, saveRoll, loadRoll},
	66: {Version5, saveTools, loadTools},
	67: {Version5, saveTookOrders, loadTookOrders},
	68: {Version5, saveDisplaced, loadDisplaced},
	69: {Version5, saveRoomTaken, loadRoomTaken},
	74: {Version5, saveEdited, loadEdited},
	75: {Version5, savePastWrites, loadPastWrites},
	81: {Version5, saveAncestors, loadAncestors},
}

// longSections are sections that can be too long to encode between two entries. capture is called there, and what it
// returns while the snapshot is written.
var longSections = map[uint64]struct {
	since   Version
	capture func(t *tables) func() []byte
	load    func(t *tables, d *wire.Decoder)
}{
	80: {Version5, captureReportedIDs, loadReportedIDs},
}

// Snapshot is the state at one log position, which can be written while applying goes on.
type Snapshot struct {
	version       Version
	sections      []byte
	longSections  map[uint64]func() []byte
	numbers       []uint64
	stores        []heardStore
	servers       []*quarryv1.FeedServer
	subscriptions []*quarryv1.Subscription
	regions       *regionmap.Snapshot
}

// Snapshot captures the state. Only one may be open at a time, and it must be closed.
func (m *Machine) Snapshot() *Snapshot {
	s := &Snapshot{
		version:       m.version,
		longSections:  map[uint64]func() []byte{},
		numbers:       []uint64{m.lastID, uint64(m.lastTimestamp), uint64(m.feeds.retention), uint64(m.feeds.window), uint64(m.feeds.swept)},
		stores:        make([]heardStore, len(m.stores.sorted)),
		servers:       slices.Collect(maps.Values(m.feeds.servers)),
		subscriptions: m.feeds.subscriptions.Values(),
		regions:       m.Map.Snapshot(),
	}
	for i, store := range m.stores.sorted {
		s.stores[i] = store.current()
	}
	for _, number := range slices.Sorted(maps.Keys(sections)) {
		if m.version >= sections[number].since {
			s.sections = wire.AppendBytes(wire.AppendUints(s.sections, number), sections[number].save(&m.tables))
		}
	}
	for number, section := range longSections {
		if m.version >= section.since {
			s.longSections[number] = section.capture(&m.tables)
		}
	}
	return s
}

// WriteTo writes the snapshot. The caller adds a checksum.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	stores := make([]*quarryv1.Store, len(s.stores))
	for i := range stores {
		stores[i] = s.stores[i].describe()
	}
	body, err := appendRecords(wire.AppendUints(nil, s.numbers...), stores)
	if err == nil {
		body, err = appendRecords(body, byAddress(s.servers))
	}
	if err == nil {
		body, err = appendRecords(body, s.subscriptions)
	}
	if err != nil {
		return 0, err
	}
	body = append(body, s.sections...)
	for _, number := range slices.Sorted(maps.Keys(s.longSections)) {
		body = wire.AppendBytes(wire.AppendUints(body, number), s.longSections[number]())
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

func appendRecords[T proto.Message](buf []byte, records []T) ([]byte, error) {
	buf = wire.AppendUints(buf, uint64(len(records)))
	for _, record := range records {
		encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
		if err != nil {
			return nil, err
		}
		buf = wire.AppendBytes(buf, encoded)
	}
	return buf, nil
}

// Restore replaces the whole state with a snapshot that was taken at position.
func (m *Machine) Restore(position uint64, r *bufio.Reader) error {
	restored, err := readTables(r)
	if err != nil {
		return fmt.Errorf("reading the snapshot: %w", err)
	}
	// The tables go first, because a watch takes the map's position as the tables' too.
	m.mu.Lock()
	m.tables = restored
	m.mu.Unlock()
	m.publishedVersion.Store(uint32(restored.version))
	return m.Map.Restore(position, r)
}

func readTables(r *bufio.Reader) (tables, error) {
	t := newTables()
	format, err := r.ReadByte()
	if err != nil {
		return t, err
	}
	t.version = Version(format)
	if err := t.version.check(); err != nil {
		return t, err
	}
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return t, err
	}
	body, err := io.ReadAll(io.LimitReader(r, int64(min(length, math.MaxInt64))))
	if err != nil {
		return t, err
	}
	d := wire.Decode(body)
	t.lastID, t.lastTimestamp = d.Uint(), region.Timestamp(d.Uint())
	t.feeds.retention, t.feeds.window, t.feeds.swept = region.Timestamp(d.Uint()), int64(d.Uint()), int64(d.Uint())
	readRecords(&d, t.stores.put)
	readRecords(&d, func(s *quarryv1.FeedServer) { t.feeds.servers[s.GetAddress()] = s })
	readRecords(&d, func(s *quarryv1.Subscription) { t.feeds.subscriptions.Set(s.GetName(), s) })
	for d.More() && d.Err() == nil {
		number, content := d.Uint(), wire.Decode(d.Bytes())
		if section, known := sections[number]; known {
			section.load(&t, &content)
		} else if section, known := longSections[number]; known {
			section.load(&t, &content)
		} else {
			return t, fmt.Errorf("it has a section %d, which this version of Quarry does not know", number)
		}
		if err := content.Err(); err != nil {
			return t, err
		}
	}
	return t, d.Err()
}

func readRecords[T any, Pointer message[T]](d *wire.Decoder, keep func(Pointer)) {
	readEach(d, func() {
		record := Pointer(new(T))
		if proto.Unmarshal(d.Bytes(), record) != nil {
			d.Fail()
		}
		keep(record)
	})
}
