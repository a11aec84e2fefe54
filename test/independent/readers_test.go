package independent

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// allLanes is the keys of every lane.
var allLanes = region.Range{Start: cellKey(0, 0), End: cellKey(lanes, 0)}

// pieceOf turns a span into the model's terms. One that no lane could hold matches no state.
func pieceOf(lane int, r *region.Region) piece {
	if r.ID == 0 {
		return piece{version: r.Epoch.Version}
	}
	p := piece{id: r.ID, version: r.Epoch.Version, confVer: r.Epoch.ConfVer, term: r.Term, leader: r.Leader, bytes: r.Bytes, keys: r.Keys}
	if len(r.Range.Start) == 2 && len(r.Range.End) == 2 && slices.Equal(slices.Sorted(slices.Values(r.Peers)), p.peers()) {
		p.from, p.to = int(r.Range.Start[1])-lane*cells, int(r.Range.End[1])-lane*cells
	}
	return p
}

func regionOf(span *quarryv1.Span) *region.Region {
	if gap := span.GetGap(); gap != nil {
		return &region.Region{Range: region.Range{Start: gap.GetRange().GetStart(), End: gap.GetRange().GetEnd()}, Epoch: region.Epoch{Version: gap.GetFloor()}}
	}
	r := span.GetRegion()
	return &region.Region{
		ID: r.GetId(), Range: region.Range{Start: r.GetRange().GetStart(), End: r.GetRange().GetEnd()},
		Epoch:  region.Epoch{Version: r.GetEpoch().GetVersion(), ConfVer: r.GetEpoch().GetConfVer()},
		Leader: r.GetLeader(), Term: r.GetTerm(), Peers: r.GetPeers(), Bytes: r.GetBytes(), Keys: r.GetKeys(),
	}
}

// question draws a read. It asks by ID for a region that may have left the map, or not reached it.
func question(rng *rand.Rand, world []*lane) call {
	c := call{kind: oneOf(rng, []kind{keyLookup, keyLookup, idLookup, laneSize, laneSize, wideSize}), lane: rng.IntN(lanes), from: rng.IntN(cells)}
	c.to = c.from + 1 + rng.IntN(cells-c.from)
	l := world[c.lane]
	l.mu.Lock()
	defer l.mu.Unlock()
	c.id, c.sent = l.lastID-rng.Uint64N(cells), now()
	return c
}

func (c call) sizeRange() *quarryv1.KeyRange {
	if c.kind == wideSize {
		return &quarryv1.KeyRange{Start: cellKey(firstSolo, 0), End: allLanes.End}
	}
	return cellRange(c.lane, c.from, c.to)
}

func (c call) query() region.Query {
	if c.kind == idLookup {
		return region.Query{By: region.ByID, ID: c.id}
	}
	return region.Query{By: region.ByKey, Key: cellKey(c.lane, c.from)}
}

func lookupRequest(calls ...call) *quarryv1.LookupRequest {
	request := &quarryv1.LookupRequest{}
	for _, c := range calls {
		query := &quarryv1.Query{By: &quarryv1.Query_Key{Key: cellKey(c.lane, c.from)}}
		if c.kind == idLookup {
			query.By = &quarryv1.Query_Id{Id: c.id}
		}
		request.Queries = append(request.Queries, query)
	}
	return request
}

// readByGRPC asks one replica, and reports whether it answered.
func (m *mapClients) readByGRPC(from *replica, c call) bool {
	ctx, cancel := context.WithTimeout(m.ctx, tryTimeout)
	defer cancel()
	c.replica = from.id
	if c.kind == laneSize || c.kind == wideSize {
		s, err := from.Size(ctx, &quarryv1.SizeRequest{Range: c.sizeRange()})
		if err != nil {
			return false
		}
		c.position, c.size = s.GetPosition(), total{s.GetBytes(), s.GetKeys(), s.GetRegions(), s.GetInsideBytes(), s.GetHasGaps()}
	} else {
		response, err := from.Lookup(ctx, lookupRequest(c))
		if err != nil {
			return false
		}
		c.found = pieceOf(c.lane, regionOf(response.GetSpans()[0]))
	}
	c.back = now()
	m.calls.add(c)
	return true
}

