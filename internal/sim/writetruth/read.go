package writetruth

import (
	"bytes"
	"io"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Write is one key's committed change. Times are Unix microseconds.
type Write struct {
	Key       []byte
	Timestamp region.Timestamp
	// Fingerprint is the hash of the whole change.
	Fingerprint     uint64
	CommittedMicros int64
}

// Outage is a time in which a region had no live leader. One that goes on ends at math.MaxInt64.
type Outage struct {
	Range                region.Range
	FromMicros, ToMicros int64
}

func (o *Outage) appendTo(buf []byte) []byte {
	buf = wire.AppendBytes(wire.AppendBytes(buf, o.Range.Start), o.Range.End)
	return wire.AppendUints(buf, uint64(o.FromMicros), uint64(o.ToMicros))
}

// Visitor is told what a journal holds. The keys are valid only during the call.
type Visitor interface {
	Write(Write)
	Outage(Outage)
}

// Read tells v of every committed write and every outage in what Export wrote.
func Read(r io.Reader, v Visitor) error {
	state := reader{visitor: v, inDoubt: map[uint64][][]byte{}}
	_, err := eachFrame(r, state.take)
	return err
}

type reader struct {
	visitor Visitor
	// inDoubt holds the opSaving bodies of the batches not yet known to have committed.
	inDoubt map[uint64][][]byte
}

func (r *reader) take(frame wire.Frame) error {
	d := wire.Decode(frame.Body)
	switch frame.Op {
	case opSaving:
		batch := d.Uint()
		r.inDoubt[batch] = append(r.inDoubt[batch], bytes.Clone(frame.Body))
	case opSaved:
		if err := r.commit(d.Uint(), int64(d.Uint())); err != nil {
			return err
		}
	case opRecovered:
		last := d.Uint()
		for batch := range r.inDoubt {
			if batch > last {
				delete(r.inDoubt, batch)
			} else if err := r.commit(batch, 0); err != nil {
				return err
			}
		}
	case opOutage:
		r.visitor.Outage(Outage{
			Range: region.Range{Start: d.Bytes(), End: d.Bytes()}, FromMicros: int64(d.Uint()), ToMicros: int64(d.Uint()),
		})
	default:
		d.Fail()
	}
	return d.Err()
}

// commit visits a batch's writes. If micros is 0, they committed as their sync began.
func (r *reader) commit(batch uint64, micros int64) error {
	for _, body := range r.inDoubt[batch] {
		d := wire.Decode(body)
		d.Uint()
		committed := max(micros, int64(d.Uint()))
		for d.More() {
			r.visitor.Write(Write{
				Key: d.Bytes(), Timestamp: region.Timestamp(d.Uint()), Fingerprint: d.Uint(), CommittedMicros: committed,
			})
		}
		if err := d.Err(); err != nil {
			return err
		}
	}
	delete(r.inDoubt, batch)
	return nil
}
