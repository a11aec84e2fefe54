//go:build known

package cases

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/region"
)

// withSnapshot returns an idle cluster whose leader, member 2, fills an empty replica from a snapshot of 24 MB.
func withSnapshot(t *testing.T) *cluster {
	k := newCluster(t, 3)
	k.lead(1)
	var reports []region.Report
	for i := range 3000 {
		reports = append(reports, report(uint64(i+1), fmt.Sprintf("%05d%s", i, strings.Repeat("k", 8000)), 1))
	}
	k.save(k.connect(), reports...)
	// A backup makes a replica write a snapshot, and a follower then drops its log.
	for _, id := range []int{2, 1} {
		must(t, k.connect(k.replicas[id-1]).Backup(t.Context(), io.Discard))
		k.lead(2)
	}
	return k
}

// replaceSick replaces member 3 by a replica to which the snapshot takes about four seconds.
func replaceSick(t *testing.T, restarts bool) {
	k := withSnapshot(t)
	sick, fresh := k.replicas[2], k.newReplica().start()
	slow, address := &link{bytesPerSecond: 7 << 20}, k.newAddress()
	slow.listen(k, address, fresh.address)

	ctx, cancel := context.WithCancel(t.Context())
	var supervisor sync.WaitGroup
	sick.kill()
	supervisor.Go(func() {
		// It dies a second after each start, and the systemd unit starts it again a second later.
		for restarts && ctx.Err() == nil {
			sick.start()
			time.Sleep(time.Second)
			sick.kill()
			time.Sleep(time.Second)
		}
	})
	began := time.Now()
	output, err := k.run("member", "replace", "3", address)
	cancel()
	supervisor.Wait()
	t.Log(time.Since(began), "\n", output)
	if err != nil {
		t.Errorf("member 3 is not replaced: %v\n%s", err, fresh.describe())
	}
}

func TestCO12_AReplicaThatKeepsCrashingCanBeReplaced(t *testing.T) { replaceSick(t, true) }

// It stays dead.
func TestCO12_Control(t *testing.T) { replaceSick(t, false) }
