package framedserver

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"quarry.example/quarry/internal/transport/wire"
)

const (
	// Applying a report takes as long as so many bytes take to log and replicate, and one with keys
	// takes fullReportCost more.
	reportCost, fullReportCost, batchCost = 8, 48, 64
	// sliceCost ends a slice: about 250 full reports, or 1,400 short heartbeats.
	sliceCost = 32 << 10
)

// Cost estimates what the batch takes of the write path, in bytes of log.
func (r *Reports) Cost() int {
	return batchCost + len(r.Payload) + reportCost*r.Count + fullReportCost*r.Full
}

// Slices returns copies of the batch's parts, which may be applied one after another. It never cuts
// a split or merge. The answers to the parts are merged, and given to r.To when all have come.
func (r *Reports) Slices() []Reports {
	whole := *r
	if r.Cost() <= sliceCost || r.Count <= wire.WholeBatchReports && len(r.Payload) <= wire.WholeBatchBytes || len(r.Payload) == 0 {
		whole.Payload = bytes.Clone(r.Payload)
		return []Reports{whole}
	}
	batch := reportBatches.Get()
	defer recycle(batch)
	_ = batch.Decode(r.Payload) // It has been screened.

	m := &merger{Replier: r.To}
	var parts []Reports
	var encoder wire.ReportEncoder
	first, full := 0, 0
	for i := range batch.Reports {
		encoder.Add(&batch.Reports[i], batch.Joined[i])
		if !batch.Reports[i].Short {
			full++
		}
		part := Reports{Payload: encoder.Buf, Outline: wire.Outline{Count: i + 1 - first, Full: full}}
		if i+1 < len(batch.Reports) && (batch.Joined[i+1] || part.Cost() < sliceCost) {
			continue
		}
		part.Payload, part.To = bytes.Clone(encoder.Buf), &slice{merger: m, first: first, count: part.Count}
		parts, encoder, first, full = append(parts, part), wire.ReportEncoder{Buf: encoder.Buf[:0]}, i+1, 0
	}
	m.awaited = len(parts)
	return parts
}

// merger gathers the answers to a batch's slices.
type merger struct {
	Replier

	mu       sync.Mutex
	awaited  int
	err      error
	position uint64
	// answers holds each slice's exceptions, encoded with their indexes in the whole batch.
	answers []sliceAnswer
	bytes   int
}

type sliceAnswer struct {
	first      int
	exceptions []byte
}

type slice struct {
	*merger
	first, count int
}

func (s *slice) Reply(ticket Ticket, body []byte, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		err = s.add(body)
	}
	s.err = cmp.Or(s.err, err)
	s.awaited--
	if s.awaited > 0 {
		return
	}
	slices.SortFunc(s.answers, func(a, b sliceAnswer) int { return cmp.Compare(a.first, b.first) })
	merged := slices.Grow(wire.AppendUints(nil, s.position), s.bytes)
	for _, answer := range s.answers {
		merged = append(merged, answer.exceptions...)
	}
	s.Replier.Reply(ticket, merged, s.err)
}

func (s *slice) add(body []byte) error {
	encoded := make([]byte, 0, len(body))
	position, err := wire.EachException(body, s.count, func(e wire.Exception) {
		e.Index += s.first
		e.Abridge(s.bytes + len(encoded))
		encoded = wire.AppendException(encoded, &e)
	})
	s.position, s.bytes = max(s.position, position), s.bytes+len(encoded)
	s.answers = append(s.answers, sliceAnswer{first: s.first, exceptions: encoded})
	return err
}
