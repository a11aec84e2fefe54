package reading

import (
	"time"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/buffers"
)

// scratchBytes is the largest buffer that is kept for later answers.
const scratchBytes = 4 << 20

// scratch is what a round works in.
type scratch struct {
	out []byte
	// queries are those of the round's shared lookups. Each has the codec of its read, and its span is
	// in out from ends[i] to ends[i+1].
	queries []region.Query
	codecs  []askedCodec
	ends    []int
	lookups []*Read
}

type askedCodec struct {
	Codec
	extras wire.Extras
}

// Small rounds are many, and would otherwise each come to hold a large one's buffer.
var smallScratch, largeScratch = make(buffers.Spares[scratch], budget.MostWorkers), make(buffers.Spares[scratch], budget.MostWorkers)

// answerRound answers the reads that are still wanted.
func (s *Service) answerRound(round []*budget.Job) {
	pool := smallScratch
	if len(round) == 1 && round[0].Large {
		pool = largeScratch
	}
	w := pool.Get()
	defer pool.Put(w)
	closed := s.state.CheckRoutes()
	for _, job := range round {
		switch r, _ := job.Task.(*Read); {
		case r == nil || r.wanted.Err() != nil:
		case r.routes && closed != nil:
			r.answered(nil, closed)
		case r.answer == nil:
			w.lookups = append(w.lookups, r)
		default:
			out, err := r.answer(w.out)
			r.answered(out, err)
			w.reuse(out)
		}
	}
	s.answerLookups(w)
}

// answerLookups looks up the keys of many reads together. Their cache misses then overlap.
func (s *Service) answerLookups(w *scratch) {
	for _, r := range w.lookups {
		w.queries, _, _ = r.codec.decodeLookup(w.queries, r.request) // It has been checked.
		for codec := (askedCodec{r.codec, wire.ExtrasAsked(r.request)}); len(w.codecs) < len(w.queries); {
			w.codecs = append(w.codecs, codec)
		}
	}
	out, ends := w.out, w.ends[:0]
	ends = append(ends, 0)
	encode := func(span *region.Span) {
		codec := w.codecs[len(ends)-1]
		out = codec.appendSpan(out, span, codec.extras)
		ends = append(ends, len(out))
	}
	s.Lookups.Add(uint64(len(w.queries)))
	s.state.Map.Read(func(r *regionmap.Reader) { lookUpRoutes(r, w.queries, encode) })
	first := 0
	for _, r := range w.lookups {
		r.answered(out[ends[first]:ends[first+r.job.Keys]], nil)
		first += r.job.Keys
	}
	w.reuse(out)
	clear(w.queries)
	clear(w.lookups)
	w.queries, w.codecs, w.ends, w.lookups = w.queries[:0], w.codecs[:0], ends, w.lookups[:0]
}

func (w *scratch) reuse(out []byte) {
	if cap(out) <= scratchBytes {
		w.out = spoil.Slice(out)
	}
}

func (r *Read) answered(answer []byte, err error) {
	r.job.Outside += time.Duration(len(r.request)+len(answer)) * r.transport.perByte
	r.deliver(answer, refused(err))
}
