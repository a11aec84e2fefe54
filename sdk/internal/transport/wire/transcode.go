package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/region"
)

// fields walks a protobuf message without building it. The field numbers in this file are those of
// proto/quarry/v1, and a test holds the result against the generated code's.
type fields struct {
	rest []byte
	// The current field is tag, with its value in number or bytes.
	tag    uint64
	number uint64
	bytes  []byte
	failed bool
}

// A tag is a field's number, and then three bits for its type.
const varintField, bytesField = uint64(protowire.VarintType), uint64(protowire.BytesType)

func (f *fields) next() bool {
	if len(f.rest) == 0 || f.failed {
		return false
	}
	number, kind, n := protowire.ConsumeTag(f.rest)
	if n > 0 {
		f.rest, f.tag = f.rest[n:], protowire.EncodeTag(number, kind)
		switch kind {
		case protowire.VarintType:
			f.number, n = protowire.ConsumeVarint(f.rest)
		case protowire.BytesType:
			f.bytes, n = protowire.ConsumeBytes(f.rest)
		default:
			n = protowire.ConsumeFieldValue(number, kind, f.rest)
		}
	}
	if n < 0 {
		f.failed = true
		return false
	}
	f.rest = f.rest[n:]
	return true
}

// enter returns the fields of the current one, which must be given to leave.
func (f *fields) enter() fields { return fields{rest: f.bytes} }

func (f *fields) leave(inner *fields) { f.failed = f.failed || inner.failed }

// TranscodeReports appends the batch that a protobuf ReportRequest stands for, and counts its pieces.
func TranscodeReports(batch, message []byte) (_ []byte, pieces int, err error) {
	var peers [region.MaxPeers + 1]uint64
	encoder := ReportEncoder{Buf: batch}
	reports := fields{rest: message}
	for reports.next() {
		if reports.tag != 1<<3|bytesField {
			continue
		}
		report := reports.enter()
		for joined := false; report.next(); {
			if report.tag != 1<<3|bytesField {
				continue
			}
			pieces++
			if pieces > region.MaxBatch {
				return batch, 0, fmt.Errorf("the batch is past the limit of %d reports", region.MaxBatch)
			}
			r := readPiece(&report, peers[:0])
			encoder.Add(&r, joined)
			joined = true
		}
		reports.leave(&report)
	}
	if reports.failed {
		return batch, 0, ErrMalformed
	}
	return encoder.Buf, pieces, nil
}

func readPiece(outer *fields, peers []uint64) (r region.Report) {
	f := outer.enter()
	defer outer.leave(&f)
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesField:
			peers = readRegion(&f, &r.Region, peers)
		case 2<<3 | varintField:
			r.Counter = f.number
		case 3<<3 | varintField:
			r.Unmeasured = f.number != 0
		case 4<<3 | varintField:
			r.Short = f.number != 0
		}
	}
	r.Peers = peers
	return r
}

// readRegion returns the peers instead of setting them, which keeps them off the heap.
func readRegion(outer *fields, r *region.Region, peers []uint64) []uint64 {
	f := outer.enter()
	defer outer.leave(&f)
	for f.next() {
		switch f.tag {
		case 1<<3 | varintField:
			r.ID = f.number
		case 2<<3 | bytesField:
			readRange(&f, &r.Range)
		case 3<<3 | bytesField:
			readEpoch(&f, &r.Epoch)
		case 4<<3 | varintField:
			r.Leader = f.number
		case 5<<3 | varintField:
			r.Term = f.number
		case 6<<3 | varintField:
			peers = appendPeer(peers, f.number)
		case 6<<3 | bytesField:
			packed := Decode(f.bytes)
			for packed.More() {
				peers = appendPeer(peers, packed.Uint())
			}
			f.failed = f.failed || packed.Err() != nil
		case 7<<3 | varintField:
			r.Bytes = f.number
		case 8<<3 | varintField:
			r.Keys = f.number
		}
	}
	return peers
}

// appendPeer stops at one too many, which is enough for the report to be refused.
func appendPeer(peers []uint64, peer uint64) []uint64 {
	if len(peers) > region.MaxPeers {
		return peers
	}
	return append(peers, peer)
}

func readRange(outer *fields, r *region.Range) {
	f := outer.enter()
	defer outer.leave(&f)
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesField:
			r.Start = f.bytes
		case 2<<3 | bytesField:
			r.End = f.bytes
		}
	}
}

func readEpoch(outer *fields, e *region.Epoch) {
	f := outer.enter()
	defer outer.leave(&f)
	for f.next() {
		switch f.tag {
		case 1<<3 | varintField:
			e.Version = f.number
		case 2<<3 | varintField:
			e.ConfVer = f.number
		}
	}
}
