package surveying

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"io"
	"os"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/plan"
)

// claimsBetweenLooks is how often a pass sees whether the replica is stopping.
const claimsBetweenLooks = 4096

// sorter puts the stores' claims in key order, in bounded memory. It sorts some at a time into the runs of one file, and
// merges those whenever the claims are wanted. After an error it gives too few, so the caller must look at err last.
type sorter struct {
	ctx   context.Context
	spool *spool
	err   error
	file  *os.File
	runs  []run
	// encoded has the claims of the next run, and places where each lies.
	encoded []byte
	places  []place
}

type run struct {
	from, to int64
	claims   int
}

type place struct{ from, to uint32 }

func (s *spool) newSorter(ctx context.Context) *sorter { return &sorter{ctx: ctx, spool: s} }

func (s *sorter) close() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
	}
}

// add takes a store's claims, and lets amend change each. Stores must come in order.
func (s *sorter) add(list listFile, store uint64, amend func(*plan.Claim)) {
	if list.claims == 0 || s.err != nil {
		return
	}
	file, err := os.Open(list.name)
	if s.err = err; err != nil {
		return
	}
	defer file.Close()
	for r := newReader(file, list.claims); r.left > 0 && s.err == nil; {
		if s.err = r.next(); s.err != nil {
			return
		}
		amend(r.Claim)
		from := len(s.encoded)
		s.encoded = appendClaim(s.encoded, plan.Held{Claim: r.Claim, Store: store})
		if s.places = append(s.places, place{uint32(from), uint32(len(s.encoded))}); len(s.encoded) >= s.spool.runBytes {
			s.err = cmp.Or(s.ctx.Err(), s.writeRun())
		}
	}
}

func (s *sorter) writeRun() (err error) {
	slices.SortFunc(s.places, func(a, b place) int {
		return cmp.Or(bytes.Compare(firstKey(s.encoded[a.from:]), firstKey(s.encoded[b.from:])), cmp.Compare(a.from, b.from))
	})
	next := run{claims: len(s.places)}
	if len(s.runs) > 0 {
		next.from = s.runs[len(s.runs)-1].to
	} else if s.file, err = os.CreateTemp(s.spool.path, "sorted"); err != nil {
		return err
	}
	w := newWriter()
	w.Reset(s.file)
	var framed []byte
	for _, p := range s.places {
		framed = wire.AppendBytes(framed[:0], s.encoded[p.from:p.to])
		if _, err := w.Write(framed); err != nil {
			return err
		}
	}
	if err := w.Close(); err != nil {
		return err
	}
	next.to, err = s.file.Seek(0, io.SeekCurrent)
	s.runs, s.encoded, s.places = append(s.runs, next), s.encoded[:0], s.places[:0]
	return err
}

// finish returns all the claims. They may be run until close, by several loops at once, but on one goroutine at a time.
func (s *sorter) finish() plan.Claims {
	if len(s.places) > 0 && s.err == nil {
		s.err = s.writeRun()
	}
	s.encoded, s.places = nil, nil
	return func(yield func(plan.Held) bool) {
		if s.err == nil {
			err := s.merge(yield)
			s.err = cmp.Or(s.err, err)
		}
	}
}

func (s *sorter) merge(yield func(plan.Held) bool) error {
	var readers byNextClaim
	for i, run := range s.runs {
		r := &runReader{newReader(io.NewSectionReader(s.file, run.from, run.to-run.from), run.claims), i}
		if err := r.next(); err != nil {
			return err
		}
		readers = append(readers, r)
	}
	for heap.Init(&readers); len(readers) > 0 && yield(readers[0].Held); {
		if readers[0].left%claimsBetweenLooks == 0 && s.ctx.Err() != nil {
			return s.ctx.Err()
		}
		if readers[0].left == 0 {
			heap.Pop(&readers)
			continue
		}
		if err := readers[0].next(); err != nil {
			return err
		}
		heap.Fix(&readers, 0)
	}
	return nil
}

type runReader struct {
	*reader
	run int
}

// byNextClaim is a heap.
type byNextClaim []*runReader

func (h byNextClaim) Len() int      { return len(h) }
func (h byNextClaim) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byNextClaim) Push(r any)   { *h = append(*h, r.(*runReader)) }

func (h byNextClaim) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].Range.Start, h[j].Range.Start), cmp.Compare(h[i].run, h[j].run)) < 0
}

func (h *byNextClaim) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
