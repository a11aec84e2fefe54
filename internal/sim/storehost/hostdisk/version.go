package hostdisk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"quarry.example/quarry/region"
)

// version is one change of a key as it is stored: its key's slot, its timestamp, the length of its key, that of
// its value with the marks, and then the key and the value.
type version []byte

const (
	timestampAt, keyLengthAt, valueLengthAt, headerBytes = 4, 12, 14, 18
	// A value that repeats its first wordBytes, as a workload's do, has repeatsMark and is stored as those.
	deletedMark, repeatsMark = 1 << 31, 1 << 30
	wordBytes                = 8
)

var order = binary.LittleEndian

func appendVersion(out []byte, change *region.Change, slot int) []byte {
	value, length := change.Value, uint32(len(change.Value))
	if change.Deleted {
		value, length = nil, deletedMark
	} else if len(value) > wordBytes && bytes.Equal(value[wordBytes:], value[:len(value)-wordBytes]) {
		value, length = value[:wordBytes], length|repeatsMark
	}
	out = order.AppendUint64(order.AppendUint32(out, uint32(slot)), uint64(change.Timestamp))
	out = order.AppendUint32(order.AppendUint16(out, uint16(len(change.Key))), length)
	return append(append(out, change.Key...), value...)
}

// firstVersion returns the version that data begins with.
func firstVersion(data []byte) version { return data[:firstLength(data)] }

func firstLength(data []byte) int {
	length := order.Uint32(data[valueLengthAt:]) &^ deletedMark
	if length&repeatsMark != 0 {
		length = wordBytes
	}
	return headerBytes + int(order.Uint16(data[keyLengthAt:])) + int(length)
}

func (v version) slot() uint32                { return order.Uint32(v) }
func (v version) timestamp() region.Timestamp { return region.Timestamp(order.Uint64(v[timestampAt:])) }
func (v version) key() []byte                 { return slices.Clip(v[headerBytes:][:order.Uint16(v[keyLengthAt:])]) }
func (v version) deleted() bool               { return order.Uint32(v[valueLengthAt:]) == deletedMark }

// compare orders versions by key, and then by time.
func (v version) compare(other version) int {
	if v.slot() != other.slot() {
		return cmp.Compare(v.slot(), other.slot())
	}
	return cmp.Or(bytes.Compare(v.key(), other.key()), cmp.Compare(v.timestamp(), other.timestamp()))
}

// change shares v's memory, and spells out a value that repeats in scratch.
func (v version) change(scratch *[]byte) region.Change {
	value := slices.Clip(v[headerBytes+len(v.key()):])
	if marked := order.Uint32(v[valueLengthAt:]); marked&repeatsMark != 0 {
		length := int(marked &^ repeatsMark)
		*scratch = slices.Grow((*scratch)[:0], length)[:length]
		for done := copy(*scratch, value); done < length; {
			done += copy((*scratch)[done:], (*scratch)[:done])
		}
		value = *scratch
	}
	return region.Change{Key: v.key(), Value: value, Deleted: v.deleted(), Timestamp: v.timestamp()}
}

// period is the first and the last timestamp of some versions.
type period struct{ oldest, newest region.Timestamp }

var noPeriod = period{oldest: Newest}

func (p *period) include(ts region.Timestamp) { *p = period{min(p.oldest, ts), max(p.newest, ts)} }

// selection is the versions of some keys that are later than after, up to upTo. The keys lie in the slots from first to last.
type selection struct {
	keys        region.Range
	first, last uint32
	after, upTo region.Timestamp
}

var everything = selection{last: ^uint32(0), upTo: Newest}

func (s *selection) meets(p period) bool { return p.newest > s.after && p.oldest <= s.upTo }

func (s *selection) hasTime(v version) bool { return s.meets(period{v.timestamp(), v.timestamp()}) }
