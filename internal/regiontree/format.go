package regiontree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"quarry.example/quarry/internal/keytree"
	"quarry.example/quarry/internal/slab"
	"quarry.example/quarry/region"
)

// A snapshot is unsigned varints and key bytes. Whoever stores it adds the checksum.
//
//	header     format, round, round's start, departures of the last round and of this one, spans
//	departure  ID, version
//	span       length of the rest, bytes shared with the last start key, length of the key's
//	           remainder, the remainder, state
//	state      round + 2×peers (a gap has none), version, and for a region: ID, conf_ver, term,
//	           counter, bytes, keys, when it was heard (zigzag, from the round's start), the
//	           leader's place, each peer
//
// A span may be repeated at once. The repeat is passed over, and the header does not count it.
const (
	snapshotFormat = 1
	maxSpanBytes   = region.MaxKeyBytes + (12+region.MaxPeers)*binary.MaxVarintLen64
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendSnapshotHeader(dst []byte, m *memory, spans uint64) []byte {
	return appendNumbers(dst, snapshotFormat, bit(m.round), uint64(m.began), uint64(m.previous.count), uint64(m.current.count), spans)
}

func appendDeparture(dst []byte, d *departure) []byte { return appendNumbers(dst, d.id, d.version) }

func appendState(dst []byte, r *record, lists *slab.Arena, began int64) []byte {
	peers := r.peers.Len()
	dst = appendNumbers(dst, bit(r.heard.round())+2*uint64(peers), r.version)
	if r.kind() == Gap {
		return dst
	}
	dst = appendNumbers(dst, r.id, r.confVer, r.term, r.counter, r.bytes, r.keys)
	dst = append(binary.AppendVarint(dst, r.heard.millis()-began), r.leader)
	for i := range peers {
		dst = binary.AppendUvarint(dst, lists.Item(r.peers, i))
	}
	return dst
}

// Source is where a snapshot is read from.
type Source interface {
	io.Reader
	io.ByteReader
}

// Restore builds the tree that a Capture encoded at position. It reads nothing past the
// snapshot's end.
func Restore(position uint64, source Source) (*Tree, error) {
	t := newEmpty()
	t.position = position
	d := decoder{tree: t, source: source, order: keytree.NewBuilder(t.order), buffer: make([]byte, maxSpanBytes)}
	if err := d.decode(); err != nil {
		t.Free()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, fmt.Errorf("reading the region map's snapshot: %w", err)
	}
	return t, nil
}

type decoder struct {
	tree   *Tree
	source Source
	order  *keytree.Builder
	buffer []byte
	key    []byte
	// filed is the last slot whose ID is in the table.
	filed uint32
}

func (d *decoder) numbers(targets ...*uint64) (err error) {
	for _, target := range targets {
		if *target, err = binary.ReadUvarint(d.source); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decode() error {
	var format, round, began, previous, current, spans uint64
	if err := d.numbers(&format); err != nil {
		return err
	}
	if format != snapshotFormat {
		return fmt.Errorf("it has format %d, and this version of Quarry reads only format %d", format, snapshotFormat)
	}
	if err := d.numbers(&round, &began, &previous, &current, &spans); err != nil {
		return err
	}
	if spans == 0 || spans >= math.MaxUint32 {
		return fmt.Errorf("it claims %d spans", spans)
	}
	m := &d.tree.memory
	m.round, m.began = round != 0, int64(began)
	if err := d.departures(&m.previous, previous); err != nil {
		return err
	}
	if err := d.departures(&m.current, current); err != nil {
		return err
	}
	for i := range spans {
		err := d.span()
		if err == nil && (i%warmGroup == warmGroup-1 || i == spans-1) {
			err = d.fileIDs()
		}
		if err != nil {
			return fmt.Errorf("span %d: %w", i, err)
		}
	}
	d.order.Flush()
	return nil
}

func (d *decoder) departures(into *departures, count uint64) error {
	for range count {
		var gone departure
		if err := d.numbers(&gone.id, &gone.version); err != nil {
			return err
		}
		into.add(gone)
	}
	return nil
}

// nextFields returns those of the next span that is not a repeat of the last.
func (d *decoder) nextFields() (fields, error) {
	for {
		length, err := binary.ReadUvarint(d.source)
		if err != nil {
			return fields{}, err
		}
		if length > maxSpanBytes {
			return fields{}, fmt.Errorf("it claims %d bytes", length)
		}
		if _, err := io.ReadFull(d.source, d.buffer[:length]); err != nil {
			return fields{}, err
		}
		f := fields{rest: d.buffer[:length]}
		if key := f; len(d.key) == 0 || key.number() != uint64(len(d.key)) || key.number() != 0 {
			return f, nil
		}
	}
}

func (d *decoder) span() error {
	f, err := d.nextFields()
	if err != nil {
		return err
	}
	slot, r := d.tree.records.Alloc()
	if err := d.startKey(&f, slot == 1); err != nil {
		return err
	}
	if err := d.state(&f, r); err != nil {
		return err
	}
	if f.broken || len(f.rest) > 0 {
		return errors.New("its fields do not match its length")
	}
	d.tree.count(r)
	d.order.Add(d.key, slot)
	return nil
}

func (d *decoder) startKey(f *fields, first bool) error {
	shared, length := f.number(), f.number()
	if shared > uint64(len(d.key)) || length > uint64(len(f.rest)) || shared+length > region.MaxKeyBytes {
		return errors.New("its key has an impossible length")
	}
	remainder := f.rest[:length]
	if first && length > 0 || !first && bytes.Compare(remainder, d.key[shared:]) <= 0 {
		return errors.New("its key is out of order")
	}
	d.key, f.rest = append(d.key[:shared], remainder...), f.rest[length:]
	return nil
}

func (d *decoder) state(f *fields, r *record) error {
	t, shape := d.tree, f.number()
	round := shape&1 != 0
	r.heard, r.version = heardAt(0, round), f.number()
	count := shape / 2
	if count == 0 {
		return nil
	}
	r.id, r.confVer, r.term, r.counter = f.number(), f.number(), f.number(), f.number()
	r.bytes, r.keys = f.number(), f.number()
	heard, leader := f.number(), f.number()
	r.heard, r.leader = heardAt(t.memory.began+(int64(heard>>1)^-int64(heard&1)), round), uint8(leader)
	switch {
	case r.id == 0 || count > region.MaxPeers || leader >= count:
		return fmt.Errorf("region %d is led by peer %d of %d", r.id, leader, count)
	case r.bytes > math.MaxUint64-t.total.Bytes || r.keys > math.MaxUint64-t.total.Keys:
		return errOverflow
	}
	var peers [region.MaxPeers]uint64
	for i := range count {
		if peers[i] = f.number(); slices.Contains(peers[:i], peers[i]) {
			return fmt.Errorf("region %d has store %d twice", r.id, peers[i])
		}
	}
	r.peers = t.peers.PutList(peers[:count])
	return nil
}

// fileIDs enters the latest regions in the ID table, together so that the cache misses overlap.
func (d *decoder) fileIDs() error {
	t := d.tree
	for slot := d.filed + 1; slot < t.records.Len(); slot++ {
		t.ids.warm(t.ids.hash(t.records.At(slot).id))
	}
	for d.filed+1 < t.records.Len() {
		d.filed++
		if r := t.records.At(d.filed); r.kind() == Region {
			if t.ids.find(r.id) != 0 {
				return fmt.Errorf("region %d appears twice", r.id)
			}
			t.ids.add(r.id, d.filed)
		}
	}
	return nil
}

// fields reads varints from one span, and remembers whether any was missing.
type fields struct {
	rest   []byte
	broken bool
}

func (f *fields) number() uint64 {
	n, size := binary.Uvarint(f.rest)
	if size <= 0 {
		f.broken = true
		return 0
	}
	f.rest = f.rest[size:]
	return n
}
