package consensus

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
)

func TestInitOutlastsReplicasThatAreSilentAtFirst(t *testing.T) {
	t.Parallel()
	asked := newReplica(t)
	dial := asked.config.Dial
	var calls atomic.Int32
	asked.config.Dial = func(ctx context.Context, id uint64, address string) (net.Conn, error) {
		// These are the first tries of both probes, and of the founding.
		if call := calls.Add(1); call == 1 || call == 3 || call == 5 {
			return nil, os.ErrDeadlineExceeded
		}
		return dial(ctx, id, address)
	}
	cluster{newReplica(t).start(), asked.start()}.init()
}
