package storehost

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/rota"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/storefeed"
)

const (
	// maxRegistering is how many stores register at once.
	maxRegistering = 32
	// maxUnanswered is how many of one store's reports may wait. Further ones are never answered.
	maxUnanswered = 1 << 22
)

// store is one simulated storage node.
type store struct {
	id uint64
	// rota holds the table slots of the regions that the store leads.
	rota     *rota.Rota
	reporter *reporter
	// feed is nil on a host without feeds.
	feed *storefeed.Store
	// stop is nil while the store is live.
	stop *stop
}

// reporter is a store's connection to the metadata service. A killed store comes back with a new one.
type reporter struct {
	*client.Reporter
	unanswered atomic.Int64
	killed     atomic.Bool
}

func (h *Host) openStores(ctx context.Context) error {
	h.stores = map[uint64]*store{}
	registering, ctx := errgroup.WithContext(ctx)
	registering.SetLimit(maxRegistering)
	for id := uint64(1); id <= uint64(h.cfg.Workload.Cluster.Stores); id++ {
		if h.cfg.Keys.HostOf(id) != h.cfg.Index {
			continue
		}
		s := &store{id: id, rota: rota.New(timingOf(h.cfg.Workload, id)), reporter: h.newReporter(id)}
		h.stores[id], h.ordered = s, append(h.ordered, s)
		registering.Go(func() error {
			labels := map[string]string{Label: strconv.Itoa(h.cfg.Index)}
			if err := h.cfg.Client.RegisterStore(ctx, client.Store{ID: id, Address: h.cfg.Address, Labels: labels}); err != nil {
				return fmt.Errorf("register store %d: %w", id, err)
			}
			return nil
		})
	}
	return registering.Wait()
}

func (h *Host) newReporter(id uint64) *reporter {
	r := &reporter{}
	r.Reporter = h.cfg.Client.NewReporter(client.ReporterConfig{MaxPending: maxUnanswered, OnAnswers: func(answers []client.Answer) {
		if r.killed.Load() {
			return
		}
		for i := range answers {
			a := &answers[i]
			if a.Tag += uint64(a.Piece); a.Verdict == region.Invalid {
				h.fail(fmt.Errorf("a report of store %d was refused: %w", id, a.Err))
			}
		}
		h.cfg.Reports.Answered(id, answers)
		r.unanswered.Add(-int64(len(answers)))
	}})
	return r
}

func timingOf(w *workload.Workload, store uint64) rota.Timing {
	rng := w.Rand("timing", int(store))
	t := rota.Timing{Interval: w.Heartbeats.Interval.Duration(), Tick: w.Heartbeats.Tick.Duration()}
	t.Window = t.Interval
	if w.Heartbeats.Phase != workload.PhaseSpread {
		t.Window = min(w.Heartbeats.Burst.Duration(), t.Interval)
	}
	if w.Heartbeats.Phase != workload.PhaseAligned {
		t.Offset = time.Duration(rng.Float64() * float64(t.Interval))
	}
	t.TickOffset = time.Duration(rng.Float64() * float64(t.Tick))
	return t
}

func (h *Host) leaderOf(row *table.Row) *store { return h.stores[uint64(row.Leader)] }

// isStopped reports whether a fault has stopped a store of any host.
func (h *Host) isStopped(id uint64) bool {
	if s := h.stores[id]; s != nil {
		return s.stop != nil
	}
	return h.stoppedElsewhere[id] > 0 || h.stoppedHosts[h.cfg.Keys.HostOf(id)] > 0
}

// eachRegion visits the regions that s leads. A visit may give its region another leader.
func (h *Host) eachRegion(s *store, visit func(*table.Row)) {
	for _, member := range s.rota.Members() {
		if member != rota.Nobody {
			visit(h.table.Row(table.Slot(member)))
		}
	}
}

// liveStore returns a random live store of this host, or nil.
func (h *Host) liveStore() *store {
	first := h.rng.IntN(len(h.ordered))
	for i := range h.ordered {
		if s := h.ordered[(first+i)%len(h.ordered)]; s.stop == nil {
			return s
		}
	}
	return nil
}

// addRegion puts a region in the table and in its leader's rota.
func (h *Host) addRegion(row table.Row, keys region.Range) *table.Row {
	added := h.table.Add(row, keys)
	added.Turn = h.leaderOf(added).rota.Add(uint32(added.Slot()))
	return added
}

func (h *Host) removeRegion(row *table.Row) {
	h.leaderOf(row).rota.Remove(row.Turn)
	h.table.Remove(row)
}
