package framedserver

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/buffers"
)

const (
	// Applying a report takes as long as so many bytes take to log and replicate, and one with keys
	// takes fullReportCost more.
	reportCost, fullReportCost, batchCost = 8, 48, 64
	// sliceCost ends a slice: about 250 full reports, or 1,400 short heartbeats.
	sliceCost = 32 << 10
	// partCost ends a part of a split: about 1,000 pieces. A much shorter entry would be held back, for others to join it.
	partCost = 64 << 10
)

// Part says where a batch belongs in a split that is too long for one entry. It is zero for any other batch.
type Part struct {
	// First counts the pieces before the batch's, and Total all of them.
	First, Total int
}

// PartFormat is how a cluster version has a long split in its log.
type PartFormat uint8

// The formats, oldest first.
const (
	NoParts PartFormat = iota
	PlainParts
	ChainedParts
)

// Cost estimates what the batch takes of the write path, in bytes of log.
func (r *Reports) Cost() int {
	return batchCost + len(r.Payload) + reportCost*r.Count + fullReportCost*r.Full
}

// Slices returns copies of the batch's parts, which may be applied one after another. It cuts a split or merge only if the
// format has parts and it is long, and marks each Part. The answers to them all are merged, and given to r.To when all have come.
func (r *Reports) Slices(format PartFormat) []Reports {
	whole := *r
	if r.Cost() <= sliceCost || r.Count <= wire.WholeBatchReports && len(r.Payload) <= wire.WholeBatchBytes || len(r.Payload) == 0 {
		whole.Payload = bytes.Clone(r.Payload)
		return []Reports{whole}
	}
	spare := sparePlaces.Get()
	defer sparePlaces.Put(spare)
	*spare = wire.AppendPlaces(slices.Grow((*spare)[:0], r.Count), r.Payload)

	c := cutter{merger: &merger{Replier: r.To}, body: r.Payload, places: *spare, chained: format == ChainedParts}
	earlier := earlierReports{body: r.Payload}
	for start, end := 0, 1; start < len(c.places); start, end = end, end+1 {
		for end < len(c.places) && c.places[end].Joined() {
			end++
		}
		pieces := c.places[start:end]
		long := format != NoParts && isLong(pieces)
		if long {
			c.cut()
		}
		if earlier.mayBeOvertaken(pieces, c.places[:c.answered]) {
			c.merger.askAgain(start, len(c.places))
			break
		}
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

var sparePlaces = make(buffers.Spares[[]wire.Place], 4)

func isLong(pieces []wire.Place) bool {
	keyBytes := 0
	for i := range pieces {
		keyBytes += pieces[i].KeyBytes()
	}
	return len(pieces) > wire.WholeBatchReports || len(pieces) > 1 && keyBytes > wire.WholeBatchBytes
}

// earlierReports has the regions with a full report in a slice that has been cut. One of those may be asked for again, and the
// state keeps a later report behind it only within an entry. A report with a size and a counter stands for itself.
type earlierReports struct {
	body []byte
	// ids is filled only as far as it has been needed, which is for so many reports.
	ids   map[uint64]bool
	noted int
}

func (e *earlierReports) mayBeOvertaken(pieces, cut []wire.Place) bool {
	for i := 0; i < len(pieces) && len(cut) > 0; i++ {
		id, counter := pieces[i].Numbers(e.body)
		if !pieces[i].Unmeasured() && counter != 0 {
			continue
		}
		if e.note(cut); e.ids[id] {
			return true
		}
	}
	return false
}

func (e *earlierReports) note(cut []wire.Place) {
	if e.ids == nil {
		e.ids = map[uint64]bool{}
	}
	for ; e.noted < len(cut); e.noted++ {
		if p := &cut[e.noted]; !p.Short() {
			id, _ := p.Numbers(e.body)
			e.ids[id] = true
		}
	}
}

// cutter makes a batch's slices.
type cutter struct {
	merger *merger
	body   []byte
	places []wire.Place
	slices []Reports
	// chained says that parts are.
	chained bool
	// next is the slice being filled, which begins after first reports. It has no payload yet, but so many bytes for one.
	next         Reports
	first, bytes int
	// answered counts the reports whose verdicts come with earlier slices, and answers those whose come with the next.
	answered, answers int
}

func (c *cutter) add(pieces []wire.Place) {
	for i := range pieces {
		c.take(&pieces[i])
		if !pieces[i].Short() {
			c.next.Full++
		}
	}
	if c.answers += len(pieces); c.cost() >= sliceCost {
		c.cut()
	}
}

// addInParts does not count the pieces as Full, since a part is only read. The verdicts on them all come with the last.
func (c *cutter) addInParts(pieces []wire.Place) {
	for i := range pieces {
		if i == 0 || c.cost() >= partCost {
			c.cut()
			c.next.Part = Part{First: i, Total: len(pieces)}
		}
		if c.take(&pieces[i]); c.chained {
			c.bytes -= pieces[i].KeyBytes() / 2
		}
	}
	c.answers = len(pieces)
	c.cut()
}

func (c *cutter) take(p *wire.Place) { c.bytes, c.next.Count = c.bytes+p.Bytes(), c.next.Count+1 }

func (c *cutter) cost() int { return c.next.Cost() + c.bytes }

// cut ends the next slice, unless it is empty.
func (c *cutter) cut() {
	if c.next.Count == 0 {
		return
	}
	write := wire.AppendStretch
	if c.chained && c.next.Part.Total > 0 {
		write = wire.AppendChain
	}
	c.next.Payload = write(nil, c.body, c.places[c.first:][:c.next.Count])
	c.next.To = &slice{merger: c.merger, first: c.answered, count: c.answers}
	c.slices, c.first, c.answered = append(c.slices, c.next), c.first+c.next.Count, c.answered+c.answers
	c.next, c.bytes, c.answers = Reports{}, 0, 0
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
