package storehost

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost/schedule"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/storefeed"
)

// maxRegistering is how many stores register at once.
const maxRegistering = 32

// store is one simulated storage node.
type store struct {
	id uint64
	// schedule holds the table handles of the regions that the store leads.
	schedule *schedule.Schedule
	reporter *reporter
	meter    client.Meter
	// feed is nil on a host without feeds.
	feed *storefeed.Store
	// endHeeding ends the goroutine that repeats the reports that the feed asks for.
	endHeeding func()
	// brakes slow its reads of history.
	brakes brakes
	// outage is nil while the store is live.
	outage *outage
	// draining keeps the workload from moving regions to it.
	draining bool
}

func (s *store) live() bool { return s.outage == nil }

// storeSet is the host's stores, and what it knows of faults on other hosts.
type storeSet struct {
	keys        *keyspace.Map
	rng         *rand.Rand
	newReporter func(store uint64) *reporter
	// inCluster is the number of stores on all hosts.
	inCluster uint64

	byID map[uint64]*store
	// all is in order of ID.
	all []*store
	// These count the faults in force on each store of another host, and on each other host.
	remoteStoreFaults map[uint64]int
	remoteHostFaults  map[int]int
}

func newStoreSet(w *workload.Workload, keys *keyspace.Map, hostIndex int, rng *rand.Rand, newReporter func(uint64) *reporter) *storeSet {
	set := &storeSet{
		keys: keys, rng: rng, newReporter: newReporter, inCluster: uint64(w.Cluster.Stores),
		byID: map[uint64]*store{}, remoteStoreFaults: map[uint64]int{}, remoteHostFaults: map[int]int{},
	}
	for id := uint64(1); id <= set.inCluster; id++ {
		if keys.HostOf(id) == hostIndex {
			s := &store{id: id, schedule: schedule.New(timingOf(w, id)), reporter: newReporter(id)}
			set.byID[id], set.all = s, append(set.all, s)
		}
	}
	return set
}

func timingOf(w *workload.Workload, store uint64) schedule.Timing {
	rng := w.Rand("timing", int(store))
	t := schedule.Timing{Interval: w.Heartbeats.Interval.Duration(), Tick: w.Heartbeats.Tick.Duration()}
	t.Window = t.Interval
	if w.Heartbeats.Phase != workload.PhaseSpread {
		t.Window = min(w.Heartbeats.Burst.Duration(), t.Interval)
	}
	if w.Heartbeats.Phase != workload.PhaseAligned {
		t.Offset = time.Duration(rng.Float64() * float64(t.Interval))
	}
	t.TickOffset = time.Duration(rng.Float64() * float64(t.Tick))
	if w.Heartbeats.Order == workload.OrderRandom {
		t.Shuffle = rng
	}
	return t
}

// register tells the metadata service where the stores are, while the host opens.
func (set *storeSet) register(ctx context.Context, cluster *client.Client, address string, hostIndex int) error {
	registering, ctx := errgroup.WithContext(ctx)
	registering.SetLimit(maxRegistering)
	for _, s := range set.all {
		registering.Go(func() error {
			labels := map[string]string{Label: strconv.Itoa(hostIndex)}
			// The host's client is new, so only a store that has been removed is fenced.
			if err := cluster.TakeOverStore(ctx, client.Store{ID: s.id, Address: address, Labels: labels}); errors.Is(err, client.ErrFenced) {
				s.draining = true
			} else if err != nil {
				return fmt.Errorf("register store %d: %w", s.id, err)
			}
			return nil
		})
	}
	return registering.Wait()
}

// isStopped reports whether a fault has stopped a store of any host.
func (set *storeSet) isStopped(id uint64) bool {
	if s := set.byID[id]; s != nil {
		return !s.live()
	}
	return set.remoteStoreFaults[id] > 0 || set.remoteHostFaults[set.keys.HostOf(id)] > 0
}

// randomLive returns a random live store of this host, or nil.
func (set *storeSet) randomLive() *store {
	first := set.rng.IntN(len(set.all))
	for i := range set.all {
		if s := set.all[(first+i)%len(set.all)]; s.live() && !s.draining {
			return s
		}
	}
	return nil
}

// randomOther returns any store of the cluster but the region's leader, unless that is the only one.
// It prefers a live one, since there may be few.
func (set *storeSet) randomOther(row *table.Row) (id uint64) {
	for range maxTries {
		id = (uint64(row.Leader)+set.rng.Uint64N(max(set.inCluster-1, 1)))%set.inCluster + 1
		if !set.isStopped(id) {
			break
		}
	}
	return id
}
