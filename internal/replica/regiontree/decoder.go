package regiontree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
)

// Source is where a snapshot is read from.
type Source interface {
	io.Reader
	io.ByteReader
}

// regionNumbers is how many a region has between its version and its peers.
const regionNumbers = 8

// decoder reads a snapshot's header, then its tombstones, runs and spans. It refuses whatever can
// be seen to be wrong without remembering the spans before the last.
type decoder struct {
	source Source
	// fields holds the span being read, and decoded a region's numbers and then its peers.
	fields  fields
	decoded [regionNumbers + resetShape/2]uint64

	// The header.
	rules                      Rules
	cycle                      bool
	began                      int64
	older, recent, runs, spans uint64
	trusted, beforeCycle, ripe uint64
	debt                       uint64
	lingering                  loads
	accounts                   map[uint64]account
	refunds                    refunds
	skipped, claims, refused   ledger
	resets                     resetDates
	amnesties                  []amnesty
	revoked                    revocations

	// lastID is where the last run read ends.
	lastID uint64

	// key, peers and roles are those of the last span read, and total is the weight of all so far.
	key   []byte
	peers []uint64
	roles region.Roles
	total keytree.Weight
}

func newDecoder(source Source) *decoder {
	return &decoder{source: source, accounts: map[uint64]account{}, fields: fields{data: make([]byte, maxSpanBytes)}}
}

