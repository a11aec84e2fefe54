package sink

import (
	"context"
	"fmt"

	"github.com/cenkalti/backoff/v5"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/region"
)

func (t *topic) String() string { return "the topic " + t.name }

func (t *topic) holds(ctx context.Context, wanted holding) (found holding, _ error) {
	if wanted.Spread != 0 && wanted.Spread != uint64(t.keyed) {
		return found, fmt.Errorf("another sink has spread the keys in %s over %d partitions, and not %d: start this one again", t, wanted.Spread, t.keyed)
	}
	brokers, err := t.newClient()
	if err != nil {
		return found, err
	}
	defer brokers.Close()
	err = retry(ctx, t.logger, "Kafka", func() (err error) {
		found, err = t.readHolding(ctx, brokers, wanted)
		return err
	})
	return found, err
}

// readHolding counts no records if a partition lacks a marker that another has committed. It has then lost its end, and what the
// others have had since can make up the sum.
func (t *topic) readHolding(ctx context.Context, brokers *kgo.Client, wanted holding) (holding, error) {
	keyed, err := t.describeKeyed(ctx, brokers)
	if err != nil {
		return holding{}, err
	}
	ends, err := t.offsets(ctx, brokers, latest, keyed)
	if err != nil || wanted.Through == 0 && (wanted.Records == 0 || t.Marked() == 0) {
		return t.holding(0, ends), err
	}
	left, err := t.readTraces(ctx, brokers, keyed)
	var committed region.Timestamp
	for _, p := range left {
		committed = max(committed, p.committed)
	}
	if err == nil && lowestMarker(left) < committed {
		left, err = t.readTraces(ctx, brokers, keyed) // It may have been written between the reads of two partitions.
	}
	if err != nil {
		return holding{}, err
	}
	lowest := lowestMarker(left)
	// Until the subscription's first, markers can be inherited ones, which differ.
	if lowest < committed && (wanted.Through != 0 || lowest == 0) {
		ends = nil
	}
	return t.holding(lowest, ends), backoff.Permanent(t.checkStamps(left))
}

func (t *topic) holding(through region.Timestamp, ends map[int32]int64) holding {
	h := holding{Through: through, Spread: uint64(t.keyed)}
	for partition := range int32(t.keyed) {
		h.Records += uint64(ends[partition])
	}
	return h
}

// lowestMarker passes over the partitions from which retention or compaction may have removed the last.
func lowestMarker(left []traces) region.Timestamp {
	lowest := untold
	for _, p := range left {
		if p.marker != nil || !p.cut {
			lowest = min(lowest, resolvedOf(p.marker))
		}
	}
	return lowest
}
