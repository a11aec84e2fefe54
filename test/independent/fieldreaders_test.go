package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/api/quarryv1"
)

// startFieldReaders gives each member a heavy reader with a connection of its own, and in the long
// check a second, which asks for the largest answers and for watches that it never reads.
func (f *fieldClients) startFieldReaders(readers *crowd) {
	for slot := range len(f.members()) {
		f.onOwnConnection(readers, slot, 910, f.readField)
		if long() {
			f.onOwnConnection(readers, slot, 920, hog)
		}
	}
}

func (f *fieldClients) onOwnConnection(readers *crowd, slot, stream int, read func(context.Context, *rand.Rand, *replica)) {
	rng, own := random(stream+slot), &replica{}
	readers.repeat(20*time.Millisecond, func() {
		members := f.members()
		if r := members[slot%len(members)]; r.id != own.id {
			own = &replica{id: r.id, MapServiceClient: quarryv1.NewMapServiceClient(dial(f.t, r.Addr))}
		}
		ctx, cancel := context.WithTimeout(readers.ctx, wideTimeout)
		defer cancel()
		read(ctx, rng, own)
	})
}

// hog is only load, so its answers and refusals are dropped.
func hog(ctx context.Context, _ *rand.Rand, from *replica) {
	for range 4 {
		_, _ = from.Watch(ctx, &quarryv1.WatchRequest{})
	}
	_, _ = from.Scan(ctx, &quarryv1.ScanRequest{Limit: 16384})
	_, _ = from.Cut(ctx, &quarryv1.CutRequest{Parts: 4096})
	rest(ctx, time.Second)
}

func (f *fieldClients) readField(ctx context.Context, rng *rand.Rand, from *replica) {
	s := sighting{who: fmt.Sprint("replica ", from.id), sent: now()}
	var err error
	switch rng.IntN(4) {
	case 0:
		var size *quarryv1.SizeResponse
		size, err = from.Size(ctx, &quarryv1.SizeRequest{Range: fieldKeyRange(0, fieldCells)})
		s.kind, s.size = fieldSize, total{size.GetBytes(), size.GetKeys(), size.GetRegions(), size.GetInsideBytes(), size.GetHasGaps()}
	case 1:
		err = s.scan(ctx, from, rng.IntN(fieldCells))
	default:
		s.draw(rng, f.lastID.Load())
		err = s.lookUp(ctx, from)
	}
	if err == nil {
		s.back = now()
		f.sightings.add(s)
	}
}

// askAfter asks every replica for regions the moment that their eviction is answered, which is when
// one may have applied it and not yet swept them.
func (f *fieldClients) askAfter(evicted []uint32) {
	for _, from := range f.members() {
		f.readers.Go(func() {
			ctx, cancel := context.WithTimeout(f.readers.ctx, wideTimeout)
			defer cancel()
			s := sighting{kind: fieldByID, who: fmt.Sprint("replica ", from.id), sent: now(), asked: evicted}
			if len(evicted) > 0 && s.lookUp(ctx, from) == nil {
				s.back = now()
				f.sightings.add(s)
			}
		})
	}
}

func (s *sighting) draw(rng *rand.Rand, lastID uint32) {
	s.kind = oneOf(rng, []string{fieldByKey, fieldByID})
	for range 1 << rng.IntN(10) {
		at := rng.Uint32N(fieldCells)
		if s.kind == fieldByID {
			at = oneOf(rng, []uint32{1 + at, lastID - at})
		}
		s.asked = append(s.asked, at)
	}
}

func (s *sighting) lookUp(ctx context.Context, from *replica) error {
	request := &quarryv1.LookupRequest{}
	for _, at := range s.asked {
		query := &quarryv1.Query{By: &quarryv1.Query_Key{Key: fieldKey(int(at))}}
		if s.kind == fieldByID {
			query.By = &quarryv1.Query_Id{Id: firstFieldID + uint64(at)}
		}
		request.Queries = append(request.Queries, query)
	}
	response, err := from.Lookup(ctx, request)
	for _, span := range response.GetSpans() {
		s.tiles = append(s.tiles, tileOf(regionOf(span)))
	}
	return err
}

// scan counts each span as a lookup of its first cell in the range.
func (s *sighting) scan(ctx context.Context, from *replica, first int) error {
	s.kind = fieldByKey
	page, err := from.Scan(ctx, &quarryv1.ScanRequest{Range: fieldKeyRange(first, fieldCells), Limit: 1024})
	for _, span := range page.GetSpans() {
		r, cell := regionOf(span), first
		if start := r.Range.Start; len(start) == 3 {
			cell = max(first, int(start[1])<<8|int(start[2]))
		}
		s.asked, s.tiles = append(s.asked, uint32(cell)), append(s.tiles, tileOf(r))
	}
	return err
}
