package capture

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
)

// retention keeps a store's word from being taken for history that the retention point has passed, here or in
// a cluster that was lost. A store knows only what it has discarded itself, not what an earlier owner of the keys did.
type retention struct {
	cluster Cluster
	// onBeat has the point read once a beat at most, since every region that moves costs a scan.
	onBeat bool
	// begun counts the readings of the point. lock lets one be made at a time, and guards the rest.
	begun    atomic.Uint64
	lock     *semaphore.Weighted
	finished uint64
	point    region.Timestamp
	restored bool
}

func newRetention(cluster Cluster, onBeat bool) *retention {
	return &retention{cluster: cluster, onBeat: onBeat, lock: semaphore.NewWeighted(1)}
}

// read returns the point as of a moment after the call began. Callers that wait together share a reading.
func (r *retention) read(ctx context.Context) (point region.Timestamp, restored bool, err error) {
	earlier := r.begun.Load()
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return 0, false, err
	}
	defer r.lock.Release(1)
	if r.finished <= earlier {
		if r.onBeat {
			time.Sleep(beat.Until(time.Now(), beat.Relay, beat.Every))
		}
		reading := r.begun.Add(1)
		point, restored, err := r.cluster.WholeAfter(ctx)
		if err != nil {
			return 0, false, err
		}
		r.finished, r.point, r.restored = reading, point, restored
	}
	return r.point, r.restored, nil
}

// check marks as expired the parts that were read from before the retention point. The point is taken
// after the answer, so that it covers whatever was discarded while the store was reading.
func (r *retention) check(ctx context.Context, request *storewire.Scan, answer *storewire.Answer) error {
	wasRead := func(part storewire.Part) bool {
		return request.Ranges[part.Asked].Purpose != storewire.List && part.Outcome <= storewire.Partial
	}
	if !slices.ContainsFunc(answer.Parts, wasRead) {
		return nil
	}
	point, restored, err := r.read(ctx)
	if err != nil {
		return err
	}
	for i := range answer.Parts {
		part := &answer.Parts[i]
		asked := request.Ranges[part.Asked]
		if asked.Purpose == storewire.Contents {
			asked.After = request.Through
		}
		if wasRead(*part) && asked.After < point {
			part.Outcome, part.Changes, part.Holds = storewire.Expired, nil, nil
			answer.Failure = fmt.Sprintf("timestamp %d has fallen behind the retention point, %d (%s), so stores may have discarded changes from key %.64q on",
				asked.After, point, point.Time().UTC().Format(time.RFC3339), part.Keys.Start)
			if restored {
				answer.Failure = fmt.Sprintf("the cluster was restored, so stores may lack changes up to %d (%s); "+
					"feeds go on through a restore only with --keep-feeds, and if every store has long registered with InheritsExpiry", point, point.Time().UTC().Format(time.RFC3339))
			}
		}
	}
	return nil
}
