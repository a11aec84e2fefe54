package test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

var ownershipSeeds = flag.Int("ownership-seeds", 9, "runs of TestNoKeyIsLostOrHasTwoOwners")

// moveStep is where in a move a node dies for good.
type moveStep int

const (
	takerBeforeParcel moveStep = iota
	takerWhileSaving
	takerBeforeReceipt
	giverBeforeParcel
	giverBeforeReceipt
	moveSteps
)

// Each run has example nodes under writes and random orders, and loses a node at one step of a move. The map is reset,
// restored or left alone, both before the node is removed and just after. In some runs the second restore names it, and it starts again.
func TestNoKeyIsLostOrHasTwoOwners(t *testing.T) {
	t.Parallel()
	binary := buildExample(t, "node")
	for seed := range *ownershipSeeds {
		upsets := []string{"nothing", "reset", "restore"}
		step, before, after := moveStep(seed)%moveSteps, upsets[seed%3], upsets[seed/3%3]
		t.Run(fmt.Sprintf("%d,step %d,%s,%s", seed, step, before, after), func(t *testing.T) {
			t.Parallel()
			o := startOwners(t, binary, uint64(seed))
			stop := o.startLoad()
			o.churn()
			victim, led := o.loseNode(step, seed%2 == 0)
			if before == "restore" {
				o.forfeit(led)
			}
			o.upset(before)
			o.startPlanner()
			o.remove(victim, led)
			time.Sleep(time.Duration(o.rng.IntN(700)) * time.Millisecond)
			if after == "restore" && seed%2 == 1 {
				o.upset(after, victim)
			} else {
				o.upset(after)
			}
			o.churn()
			stop()
			o.checkKeys()
		})
	}
}

// owners is example nodes on a cluster that a restore can replace.
type owners struct {
	t      *testing.T
	rng    *rand.Rand
	binary string
	// The nodes keep their addresses, on a host where no other test takes the ports of those that are stopped.
	host string
	port int

	now     atomic.Pointer[cluster]
	nodes   map[uint64]*program
	dirs    map[uint64]string
	planner *program
	backups []string
	keys    []*ownedKey
	// live is a feed from the start, until a restore or a give-up excuses it.
	live *client.Subscription
	// calm keeps random orders away.
	calm atomic.Bool
	// parcel is the last region that intercept has seen.
	parcel atomic.Pointer[string]
}

const ownersNodes = 4

// ownedKey is what one key may hold. It has one writer, and an empty value is none.
type ownedKey struct {
	name string

	mu sync.Mutex
	// confirmed is the last of commits. doubtful has the writes without an answer, which may take effect at any time.
	confirmed string
	commits   []string
	doubtful  []string
	// givenUp lets it hold anything, until the next write is confirmed.
	givenUp bool
}

func startOwners(t *testing.T, binary string, seed uint64) *owners {
	return newOwners(t, binary, seed, localcluster.Config{Replicas: 1, Unpinned: true})
}

// placeOwners starts no node.
func placeOwners(t *testing.T, binary string, seed uint64, config localcluster.Config) *owners {
	o := &owners{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), binary: binary, nodes: map[uint64]*program{}, dirs: map[uint64]string{},
		host: fmt.Sprintf("127.43.%d.%d", rand.IntN(256), 1+rand.IntN(254)), port: 10_000 + rand.IntN(20_000),
	}
	o.now.Store(startCluster(t, config))
	_, err := o.now.Load().StartFeed()
	require.NoError(t, err)
	return o
}

func newOwners(t *testing.T, binary string, seed uint64, config localcluster.Config) *owners {
	o := placeOwners(t, binary, seed, config)
	o.startNode(1)
	for i := range 40 {
		o.keys = append(o.keys, &ownedKey{name: fmt.Sprintf("k%02d", i)})
		o.await("the first writes", func() bool { return o.write(o.keys[i], 1) })
	}
	live, err := o.client().Subscribe(t.Context(), client.SubscribeOptions{Contents: true})
	require.NoError(t, err)
	o.live = live
	o.backUp()
	o.startNode(2)
	o.startNode(3)
	return o
}

func (o *owners) client() *client.Client { return o.now.Load().Client }

func (o *owners) address(node uint64, offset int) string {
	return fmt.Sprintf("%s:%d", o.host, o.port+2*int(node)+offset)
}

func (o *owners) await(what string, happened func() bool) {
	o.t.Helper()
	for began := time.Now(); !happened(); time.Sleep(20 * time.Millisecond) {
		if c := o.now.Load(); time.Since(began) > patience {
			o.t.Errorf("waited in vain for %s", what)
			o.t.Fatal(c.quarry("stores"), c.quarry("order", "list"), c.quarry("scan"))
		}
	}
}

