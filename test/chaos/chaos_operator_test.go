package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// forever is when a call returns whose effect may be yet to come.
const forever = time.Duration(math.MaxInt64)

// await fails the run if something stays undone. pending returns what that is, or nothing.
func (w *chaos) await(pending func() string) {
	w.t.Helper()
	outside := w.overdue.Load()
	defer w.overdue.Store(outside)
	// Counting the tries too keeps a stall of the machine from failing it.
	for began, tries := time.Now(), 0; ; tries++ {
		what := pending()
		if what == "" {
			return
		}
		w.overdue.Store(outside || time.Since(began) > harness.Patience/4)
		if time.Since(began) > harness.Patience && tries > 20 {
			w.t.Errorf("stuck since %.3f, waiting for %s", began.Sub(w.began).Seconds(), what)
			w.t.Log("the story ends with:", w.story.end())
			for _, line := range []string{"status", "stores", "scan", "order list", "lag"} {
				_, stdout, stderr := w.quarry(time.Second, strings.Fields(line)...)
				w.t.Logf("quarry %s: %s", line, strings.TrimSpace(stdout+stderr))
			}
			w.t.FailNow()
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// within bounds one of the operator's calls. On a starved machine none is brief, and only patience may limit progress.
func (w *chaos) within(limit time.Duration) (context.Context, context.CancelFunc) {
	if w.overdue.Load() {
		limit = max(limit, harness.Patience/10)
	}
	return context.WithTimeout(w.t.Context(), limit)
}

// quarry runs a command for some time at most, and returns all that it printed.
func (w *chaos) quarry(limit time.Duration, args ...string) (ok bool, stdout, stderr string) {
	ctx, cancel := w.within(limit)
	defer cancel()
	if !slices.Contains(args, "vouch") {
		args = w.current.Load().Aimed(slices.Clip(args)...)
	}
	var out, errs bytes.Buffer
	ok = cli.Run(ctx, args, &out, &errs) == 0
	return ok, out.String(), errs.String()
}

// attempt is for a command whose outcome does not matter, given while the replicas may be down.
func (w *chaos) attempt(args ...string) {
	_, stdout, stderr := w.quarry(time.Second, args...)
	w.say("quarry %v: %s", args, strings.TrimSpace(stdout+stderr))
}

func (w *chaos) operate(args ...string) (ok bool, printed string) {
	ok, stdout, stderr := w.quarry(harness.Patience, args...)
	w.say("quarry %v: %s", args, strings.TrimSpace(stdout+stderr))
	return ok, map[bool]string{true: stdout, false: stderr}[ok]
}

type verdict struct {
	Healthy  bool
	Ready    bool   `json:"replicas_ready"`
	Leader   uint64 `json:",string"`
	Problems []struct{ Text string }
}

func (w *chaos) status() (v verdict) {
	_, stdout, _ := w.quarry(harness.Patience, "status", "--json")
	_ = json.Unmarshal([]byte(stdout), &v)
	return v
}

// advised returns the first command of some kind that a text names, without its endpoints. For a gap, the status offers a survey.
func advised(text any, kind string) []string {
	return strings.Fields(regexp.MustCompile("quarry " + kind + "( [^-`\" ][^`\" ]*| --(stores|time-floor|id-floor)[ =][^`\" ]+| --yes)*").FindString(fmt.Sprint(text)))
}

func (w *chaos) closure() (closure *client.Closure) {
	w.await(func() (_ string) {
		var err error
		if closure, err = w.current.Load().Client.Closure(w.t.Context()); err != nil {
			return err.Error()
		}
		return ""
	})
	return closure
}

func (w *chaos) backUp() {
	path := filepath.Join(w.t.TempDir(), "backup")
	if ok, _, _ := w.quarry(harness.Patience, "backup", path); ok {
		w.backups = append(w.backups, path)
	}
}

// reset takes whole regions, so it may be wider than was asked. Without an answer it may be of any keys, and may come late.
func (w *chaos) reset(keys keyRange) (done bool) {
	ctx, cancel := w.within(time.Second)
	defer cancel()
	e := keysEvent{during: during{w.now(), forever}}
	taken, _, err := w.current.Load().Client.ResetRange(ctx, keys.bytes())
	if w.say("reset %v: %v", keys, err); err == nil {
		e.ret, e.keys = w.now(), keyRange{string(taken.Start), string(taken.End)}
	}
	w.resets = append(w.resets, e)
	return err == nil
}

// mendReplicas vouches for sound disks when it is asked to. It starts a dead replica only once the others serve without it.
func (w *chaos) mendReplicas() {
	c := w.current.Load()
	if c.setClock != nil {
		c.setClock()
		c.setClock = nil
	}
	w.await(func() string {
		for _, p := range c.Processes() {
			if p.Resume(); p != c.dead {
				require.NoError(w.t, p.Start())
			}
		}
		v := w.status()
		line := advised(v, "member vouch")
		switch {
		case v.Ready:
			c.aged = nil
			return ""
		case v.Leader != 0:
			c.dead = nil
		case len(line) == 0 || c.aged != nil && line[3] == c.aged.Addr:
		default:
			w.operate(line[1:]...)
		}
		return fmt.Sprint("the replicas: ", v.Problems)
	})
}

// mend ends the faults, and does as the status says until it is healthy and everything serves.
func (w *chaos) mend() {
	defer w.drawApart()()
	w.say("the operator comes")
	w.mendReplicas()
	if w.rng.IntN(2) == 0 {
		w.backUp()
	}
	// Some moves stay half done through the first survey.
	relayed, surveyed := slices.Sorted(maps.Keys(w.holding)), w.rng.IntN(2) == 0
	since, dismissed := w.now(), 0
	w.await(func() string {
		for _, n := range w.nodes {
			if !n.runs() && w.closure() != nil {
				w.makeWayFor(n)
			}
			w.start(n)
		}
		v, undone := w.status(), len(w.wrong)+len(relayed)+len(w.lost)
		if w.closure() == nil {
			w.giveUp()
			// The status would ask for this after 30 s.
			for ; dismissed < len(w.formerFeeds); dismissed++ {
				w.quarry(time.Second, "dismiss", w.formerFeeds[dismissed])
			}
			w.wrong = slices.DeleteFunc(w.wrong, w.reset)
			if surveyed || len(advised(v, "survey")) == 0 {
				relayed = slices.DeleteFunc(relayed, w.bypassRelay)
			}
		}
		if len(advised(v, "store remove")) > 0 {
			w.giveUp()
		}
		if line := advised(v, "(raise-floors|dismiss)"); len(line) > 0 && !slices.Contains(line, w.current.Load().feed.Addr) {
			w.operate(line[1:]...)
		} else if len(advised(v, "survey")) > 0 {
			w.survey("5s")
			surveyed, since = true, w.now()
		}
		if undone > 0 {
			since = w.now()
		}
		waiting := w.unserved(since)
		// A drain needs a planner, which comes next. The status says so unless some order happens to be pending.
		draining := w.nodes[w.retiring] != nil && len(v.Problems) == 1 && strings.Contains(v.Problems[0].Text, "no planner is running")
		if (v.Healthy || draining) && len(waiting) == 0 {
			return ""
		}
		return fmt.Sprint(waiting, ", while the status says ", v.Problems)
	})
	w.endSurveys()
	w.settle()
	w.removeRetiring()
	w.replaceNodes()
	w.backUp()
}

// settle notes that whatever was asked of the cluster has happened by now, and ends what is left of an old one.
func (w *chaos) settle() {
	for i := range w.restores {
		w.restores[i].ret = min(w.restores[i].ret, w.now())
	}
	for i := range w.resets {
		w.resets[i].ret = min(w.resets[i].ret, w.now())
	}
	for i := range w.grants {
		w.grants[i].ret = min(w.grants[i].ret, w.now())
	}
	if w.former != nil {
		w.former.kill()
	}
	w.say("everything serves")
}

func (w *chaos) bypassRelay(store uint64) (done bool) {
	if done = w.nodes[store] == nil; !done {
		done, _ = w.operate("store", "label", fmt.Sprint(store), "http="+w.address(store, 0))
	}
	w.note(func() { delete(w.holding, store) })
	return done
}

// giveUp mostly saves the 30 s until a store counts as down, by leaving it nothing in the map.
func (w *chaos) giveUp() {
	defer w.drawApart()()
	for _, id := range slices.Sorted(maps.Keys(w.lost)) {
		n := w.lost[id]
		w.await(func() string {
			if !w.patient {
				w.operate("store", "drain", fmt.Sprint(id))
				w.reset(keyRange{})
				w.cancelOrders()
			}
			if ok, _, refusal := w.quarry(harness.Patience, "store", "remove", fmt.Sprint(id), "--give-up-keys"); !ok {
				w.stopFormerIfAsked(refusal)
				time.Sleep(200 * time.Millisecond)
				return refusal
			}
			return ""
		})
		w.say("store %d is given up", id)
		delete(w.lost, id)
		n.signal(syscall.SIGCONT)
		w.strays = append(w.strays, n)
	}
	// A folder's bounds may wait for the operator's consent.
	if len(w.strays) > 0 && w.rng.IntN(2) == 0 && (w.closure() == nil || !w.jumped) {
		w.rejoin()
	}
}

func (w *chaos) cancelOrders() {
	c := w.current.Load().Client
	orders, _ := c.Orders(w.t.Context())
	for _, order := range orders {
		_ = c.CancelOrder(w.t.Context(), order.ID)
	}
}

// rejoin starts any folder of a store that was given up, under a new ID.
func (w *chaos) rejoin() {
	n := w.strays[0]
	n.kill()
	w.strays = w.strays[1:]
	w.addNode(anyOf(w, append(n.copies, n.dir)), append(n.formerIDs, n.id)...)
}

func (w *chaos) addNode(dir string, formerIDs ...uint64) {
	n := &chaosNode{id: w.lastStore.Add(1), dir: dir, formerIDs: formerIDs}
	w.say("store %d joins, on a folder of %v", n.id, formerIDs)
	w.await(func() string {
		if w.starts(n) {
			return ""
		}
		w.makeWayFor(n)
		return "a new store to start"
	})
	w.nodes[n.id] = n
}

// makeWayFor does as a node says that cannot rejoin, since a restored cluster lists the store whose folder it has.
func (w *chaos) makeWayFor(n *chaosNode) {
	for _, id := range n.formerIDs {
		w.attempt("store", "drain", fmt.Sprint(id))
		w.attempt("store", "remove", fmt.Sprint(id), "--give-up-keys")
	}
}

func (w *chaos) replaceNodes() {
	for len(w.nodes) < 3 {
		w.addNode(w.t.TempDir())
	}
}

// removeRetiring loses nothing, so no grant is made for it.
func (w *chaos) removeRetiring() {
	n := w.nodes[w.retiring]
	if w.retiring = 0; n == nil {
		return
	}
	w.replaceNodes()
	w.await(func() string {
		w.operate("store", "drain", fmt.Sprint(n.id))
		w.quarry(3*time.Second, "rebalance", "--apply")
		if ok, refusal := w.operate("store", "remove", fmt.Sprint(n.id)); !ok {
			return refusal
		}
		return ""
	})
	delete(w.nodes, n.id)
	w.strays = append(w.strays, n)
	w.replaceNodes()
}

// survey gives keys up only when a first survey has said that it must, and records what the second says of them.
func (w *chaos) survey(wait string) {
	defer w.drawApart()()
	line := []string{"survey", "--json", "--wait=" + wait}
	if w.closure() != nil {
		roster := strings.ReplaceAll(strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(w.nodes))), "[]"), " ", ",")
		line = append(line, "--yes", "--stores="+roster, fmt.Sprint("--keep-feeds=", w.restores[len(w.restores)-1].keptFeeds))
	}
	var ok bool
	var printed string
	if w.meanwhile(func() { ok, printed = w.operate(line...) }); ok || w.stopFormerIfAsked(printed) || !strings.Contains(printed, "survey --give-up-keys") {
		return
	}
	if len(w.nodes) == int(w.lastStore.Load()) {
		w.t.Error("a survey finds keys that are lost, and no store has gone")
	}
	if w.rng.IntN(2) == 0 {
		w.repeatParcels()
	}
	all := grant{keysEvent{during: during{w.now(), forever}}, w.silent}
	var plan struct {
		Lost  int
		First []struct{ Start, End string } `json:"first_lost"`
	}
	if w.meanwhile(func() { ok, printed = harness.GiveUpKeys(w.operate, line...) }); !ok || json.Unmarshal([]byte(printed), &plan) != nil || plan.Lost > len(plan.First) {
		if w.stopFormerIfAsked(printed) {
			return
		}
		w.grants = append(w.grants, all)
		return
	}
	for _, keys := range plan.First {
		w.grants = append(w.grants, grant{keysEvent{during{all.call, w.now()}, keyRange{keys.Start, keys.End}}, w.silent})
	}
	w.repeatParcels()
}