// streamLookups asks one replica on one stream, without waiting for earlier answers, until that ends.
func (m *mapClients) streamLookups(ctx context.Context, from *replica, life time.Duration, questions <-chan call) {
	const depth = 8
	ctx, cancel := context.WithTimeout(ctx, life)
	defer cancel()
	stream, err := from.LookupStream(ctx)
	if err != nil {
		return
	}
	asked := make(chan call, depth)
	go func() {
		for {
			select {
			case c := <-questions:
				if len(asked) < depth {
					c.replica, c.sent, c.pipelined = from.id, now(), len(asked) > 0
					asked <- c
					_ = stream.Send(lookupRequest(c)) // Recv gives the error.
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		response, err := stream.Recv()
		if err != nil {
			return
		}
		if len(asked) == 0 {
			m.t.Errorf("a stream of lookups gave an answer too many: %v", response)
			return
		}
		c := <-asked
		c.back, c.found = now(), pieceOf(c.lane, regionOf(response.GetSpans()[0]))
		m.calls.add(c)
	}
}

// lookUpAll asks one replica for every cell in one batch. One cell of each lane is searched.
func (m *mapClients) lookUpAll(from *replica, searched int) {
	ctx, cancel := context.WithTimeout(m.ctx, tryTimeout)
	defer cancel()
	var batch []call
	for i := range lanes * cells {
		batch = append(batch, call{kind: keyLookup, sent: now(), replica: from.id, lane: i / cells, from: i % cells, unsearched: i%cells != searched})
	}
	if response, err := from.Lookup(ctx, lookupRequest(batch...)); err == nil {
		for i, c := range batch {
			c.back, c.found = now(), pieceOf(c.lane, regionOf(response.GetSpans()[i]))
			m.calls.add(c)
		}
	}
}

func (m *mapClients) readByClient(ctx context.Context, c call) {
	if c.kind == laneSize || c.kind == wideSize {
		m.sizeByClient(ctx, c, region.Range{Start: c.sizeRange().GetStart(), End: c.sizeRange().GetEnd()})
		return
	}
	if spans, err := m.newest.Load().Lookup(ctx, []region.Query{c.query()}); err == nil {
		c.via, c.back, c.found = byClient, now(), pieceOf(c.lane, &spans[0].Region)
		m.calls.add(c)
	}
}

func (m *mapClients) sizeByClient(ctx context.Context, c call, keys region.Range) {
	if s, err := m.client.Size(ctx, keys); err == nil {
		c.back, c.position, c.size = now(), s.Position, total{s.Bytes, s.Keys, s.Regions, s.InsideBytes, s.HasGaps}
		m.calls.add(c)
	}
}

// scan lists one lane on one replica. A scan is no snapshot, so each cell counts as a lookup.
func (m *mapClients) scan(from *replica, lane int) {
	ctx, cancel := context.WithTimeout(m.ctx, tryTimeout)
	defer cancel()
	c := call{kind: keyLookup, sent: now(), replica: from.id, lane: lane}
	page, err := from.Scan(ctx, &quarryv1.ScanRequest{Range: cellRange(lane, 0, cells)})
	c.back = now()
	if err != nil {
		return
	}
	for c.from = range cells {
		i := slices.IndexFunc(page.GetSpans(), func(s *quarryv1.Span) bool { return regionOf(s).Range.Contains(cellKey(lane, c.from)) })
		if i >= 0 {
			c.found = pieceOf(lane, regionOf(page.GetSpans()[i]))
			m.calls.add(c)
		} else if len(page.GetNext()) == 0 {
			m.t.Errorf("a scan of lane %d left out cell %d: %v", lane, c.from, page)
		}
	}
}

// mirror is the lanes as a watcher of the map knows them.
type mirror struct {
	mu       sync.Mutex
	regions  map[uint64]region.Region
	position uint64
}

func (w *mirror) apply(update client.MapUpdate) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if update.Clear {
		clear(w.regions)
	}
	for _, id := range update.Removed {
		delete(w.regions, id)
	}
	for _, r := range update.Regions {
		if r.Range.Overlaps(allLanes) {
			maps.DeleteFunc(w.regions, func(_ uint64, held region.Region) bool { return held.Range.Overlaps(r.Range) })
			w.regions[r.ID] = r
		}
	}
	w.position = update.Position
	return nil
}

// routes is nil until the watcher has reached a position.
func (w *mirror) routes(position uint64) map[uint64]string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.position < position {
		return nil
	}
	routes := map[uint64]string{}
	for id, r := range w.regions {
		routes[id] = routeOf(&r)
	}
	return routes
}

func routeOf(r *region.Region) string { return fmt.Sprint(r.Range, r.Epoch, r.Leader, r.Peers) }
