//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// slowNeighbours has some Go subscribers, each with a range and a connection of its own, sent one 8 MiB value each
// at rate bytes a second. It returns how long another, on a fast link and another range, then waits for a value.
func slowNeighbours(t *testing.T, neighbours int, rate int64, size int, flags ...string) time.Duration {
	k := newCluster(t, 1)
	s := k.startStore(1, region.Range{})
	_, link := k.startFeedBehindLink(flags...)
	fast := k.follow(k.connect(), client.SubscribeOptions{Range: keys("fast/", "fast0")})
	link.rate.Store(rate)
	for i := range neighbours {
		k.follow(k.connect(), client.SubscribeOptions{Range: keys(fmt.Sprintf("slow%d/", i), fmt.Sprintf("slow%d0", i))})
	}
	wait := func() time.Duration {
		began, w := time.Now(), s.put("fast/key", size)
		within(time.Minute, func() bool { return fast.reached() >= w.timestamp })
		return time.Since(began).Round(time.Millisecond)
	}
	t.Logf("alone, the fast subscriber has a value and its resolved timestamp after %v", wait())
	for i := range neighbours {
		// The last is a little shorter, so that it too has room.
		s.put(fmt.Sprintf("slow%d/key", i), 8<<20-64<<10)
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond)
	waited := wait()
	t.Logf("beside %d others, after %v", neighbours, waited)
	return waited
}

const tooLong = 2 * time.Second

func TestSU1_SlowSubscribersDelayNoOther(t *testing.T) {
	t.Run("eight, with default settings", func(t *testing.T) {
		if waited := slowNeighbours(t, 8, 1500_000, 1<<20); waited > tooLong {
			t.Errorf("a subscriber on a fast link waited %v for slow subscribers to other keys", waited)
		}
	})
	t.Run("one, with --memory 512MiB", func(t *testing.T) {
		if waited := slowNeighbours(t, 1, 1500_000, 2<<20, "--memory", "512MiB"); waited > tooLong {
			t.Errorf("a subscriber on a fast link waited %v for one slow subscriber to other keys", waited)
		}
	})
}

// The same slow subscribers, on a server with more memory for long values than they can take.
func TestSU1_Control(t *testing.T) {
	if waited := slowNeighbours(t, 8, 1500_000, 1<<20, "--memory", "3GiB"); waited > tooLong {
		t.Errorf("a subscriber on a fast link waited %v", waited)
	}
}
