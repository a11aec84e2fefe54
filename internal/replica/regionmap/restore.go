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
	// One batch is being decoded, one is being added, and the rest wait between the two.
	var batches [16]regiontree.SpanBatch
	decoded := make(chan *regiontree.SpanBatch, len(batches)-2)
	var steps errgroup.Group
	steps.Go(func() (err error) {
		defer close(decoded)
		for i, more := 0, true; more; i = (i + 1) % len(batches) {
			if more, err = r.Decode(&batches[i]); err == nil {
				decoded <- &batches[i]
			}
		}
		return err
	})
	for batch := range decoded {
		r.Add(batch)
	}
	if steps.Wait() == nil {
		for part := range uint32(regiontree.IDParts) {
			steps.Go(func() error { return r.FileIDs(part) })
		}
	}
	return r.Finish(steps.Wait())
}
