//go:build known

package cases

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "quarry.example/quarry/api/quarryv1"
)

// One subscriber makes as many named subscriptions as are allowed, with the longest keys that are allowed.
func TestMA13_OneSubscribersNamesCannotExhaustAReplicasMemory(t *testing.T) { manyNames(t, 16<<10) }

// The keys have 30 bytes.
func TestMA13_Control(t *testing.T) { manyNames(t, 30) }

func manyNames(t *testing.T, keyBytes int) {
	k := newCluster(t, 1, true)
	replica := k.replicas[0]
	registry := pb.NewFeedRegistryServiceClient(k.dial(replica, k.certificate("subscriber", "subscriber")))
	keys := &pb.KeyRange{Start: bytes.Repeat([]byte("a"), keyBytes), End: bytes.Repeat([]byte("b"), keyBytes)}
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for i := range 1024 {
				// A refusal is fine.
				_, _ = registry.SaveSubscription(k.ctx, &pb.SaveSubscriptionRequest{Subscription: &pb.Subscription{Name: fmt.Sprint(caller, "-", i), Range: keys}})
			}
		})
	}
	callers.Wait()
	time.Sleep(5 * time.Second)
	t.Logf("after the saves, the replica's peak is %d MiB", replica.peakMiB())
	k.mustRun("backup", k.dir+"/backup")
	peak := replica.peakMiB()
	t.Logf("after a backup, it is %d MiB", peak)

	replica.kill()
	replica.start()
	k.leader()
	t.Logf("started again, with no client, it peaks at %d MiB", replica.peakMiB())
	if peak = max(peak, replica.peakMiB()); peak > machineMiB {
		t.Errorf("a replica with an empty map took %d MiB, and its machine has %d", peak, machineMiB)
	}
}
