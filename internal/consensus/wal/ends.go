package wal

// A log that a crash has left must not look like a copy that broke off. So a segment's file only ever has lengths at
// which no copy stops, and a segment says so once it has a successor. Releases before these marks skip their records.

// A file's length is shortOfUnit less than a multiple of its unit. That makes it odd, and copies stop between blocks.
const shortOfUnit = 3

// The unit is one unitShare of a segment. A file that was not prepared doubles, from firstLength.
const unitShare, firstLength = 256, 32 << 10

func isWhole(length, unit int64) bool { return (length+shortOfUnit)%unit == 0 }

func (l *Log) unit() int64 { return max(l.options.SegmentBytes/unitShare/recordAlign, 1) * recordAlign }

// lengthen makes room in a file for a write that ends at end. No crash can leave that write without the room.
func (l *Log) lengthen(s *segment, end int64) error {
	unit, full := l.unit(), l.options.SegmentBytes
	if end <= s.length && isWhole(s.length, unit) {
		return nil
	}
	least := max(end, s.length, min(max(2*end, firstLength), full-shortOfUnit))
	length := (least+shortOfUnit+unit-1)/unit*unit - shortOfUnit
	if err := s.file.Truncate(length); err != nil {
		return err
	}
	s.length = length
	return s.file.Sync()
}

func (l *Log) writeAt(s *segment, data []byte, offset int64) error {
	if err := l.lengthen(s, offset+int64(len(data))); err != nil {
		return err
	}
	_, err := s.file.WriteAt(data, offset)
	return err
}

// writeInNewSegment is write, after which the last segment is marked as continued.
func (l *Log) writeInNewSegment(updates []Update) error {
	previous, err := l.beginSegment()
	if err != nil {
		return err
	}
	if err := l.write(updates); err != nil || previous == nil {
		return err
	}
	return l.markContinued(previous)
}

func (l *Log) markContinued(previous *segment) error {
	mark := record{kind: kindContinued, opensWrite: true}.appendHead(nil, previous.header.Salt, previous.end)
	if err := l.writeAt(previous, mark, previous.end); err != nil {
		return err
	}
	return previous.file.Sync()
}

// lacksEnd reports whether the last segment that was replayed shows that there was more.
func (s *segment) lacksEnd() bool {
	withinFirstRecord := segmentHeaderBytes < s.length && s.length < openingBytes
	return s.continued || withinFirstRecord || s.unit != 0 && !isWhole(s.length, s.unit)
}
