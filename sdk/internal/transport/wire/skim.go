package wire

import (
	"encoding/binary"
	"math/bits"

	"quarry.example/quarry/region"
)

// Outline is what a server needs to know of a batch of reports in order to pass it on.
type Outline struct {
	// Count is how many reports it holds, and Full how many of those have their keys.
	Count, Full int
	// LacksSeen says that some of them have no Seen.
	LacksSeen bool
}

// Skim outlines a batch without decoding it, and calls leader with each that it names. It accepts what ReportBatch.Decode does.
func Skim(body []byte, leader func(store uint64)) (Outline, error) { return skim(body, leader, nil) }

// skim also appends to places, unless that is nil.
func skim(body []byte, named func(store uint64), places *[]Place) (o Outline, err error) {
	d := Decode(body)
	var leader, seen uint64
	for ; d.More(); o.Count++ {
		if o.Count == region.MaxBatch {
			return o, errLongBatch
		}
		start, keyBytes := d.at, 0
		flags := d.Uint()
		if flags >= flagsEnd || flags&flagJoined != 0 && o.Count == 0 {
			d.Fail()
		}
		numbers := uint64(numbersBeforeLeader)
		if flags&flagNewLeader != 0 {
			d.skipUints(numbers)
			leader, numbers = d.Uint(), 0
			named(leader)
		}
		if flags&flagUnmeasured == 0 {
			numbers += 2
		}
		d.skipUints(numbers)
		keysAt := d.at
		if flags&flagShort == 0 {
			keys := d.Range()
			keyBytes = len(keys.Start) + len(keys.End)
			d.skipUints(d.Uint())
		}
		if flags&flagRoles != 0 {
			d.skipUints(d.Uint())
			d.skipUints(d.Uint())
		}
		if flags&flagNewSeen != 0 {
			seen = d.Uint()
		}
		o.Full, o.LacksSeen = o.Full+int(^flags&flagShort), o.LacksSeen || seen == 0
		if places != nil {
			*places = append(*places, Place{
				leader: leader, seen: seen, start: int32(start), end: int32(d.at), keysAt: int32(keysAt), keyBytes: int32(keyBytes), flags: uint8(flags),
			})
		}
	}
	return o, d.Err()
}

// skipUints passes over n varints, by the bytes that end them.
func (d *Decoder) skipUints(n uint64) {
	for n > 0 && !d.failed {
		var ends uint64
		if len(d.buf)-d.at >= 8 {
			ends = ^binary.LittleEndian.Uint64(d.buf[d.at:]) & 0x8080808080808080
		}
		switch found := uint64(bits.OnesCount64(ends)); {
		case found == 0:
			d.Uint()
			n--
		case found <= n:
			d.at, n = d.at+bits.Len64(ends)/8, n-found
		default:
			for ; n > 1; n-- {
				ends &= ends - 1
			}
			d.at += bits.TrailingZeros64(ends)/8 + 1
			return
		}
	}
}