func (o *owners) nodeFlags(id uint64, dir string, more []string) []string {
	return append([]string{
		fmt.Sprint("-id=", id), fmt.Sprint("-first=", id == 1), "-data", dir,
		"-http", o.address(id, 0), "-listen", o.address(id, 1), "-endpoints", o.now.Load().Endpoints()[0],
	}, more...)
}

// startNode returns once the node serves HTTP, and has reported.
func (o *owners) startNode(id uint64, flags ...string) {
	if o.dirs[id] == "" {
		o.dirs[id] = o.t.TempDir()
	}
	o.nodes[id] = startProgram(o.t, append([]string{o.binary}, o.nodeFlags(id, o.dirs[id], flags)...)...)
	o.await("a node to start", func() bool {
		status, _ := o.request(http.DefaultClient, http.MethodGet, id, "/", "")
		return status != 0 && o.store(id).TakesOrders
	})
}

func (o *owners) startPlanner() {
	if o.planner == nil {
		o.planner = startProgram(o.t, append([]string{"quarry"}, o.now.Load().aimed("rebalance", "--apply", "--keep-running", "--peers=1", "--split-above=200B")...)...)
	}
}

func (o *owners) backUp() {
	path := filepath.Join(o.t.TempDir(), "backup")
	o.now.Load().quarry("backup", path)
	o.backups = append(o.backups, path)
}

// running returns the nodes in a random order.
func (o *owners) running() []uint64 {
	ids := slices.Sorted(maps.Keys(o.nodes))
	o.rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func (o *owners) spans() (spans []region.Span) {
	ctx, cancel := context.WithTimeout(o.t.Context(), 2*time.Second)
	defer cancel()
	for span, err := range o.client().Scan(ctx, region.Range{}, region.Filter{}) {
		if err != nil {
			return nil
		}
		spans = append(spans, span.CloneSpan())
	}
	return spans
}

// request gives status 0 if there is no answer.
func (o *owners) request(by *http.Client, method string, node uint64, path, body string) (status int, answer string) {
	ctx, cancel := context.WithTimeout(o.t.Context(), time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+o.address(node, 0)+path, strings.NewReader(body))
	response, err := by.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(text)
}

func (o *owners) write(k *ownedKey, node uint64) (confirmed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	value := fmt.Sprintf("%016x", rand.Uint64())
	status, commit := o.request(http.DefaultClient, http.MethodPut, node, "/keys/"+k.name, value)
	if status != http.StatusOK {
		k.doubtful = append(k.doubtful, value)
		return false
	}
	k.confirmed, k.commits, k.givenUp = value, append(k.commits, commit), false
	return true
}

// read checks the answer. A second owner would miss the other's writes.
func (o *owners) read(by *http.Client, k *ownedKey, node uint64) (value string, status int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if status, value = o.request(by, http.MethodGet, node, "/keys/"+k.name, ""); status == http.StatusNotFound {
		value, status = "", http.StatusOK
	}
	if status == http.StatusOK && !k.givenUp && value != k.confirmed && !slices.Contains(k.doubtful, value) {
		o.t.Errorf("node %d reads %s as %q, and %q was confirmed", node, k.name, value, k.confirmed)
	}
	return value, status
}

func (o *owners) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(o.t.Context())
	var load sync.WaitGroup
	for keys := range slices.Chunk(o.keys, 5) {
		load.Go(func() {
			every(ctx, 50*time.Millisecond, func() {
				k := keys[rand.IntN(len(keys))]
				// The read comes first, since a write would hide a loss.
				if _, status := o.read(http.DefaultClient, k, 1+rand.Uint64N(ownersNodes)); status == http.StatusOK {
					o.write(k, 1+rand.Uint64N(ownersNodes))
				}
			})
		})
	}
	load.Go(func() { every(ctx, 50*time.Millisecond, func() { o.orderAnything(ctx) }) })
	stop = func() {
		cancel()
		load.Wait()
	}
	o.t.Cleanup(stop)
	return stop
}

