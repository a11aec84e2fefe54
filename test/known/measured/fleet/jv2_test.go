//go:build known

package cases

import (
	"testing"
	"time"
)

// killed has a store die, and heirs take its regions over. If their reports are late, the feed server must ask for each.
// The heirs lead own regions already, between them. No two neighbours have one store, as in a map whose regions are scattered.
func killed(t *testing.T, heirCount int, late bool) {
	const own, taken, allowed = 30_000, 4000, 1500 * time.Millisecond
	k, all := newCluster(t, 0), tile(2*(own+taken))
	old, other, heirs := k.store(1), k.store(2), make([]*store, heirCount)
	var scattered []*store
	for i := range heirs {
		heirs[i] = k.store(uint64(3 + i))
		scattered = append(scattered, heirs[i], other)
	}
	k.deal(all[:2*own], scattered...)
	lost := all[2*own:]
	k.deal(lost, old, other)
	resolved := k.follow()
	k.delay.Store(int64(time.Millisecond))
	old.stopped.Store(true)
	old.feed.Close()
	for i := range taken {
		heir := heirs[i%heirCount]
		if r := heir.adopt(lost[2*i]); !late {
			heir.report(r)
		}
	}
	asked := func() (total int) {
		for _, s := range heirs {
			total += s.timesAsked()
		}
		return total
	}
	now, began := k.now(), time.Now()
	var counts []int
	eventually(t, "the feed goes on", func() bool {
		if time.Since(began) > time.Duration(len(counts)+1)*time.Second/2 {
			counts = append(counts, asked())
		}
		return resolved() >= now
	})
	waited := time.Since(began)
	t.Logf("%d heirs of %d regions: the feed went on after %.1f s. Reports asked for, by each half second: %v, and %d in the end", heirCount, taken, waited.Seconds(), counts, asked())
	if waited > allowed {
		t.Errorf("the subscriber waited %v for reports that the heir would have sent at once", waited.Round(100*time.Millisecond))
	}
}

func TestJV2_AnHeirIsAskedForEveryLateReport(t *testing.T) { killed(t, 1, true) }

// The same regions and late reports, but no heir has over 256 of them.
func TestJV2_Control(t *testing.T) { killed(t, 16, true) }

func TestJV2_ControlWithoutLateReports(t *testing.T) { killed(t, 1, false) }