// stopFormerIfAsked does as a survey's refusal says, which must name a replica of the old cluster that still runs.
func (w *chaos) stopFormerIfAsked(refusal string) (asked bool) {
	if !regexp.MustCompile("stop (it|all its replicas) for good").MatchString(refusal) {
		return false
	}
	named := func(p *localcluster.Process) bool { return p.PID() != 0 && strings.Contains(refusal, p.Addr) }
	require.True(w.t, w.former != nil && slices.ContainsFunc(w.former.Replicas, named), "no such replica runs: %s", refusal)
	w.former.kill()
	w.silent = w.now()
	return true
}

// requireOneOwnerEach ends with each key served by the store that the map names, and by no other.
func (w *chaos) requireOneOwnerEach() {
	w.calm.Store(true)
	w.mend()
	for i := range chaosKeys {
		w.await(func() string {
			span, err := w.current.Load().Client.Locate(w.t.Context(), []byte(chaosKey(i)))
			if err != nil || w.nodes[span.Leader] == nil {
				return fmt.Sprint("a route to ", chaosKey(i))
			}
			for id := range w.nodes {
				if w.access(w.t.Context(), w.rng, access{store: id, key: chaosKey(i)}) != span.Leader {
					return fmt.Sprintf("store %d to agree that store %d has %s", id, span.Leader, chaosKey(i))
				}
			}
			return ""
		})
	}
}