func (o *owners) orderAnything(ctx context.Context) {
	spans := o.spans()
	if len(spans) == 0 || o.calm.Load() {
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
	if id, err := o.client().AddOrder(ctx, order); err == nil && rand.IntN(8) == 0 {
		_ = o.client().CancelOrder(ctx, id)
	}
}

// churn restarts nodes and resets ranges, at whatever step the orders are.
func (o *owners) churn() {
	for range 6 {
		time.Sleep(time.Duration(o.rng.IntN(1000)) * time.Millisecond)
		id := o.running()[0]
		o.nodes[id].Kill()
		if o.rng.IntN(3) == 0 && o.planner == nil {
			o.reset()
		}
		o.startNode(id)
	}
}

func (o *owners) reset() {
	keys := region.Range{}
	if first := o.rng.IntN(2 * len(o.keys)); first < len(o.keys) {
		keys.Start = []byte(o.keys[first].name)
	}
	_, _, err := o.client().ResetRange(o.t.Context(), keys)
	require.NoError(o.t, err)
}

// upset resets or restores the map. A restore brings back the running nodes, and any others that are named.
func (o *owners) upset(kind string, others ...uint64) {
	switch kind {
	case "reset":
		o.reset()
	case "restore":
		roster, planned := append(o.running(), others...), o.planner != nil
		o.restore(o.backups[o.rng.IntN(len(o.backups))], roster...)
		for _, id := range roster {
			o.startNode(id)
		}
		if o.survey(); planned {
			o.startPlanner()
		}
	}
}

// restore stops everything, and founds a cluster that waits for some stores.
func (o *owners) restore(backup string, roster ...uint64) {
	o.kill(o.running()...)
	for _, p := range o.now.Load().Processes() {
		p.Kill()
	}
	if o.planner != nil {
		o.planner.Kill()
	}
	o.planner, o.live = nil, nil
	o.now.Store(restored(o.t, backup))
	require.NoError(o.t, o.client().NameStores(o.t.Context(), roster, false))
	_, err := o.now.Load().StartFeed()
	require.NoError(o.t, err)
}

func (o *owners) survey() { o.quarry("survey", "--give-up-keys") }

// giveUp is for a store that has been killed. If the map gives it nothing, draining it saves the wait until it is down.
func (o *owners) giveUp(id uint64) {
	o.await("the store to be given up", func() bool {
		_ = o.client().DrainStore(o.t.Context(), id)
		return o.client().GiveUpStore(o.t.Context(), id) == nil
	})
}

// reconnect undoes intercept.
func (o *owners) reconnect(taker uint64) {
	require.NoError(o.t, o.client().SetStoreLabels(o.t.Context(), taker, map[string]string{"http": o.address(taker, 0)}))
}

// loseNode kills a node during a move, and returns the keys that the map shows it to lead. With newTaker, the move is its taker's first.
func (o *owners) loseNode(step moveStep, newTaker bool) (victim uint64, led []region.Range) {
	o.calm.Store(true)
	defer o.calm.Store(false)
	o.await("the orders to end, and the map to be whole", func() bool {
		orders, err := o.client().Orders(o.t.Context())
		spans := o.spans()
		return err == nil && len(orders) == 0 && spans != nil && !slices.ContainsFunc(spans, func(s region.Span) bool { return s.IsGap() })
	})
	o.backUp()
	spans := o.spans()
	moving := spans[o.rng.IntN(len(spans))].Region
	taker := moving.Leader%3 + 1
	if o.startNode(ownersNodes); newTaker {
		taker = ownersNodes
	}
	if victim = taker; step >= giverBeforeParcel {
		victim = moving.Leader
	}
	reached := o.intercept(taker, step)
	o.await("a parcel", func() bool {
		span, err := o.client().Locate(o.t.Context(), moving.Range.Start)
		require.NoError(o.t, err)
		// An earlier order may have left it with a second peer, or have taken it to the taker after all.
		to := taker
		if len(span.Peers) > 1 {
			to = span.Leader
		} else if span.Leader == taker {
			to = moving.Leader
		}
		_, _ = o.client().AddOrder(o.t.Context(), client.Order{Region: span.Region, Steps: client.MoveSteps(&span.Region, []uint64{to}, to)})
		select {
		case <-reached:
			return true
		case <-time.After(2 * time.Second):
			return false
		}
	})
	o.nodes[victim].Kill()
	delete(o.nodes, victim)
	o.reconnect(taker)
	if step == takerWhileSaving {
		// It serves what it has saved before the map has heard.
		led = append(led, moving.Range)
	}
	// Its last reports may still be on their way.
	o.await("its silence", func() bool { return o.store(victim).Silent >= 2*time.Second })
	o.await("the map", func() bool { spans = o.spans(); return spans != nil })
	for _, span := range spans {
		if span.Leader == victim {
			led = append(led, span.Range)
		}
	}
	o.backUp()
	return victim, led
}

// intercept puts a proxy before a taker, which takes each parcel as far as a step and gives no receipt.
func (o *owners) intercept(taker uint64, step moveStep) (reached chan struct{}) {
	reached = make(chan struct{})
	reach, delay := sync.OnceFunc(func() { close(reached) }), time.Duration(o.rng.IntN(4000))*time.Microsecond
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/keys/") {
			http.Redirect(w, r, "http://"+o.address(taker, 0)+r.URL.Path, http.StatusTemporaryRedirect)
			return
		}
		body, _ := io.ReadAll(r.Body)
		if r.Method == http.MethodPost {
			o.parcel.Store(new(string(body)))
		}
		pass := func() int {
			status, _ := o.request(http.DefaultClient, r.Method, taker, r.URL.Path, string(body))
			return status
		}
		switch {
		case r.Method != http.MethodPost:
			if pass() == http.StatusOK {
				return
			}
		case step == takerWhileSaving:
			time.AfterFunc(delay, reach)
			pass()
		case step == takerBeforeParcel || step == giverBeforeParcel || pass() == http.StatusOK:
			reach()
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	listener, err := new(net.ListenConfig).Listen(o.t.Context(), "tcp", o.host+":0")
	require.NoError(o.t, err)
	require.NoError(o.t, proxy.Listener.Close())
	proxy.Listener = listener
	proxy.Start()
	o.t.Cleanup(proxy.Close)
	require.NoError(o.t, o.client().SetStoreLabels(o.t.Context(), taker, map[string]string{"http": listener.Addr().String()}))
	return reached
}

// store returns the zero Store for one that the cluster has not heard of.
func (o *owners) store(id uint64) client.Store {
	stores, err := o.client().AllStores(o.t.Context())
	require.NoError(o.t, err)
	if at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == id }); at >= 0 {
		return stores[at]
	}
	return client.Store{}
}

