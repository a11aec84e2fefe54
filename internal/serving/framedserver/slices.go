package framedserver

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// Applying a report takes as long as so many bytes take to log and replicate, and one with keys
	// takes fullReportCost more.
	reportCost, fullReportCost, batchCost = 8, 48, 64
	// sliceCost ends a slice: about 250 full reports, or 1,400 short heartbeats.
	sliceCost = 32 << 10
	// partCost ends a part of a split: about 700 pieces. A much shorter entry would be held back, for others to join it.
	partCost = 64 << 10
)

// Part says where a batch belongs in a split that is too long for one entry. It is zero for any other batch.
type Part struct {
	// First counts the pieces before the batch's, and Total all of them.
	First, Total int
}

// Cost estimates what the batch takes of the write path, in bytes of log.
func (r *Reports) Cost() int {
	return batchCost + len(r.Payload) + reportCost*r.Count + fullReportCost*r.Full
}

// Slices returns copies of the batch's parts, which may be applied one after another. It cuts a split or merge only with
// inParts, if it is long, and marks each Part. The answers to them all are merged, and given to r.To when all have come.
func (r *Reports) Slices(inParts bool) []Reports {
	whole := *r
	if r.Cost() <= sliceCost || r.Count <= wire.WholeBatchReports && len(r.Payload) <= wire.WholeBatchBytes || len(r.Payload) == 0 {
		whole.Payload = bytes.Clone(r.Payload)
		return []Reports{whole}
	}
	batch := reportBatches.Get()
	defer recycle(batch)
	_ = batch.Decode(r.Payload) // It has been screened.

	c := cutter{merger: &merger{Replier: r.To}}
	earlier := newEarlierReports(batch.Reports)
	for start, end := 0, 1; start < len(batch.Reports); start, end = end, end+1 {
		for end < len(batch.Reports) && batch.Joined[end] {
			end++
		}
		pieces := batch.Reports[start:end]
		long := inParts && isLong(pieces)
		if long {
			c.cut()
		}
		if earlier.mayBeOvertaken(pieces, len(c.slices)) {
			c.merger.askAgain(start, len(batch.Reports))
			break
		}
		earlier.note(pieces, len(c.slices))
		if long {
			c.addInParts(pieces)
		} else {
			c.add(pieces)
		}
	}
	c.cut()
	c.merger.awaited = len(c.slices)
	return c.slices
}

func isLong(pieces []region.Report) bool {
	keyBytes := 0
	for i := range pieces {
		keyBytes += len(pieces[i].Range.Start) + len(pieces[i].Range.End)
	}
	return len(pieces) > wire.WholeBatchReports || len(pieces) > 1 && keyBytes > wire.WholeBatchBytes
}

// earlierReports has the first slice with a full report of each region. One of those may be asked for again, and the state keeps
// a later report behind it only within an entry. It is nil if no report needs that: one with a size and a counter stands for itself.
type earlierReports map[uint64]int

func needsItsTurn(r region.Report) bool { return r.Unmeasured || r.Counter == 0 }

func newEarlierReports(reports []region.Report) earlierReports {
	if !slices.ContainsFunc(reports, needsItsTurn) {
		return nil
	}
	return earlierReports{}
}

func (e earlierReports) note(pieces []region.Report, slice int) {
	for i := 0; e != nil && i < len(pieces); i++ {
		if _, found := e[pieces[i].ID]; !found && !pieces[i].Short {
			e[pieces[i].ID] = slice
		}
	}
}

func (e earlierReports) mayBeOvertaken(pieces []region.Report, slice int) bool {
	return e != nil && slices.ContainsFunc(pieces, func(r region.Report) bool {
		first, found := e[r.ID]
		return found && first < slice && needsItsTurn(r)
	})
}

// cutter makes a batch's slices.
type cutter struct {
	merger *merger
	slices []Reports
	// next is the slice being filled, whose payload is the encoder's.
	next    Reports
	encoder wire.ReportEncoder
	// answered counts the reports whose verdicts come with earlier slices, and answers those whose come with the next.
	answered, answers int
}

func (c *cutter) add(pieces []region.Report) {
	for i := range pieces {
		c.encode(&pieces[i], i > 0)
		if !pieces[i].Short {
			c.next.Full++
		}
	}
	if c.answers += len(pieces); c.next.Cost() >= sliceCost {
		c.cut()
	}
}

// addInParts does not count the pieces as Full, since a part is only read. The verdicts on them all come with the last.
func (c *cutter) addInParts(pieces []region.Report) {
	for i := range pieces {
		if i == 0 || c.next.Cost() >= partCost {
			c.cut()
			c.next.Part = Part{First: i, Total: len(pieces)}
		}
		c.encode(&pieces[i], false)
	}
	c.answers = len(pieces)
	c.cut()
}

func (c *cutter) encode(r *region.Report, joined bool) {
	c.encoder.Add(r, joined)
	c.next.Payload, c.next.Count = c.encoder.Buf, c.next.Count+1
}

// cut ends the next slice, unless it is empty.
func (c *cutter) cut() {
	if c.next.Count == 0 {
		return
	}
	c.next.Payload, c.next.To = bytes.Clone(c.encoder.Buf), &slice{merger: c.merger, first: c.answered, count: c.answers}
	*c = cutter{merger: c.merger, slices: append(c.slices, c.next), encoder: wire.ReportEncoder{Buf: c.encoder.Buf[:0]}, answered: c.answered + c.answers}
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

// askAgain answers some reports that go into no slice.
func (m *merger) askAgain(start, end int) {
	var encoded []byte
	for i := start; i < end; i++ {
		encoded = wire.AppendException(encoded, &wire.Exception{Index: i, Verdict: region.SendInFull})
	}
	m.answers, m.bytes = append(m.answers, sliceAnswer{first: start, exceptions: encoded}), m.bytes+len(encoded)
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
