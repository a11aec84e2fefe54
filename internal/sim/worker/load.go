package worker

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/abusers"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/routers"
	"quarry.example/quarry/server/internal/sim/subscribers"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Load is a worker that runs routers or subscribers, and scans the map at a quiesce.
type Load struct {
	base
	routers *routers.Group // nil if it has none
	abusers *abusers.Group // nil if it has none

	mu          sync.Mutex
	schedule    *measure.Schedule
	subscribers *subscribers.Group // nil if it has none
	deliveries  uint64             // as last told
	events      inForce
}

// Assign connects the routers.
func (l *Load) Assign(a *Assignment, _ *None) (err error) {
	if err := l.assign(a); err != nil || !a.HasRouters() {
		return err
	}
	defer warmHeap()
	if a.Paced.Of > 0 {
		if err := alarm.Prompt(); err != nil {
			return err
		}
	}
	l.routers, err = routers.Connect(l.ctx, routers.Config{
		Workload: l.workload, Keys: l.keys, Clock: l.clock, Client: l.clientConfig(), Paced: a.Paced, Eager: a.Eager,
	})
	return err
}

// Start begins the load at a time of the run's clock.
func (l *Load) Start(zero time.Duration, _ *None) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.schedule = measure.NewSchedule(l.workload, zero)
	if l.abusers != nil {
		l.abusers.Start(l.ctx, zero)
	}
	if l.assigned.Subscribers.Of+l.assigned.Bystanders.Of > 0 {
		l.subscribers = subscribers.Start(l.ctx, l.subscribersConfig(zero))
	}
	if l.routers != nil {
		l.routers.Start(l.schedule)
	}
	// Those that call back to back would call less often.
	if l.abusers == nil && l.assigned.Eager.Of == 0 {
		l.economize(zero)
	}
	return nil
}

// Sync checks the answers that the news allows, and returns what is new.
func (l *Load) Sync(b *routers.Briefing, f *routers.Findings) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	f.Sheet = measure.NewSheet()
	if l.routers != nil {
		*f = l.routers.Check(b)
		collectEarly()
	}
	if l.subscribers != nil {
		deliveries := l.subscribers.Deliveries()
		f.Sheet.Counts[measure.Deliveries], l.deliveries = deliveries-l.deliveries, deliveries
	}
	return nil
}

// SetEvents begins and ends events, so that just these are in force.
func (l *Load) SetEvents(active []Active, _ *None) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events.set(active, func(a Active) (undo func()) {
		if l.subscribers == nil || a.Index == FinalQuiesce || l.workload.Events[a.Index].Target != workload.TargetSubscribers {
			return func() {}
		}
		event, cohort := &l.workload.Events[a.Index], -1
		if event.Cohort != nil {
			cohort = *event.Cohort
		}
		if event.Do == workload.Kill {
			return l.subscribers.Kill(cohort, event.Fraction)
		}
		return l.subscribers.Pause(cohort, event.Fraction)
	})
	return nil
}

// WaitForRouters returns once the load is over and the routers' last calls have ended.
func (l *Load) WaitForRouters(None, *None) error {
	if l.routers != nil {
		l.routers.Wait()
	}
	return nil
}

// CensusOrder names districts to scan.
type CensusOrder struct {
	Districts []int
	// Detailed has them compared with Expected, region by region.
	Detailed bool
	Expected map[int][]ledger.Expected
}

// Count is what the scan of one district found.
type Count struct {
	District int
	Digest   ledger.Digest
	Sheet    *measure.Sheet
}

// Census scans some districts of the map.
func (l *Load) Census(order *CensusOrder, counts *[]Count) error {
	*counts = make([]Count, len(order.Districts))
	scans, ctx := errgroup.WithContext(l.ctx)
	var taken atomic.Int64
	// Each scanner keeps its client. Connecting costs many times what a small district does.
	for range min(runtime.GOMAXPROCS(0), len(order.Districts)) {
		scans.Go(func() error {
			c, err := l.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			for i := int(taken.Add(1)) - 1; i < len(order.Districts) && err == nil; i = int(taken.Add(1)) - 1 {
				(*counts)[i], err = l.count(ctx, c, order, order.Districts[i])
			}
			return err
		})
	}
	return scans.Wait()
}

func (l *Load) count(ctx context.Context, c *client.Client, order *CensusOrder, district int) (Count, error) {
	keys, _ := ledger.DistrictRange(l.keys, district)
	census := ledger.NewCensus(keys)
	if order.Detailed {
		census.Expect(order.Expected[district])
	}
	for span, err := range c.Scan(ctx, keys, region.Filter{}) {
		if err != nil {
			return Count{}, err
		}
		census.See(span)
	}
	census.Finish()
	return Count{district, census.Digest, census.Sheet}, nil
}