// remove gives a store up only if it must. That can cost the keys that it led, and no others.
func (o *owners) remove(victim uint64, led []region.Range) {
	_ = o.client().DrainStore(o.t.Context(), victim)
	if s := o.store(victim); s.ID != 0 && !s.Removed && o.client().RemoveStore(o.t.Context(), victim) != nil {
		o.forfeit(led)
		o.giveUp(victim)
	}
	// A region that was leaving for the store is lost to feeds, even if that never had it.
	if code, _, _ := run(o.t, o.now.Load().aimed("survey")...); code != 0 {
		o.live = nil
		o.survey()
	}
	o.backUp()
}

// forfeit lets some keys hold anything.
func (o *owners) forfeit(led []region.Range) {
	for _, k := range o.keys {
		k.mu.Lock()
		k.givenUp = slices.ContainsFunc(led, func(keys region.Range) bool { return keys.Contains([]byte(k.name)) })
		k.mu.Unlock()
	}
}

// checkKeys requires that each key is served by one node, and that the feeds agree.
func (o *owners) checkKeys() {
	for _, k := range o.keys {
		o.await("a read and a write of "+k.name, func() bool {
			_, status := o.read(http.DefaultClient, k, o.running()[0])
			return status == http.StatusOK && o.write(k, o.running()[0])
		})
	}
	o.planner.Kill()
	here := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	values := map[string]string{}
	for _, k := range o.keys {
		o.await("one node to serve "+k.name+", and the others to redirect", func() bool {
			statuses := map[int]int{}
			for id := range o.nodes {
				value, status := o.read(here, k, id)
				if statuses[status]++; status == http.StatusOK {
					values[k.name] = value
				}
			}
			return statuses[http.StatusOK] == 1 && statuses[http.StatusTemporaryRedirect] == len(o.nodes)-1
		})
	}
	_, end := o.now.Load().issue()
	ctx, cancel := context.WithTimeout(o.t.Context(), patience)
	defer cancel()
	contents, err := o.client().Subscribe(ctx, client.SubscribeOptions{After: end, Contents: true})
	require.NoError(o.t, err)
	copied := map[string]region.Change{}
	_, err = copyThrough(contents, copied, end)
	require.NoError(o.t, err)
	for _, k := range o.keys {
		value := copied[k.name].Value
		require.True(o.t, bytes.Equal(value, []byte(values[k.name])) || slices.Contains(k.doubtful, string(value)), "the contents have %s as %q", k.name, value)
	}
	if o.live == nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = o.live.Close() })()
	seen, err := copyThrough(o.live, copied, end)
	require.NoError(o.t, err, "no key was given up")
	for _, k := range o.keys {
		for _, commit := range k.commits[1:] {
			require.True(o.t, seen[commit], "the feed lacks the write to %s at %s", k.name, commit)
		}
	}
}
