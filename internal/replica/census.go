package replica

import (
	"context"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/monitor"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

const (
	// A census reads censusSpans of one frozen state, and then sleeps. So it takes about 2 s for a million regions, and a few percent of a core.
	censusSpans, censusSleep = 4096, 8 * time.Millisecond
	censusPause              = time.Second
	// censusRows keeps each hold of the tables' lock short.
	censusRows = 64
)

// census is a finished count of the regions at risk.
type census struct {
	risk  *quarryv1.GetRiskResponse
	began time.Time
}

// takeCensuses counts again and again, until ctx ends.
func (s *Server) takeCensuses(ctx context.Context) {
	for pause := censusSleep; wake.Sleep(ctx, pause); {
		// A map that is still being loaded would pass for one with nothing at risk.
		if pause = uptimeStep; s.node.Phase() != consensus.Serving {
			s.census.Store(nil)
			continue
		}
		pause = censusPause
		var rules []placement.Rule
		for _, rule := range s.state.Placement().GetRules() {
			rules = append(rules, wire.RuleFromProto(rule))
		}
		stores := allRows(func(after uint64, limit int) ([]*quarryv1.Store, bool) { return s.state.ListStores(after, true, limit) })
		began, c := time.Now(), monitor.NewCensus(stores, allRows(s.state.Orders), rules)
		for next := s.countFrom(c, nil); len(next) > 0; next = s.countFrom(c, next) {
			if !wake.Sleep(ctx, censusSleep) {
				return
			}
		}
		s.census.Store(&census{c.Finish(), began})
	}
}

// countFrom returns the key to go on from, or nothing at the end of the map.
func (s *Server) countFrom(c *monitor.Census, start []byte) (next []byte) {
	left := censusSpans
	s.state.Map.Read(func(r *regionmap.Reader) {
		r.Scan(region.Range{Start: start}, func(span *region.Span) bool {
			c.Count(span)
			if left--; left == 0 {
				next = append(next, span.Range.End...)
			}
			return left > 0
		})
	})
	return next
}

func allRows[Row interface{ GetId() uint64 }](list func(after uint64, limit int) ([]Row, bool)) []Row {
	rows, more := list(0, censusRows)
	for more {
		var page []Row
		page, more = list(rows[len(rows)-1].GetId(), censusRows)
		rows = append(rows, page...)
	}
	return rows
}
