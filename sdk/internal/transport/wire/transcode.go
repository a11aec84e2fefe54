package wire

import (
	"fmt"

	"quarry.example/quarry/region"
)

// The field numbers in this file are those of proto/quarry/v1, and a test holds the result against the
// generated code's.

// TranscodeReports appends the batch that a protobuf ReportRequest stands for, and counts its pieces.
func TranscodeReports(batch, message []byte) (_ []byte, pieces int, err error) {
	var peers, learners, lagging storeList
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
			peers.count, learners.count, lagging.count = 0, 0, 0
			r := readPiece(&report, &peers, &learners, &lagging)
			r.Peers, r.Roles = peers.all(), &region.Roles{Learners: learners.all(), Lagging: lagging.all()}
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

func readPiece(outer *Fields, peers, learners, lagging *storeList) (r region.Report) {
	f := outer.Enter()
	defer outer.Leave(&f)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | BytesField:
			readRegion(&f, &r.Region, peers, learners, lagging)
		case 2<<3 | VarintField:
			r.Counter = f.Number
		case 3<<3 | VarintField:
			r.Unmeasured = f.Number != 0
		case 4<<3 | VarintField:
			r.Short = f.Number != 0
		case 5<<3 | VarintField:
			r.Seen = f.Number
		}
	}
	return r
}

// readRegion keeps the lists apart from r, and so off the heap.
func readRegion(outer *Fields, r *region.Region, peers, learners, lagging *storeList) {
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
		case 6<<3 | VarintField, 6<<3 | BytesField:
			peers.read(&f)
		case 170<<3 | VarintField, 170<<3 | BytesField:
			learners.read(&f)
		case 171<<3 | VarintField, 171<<3 | BytesField:
			lagging.read(&f)
		case 7<<3 | VarintField:
			r.Bytes = f.Number
		case 8<<3 | VarintField:
			r.Keys = f.Number
		}
	}
}

// storeList stops at one too many, which is enough for the report to be refused.
type storeList struct {
	stores [region.MaxPeers + 1]uint64
	count  int
}

func (l *storeList) all() []uint64 { return l.stores[:l.count] }

func (l *storeList) add(store uint64) {
	if l.count < len(l.stores) {
		l.stores[l.count] = store
		l.count++
	}
}

// read takes the present field, which may be packed.
func (l *storeList) read(f *Fields) {
	if f.Tag&7 == VarintField {
		l.add(f.Number)
		return
	}
	packed := Decode(f.Bytes)
	for packed.More() {
		l.add(packed.Uint())
	}
	f.failed = f.failed || packed.Err() != nil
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
