package capture

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// attachGap is the gap for the scans that attach keys, of which there is one for each region that moves.
const attachGap = 20 * time.Millisecond

// retention keeps a store's word from being taken for history that the retention point has passed. A
// store knows only what it has discarded itself, not what an earlier owner of the keys did.
type retention struct {
	cluster Cluster
	// gap is the least time between two readings, so that many answers share one.
	gap time.Duration
	// begun counts the readings of the point. turn lets one be made at a time, and guards the rest.
	begun    atomic.Uint64
	turn     *semaphore.Weighted
	finished uint64
	point    region.Timestamp
	readAt   time.Time
}

func newRetention(cluster Cluster, gap time.Duration) *retention {
	return &retention{cluster: cluster, gap: gap, turn: semaphore.NewWeighted(1)}
}

// read returns the point as of a moment after the call began. Callers that wait together share a reading.
func (r *retention) read(ctx context.Context) (region.Timestamp, error) {
	earlier := r.begun.Load()
	if err := r.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer r.turn.Release(1)
	if r.finished <= earlier {
		time.Sleep(r.gap - time.Since(r.readAt))
		r.readAt = time.Now()
		reading := r.begun.Add(1)
		point, _, err := r.cluster.Retention(ctx)
		if err != nil {
			return 0, err
		}
		r.finished, r.point = reading, max(r.point, point)
	}
	return r.point, nil
}

// check marks as expired the parts that were read from before the retention point. The point is taken
// after the answer, so that it covers whatever was discarded while the store was reading.
func (r *retention) check(ctx context.Context, request *storewire.Scan, answer *storewire.Answer) error {
	if len(answer.Parts) == 0 {
		return nil
	}
	point, err := r.read(ctx)
	if err != nil {
		return err
	}
	for i := range answer.Parts {
		part := &answer.Parts[i]
		asked := request.Ranges[part.Asked]
		if asked.Purpose == storewire.Contents {
			asked.After = request.Through
		}
		if asked.Purpose != storewire.List && part.Outcome <= storewire.Partial && asked.After < point {
			part.Outcome, part.Changes, part.Holds = storewire.Expired, nil, nil
			answer.Failure = fmt.Sprintf("timestamp %d has fallen behind the retention point, %d (%s), so stores may have discarded changes from key %.64q on",
				asked.After, point, point.Time().UTC().Format(time.RFC3339), part.Keys.Start)
		}
	}
	return nil
}
