package wire

import (
	"encoding/binary"
	"slices"
)

// Place is where a report lies in a batch, which can thus be cut without being decoded.
type Place struct {
	// leader and seen are the report's, which it may have from one before it.
	leader, seen         uint64
	start, end, keyBytes int32
	flags                uint8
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
	buf = slices.Grow(buf, int(end-first.start)+2*binary.MaxVarintLen64)
	buf = append(append(buf, flags), d.buf[numbers:d.at]...)
	if flags&^first.flags&flagNewLeader != 0 {
		buf = binary.AppendUvarint(buf, first.leader)
	}
	buf = append(buf, d.buf[d.at:]...)
	if flags&^first.flags&flagNewSeen != 0 {
		buf = binary.AppendUvarint(buf, first.seen)
	}
	return append(buf, body[first.end:end]...)
}
