package consensus

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"quarry.example/quarry/server/internal/consensus/core"
)

func TestApplyingGoesOnWhileTheCoreIsBusyAndIsReportedInOrder(t *testing.T) {
	node := newCluster(t, 1).leader().node
	var applied atomic.Int64
	var reported []int
	node.mu.Lock()
	unlock := sync.OnceFunc(node.mu.Unlock)
	defer unlock()
	for i := range 3 {
		(*host)(node).Run(core.ApplyQueue, func() error { applied.Add(1); return nil }, func() { reported = append(reported, i) })
	}
	eventually(t, func() bool { return applied.Load() == 3 })
	unlock()
	eventually(t, func() (all bool) {
		node.notify(func() { all = slices.Equal(reported, []int{0, 1, 2}) })
		return all
	})
}
