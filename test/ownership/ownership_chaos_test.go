package ownership

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

var ownershipSeeds = flag.Int("ownership-seeds", 9, "runs of TestNoKeyIsLostOrHasTwoOwners")

// Each run has example nodes under writes and random orders, and loses a node at one step of a move. The map is reset,
// restored or left alone, both before the node is removed and just after. In some runs the second restore names it, and it starts again.
func TestNoKeyIsLostOrHasTwoOwners(t *testing.T) {
	t.Parallel()
	binary := harness.BuildExample(t, "node")
	for seed := range *ownershipSeeds {
		upsets := []string{"nothing", "reset", "restore"}
		step, before, after := harness.MoveStep(seed)%harness.MoveSteps, upsets[seed%3], upsets[seed/3%3]
		t.Run(fmt.Sprintf("%d,step %d,%s,%s", seed, step, before, after), func(t *testing.T) {
			t.Parallel()
			o := harness.StartOwners(t, binary, uint64(seed))
			stop := startLoad(o)
			churn(o)
			victim, led := loseNode(o, step, seed%2 == 0)
			if before == "restore" {
				forfeit(o, led)
			}
			upset(o, before)
			startPlanner(o)
			remove(o, victim, led)
			time.Sleep(time.Duration(o.Rng.IntN(700)) * time.Millisecond)
			if after == "restore" && seed%2 == 1 {
				upset(o, after, victim)
			} else {
				upset(o, after)
			}
			churn(o)
			stop()
			checkKeys(o)
		})
	}
}

const ownersNodes = 4

func startPlanner(o *harness.Owners) {
	if o.Planner == nil {
		o.Planner = harness.StartProgram(o.T, append([]string{"quarry"}, o.Now.Load().Aimed("rebalance", "--apply", "--keep-running", "--peers=1", "--split-above=200B")...)...)
	}
}

func startLoad(o *harness.Owners) (stop func()) {
	ctx, cancel := context.WithCancel(o.T.Context())
	var load sync.WaitGroup
	for keys := range slices.Chunk(o.Keys, 5) {
		load.Go(func() {
			harness.Every(ctx, 50*time.Millisecond, func() {
				k := keys[rand.IntN(len(keys))]
				// The read comes first, since a write would hide a loss.
				if _, status := o.Read(http.DefaultClient, k, 1+rand.Uint64N(ownersNodes)); status == http.StatusOK {
					o.Write(k, 1+rand.Uint64N(ownersNodes))
				}
			})
		})
	}
	load.Go(func() { harness.Every(ctx, 50*time.Millisecond, func() { orderAnything(ctx, o) }) })
	stop = func() {
		cancel()
		load.Wait()
	}
	o.T.Cleanup(stop)
	return stop
}

