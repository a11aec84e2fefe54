//go:build known

package cases

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

func TestJL8_ASurveyOfTheRatedMapFitsAReplica(t *testing.T) { survey(t, true) }

func TestJL8_Control(t *testing.T) { survey(t, false) }

// survey has 600 stores with three copies of each of 2 million regions.
func survey(t *testing.T, surveys bool) {
	const sized = 2048 // MiB
	k := newCluster(t, 3)
	k.lead(1)
	w := k.newWorld(shape{stores: 600, regions: 2_000_000, keyBytes: 30})
	w.heartbeats(200_000)
	for i, s := range w.stores {
		go s.client.RunStore(t.Context(), client.StoreConfig{ID: s.id, Holder: &holder{w: w, index: i}})
	}
	time.Sleep(5 * time.Second)
	elections := strings.Count(k.replicas[2].output(), "leader elected")
	w.longestPause.Store(0)
	k.logf("the leader has taken %d MiB", k.replicas[0].memory("VmHWM"))
	if surveys {
		output, err := k.run("survey")
		lines := strings.Split(strings.TrimSpace(output), "\n")
		if k.logf("quarry survey ends: %.150q", lines[max(len(lines)-2, 0):]); err != nil {
			t.Errorf("the survey failed: %v", err)
		}
	} else {
		time.Sleep(20 * time.Second)
	}
	k.logf("there were %d elections, and the longest time without a saved report was %v",
		strings.Count(k.replicas[2].output(), "leader elected")-elections, time.Duration(w.longestPause.Load()).Round(time.Millisecond))
	for i, r := range k.replicas {
		if peak := r.memory("VmHWM"); peak > sized {
			t.Errorf("replica %d took %d MiB", i+1, peak)
		} else {
			k.logf("replica %d took %d MiB", i+1, peak)
		}
	}
}

// holder lists a store's own regions, and its copies of those of the two stores before it.
type holder struct {
	w        *world
	index    int
	mu       sync.Mutex
	standing client.Standing
}

func (h *holder) Standing() client.Standing {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.standing
}

func (h *holder) Join(_ context.Context, cluster, survey uint64) (claims []client.Claim, _ error) {
	stores := len(h.w.stores)
	for back := range setting("COPIES", 3) {
		for n := (h.index - back + stores) % stores; n < h.w.regions; n += stores {
			claims = append(claims, client.Claim{Region: h.w.region(n)})
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.standing.Cluster, h.standing.Survey, h.standing.Paused = cluster, survey, true
	return claims, nil
}

func (h *holder) Resume(context.Context) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.standing.Paused = false
	return nil
}

func (h *holder) Adopt(_ context.Context, plan client.Plan) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.standing.Paused, h.standing.Plan = false, plan.PlanName
	return nil
}
