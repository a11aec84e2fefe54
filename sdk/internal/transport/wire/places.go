package wire

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Place is where a report lies in a batch, which can thus be cut without being decoded.
type Place struct {
	// leader and seen are the report's, which it may have from one before it.
	leader, seen                 uint64
	start, end, keysAt, keyBytes int32
	flags                        uint8
}

// AppendPlaces appends that of each report in a batch that Skim accepts.
func AppendPlaces(places []Place, body []byte) []Place {
	_, _ = skim(body, func(uint64) {}, &places)
	return places
}

// Bytes returns the report's length.
func (p *Place) Bytes() int { return int(p.end - p.start) }

// KeyBytes returns the length of its two keys.
func (p *Place) KeyBytes() int { return int(p.keyBytes) }

// Short is as in a region.Report.
func (p *Place) Short() bool { return p.flags&flagShort != 0 }

// Unmeasured is as in a region.Report.
func (p *Place) Unmeasured() bool { return p.flags&flagUnmeasured != 0 }

// Joined is as in a ReportBatch.
func (p *Place) Joined() bool { return p.flags&flagJoined != 0 }

// Numbers reads the report's ID and counter out of its batch.
func (p *Place) Numbers(body []byte) (id, counter uint64) {
	d := Decode(body[p.start:])
	d.Uint()
	id = d.Uint()
	d.skipUints(numbersBeforeLeader - 2)
	return id, d.Uint()
}

// AppendStretch appends a batch of some reports of body that follow one another, and of which there is at least one. They keep their
// bytes, but for the first, which is given what it had from those before it.
func AppendStretch(buf, body []byte, places []Place) []byte {
	first, end := &places[0], places[len(places)-1].end
	buf = slices.Grow(buf, int(end-first.start)+mostAdded)
	return append(appendFirst(buf, body, first), body[first.end:end]...)
}

// AppendChain is AppendStretch that leaves out each start key which is the end before it: two fifths of a split. Only a
// batch that is Chained can read that.
func AppendChain(buf, body []byte, places []Place) []byte {
	length := mostAdded + places[0].KeyBytes()
	for i := range places {
		length += places[i].Bytes() - places[i].KeyBytes()/2
	}
	buf = appendFirst(slices.Grow(buf, length), body, &places[0])
	var end []byte
	for i := range places {
		p := &places[i]
		d, before := Decode(body[p.keysAt:p.end]), end
		start, endAt := []byte(nil), 0
		if end = nil; !p.Short() {
			start = d.Bytes()
			endAt = d.at
			end = d.Bytes()
		}
		switch {
		case i == 0:
		case len(start) > 0 && bytes.Equal(start, before) && body[p.start] == p.flags:
			buf = append(append(append(buf, p.flags|flagChained), body[p.start+1:p.keysAt]...), d.buf[endAt:]...)
		default:
			buf = append(buf, body[p.start:p.end]...)
		}
	}
	return buf
}

// mostAdded is how much longer appendFirst can make a report.
const mostAdded = 2 * binary.MaxVarintLen64

func appendFirst(buf, body []byte, first *Place) []byte {
	d := Decode(body[first.start:first.end])
	d.Uint()
	numbers := d.at
	d.skipUints(numbersBeforeLeader)
	flags := first.flags &^ flagJoined
	if first.leader != 0 {
		flags |= flagNewLeader
	}
	if first.seen != 0 {
		flags |= flagNewSeen
	}
	buf = append(append(buf, flags), d.buf[numbers:d.at]...)
	if flags&^first.flags&flagNewLeader != 0 {
		buf = binary.AppendUvarint(buf, first.leader)
	}
	buf = append(buf, d.buf[d.at:]...)
	if flags&^first.flags&flagNewSeen != 0 {
		buf = binary.AppendUvarint(buf, first.seen)
	}
	return buf
}