func orderAnything(ctx context.Context, o *harness.Owners) {
	spans := o.Spans()
	if len(spans) == 0 || o.Calm.Load() {
		return
	}
	at, to := rand.IntN(len(spans)), 1+rand.Uint64N(ownersNodes)
	order := client.Order{Region: spans[at].Region}
	switch next := spans[(at+1)%len(spans)]; rand.IntN(5) {
	case 0, 1:
		order.Steps = []client.Step{{Kind: client.Split}}
	case 2:
		order.Other, order.Steps = next.Region, append(client.MoveSteps(&order.Region, next.Peers, next.Leader), client.Step{Kind: client.Merge})
	default:
		order.Steps = client.MoveSteps(&order.Region, []uint64{to}, to)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if id, err := o.Client().AddOrder(ctx, order); err == nil && rand.IntN(8) == 0 {
		_ = o.Client().CancelOrder(ctx, id)
	}
}

// churn restarts nodes and resets ranges, at whatever step the orders are.
func churn(o *harness.Owners) {
	for range 6 {
		time.Sleep(time.Duration(o.Rng.IntN(1000)) * time.Millisecond)
		id := o.Running()[0]
		o.Nodes[id].Kill()
		if o.Rng.IntN(3) == 0 && o.Planner == nil {
			reset(o)
		}
		o.StartNode(id)
	}
}

func reset(o *harness.Owners) {
	keys := region.Range{}
	if first := o.Rng.IntN(2 * len(o.Keys)); first < len(o.Keys) {
		keys.Start = []byte(o.Keys[first].Name)
	}
	_, _, err := o.Client().ResetRange(o.T.Context(), keys)
	require.NoError(o.T, err)
}

// upset resets or restores the map. A restore brings back the running nodes, and any others that are named.
func upset(o *harness.Owners, kind string, others ...uint64) {
	switch kind {
	case "reset":
		reset(o)
	case "restore":
		roster, planned := append(o.Running(), others...), o.Planner != nil
		o.Restore(o.Backups[o.Rng.IntN(len(o.Backups))], roster...)
		for _, id := range roster {
			o.StartNode(id)
		}
		if o.SurveyByRank(); planned {
			startPlanner(o)
		}
	}
}

// reconnect undoes intercept.
func reconnect(o *harness.Owners, taker uint64) {
	require.NoError(o.T, o.Client().SetStoreLabels(o.T.Context(), taker, map[string]string{"http": o.Address(taker, 0)}))
}

// loseNode kills a node during a move, and returns the keys that the map shows it to lead. With newTaker, the move is its taker's first.
func loseNode(o *harness.Owners, step harness.MoveStep, newTaker bool) (victim uint64, led []region.Range) {
	o.Calm.Store(true)
	defer o.Calm.Store(false)
	var spans []region.Span
	o.Await("the orders to end, and the map to be whole", func() bool {
		orders, err := o.Client().Orders(o.T.Context())
		spans = o.Spans()
		return err == nil && len(orders) == 0 && spans != nil && !slices.ContainsFunc(spans, func(s region.Span) bool { return s.IsGap() })
	})
	o.BackUp()
	moving := spans[o.Rng.IntN(len(spans))].Region
	taker := moving.Leader%3 + 1
	if o.StartNode(ownersNodes); newTaker {
		taker = ownersNodes
	}
	if victim = taker; step >= harness.GiverBeforeParcel {
		victim = moving.Leader
	}
	reached := o.Intercept(taker, step)
	o.Await("a parcel", func() bool {
		span, err := o.Client().Locate(o.T.Context(), moving.Range.Start)
		require.NoError(o.T, err)
		// An earlier order may have left it with a second peer, or have taken it to the taker after all.
		to := taker
		if len(span.Peers) > 1 {
			to = span.Leader
		} else if span.Leader == taker {
			to = moving.Leader
		}
		_, _ = o.Client().AddOrder(o.T.Context(), client.Order{Region: span.Region, Steps: client.MoveSteps(&span.Region, []uint64{to}, to)})
		select {
		case <-reached:
			return true
		case <-time.After(2 * time.Second):
			return false
		}
	})
	o.Nodes[victim].Kill()
	delete(o.Nodes, victim)
	reconnect(o, taker)
	if step == harness.TakerWhileSaving {
		// It serves what it has saved before the map has heard.
		led = append(led, moving.Range)
	}
	// Its last reports may still be on their way.
	o.Await("its silence", func() bool { return o.Store(victim).Silent >= 2*time.Second })
	o.Await("the map", func() bool { spans = o.Spans(); return spans != nil })
	for _, span := range spans {
		if span.Leader == victim {
			led = append(led, span.Range)
		}
	}
	o.BackUp()
	return victim, led
}

// remove gives a store up only if it must. That can cost the keys that it led, and no others.
func remove(o *harness.Owners, victim uint64, led []region.Range) {
	_ = o.Client().DrainStore(o.T.Context(), victim)
	if s := o.Store(victim); s.ID != 0 && !s.Removed && o.Client().RemoveStore(o.T.Context(), victim) != nil {
		forfeit(o, led)
		o.GiveUp(victim)
	}
	// A region that was leaving for the store is lost to feeds, even if that never had it.
	if code, _, _ := harness.Run(o.T, o.Now.Load().Aimed("survey")...); code != 0 {
		o.Live = nil
		o.SurveyByRank()
	}
	o.BackUp()
}

// forfeit lets some keys hold anything.
func forfeit(o *harness.Owners, led []region.Range) {
	for _, k := range o.Keys {
		k.Mu.Lock()
		k.GivenUp = slices.ContainsFunc(led, func(keys region.Range) bool { return keys.Contains([]byte(k.Name)) })
		k.Mu.Unlock()
	}
}

// checkKeys requires that each key is served by one node, and that the feeds agree.
func checkKeys(o *harness.Owners) {
	for _, k := range o.Keys {
		o.Await("a read and a write of "+k.Name, func() bool {
			_, status := o.Read(http.DefaultClient, k, o.Running()[0])
			return status == http.StatusOK && o.Write(k, o.Running()[0])
		})
	}
	o.Planner.Kill()
	here := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	values := map[string]string{}
	for _, k := range o.Keys {
		o.Await("one node to serve "+k.Name+", and the others to redirect", func() bool {
			statuses := map[int]int{}
			for id := range o.Nodes {
				value, status := o.Read(here, k, id)
				if statuses[status]++; status == http.StatusOK {
					values[k.Name] = value
				}
			}
			return statuses[http.StatusOK] == 1 && statuses[http.StatusTemporaryRedirect] == len(o.Nodes)-1
		})
	}
	_, end := o.Now.Load().HandOut()
	ctx, cancel := context.WithTimeout(o.T.Context(), harness.Patience)
	defer cancel()
	contents, err := o.Client().Subscribe(ctx, client.SubscribeOptions{After: end, Contents: true})
	require.NoError(o.T, err)
	copied := map[string]region.Change{}
	_, err = harness.CopyThrough(contents, copied, end)
	require.NoError(o.T, err)
	for _, k := range o.Keys {
		value := copied[k.Name].Value
		require.True(o.T, bytes.Equal(value, []byte(values[k.Name])) || slices.Contains(k.Doubtful, string(value)), "the contents have %s as %q", k.Name, value)
	}
	if o.Live == nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = o.Live.Close() })()
	seen, err := harness.CopyThrough(o.Live, copied, end)
	require.NoError(o.T, err, "no key was given up")
	for _, k := range o.Keys {
		for _, commit := range k.Commits[1:] {
			require.True(o.T, seen[commit], "the feed lacks the write to %s at %s", k.Name, commit)
		}
	}
}
