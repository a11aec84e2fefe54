package clocks

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

func TestCrowdsGetTimestampsInOrderWhileSomeGiveUpAndTheLeaderStops(t *testing.T) {
	cluster, began := replicatest.Start(t, 3), time.Now()
	clients, leader := []*client.Client{cluster.Client(), cluster.Client()}, cluster.Leader()
	var mu sync.Mutex
	var all truth.Timestamps
	var callers sync.WaitGroup
	underWay := make(chan struct{})
	for caller := range uint64(100) {
		callers.Go(func() {
			for call := range uint64(100) {
				ctx, cancel := context.WithCancel(t.Context())
				givesUp := (caller+call)%7 == 0
				if givesUp {
					go cancel()
				}
				sent := time.Since(began)
				first, err := clients[caller%2].Timestamps(ctx, 1+call%3)
				if cancel(); (err == nil || !givesUp) && assert.NoError(t, err) {
					mu.Lock()
					all.Add([]truth.Grant{{First: uint64(first), Last: uint64(first) + call%3, Sent: sent, Answered: time.Since(began)}})
					mu.Unlock()
				}
				if caller == 0 && call == 20 {
					close(underWay)
				}
			}
		})
	}
	<-underWay
	cluster.Stop(leader)
	callers.Wait()
	sheet := measure.NewSheet()
	all.Check(time.Hour, 0, time.Hour, sheet)
	require.Empty(t, sheet.Examples)
	require.Greater(t, sheet.Counts[measure.CheckedTimestamps], uint64(10_000))
}
