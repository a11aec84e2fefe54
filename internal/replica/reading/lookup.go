package reading

import (
	"cmp"
	"slices"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/buffers"
)

var spareQueries = make(buffers.Spares[[]region.Query], 2*budget.MostWorkers)

// withQueries lends use a lookup's queries, if they are valid.
func withQueries(c Codec, request []byte, use func(queries []region.Query, paged bool) error) error {
	spare := spareQueries.Get()
	defer spareQueries.Put(spare)
	queries, paged, err := c.decodeLookup(*spare, request)
	if err = cmp.Or(err, wire.ValidateQueries(queries)); err == nil {
		err = use(queries, paged)
	}
	clear(queries)
	*spare = queries[:0]
	return err
}

var errLongAnswer = refusal.Invalid.Because("the answer is past the limit of %d bytes: ask for less at once", region.MaxMessageBytes)

// Lookup is the Open of a lookup.
func (s *Service) Lookup(c Codec, request []byte) (r Read, err error) {
	r.routes = true
	shared := false
	if len(request) <= budget.SmallRequestBytes {
		err = withQueries(c, request, func(queries []region.Query, paged bool) error {
			r.job.Keys, r.job.Large = len(queries), !wire.SmallLookup(len(queries), len(request))
			// A page may have to end after any read of the map.
			shared = !r.job.Large && (!paged || len(queries) <= lookupsPerRead)
			return nil
		})
	}
	if !shared {
		r.answer = func(out []byte) ([]byte, error) { return s.lookUpAlone(c, request, out) }
	}
	return r, err
}

func (s *Service) lookUpAlone(c Codec, request, out []byte) ([]byte, error) {
	extras := wire.ExtrasAsked(request)
	err := withQueries(c, request, func(queries []region.Query, paged bool) (err error) {
		// One Read, so that the answer has all of a split or merge, or none of it.
		s.state.Map.Read(func(r *regionmap.Reader) {
			for chunk := range slices.Chunk(queries, lookupsPerRead/2) {
				s.Lookups.Add(uint64(len(chunk)))
				lookUpRoutes(r, chunk, func(span *region.Span) { out = c.appendSpan(out, span, extras) })
				if paged && len(out) >= pageBytes {
					return
				}
				if len(out) > region.MaxMessageBytes {
					err = errLongAnswer
					return
				}
			}
		})
		return err
	})
	return out, err
}
