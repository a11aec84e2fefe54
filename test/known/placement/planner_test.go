//go:build known

package cases

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func rateIsObeyed(t *testing.T, flags ...string) {
	k := newCluster(t, 1)
	k.startNode(1, "-first")
	split := []string{"order", "split", k.id("")}
	for i := range 40 {
		key := fmt.Sprintf("k%02d", i)
		k.nodes[1].put(key, "value")
		split = append(split, key)
	}
	k.mustRun(split...)
	k.startNode(2)
	const length, rate = 20 * time.Second, 0.1
	planner := k.newProcess("quarry", "planner", append([]string{"rebalance", "--apply", "--peers", "1", "--merge-below", "0", "--rate", fmt.Sprint(rate)}, flags...)...).start()
	time.Sleep(length)
	planner.kill()
	ended, err := k.EndedOrders(k.ctx, 1)
	must(t, err)
	if most := int(length.Seconds()*rate) + 2; len(ended) == 0 || len(ended) > most {
		t.Errorf("%d orders in %v at --rate %v, where at most %d are due", len(ended), length, rate, most)
	}
}

// The planner adds no more orders a second than --rate (G15).
func TestPL9_APlannerThatKeepsRunningObeysItsRate(t *testing.T) { rateIsObeyed(t, "--keep-running") }
func TestPL9_Control(t *testing.T)                              { rateIsObeyed(t) }

func nothingMovesBack(t *testing.T, sizes ...int) {
	k := newCluster(t, 1)
	k.startNode(1, "-first")
	k.startNode(2)
	names := []string{"a", "b", "c", "d"}
	for i, key := range names {
		k.nodes[1].put(key, strings.Repeat("x", 1000*sizes[i]))
	}
	k.mustRun("order", "split", k.id("a"), "b", "c", "d")
	k.mustRun("order", "move", k.id("b"), "1", "2")
	k.mustRun("order", "move", k.id("d"), "1", "2")
	k.startNode(3)
	been := map[string][]uint64{}
	for range 4 {
		for _, key := range names {
			been[key] = slices.Compact(append(been[key], k.at(key).Leader))
		}
		k.mustRun("rebalance", "--apply", "--peers", "1")
	}
	for key, stores := range been {
		if len(slices.Compact(slices.Sorted(slices.Values(stores)))) < len(stores) {
			t.Errorf("nothing was written, and the region of %q went over the stores %v", key, stores)
		}
	}
}

// The planner moves nothing back (G14).
func TestPL18_NothingMovesBack(t *testing.T) { nothingMovesBack(t, 3, 7, 5, 5) }
func TestPL18_Control(t *testing.T)          { nothingMovesBack(t, 5, 5, 5, 5) }

func plannerResumes(t *testing.T, outage time.Duration) {
	k := newCluster(t, 1)
	k.startNode(1, "-first")
	k.startPlanner("--peers", "1", "--split-above", "1KiB")
	k.nodes[1].put("x", strings.Repeat("x", 600))
	k.nodes[1].put("y", strings.Repeat("x", 600))
	k.eventually("the planner is at work", func() bool { return len(k.regions()) == 2 })
	time.Sleep(2 * time.Second)
	k.replicas[0].freeze()
	time.Sleep(outage)
	k.replicas[0].thaw()
	time.Sleep(2 * time.Second)
	for i := range 10 {
		k.nodes[1].put(fmt.Sprint(i), strings.Repeat("x", 500))
	}
	if !within(time.Minute, func() bool { return len(k.regions()) > 2 }) {
		t.Errorf("a minute after an outage of %v, the planner has not split a region of five times its limit", outage)
	}
}

// A planner that keeps running goes on planning after an outage (G13, G14).
func TestPL21_ThePlannerGoesOnAfterAnOutage(t *testing.T) { plannerResumes(t, 6*time.Second) }
func TestPL21_Control(t *testing.T)                       { plannerResumes(t, 0) }
