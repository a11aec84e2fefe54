//go:build known

package cases

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const roomMiB = 30

// withHistories has regions of 1 MiB on store 1, each with some MiB of history. Store 2 has roomMiB.
// The copies that begin are counted in MiB, and none arrives.
func withHistories(t *testing.T, regions, historyMiB int, reserves bool) (k *cluster, admittedMiB *atomic.Int64) {
	k, admittedMiB = newCluster(t, 1), new(atomic.Int64)
	c := k.connect()
	var admitted sync.Map
	obey := func(ctx context.Context, o client.Order) error {
		if reserves {
			if err := c.CheckRoom(ctx, &o, func(yield func(region.Change) error) error {
				return yield(region.Change{Value: make([]byte, historyMiB<<20)})
			}); err != nil {
				return err
			}
		}
		if _, again := admitted.LoadOrStore(o.Region.ID, true); !again {
			admittedMiB.Add(int64(historyMiB))
		}
		return errors.New("it moves nothing")
	}
	for i, room := range []uint64{1 << 30, roomMiB << 20} {
		id := uint64(i + 1)
		require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: fmt.Sprint(k.host, ":", id)}))
		go c.RunStore(k.ctx, client.StoreConfig{ID: id, Obey: obey, Capacity: func() (uint64, uint64, error) { return room, room, nil }})
	}
	k.awaitOrderTakers(c, 2)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	defer reporter.Close()
	for i := range byte(regions) {
		keys := region.Range{Start: []byte{i}, End: []byte{i + 1}}
		r := region.Region{ID: uint64(i + 1), Range: keys, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}, Bytes: 1 << 20}
		require.NoError(t, reporter.Heartbeat(&region.Report{Region: r}, 0))
	}
	k.awaitRegions(c, regions)
	return k, admittedMiB
}
