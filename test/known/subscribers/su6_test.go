//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

// contentsBesideOthers has some gRPC subscribers, each with a connection and a range of its own in store 1, ask for contents
// that are one value of 8 MiB. It returns how long a Go subscriber then waits for the contents of a range in store 2: one value of 8 bytes.
func contentsBesideOthers(t *testing.T, others int, theyRead bool, flags ...string) time.Duration {
	k := newCluster(t, 1)
	theirs, ours := k.startStore(1, keys("", "m")), k.startStore(2, keys("m", ""))
	for i := range others {
		theirs.put(fmt.Sprintf("a%03d/key", i), 8<<20)
	}
	ours.put("z/key", 8)
	time.Sleep(3 * time.Second)
	feed := k.startFeed(flags...)
	wait := func() time.Duration {
		began := time.Now()
		j := k.follow(k.connect(), client.SubscribeOptions{Range: keys("z/", "z0"), Contents: true})
		within(time.Minute, func() bool { return j.changes.Load() > 0 })
		return time.Since(began).Round(time.Millisecond)
	}
	t.Logf("alone, the Go subscriber has its contents after %v", wait())

	for i := range others {
		wanted := keys(fmt.Sprintf("a%03d/", i), fmt.Sprintf("a%03d0", i))
		stream, err := quarryv1.NewFeedServiceClient(k.dial(feed.address)).Subscribe(k.ctx,
			&quarryv1.SubscribeRequest{Range: &quarryv1.KeyRange{Start: wanted.Start, End: wanted.End}, Contents: true})
		must(t, err)
		go func() {
			for err := error(nil); theyRead && err == nil; {
				_, err = stream.Recv()
			}
		}()
		time.Sleep(40 * time.Millisecond)
	}
	time.Sleep(time.Second)
	waited := wait()
	t.Logf("beside %d others, after %v", others, waited)
	return waited
}

func TestSU6_SubscribersThatDoNotReadDelayNoOthersContents(t *testing.T) {
	t.Run("forty, with default settings", func(t *testing.T) {
		if waited := contentsBesideOthers(t, 40, false); waited > 3*time.Second {
			t.Errorf("a Go subscriber waited %v for 8 bytes of contents, behind gRPC subscribers to another store that do not read", waited)
		}
	})
	t.Run("five, with --memory 512MiB", func(t *testing.T) {
		if waited := contentsBesideOthers(t, 5, false, "--memory", "512MiB"); waited > 3*time.Second {
			t.Errorf("a Go subscriber waited %v for 8 bytes of contents, behind gRPC subscribers to another store that do not read", waited)
		}
	})
}

// The gRPC subscribers read.
func TestSU6_Control(t *testing.T) {
	if waited := contentsBesideOthers(t, 40, true); waited > 3*time.Second {
		t.Errorf("a Go subscriber waited %v for 8 bytes of contents", waited)
	}
}
