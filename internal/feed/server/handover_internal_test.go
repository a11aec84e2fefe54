package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/merge"
	"quarry.example/quarry/region"
)

func TestASubscriberReadsTheLogOfKeysThatHaveLeft(t *testing.T) {
	for name, c := range map[string]struct {
		afterwards func(*bench)
		// resolved is how far past logBase the subscriber should be told, and changes how many it may be sent.
		resolved, changes int
	}{
		"for good":            {func(*bench) {}, 90, 100},
		"and return at once":  {func(b *bench) { b.source.attach(region.Range{}, logBase) }, 90, 100},
		"and return too late": {func(b *bench) { b.source.attach(region.Range{}, logBase+200); b.capturing(201, 300) }, 0, 0},
		"with a gap":          {func(b *bench) { b.source.skip(region.Range{}, logBase+50) }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				sub, err := b.admit(b.ctx, &quarryv1.SubscribeRequest{After: logBase, Direct: true, ResolvedEveryMillis: 500}, new(sender), func() {})
				require.NoError(t, err)
				defer sub.dismiss()
				b.capturing(1, 100)
				b.resolve(logBase + 90)
				done := b.source.change()
				b.source.detach([]region.Range{{}})
				c.afterwards(b)
				done()
				b.resolve(logBase + 300)
				// History is of no help with keys that are not captured.
				b.stored = []region.Change{{Timestamp: logBase + 1}}
				b.beforeYield = func(ctx context.Context, _ *region.Change) error { <-ctx.Done(); return ctx.Err() }

				resolved, changes := region.Timestamp(logBase), 0
				for reads := 0; err == nil && reads < 1000; reads++ {
					var m feedwire.Message
					m, _, err = sub.read(make([]byte, 0, 4<<10), time.Now())
					for change := range feedwire.Each(m.Changes) {
						changes++
						require.EqualValues(t, logBase+changes, feedwire.TimestampOf(change))
					}
					resolved = max(resolved, m.Resolved)
				}
				require.ErrorIs(t, err, merge.ErrElsewhere)
				require.EqualValues(t, logBase+c.resolved, resolved)
				require.GreaterOrEqual(t, changes, c.resolved)
				require.LessOrEqual(t, changes, c.changes)
			})
		})
	}
}

// capturing gives the log a block for each timestamp in a stretch past logBase.
func (b *bench) capturing(first, last region.Timestamp) {
	for ts := first; ts <= last; ts++ {
		b.source.append(feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Value: make([]byte, 1000), Timestamp: logBase + ts}))
		b.log.Seal()
	}
}
