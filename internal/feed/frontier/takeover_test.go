package frontier

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/hugepages"
)

// applyEach gives a store one batch, with an event for each range.
func (c *cluster) applyEach(s *Stream, kind storewire.Kind, ranges []region.Range) {
	at := s.Cursor().Position
	c.events = c.events[:0]
	for _, keys := range ranges {
		c.events = storewire.AppendEvent(c.events, at+uint64(len(c.events)), &storewire.Event{Kind: kind, Keys: keys})
	}
	if err := s.Apply(&storewire.Batch{Run: s.Cursor().Run, From: at, To: at + uint64(len(c.events)), Events: c.events}); err != nil {
		c.tb.Fatal(err)
	}
}

// BenchmarkTakeover has a third of the stores fall silent. The others take their regions over in 200 rounds, as they would in 3 s,
// and then the first return. It gives each step's time for one region.
func BenchmarkTakeover(b *testing.B) {
	const stores, deposed, rounds = 600, 200, 200
	spent, regions := map[string]time.Duration{}, 0
	timed := func(step string, do func()) {
		began := time.Now()
		do()
		spent[step] += time.Since(began)
	}
	hugepages.ForHeap(2 << 30)
	for b.Loop() {
		c := newCluster(b, stores, 2_000_000)
		c.watchMany(3000, 20_000)
		for range 100 {
			c.tick()
		}
		lost, returning := slices.Concat(c.owns[:deposed]...), c.stores[:deposed]
		c.rng.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
		c.stores, regions = c.stores[deposed:], regions+len(lost)
		for range healthyRounds + 1 {
			c.tick()
		}
		taken := make([][]region.Range, len(c.stores))
		for round, some := range slices.Collect(slices.Chunk(lost, len(lost)/rounds+1)) {
			reports := make([]region.Region, len(some))
			for i, keys := range some {
				heir := c.rng.IntN(len(c.stores))
				reports[i] = region.Region{Range: keys.Clone(), Leader: c.stores[heir].store, Epoch: region.Epoch{Version: 1}, Term: 2}
				taken[heir] = append(taken[heir], reports[i].Range)
			}
			offers := make([][]region.Range, len(c.stores))
			for _, r := range reports {
				offers[r.Leader-deposed-1] = append(offers[r.Leader-deposed-1], r.Range)
			}
			timed("offer", func() {
				for heir, ranges := range offers {
					c.applyEach(c.stores[heir], storewire.Offer, ranges)
				}
			})
			timed("report", func() { c.Reported(reports...) })
			scans := map[int][]*Scan{}
			timed("ask", func() {
				for heir := round % 4; heir < len(c.stores); heir += 4 {
					for scan := nextScan(c.stores[heir]); scan != nil; scan = nextScan(c.stores[heir]) {
						scans[heir] = append(scans[heir], scan)
					}
				}
			})
			for heir, made := range scans {
				slices.SortFunc(taken[heir], func(a, b region.Range) int { return bytes.Compare(a.Start, b.Start) })
				timed("attach", func() {
					for _, scan := range made {
						c.answer(c.stores[heir], scan, taken[heir])
					}
				})
				taken[heir] = nil
			}
			timed("advance", func() {
				if round%7 == 0 {
					c.tick()
				} else {
					c.Advance()
				}
			})
		}
		timed("leave", func() {
			for i, s := range returning {
				c.applyEach(s, storewire.Leave, c.owns[i])
			}
		})
	}
	for step, took := range spent {
		b.ReportMetric(float64(took)/float64(regions), step+"-ns/region")
	}
}
