package wire

import (
	"fmt"

	"quarry.example/quarry/region"
)

// The field numbers in this file are those of proto/quarry/v1, and a test holds the result against the
// generated code's.

// TranscodeReports appends the batch that a protobuf ReportRequest stands for, and counts its pieces.
func TranscodeReports(batch, message []byte) (_ []byte, pieces int, err error) {
	var peers [region.MaxPeers + 1]uint64
	encoder := ReportEncoder{Buf: batch}
	reports := FieldsOf(message)
	for reports.Next() {
		if reports.Tag != 1<<3|BytesField {
			continue
		}
		report := reports.Enter()
		for joined := false; report.Next(); {
			if report.Tag != 1<<3|BytesField {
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
		reports.Leave(&report)
	}
	if reports.failed {
		return batch, 0, ErrMalformed
	}
	return encoder.Buf, pieces, nil
}

func readPiece(outer *Fields, peers []uint64) (r region.Report) {
	f := outer.Enter()
	defer outer.Leave(&f)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | BytesField:
			peers = readRegion(&f, &r.Region, peers)
		case 2<<3 | VarintField:
			r.Counter = f.Number
		case 3<<3 | VarintField:
			r.Unmeasured = f.Number != 0
		case 4<<3 | VarintField:
			r.Short = f.Number != 0
		}
	}
	r.Peers = peers
	return r
}

// readRegion returns the peers instead of setting them, which keeps them off the heap.
func readRegion(outer *Fields, r *region.Region, peers []uint64) []uint64 {
	f := outer.Enter()
	defer outer.Leave(&f)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | VarintField:
			r.ID = f.Number
		case 2<<3 | BytesField:
			readRange(&f, &r.Range)
		case 3<<3 | BytesField:
			readEpoch(&f, &r.Epoch)
		case 4<<3 | VarintField:
			r.Leader = f.Number
		case 5<<3 | VarintField:
			r.Term = f.Number
		case 6<<3 | VarintField:
			peers = appendPeer(peers, f.Number)
		case 6<<3 | BytesField:
			packed := Decode(f.Bytes)
			for packed.More() {
				peers = appendPeer(peers, packed.Uint())
			}
			f.failed = f.failed || packed.Err() != nil
		case 7<<3 | VarintField:
			r.Bytes = f.Number
		case 8<<3 | VarintField:
			r.Keys = f.Number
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

func readRange(outer *Fields, r *region.Range) {
	f := outer.Enter()
	defer outer.Leave(&f)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | BytesField:
			r.Start = f.Bytes
		case 2<<3 | BytesField:
			r.End = f.Bytes
		}
	}
}

func readEpoch(outer *Fields, e *region.Epoch) {
	f := outer.Enter()
	defer outer.Leave(&f)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | VarintField:
			e.Version = f.Number
		case 2<<3 | VarintField:
			e.ConfVer = f.Number
		}
	}
}
