package storehost

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// deafObserver keeps every answer from the stores until hearing is closed.
type deafObserver struct {
	noObserver
	hearing           chan struct{}
	skipped, answered atomic.Int64
}

func (o *deafObserver) Skipped(count int, _ time.Time) { o.skipped.Add(int64(count)) }

func (o *deafObserver) Answered(_ uint64, answers []client.Answer) {
	<-o.hearing
	o.answered.Add(int64(len(answers)))
}

func TestStoresSkipHeartbeatsOnlyWhileTooManyAreUnanswered(t *testing.T) {
	const regions, limit = 100, 300
	c := startCluster(t, `"cluster": {"stores": 2, "store_hosts": 1, "regions": 100}, "heartbeats": {"interval_s": 0.05}`)
	require.NoError(t, c.hosts[0].Close())
	deaf := &deafObserver{hearing: make(chan struct{})}
	c.configs[0].Reports = deaf
	c.open(0)
	h := c.hosts[0]
	h.run.locked(func() { h.reporting.maxUnanswered = limit })
	c.start()

	c.until("heartbeats are skipped", func() bool { return deaf.skipped.Load() > 10*regions })
	var unanswered int64
	h.run.locked(func() { unanswered = h.reporting.unanswered() })
	close(deaf.hearing)
	require.EqualValues(t, limit, unanswered)
	c.until("heartbeats are sent again", func() bool { return deaf.answered.Load() > 3*limit })
	c.quiesce()
	c.requireSameMap()
}

func TestALargeTransactionCommitsOnAHostThatIsAlwaysSlow(t *testing.T) {
	c := startCluster(t, `"cluster": {"stores": 2, "store_hosts": 2, "regions": 10}`)
	c.start()
	near, far := c.hosts[0], c.hosts[1]
	var start []byte
	far.Regions(func(r *region.Report) { start = bytes.Clone(r.Range.Start) })
	c.until("a try succeeds", func() bool {
		ended := make(chan struct{})
		txn := &transaction{onEnd: func() { close(ended) }}
		far.run.locked(func() {
			near.run.locked(func() {
				id := near.executor.txnIDs.next()
				for i := range itemsPerStep + 1 {
					txn.writes = append(txn.writes, writeToProto(&write{Change: region.Change{Key: fmt.Append(slices.Clip(start), "\x00", i)}, txn: id}))
				}
				near.executor.coordinator.submit(txn)
			})
			time.Sleep(3 * quickCallTimeout)
		})
		<-ended
		return !txn.failed
	})
	c.until("it is saved", func() bool { return far.LastCommit() != 0 })
}
