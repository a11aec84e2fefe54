package replica

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/monitor"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/storelife"
)

const (
	// A census reads censusSpans of one frozen state, and then sleeps. The first, for which someone waits, sleeps less.
	censusSpans                   = 4096
	censusSleep, firstCensusSleep = 8 * time.Millisecond, time.Millisecond
	// Another begins at the next request or after censusPause, until nobody has asked for censusInterest.
	censusPause, censusInterest = 5 * time.Second, 5 * time.Minute
	// censusRows keeps each hold of the tables' lock short.
	censusRows = 64
)

// census is a finished count of the regions at risk.
type census struct {
	risk  *quarryv1.GetRiskResponse
	began time.Time
}

type censuses struct {
	last  atomic.Pointer[census]
	asked wake.Signal
}

// takeCensuses counts again and again while this replica leads and is asked, until ctx ends.
func (s *Server) takeCensuses(ctx context.Context) {
	for asked := (time.Time{}); ; {
		select {
		case <-s.censuses.asked:
			asked = time.Now()
		case <-time.After(censusPause):
		case <-ctx.Done():
			return
		}
		sleep := firstCensusSleep
		if _, _, leads := s.node.Leader(); !leads || time.Since(asked) > censusInterest {
			s.censuses.last.Store(nil)
			continue
		} else if s.censuses.last.Load() != nil {
			sleep = censusSleep
		}
		s.censuses.last.Store(s.takeCensus(func() bool { return wake.Sleep(ctx, sleep) }))
		wake.Sleep(ctx, time.Second)
	}
}

// takeCensus calls rest between its reads of the map, and returns nil once that is false.
func (s *Server) takeCensus(rest func() bool) *census {
	stores := allRows(func(after uint64, limit int) ([]*quarryv1.Store, bool) { return s.state.ListStores(after, true, limit) })
	began, c := time.Now(), monitor.NewCensus(stores, allRows(s.state.Orders), storelife.Rules(s.state))
	for next := s.countFrom(c, nil); len(next) > 0; next = s.countFrom(c, next) {
		if !rest() {
			return nil
		}
	}
	c.NoteOrders(allRows(s.state.Orders))
	ended, _ := s.state.EndedOrders(0, math.MaxInt)
	c.NoteOrders(slices.DeleteFunc(ended, func(o *quarryv1.Order) bool { return o.GetAddedMillis() < began.UnixMilli() }))
	return &census{c.Finish(), began}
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