func (d *decoder) numbers(targets ...*uint64) (err error) {
	for _, target := range targets {
		if *target, err = binary.ReadUvarint(d.source); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) header() error {
	var format, cycle, began uint64
	if err := d.numbers(&format); err != nil {
		return err
	}
	if format < uint64(Rules1) || format > uint64(NewestRules) {
		return fmt.Errorf("it has format %d, and this version of Quarry reads formats %d to %d", format, Rules1, NewestRules)
	}
	if err := d.numbers(&cycle, &began, &d.older, &d.recent, &d.spans); err != nil {
		return err
	}
	if d.spans == 0 || d.spans >= math.MaxUint32 {
		return fmt.Errorf("it claims %d spans", d.spans)
	}
	d.rules, d.cycle, d.began = Rules(format), cycle != 0, int64(began)
	if d.rules == Rules1 {
		return nil
	}
	var stores uint64
	err := d.numbers(&d.runs, &d.trusted, &d.beforeCycle, &d.ripe, &d.debt, &stores)
	for ; stores > 0 && err == nil; stores-- {
		var store uint64
		var lingering load
		err = d.numbers(&store, &lingering.bytes, &lingering.keys)
		d.lingering.add(store, lingering)
	}
	if err == nil && d.rules >= Rules4 {
		err = d.numbers(&stores)
	}
	for ; stores > 0 && err == nil; stores-- {
		var store, added, millis uint64
		err = d.numbers(&store, &added, &millis)
		d.accounts[store] = account{bytes: added, millis: int64(millis)}
	}
	for _, l := range [...]*ledger{&d.refunds.accounts, &d.refunds.holdings, &d.skipped, &d.claims} {
		if err == nil && d.rules >= Rules5 {
			err = l.readFrom(d)
		}
	}
	if err != nil || d.rules < Rules7 {
		return err
	}
	if err := d.resets.readFrom(d); err != nil {
		return err
	}
	var amnesties uint64
	for err = d.numbers(&amnesties); amnesties > 0 && err == nil; amnesties-- {
		err = d.amnesty()
	}
	if err == nil {
		err = d.revoked.readFrom(d)
	}
	if err != nil {
		return err
	}
	return d.refused.readFrom(d)
}

func (d *decoder) amnesty() error {
	var covered, start, end uint64
	if err := d.numbers(&covered, &start, &end); err != nil {
		return err
	}
	if covered > d.recent || max(start, end) > region.MaxKeyBytes {
		return fmt.Errorf("a reset claims %d tombstones, and keys of %d and %d bytes", covered, start, end)
	}
	keys := make([]byte, start+end)
	d.amnesties = append(d.amnesties, amnesty{region.Range{Start: keys[:start], End: keys[start:]}, place(covered)})
	_, err := io.ReadFull(d.source, keys)
	return err
}

func (d *decoder) tombstone() (gone tombstone, err error) {
	var partial uint64
	err = d.numbers(&gone.id, &gone.version)
	if err == nil && d.rules >= Rules2 {
		err = d.numbers(&partial)
	}
	gone.partial = partial != 0
	return gone, err
}

func (d *decoder) run() (r run, err error) {
	if err := d.numbers(&r.first, &r.last, &r.version); err != nil {
		return r, err
	}
	r.first += d.lastID * bit(d.rules >= Rules3)
	r.last += r.first
	if r.first <= d.lastID || r.last < r.first {
		return r, fmt.Errorf("the run of IDs from %d is out of order", r.first)
	}
	d.lastID = r.last
	return r, nil
}

// loadedSpan reads the span in d.fields into an empty record, all but its key, peers and roles. A gap's holder is still an ID.
func (d *decoder) loadedSpan(r *record) error {
	number := d.total.Regions + d.total.Gaps
	if err := d.startKey(number == 0); err != nil {
		return fmt.Errorf("span %d: %w", number, err)
	}
	return d.loadedState(r)
}

// loadedState is loadedSpan once the key has been read.
func (d *decoder) loadedState(r *record) error {
	err := d.state(r)
	if err == nil && (d.fields.broken || d.fields.at < len(d.fields.data)) {
		err = errors.New("its fields do not match its length")
	}
	if err != nil {
		return fmt.Errorf("span %d: %w", d.total.Regions+d.total.Gaps, err)
	}
	r.addTo(&d.total)
	return nil
}

// loadFields reads those of the next span that is not a repeat of the last.
func (d *decoder) loadFields() error {
	for f := &d.fields; ; {
		length, err := binary.ReadUvarint(d.source)
		if err != nil {
			return err
		}
		if length > maxSpanBytes {
			return fmt.Errorf("it claims %d bytes", length)
		}
		f.data, f.at, f.broken = f.data[:length], 0, false
		if _, err := io.ReadFull(d.source, f.data); err != nil {
			return err
		}
		if len(d.key) == 0 || f.number() != uint64(len(d.key)) || f.number() != 0 {
			f.at = 0
			return nil
		}
	}
}

func (d *decoder) startKey(first bool) error {
	f := &d.fields
	shared, length := f.number(), f.number()
	if shared > uint64(len(d.key)) || length > uint64(len(f.data)-f.at) || shared+length > region.MaxKeyBytes {
		return errors.New("its key has an impossible length")
	}
	remainder := f.data[f.at:][:length]
	if first && length > 0 || !first && bytes.Compare(remainder, d.key[shared:]) <= 0 {
		return errors.New("its key is out of order")
	}
	d.key = append(d.key[:shared], remainder...)
	f.at += len(remainder)
	return nil
}

func (d *decoder) state(r *record) error {
	f := &d.fields
	shape := f.number()
	cycle, count, reset := shape&1 != 0, shape%resetShape/2, shape&resetShape != 0
	r.heard, r.version, d.peers = heardAt(0, cycle), f.number(), d.peers[:0]
	d.roles.Learners, d.roles.Lagging = d.roles.Learners[:0], d.roles.Lagging[:0]
	if count == 0 {
		if d.rules >= Rules5 {
			r.counter = f.number()
		}
		r.heard.markReset(reset)
		return nil
	}
	n := &d.decoded
	f.numbers(n[:regionNumbers+count])
	r.id, r.confVer, r.term, r.counter, r.bytes, r.keys, d.peers = n[0], n[1], n[2], n[3], n[4], n[5], n[regionNumbers:][:count]
	heard, leader := n[6], n[7]
	r.heard, r.leader = heardAt(d.began+(int64(heard>>1)^-int64(heard&1)), cycle), uint8(leader)
	r.heard.markReset(reset)
	r.heard.markUnmeasured(shape&unmeasuredShape != 0)
	switch {
	case r.id == 0 || count > region.MaxPeers || leader >= count:
		return fmt.Errorf("region %d is led by peer %d of %d", r.id, leader, count)
	case r.bytes > math.MaxUint64-d.total.Bytes || r.keys > math.MaxUint64-d.total.Keys:
		return errOverflow
	}
	for i, peer := range d.peers {
		if slices.Contains(d.peers[:i], peer) {
			return fmt.Errorf("region %d has store %d twice", r.id, peer)
		}
	}
	if shape&rolesShape == 0 {
		return nil
	}
	for _, list := range [...]*[]uint64{&d.roles.Learners, &d.roles.Lagging} {
		for range min(f.number(), region.MaxPeers) {
			*list = append(*list, f.number())
		}
	}
	return d.roles.Validate(d.peers[leader], d.peers)
}
