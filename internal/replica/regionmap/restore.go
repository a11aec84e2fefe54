package regionmap

import (
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/server/internal/replica/regiontree"
)

// restoreTree runs a Restorer's steps side by side.
func restoreTree(position uint64, snapshot regiontree.Source) (*regiontree.Tree, error) {
	r, err := regiontree.NewRestorer(position, snapshot)
	if err != nil {
		return nil, err
	}
	var batches [16]regiontree.SpanBatch
	var steps errgroup.Group
	// The batches go round. A step that fails passes no more on, which ends those after it and then the reading.
	first := make(chan *regiontree.SpanBatch, len(batches))
	last := first
	for _, step := range r.Steps() {
		in, out := last, make(chan *regiontree.SpanBatch, len(batches))
		last = out
		steps.Go(func() error {
			defer close(out)
			for batch := range in {
				if err := step(batch); err != nil {
					return err
				}
				out <- batch
			}
			return nil
		})
	}
	steps.Go(func() (err error) {
		defer close(first)
		for i, more := 0, true; more && (i < len(batches) || <-last != nil); i++ {
			batch := &batches[i%len(batches)]
			if more, err = r.Read(batch); err == nil {
				first <- batch
			}
		}
		return err
	})
	return r.Finish(steps.Wait())
}
