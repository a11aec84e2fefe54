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
		kept, err := r.RollCall(ctx)
		if err == nil {
			call.answer = &quarryv1.RollCallAnswer{RollCall: number, Kept: coverKept(kept)}
			defer r.finished.Raise()
		}
		close(call.done)
	})
}

// coverKept returns ranges that cover kept. If there are too many, the last runs to the end of the keys.
func coverKept(kept []region.Range) (cover []*quarryv1.KeyRange) {
	size := 0
	for _, keys := range slices.SortedFunc(slices.Values(kept), func(a, b region.Range) int { return bytes.Compare(a.Start, b.Start) }) {
		if size += len(keys.Start) + len(keys.End); size > maxKeptBytes || len(cover) == maxKept-1 {
			return append(cover, wire.RangeToProto(region.Range{Start: keys.Start}))
		}
		cover = append(cover, wire.RangeToProto(keys))
	}
	return cover
}
