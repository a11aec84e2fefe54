package independent

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
)

// A leader reserves timestamps for less time than an election takes, so a record of their order seldom shows one that
// hands them out unconfirmed. Here it is asked the moment that it is cut off, when it cannot know that it still leads.
func TestALeaderThatIsCutOffHandsOutNoTimestamp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	for trial := range 20 {
		var m []*replica
		var take func(context.Context) error
		c.await("the leader hands out a timestamp", func() bool {
			m = c.settle()
			take = c.stamper(m[0], trial%2 == 0)
			return take(c.ctx) == nil
		})
		heal := c.isolate(m[:1], m[1:])
		brief, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
		err := take(brief)
		cancel()
		heal()
		require.Error(t, err, "trial %d", trial)
	}
}

func (c *cluster) stamper(r *replica, byGRPC bool) (take func(context.Context) error) {
	if byGRPC {
		return func(ctx context.Context) error {
			return errorOf(r.AllocateTimestamps(ctx, &quarryv1.AllocateTimestampsRequest{Count: 1}))
		}
	}
	conn := framed.Dial(c.ctx, framed.Target{Address: r.address, ID: r.id, ClusterID: c.id}, framed.Options{})
	return func(ctx context.Context) error {
		return errorOf(exchange(ctx, conn, wire.OpTimestamps, wire.AppendUints(nil, 1)))
	}
}
