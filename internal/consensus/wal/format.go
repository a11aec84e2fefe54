package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/disk"
)

const (
	segmentMagic  = "QRYLOGSG"
	formatVersion = 1
	// A segment's header lies within one sector, so it is never torn.
	segmentHeaderBytes = 80

	// RecordOverhead is what the log adds to each entry, apart from padding.
	RecordOverhead = 40
	recordAlign    = 8
	// openingBytes is a segment's header and its first record.
	openingBytes = segmentHeaderBytes + RecordOverhead
	// recordMarker lets a search for records skip most offsets cheaply.
	recordMarker = 0xA751
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// segmentHeader holds all that replay needs to start at this segment.
type segmentHeader struct {
	Sequence uint64
	// Salt goes into each record's checksum, so that what an earlier use of the
	// file left behind is never taken for a record.
	Salt uint64
	// PreviousEnd is the offset at which the segment before this one ends.
	PreviousEnd uint64
	// After is the log's last entry when this segment began.
	After Position
	State State
}

func (h segmentHeader) appendTo(b []byte) []byte {
	start := len(b)
	b = le.AppendUint32(append(b, segmentMagic...), formatVersion)
	for _, v := range []uint64{h.Sequence, h.Salt, h.PreviousEnd, h.After.Term, h.After.Index, h.State.Term, h.State.Vote, h.State.Commit} {
		b = le.AppendUint64(b, v)
	}
	return le.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// parseSegmentHeader gives sequence 0 for a file that was never used.
func parseSegmentHeader(b *[segmentHeaderBytes]byte) (segmentHeader, error) {
	if *b == [segmentHeaderBytes]byte{} {
		return segmentHeader{}, nil
	}
	body := b[:segmentHeaderBytes-4]
	if !bytes.HasPrefix(body, []byte(segmentMagic)) || crc32.Checksum(body, castagnoli) != le.Uint32(b[len(body):]) {
		return segmentHeader{}, fmt.Errorf("%w: the header fails its checksum", disk.ErrDamaged)
	}
	if v := le.Uint32(b[len(segmentMagic):]); v != formatVersion {
		return segmentHeader{}, fmt.Errorf("%w (format %d, not %d)", disk.ErrNewerFormat, v, formatVersion)
	}
	field := func(i int) uint64 { return le.Uint64(b[len(segmentMagic)+4+8*i:]) }
	return segmentHeader{
		Sequence: field(0), Salt: field(1), PreviousEnd: field(2),
		After: Position{Term: field(3), Index: field(4)},
		State: State{Term: field(5), Vote: field(6), Commit: field(7)},
	}, nil
}

type recordKind byte

const (
	kindEntry recordKind = iota + 1
	kindConfChange
	// kindVote holds a term, and in place of an index the vote cast in it.
	kindVote
	// kindReset empties the log, which continues after the record's position.
	kindReset
	// kindMeasured begins a segment whose file has only the lengths that lengthen gives it. In place of an index it has their unit.
	kindMeasured
	// kindContinued follows the end of a segment, once the next one is on the disk.
	kindContinued
)

type record struct {
	kind recordKind
	// opensWrite marks the first record of a write. All before it was synced.
	opensWrite bool
	Position
	// commit rides on each entry, so that no torn write can separate the two.
	commit uint64
	data   []byte
}

func entryRecord(e *pb.Entry, commit uint64) record {
	r := record{kind: kindEntry, Position: Position{e.GetTerm(), e.GetIndex()}, commit: min(commit, e.GetIndex()), data: e.GetData()}
	if e.GetType() == pb.EntryConfChange {
		r.kind = kindConfChange
	}
	return r
}

func (r record) entry() *pb.Entry {
	e := &pb.Entry{Term: new(r.Term), Index: new(r.Index)}
	if len(r.data) > 0 {
		e.Data = r.data
	}
	if r.kind == kindConfChange {
		e.Type = pb.EntryConfChange.Enum()
	}
	return e
}

func (r record) size() int { return RecordOverhead + (len(r.data)+recordAlign-1)&^(recordAlign-1) }

// appendHead appends what precedes the record's data, and appendPadding what follows it.
func (r record) appendHead(b []byte, salt uint64, offset int64) []byte {
	start := len(b)
	b = append(b, make([]byte, RecordOverhead)...)
	head := b[start:]
	le.PutUint32(head[4:], uint32(len(r.data)))
	le.PutUint32(head[8:], crc32.Checksum(r.data, castagnoli))
	head[12] = byte(r.kind)
	if r.opensWrite {
		head[13] = 1
	}
	le.PutUint16(head[14:], recordMarker)
	le.PutUint64(head[16:], r.Term)
	le.PutUint64(head[24:], r.Index)
	le.PutUint64(head[32:], r.commit)
	le.PutUint32(head, headChecksum(head, salt, offset))
	return b
}

func (r record) appendPadding(b []byte) []byte {
	return append(b, make([]byte, r.size()-RecordOverhead-len(r.data))...)
}

func headChecksum(head []byte, salt uint64, offset int64) uint32 {
	return crc32.Update(uint32(salt>>32)^uint32(salt)^uint32(offset), castagnoli, head[4:RecordOverhead])
}

// parseRecord decodes the record that b starts with. Its data is part of b.
func parseRecord(b []byte, salt uint64, offset int64) (record, bool) {
	if len(b) < RecordOverhead || le.Uint16(b[14:]) != recordMarker || le.Uint32(b) != headChecksum(b, salt, offset) {
		return record{}, false
	}
	end := RecordOverhead + int(le.Uint32(b[4:]))
	if end > len(b) {
		return record{}, false
	}
	r := record{
		kind: recordKind(b[12]), opensWrite: b[13] == 1,
		Position: Position{Term: le.Uint64(b[16:]), Index: le.Uint64(b[24:])},
		commit:   le.Uint64(b[32:]), data: b[RecordOverhead:end:end],
	}
	return r, r.size() <= len(b) && crc32.Checksum(r.data, castagnoli) == le.Uint32(b[8:])
}
