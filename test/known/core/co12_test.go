//go:build known

package cases

import (
	"context"
	"sync"
	"testing"
	"time"
)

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
