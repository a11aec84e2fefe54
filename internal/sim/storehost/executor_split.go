package storehost

import (
	"bytes"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// idBlock is how many region IDs a host takes from the service at a time.
const idBlock = 4 * region.MaxPieces

// idPool is the region IDs that the host has yet to use, and the splits that wait for more.
type idPool struct {
	next, end uint64
	waiting   []*task
}

func (e *executor) split(t *task, row *table.Row) {
	ids := &e.regionIDs
	if ids.end-ids.next < region.MaxPieces {
		e.waitForIDs(t)
		return
	}
	cuts := e.randomCuts(t, e.regions.table.Range(row))
	if len(cuts) == 0 {
		e.retry(t)
		return
	}
	e.topology.split(row, cuts, ids.next)
	ids.next += uint64(len(cuts))
	e.done(t)
}

// randomCuts returns the keys at which to split a range, in order. A tail is cut at its growing end.
func (e *executor) randomCuts(t *task, keys region.Range) (cuts [][]byte) {
	wanted := min(max(t.Batch.Int(e.rng), 1), region.MaxPieces-1)
	if t.Pick == workload.PickTail && bytes.Compare(t.key, keys.Start) > 0 {
		cuts, keys.End = append(cuts, t.key), t.key
	}
	// Each key is sent twice, and half of the message is left for the rest.
	for room := region.MaxMessageBytes / 4; len(cuts) < wanted; {
		cut, ok := e.keys.AppendBetween(nil, e.rng, keys)
		room -= len(cut)
		if !ok || room < 0 {
			break
		}
		cuts = append(cuts, cut)
	}
	slices.SortFunc(cuts, bytes.Compare)
	return slices.CompactFunc(cuts, bytes.Equal)
}

// waitForIDs queues a split until the pool is refilled. The first to wait asks the service.
func (e *executor) waitForIDs(t *task) {
	ids := &e.regionIDs
	if len(ids.waiting) == maxWaiting {
		return
	}
	ids.waiting = append(ids.waiting, t)
	if len(ids.waiting) > 1 {
		return
	}
	e.run.background(func() {
		first, err := e.client.AllocateIDs(e.run.ctx, idBlock)
		e.run.locked(func() {
			waiting, resume := ids.waiting, e.retry
			ids.waiting = nil
			if err == nil {
				ids.next, ids.end, resume = first, first+idBlock, e.attempt
			}
			for _, t := range waiting {
				resume(t)
			}
		})
	})
}
