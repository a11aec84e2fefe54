package sink

import (
	"context"
	"errors"
	"fmt"

	"github.com/cenkalti/backoff/v5"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/region"
)

func (t *topic) String() string { return "the topic " + t.name }

func (t *topic) holds(ctx context.Context, wanted holding) (found holding, _ error) {
	for _, one := range wanted.Trails {
		if len(one) != 0 && len(one) != t.keyed {
			return found, fmt.Errorf("another sink has spread the keys in %s over %d partitions, and not %d: start this one again", t, len(one), t.keyed)
		}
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

func (t *topic) readHolding(ctx context.Context, brokers *kgo.Client, wanted holding) (found holding, _ error) {
	all, err := t.describeAll(ctx, brokers)
	if err != nil {
		return found, err
	}
	err = t.readBack(ctx, brokers, all, wanted.Trails...)
	if found.Gutted = errors.Is(err, errLost); err != nil && !found.Gutted && !errors.Is(err, errUnended) {
		return found, err
	}
	if wanted.Through == 0 && t.Marked() == 0 {
		return found, nil
	}
	left, err := t.readTraces(ctx, brokers, all[:t.keyed])
	if err != nil {
		return found, err
	}
	found.Through = lowestMarker(left)
	return found, backoff.Permanent(t.checkStamps(left))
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
