package client

import (
	"bytes"
	"context"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// An answer to a roll call stays within these limits, but for its last range.
const maxKept, maxKeptBytes = 1024, 64 << 10

// rollCall is a call of StoreConfig.RollCall. answer is set, unless that failed, before done is closed.
type rollCall struct {
	number uint64
	done   chan struct{}
	answer *quarryv1.RollCallAnswer
}

func (c *rollCall) running() bool {
	select {
	case <-c.done:
		return false
	default:
		return true
	}
}

// result returns the answer, if there is one yet. c may be nil.
func (c *rollCall) result() *quarryv1.RollCallAnswer {
	if c == nil || c.running() {
		return nil
	}
	return c.answer
}

// Recovery is always 0.
//
// Deprecated: a recovery founds a new cluster, whose calls are ErrWrongCluster.
func (c *Client) Recovery() uint64 { return 0 }

// attend starts to answer the roll call that the leader has named, if any.
func (r *storeRun) attend(ctx context.Context, number uint64) {
	if c := r.roll; c != nil && (c.running() || c.answer != nil && c.number == number) {
		return
	}
	if r.roll = nil; number == 0 || r.RollCall == nil {
		return
	}
	call := &rollCall{number: number, done: make(chan struct{})}
	r.roll = call
	r.running.Go(func() {
		kept, err := r.RollCall(ctx, number)
		if err == nil {
			call.answer = &quarryv1.RollCallAnswer{RollCall: number, Kept: coverKept(kept)}
			defer r.finished.Raise()
		}
		close(call.done)
	})
}

// coverKept returns copies that cover kept. If there are too many, the last stands for all the rest, and is as new as
// any of them.
func coverKept(kept []region.Region) (cover []*quarryv1.Region) {
	size := 0
	kept = slices.SortedFunc(slices.Values(kept), func(a, b region.Region) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	for i := range kept {
		keys := kept[i].Range
		if size += len(keys.Start) + len(keys.End); size > maxKeptBytes || len(cover) == maxKept-1 {
			rest := slices.MaxFunc(kept[i:], func(a, b region.Region) int { return a.CompareState(&b) })
			rest.Range = keys
			for _, r := range kept[i:] {
				if len(rest.Range.End) > 0 && r.Range.EndsAfter(rest.Range.End) {
					rest.Range.End = r.Range.End
				}
			}
			return append(cover, wire.CopyToProto(&rest))
		}
		cover = append(cover, wire.CopyToProto(&kept[i]))
	}
	return cover
}
