package planner

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// scanParts is how many parts of a range are read at once.
const scanParts = 8

// layout is where every region of a range lies. It has no keys and no pointers, so that millions are cheap.
type layout struct {
	stores []client.Store
	orders []client.Order
	saved  client.Placement
	index  placement.Index
	heat   *heat
	// regions is in key order.
	regions []entry
	// restBytes has what each store holds of the regions that a Rehearsal leaves out.
	restBytes map[uint64]int64
	// peers has every region's peers and then its learners, as indexes of stores.
	peers []place
	// places has each store's index. Those past the stores' are for stores that have been removed.
	places map[uint64]place
	ids    []uint64
	// gaps counts the stretches of keys that no store has reported, and filling says that this has lately changed.
	gaps    int
	filling bool
	// unordered has the moves that the plan before did not get to.
	unordered []*Move
	// failed has, by region, the learners that have been given up since it was last at rest, and overdue the regions that give one up now.
	failed  map[uint64][]uint64
	overdue map[uint64]bool
	// refused is that of the plan before.
	refused map[uint64][]uint64
	// pauses are those that earlier plans began.
	pauses pauses
}

// place is the index of a store.
type place = int32

// entry is one region.
type entry struct {
	id, bytes uint64
	// room is what a copy needs, which is bytes if that has been measured.
	room  uint64
	epoch region.Epoch
	// Its peers are count items of the layout's, from first.
	first  uint32
	leader place
	// change is its index among the planner's changes, counted from 1.
	change uint32
	// heat is its load, and hot says that it is among its store's hottest.
	heat float32
	hot  bool
	// lagging has a bit for each peer that is, by its place among them, and stalled for those of them that are to be replaced.
	lagging, stalled uint16
	// piece is that of the index which has its first key, and edges counts the later ones that start inside it.
	piece           uint16
	edges           uint8
	count, learners uint8
	obstacle        Obstacle
	// follows says that it starts where the one before it ends, and pinned that it is not to be cooled, evened out or merged.
	// One that is scattered may be cooled.
	follows, pinned, scattered bool
	// unconfirmed and unmeasured are as for a span.
	unconfirmed, unmeasured bool
	tenancy                 tenancy
}

func newLayout(stores []client.Store, orders []client.Order) *layout {
	l := &layout{orders: plainOrders(orders), index: placement.NewIndex(nil), heat: newHeat(nil), places: map[uint64]place{}}
	for _, s := range stores {
		if !s.Removed {
			l.stores = append(l.stores, s)
			l.placeOf(s.ID)
		}
	}
	return l
}

func (l *layout) placeOf(store uint64) place {
	p, known := l.places[store]
	if !known {
		p = place(len(l.ids))
		l.places[store], l.ids = p, append(l.ids, store)
	}
	return p
}

func (l *layout) peersOf(r *entry) []place { return l.peers[r.first : r.first+uint32(r.count)] }

func (l *layout) learnersOf(r *entry) []place { return l.peers[r.first+uint32(r.count):][:r.learners] }

func (l *layout) isLagging(r *entry, store place) bool { return l.isAmong(r, r.lagging, store) }

// isAmong says whether a store is one of those of a region's peers that have a bit.
func (l *layout) isAmong(r *entry, bits uint16, store place) bool {
	at := slices.Index(l.peersOf(r), store)
	return at >= 0 && bits>>at&1 != 0
}

func (l *layout) add(r *region.Region, follows bool) {
	e := entry{id: r.ID, bytes: r.Bytes, epoch: r.Epoch, first: uint32(len(l.peers)), count: uint8(len(r.Peers)), follows: follows}
	first, end := l.index.Find(r.Range)
	e.piece, e.edges, e.pinned = uint16(first), uint8(min(end-first-1, math.MaxUint8)), end > first+1
	e.tenancy = tenancyOf(r, &l.index[first])
	for i, peer := range r.Peers {
		if l.peers = append(l.peers, l.placeOf(peer)); peer == r.Leader {
			e.leader = l.peers[len(l.peers)-1]
		}
		if slices.Contains(r.Lagging(), peer) {
			e.lagging |= 1 << i
		}
	}
	for _, learner := range r.Learners() {
		l.peers, e.learners = append(l.peers, l.placeOf(learner)), e.learners+1
	}
	l.regions = append(l.regions, e)
}

// join appends a layout of the keys that come next.
func (l *layout) join(next *layout) {
	places := make([]place, len(next.ids))
	for i, id := range next.ids {
		places[i] = l.placeOf(id)
	}
	for _, r := range next.regions {
		r.first, r.leader = r.first+uint32(len(l.peers)), places[r.leader]
		l.regions = append(l.regions, r)
	}
	for _, peer := range next.peers {
		l.peers = append(l.peers, places[peer])
	}
	l.gaps += next.gaps
}

// readLayout lists the orders before the regions, so that one which ends meanwhile is not missed in both.
func readLayout(ctx context.Context, c *client.Client, keys region.Range) (*layout, error) {
	orders, ordersErr := c.Orders(ctx)
	parts, _, cutErr := c.Cut(ctx, keys, scanParts)
	if err := errors.Join(ordersErr, cutErr); err != nil {
		return nil, err
	}
	saved, err := c.Placement(ctx)
	if err != nil {
		return nil, err
	}
	index := placement.NewIndex(saved.Rules)
	pieces, regions := make([]*layout, len(parts)), 0
	scans, scanning := errgroup.WithContext(ctx)
	for i, part := range parts {
		pieces[i], regions = newLayout(nil, nil), regions+int(part.Regions)
		pieces[i].index = index
		scans.Go(func() error { return pieces[i].scan(scanning, c, part, i == 0) })
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	// The stores come last, so that a peer which is not among them has been removed, and is not new.
	stores, err := c.Stores(ctx)
	if err != nil {
		return nil, err
	}
	reported, err := c.Load(ctx, &quarryv1.GetLoadRequest{Regions: region.MaxBatch, Warm: true})
	if err != nil {
		return nil, err
	}
	l := newLayout(stores, orders)
	l.heat = newHeat(reported)
	l.saved, l.index = saved, index
	l.regions = slices.Grow(l.regions, regions+regions/100)
	for _, piece := range pieces {
		l.join(piece)
	}
	return l, nil
}

// scan leaves a region that starts before the part to the part before, if there is one.
func (l *layout) scan(ctx context.Context, c *client.Client, part region.Part, first bool) error {
	l.regions, l.peers = slices.Grow(l.regions, int(part.Regions+part.Regions/100)), slices.Grow(l.peers, int(3*part.Regions))
	var end []byte
	if !first {
		end = slices.Clone(part.Range.Start)
	}
	for span, err := range c.Scan(ctx, part.Range, region.Filter{}) {
		if err != nil {
			return err
		}
		// One that overlaps the last has merged during the scan, and is left to the next plan.
		switch order := bytes.Compare(span.Range.Start, end); {
		case order < 0:
		case span.IsGap():
			l.gaps++
		default:
			l.add(&span.Region, order == 0)
			added := &l.regions[len(l.regions)-1]
			added.unconfirmed, added.unmeasured = span.Unconfirmed(), span.Unmeasured
			end = append(end[:0], span.Range.End...)
		}
	}
	return nil
}
