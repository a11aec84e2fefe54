package ledger

import (
	"bytes"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Districts is how many parts the keyspace is cut into to compare the map with the ledgers. Only
// digests travel, except for the districts whose digests differ. A region belongs to the district
// that it starts in.
const Districts = 256

func districtOf(keys *keyspace.Map, slot int32) int { return int(slot) * Districts / keys.Regions() }

// DistrictRange returns a district's keys. A small map leaves some districts without any.
func DistrictRange(keys *keyspace.Map, district int) (r region.Range, ok bool) {
	firstSlot := func(district int) int { return (district*keys.Regions() + Districts - 1) / Districts }
	low, high := firstSlot(district), firstSlot(district+1)
	return keys.Range(low, high), low < high
}

// Digest stands for a set of regions with their sizes.
type Digest struct {
	Regions, Sum uint64
}

// Add adds another set.
func (d *Digest) Add(other Digest) { *d = Digest{d.Regions + other.Regions, d.Sum + other.Sum} }

func digestOf(shape, bytes, keys uint64) Digest {
	return Digest{1, workload.Mix(workload.Mix(shape+bytes) + keys)}
}

// Expected is a region that the map must, or may, hold.
type Expected struct {
	ID, Print uint64
	Presence  presence
}

// eachExpected visits the lives that the map may hold once everything sent has been answered.
func (l *Ledger) eachExpected(visit func(district int, e Expected)) {
	l.chainReports()
	defer l.unchain()
	for i := range l.Lives {
		life, s := &l.Lives[i], &l.Sizes[i]
		if p, _ := l.presenceAt(int32(i), latest); p.Possible {
			visit(districtOf(l.keys, s.First), Expected{life.ID, life.Print, p})
		}
	}
}

// Digests returns the host's part of each district. A region in doubt is counted twice, so that
// its district is compared in detail.
func (l *Ledger) Digests() []Digest {
	digests := make([]Digest, Districts)
	l.eachExpected(func(district int, e Expected) {
		p := e.Presence
		digests[district].Add(digestOf(e.Print, p.LowBytes, p.LowKeys))
		if !p.Sure || p.LowBytes != p.HighBytes || p.LowKeys != p.HighKeys {
			digests[district].Regions++
		}
	})
	return digests
}

// Expected returns the host's regions in each of the given districts.
func (l *Ledger) Expected(districts []int) map[int][]Expected {
	var wanted [Districts]bool
	for _, district := range districts {
		wanted[district] = true
	}
	all := map[int][]Expected{}
	l.eachExpected(func(district int, e Expected) {
		if wanted[district] {
			all[district] = append(all[district], e)
		}
	})
	return all
}

// Census goes through what a scan of one district returns.
type Census struct {
	// Digest stands for the regions seen so far.
	Digest Digest
	// Sheet takes the gaps and overlaps and, in a detailed census, every other difference.
	Sheet *measure.Sheet

	start, end []byte // of the district, and of the last span
	begun      bool
	expected   map[uint64]Expected // by print; nil unless the census is detailed
}

// NewCensus returns a census that only makes a digest.
func NewCensus(district region.Range) *Census {
	return &Census{Sheet: measure.NewSheet(), start: district.Start}
}

// Expect makes the census compare each region with what all hosts together expect.
func (c *Census) Expect(expected []Expected) {
	c.expected = make(map[uint64]Expected, len(expected))
	for _, e := range expected {
		c.expected[e.Print] = e
	}
}

// See takes the scan's next span.
func (c *Census) See(s *region.Span) {
	if c.begun && (len(c.end) == 0 || !bytes.Equal(c.end, s.Range.Start)) || !c.begun && !s.Range.Contains(c.start) {
		c.Sheet.Fault(measure.AckedLost, "%v starts at %.64q, not where the span before it ends", truth.NameOf(&s.Region), s.Range.Start)
	}
	c.begun, c.end = true, append(c.end[:0], s.Range.End...)
	switch {
	case bytes.Compare(s.Range.Start, c.start) < 0:
	case s.IsGap():
		c.Sheet.Fault(measure.AckedLost, "the map has a gap at %.64q", s.Range)
	default:
		shape := truth.Print(&s.Region)
		c.Digest.Add(digestOf(shape, s.Bytes, s.Keys))
		if c.expected != nil {
			c.compare(shape, &s.Region)
		}
	}
}

func (c *Census) compare(shape uint64, r *region.Region) {
	e, ok := c.expected[shape]
	delete(c.expected, shape)
	switch p := e.Presence; {
	case !ok:
		c.Sheet.Fault(measure.AckedLost, "the map holds %v at %.64q, which was replaced or never saved", truth.NameOf(r), r.Range)
	case r.Bytes < p.LowBytes || r.Bytes > p.HighBytes || r.Keys < p.LowKeys || r.Keys > p.HighKeys:
		c.Sheet.Fault(measure.AckedLost, "the map gives %v %d bytes and %d keys, but %d and %d were acknowledged",
			truth.NameOf(r), r.Bytes, r.Keys, p.LowBytes, p.LowKeys)
	}
}

// Finish counts the expected regions that were not seen.
func (c *Census) Finish() {
	for _, e := range c.expected {
		if e.Presence.Sure {
			c.Sheet.Fault(measure.AckedLost, "the map lacks the acknowledged form of region %d", e.ID)
		}
	}
}
