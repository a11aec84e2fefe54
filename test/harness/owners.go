package harness

import (
	"context"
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

// MoveStep is where in a move a node dies for good.
type MoveStep int

const (
	TakerBeforeParcel MoveStep = iota
	TakerWhileSaving
	TakerBeforeReceipt
	GiverBeforeParcel
	giverBeforeReceipt
	MoveSteps
)

// Owners is example nodes on a cluster that a restore can replace.
type Owners struct {
	T      *testing.T
	Rng    *rand.Rand
	Binary string
	// The nodes keep their addresses, on a host where no other test takes the ports of those that are stopped.
	Host string
	port int

	Now     atomic.Pointer[Rig]
	Nodes   map[uint64]*Program
	Dirs    map[uint64]string
	Planner *Program
	Backups []string
	Keys    []*OwnedKey
	// Live is a feed from the start, until a restore or a give-up excuses it.
	Live *client.Subscription
	// Calm keeps random orders away.
	Calm atomic.Bool
	// Parcel is the last region that intercept has seen.
	Parcel atomic.Pointer[string]
}

// OwnedKey is what one key may hold. It has one writer, and an empty value is none.
type OwnedKey struct {
	Name string

	Mu sync.Mutex
	// Confirmed is the last of commits. doubtful has the writes without an answer, which may take effect at any time.
	Confirmed string
	Commits   []string
	Doubtful  []string
	// GivenUp lets it hold anything, until the next write is confirmed.
	GivenUp bool
}

func StartOwners(t *testing.T, binary string, seed uint64) *Owners {
	return NewOwners(t, binary, seed, localcluster.Config{Replicas: 1, Unpinned: true})
}

// PlaceOwners starts no node.
func PlaceOwners(t *testing.T, binary string, seed uint64, config localcluster.Config) *Owners {
	o := &Owners{
		T: t, Rng: rand.New(rand.NewPCG(seed, 0)), Binary: binary, Nodes: map[uint64]*Program{}, Dirs: map[uint64]string{},
		Host: fmt.Sprintf("127.43.%d.%d", rand.IntN(256), 1+rand.IntN(254)), port: 10_000 + rand.IntN(20_000),
	}
	o.Now.Store(StartCluster(t, config))
	_, err := o.Now.Load().StartFeed()
	require.NoError(t, err)
	return o
}

func NewOwners(t *testing.T, binary string, seed uint64, config localcluster.Config) *Owners {
	o := PlaceOwners(t, binary, seed, config)
	o.StartNode(1)
	o.WriteFirstKeys()
	live, err := o.Client().Subscribe(t.Context(), client.SubscribeOptions{Contents: true})
	require.NoError(t, err)
	o.Live = live
	o.BackUp()
	o.StartNode(2)
	o.StartNode(3)
	return o
}

// WriteFirstKeys fills Keys, through node 1.
func (o *Owners) WriteFirstKeys() {
	for i := range 40 {
		o.Keys = append(o.Keys, &OwnedKey{Name: fmt.Sprintf("k%02d", i)})
		o.Await("the first writes", func() bool { return o.Write(o.Keys[i], 1) })
	}
}

func (o *Owners) Client() *client.Client { return o.Now.Load().Client }

func (o *Owners) Address(node uint64, offset int) string {
	return fmt.Sprintf("%s:%d", o.Host, o.port+2*int(node)+offset)
}

func (o *Owners) Await(what string, happened func() bool) {
	o.T.Helper()
	for began := time.Now(); !happened(); time.Sleep(20 * time.Millisecond) {
		if c := o.Now.Load(); time.Since(began) > Patience {
			o.T.Errorf("waited in vain for %s", what)
			o.T.Fatal(c.Quarry("stores"), c.Quarry("order", "list"), c.Quarry("scan"))
		}
	}
}

func (o *Owners) NodeFlags(id uint64, dir string, more []string) []string {
	return append([]string{
		fmt.Sprint("-id=", id), fmt.Sprint("-first=", id == 1), "-data", dir,
		"-http", o.Address(id, 0), "-listen", o.Address(id, 1), "-endpoints", o.Now.Load().Endpoints()[0],
	}, more...)
}

// StartNode returns once the node serves HTTP, and has reported.
func (o *Owners) StartNode(id uint64, flags ...string) {
	if o.Dirs[id] == "" {
		o.Dirs[id] = o.T.TempDir()
	}
	o.Nodes[id] = StartProgram(o.T, append([]string{o.Binary}, o.NodeFlags(id, o.Dirs[id], flags)...)...)
	o.Await("a node to start", func() bool {
		status, _ := o.Request(http.DefaultClient, http.MethodGet, id, "/", "")
		return status != 0 && o.Store(id).TakesOrders
	})
}

func (o *Owners) BackUp() {
	path := filepath.Join(o.T.TempDir(), "backup")
	o.Now.Load().Quarry("backup", path)
	o.Backups = append(o.Backups, path)
}

// Running returns the nodes in a random order.
func (o *Owners) Running() []uint64 {
	ids := slices.Sorted(maps.Keys(o.Nodes))
	o.Rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func (o *Owners) Spans() (spans []region.Span) {
	ctx, cancel := context.WithTimeout(o.T.Context(), 2*time.Second)
	defer cancel()
	for span, err := range o.Client().Scan(ctx, region.Range{}, region.Filter{}) {
		if err != nil {
			return nil
		}
		spans = append(spans, span.CloneSpan())
	}
	return spans
}

// Request gives status 0 if there is no answer.
func (o *Owners) Request(by *http.Client, method string, node uint64, path, body string) (status int, answer string) {
	ctx, cancel := context.WithTimeout(o.T.Context(), time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+o.Address(node, 0)+path, strings.NewReader(body))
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

func (o *Owners) Write(k *OwnedKey, node uint64) (confirmed bool) {
	k.Mu.Lock()
	defer k.Mu.Unlock()
	value := fmt.Sprintf("%016x", rand.Uint64())
	status, commit := o.Request(http.DefaultClient, http.MethodPut, node, "/keys/"+k.Name, value)
	if status != http.StatusOK {
		k.Doubtful = append(k.Doubtful, value)
		return false
	}
	k.Confirmed, k.Commits, k.GivenUp = value, append(k.Commits, commit), false
	return true
}

// Read checks the answer. A second owner would miss the other's writes.
func (o *Owners) Read(by *http.Client, k *OwnedKey, node uint64) (value string, status int) {
	k.Mu.Lock()
	defer k.Mu.Unlock()
	if status, value = o.Request(by, http.MethodGet, node, "/keys/"+k.Name, ""); status == http.StatusNotFound {
		value, status = "", http.StatusOK
	}
	if status == http.StatusOK && !k.GivenUp && value != k.Confirmed && !slices.Contains(k.Doubtful, value) {
		o.T.Errorf("node %d reads %s as %q, and %q was confirmed", node, k.Name, value, k.Confirmed)
	}
	return value, status
}

// Restore stops everything, and founds a cluster that waits for some stores.
func (o *Owners) Restore(backup string, roster ...uint64) {
	o.Kill(o.Running()...)
	o.Now.Load().Lose()
	if o.Planner != nil {
		o.Planner.Kill()
	}
	o.Planner, o.Live = nil, nil
	o.Now.Store(Restored(o.T, backup))
	require.NoError(o.T, o.Client().NameStores(o.T.Context(), roster, false))
	_, err := o.Now.Load().StartFeed()
	require.NoError(o.T, err)
}

func (o *Owners) Survey() { o.Quarry("survey", "--give-up-keys") }

// GiveUp is for a store that has been killed. If the map gives it nothing, draining it saves the wait until it is down.
func (o *Owners) GiveUp(id uint64) {
	o.Await("the store to be given up", func() bool {
		_ = o.Client().DrainStore(o.T.Context(), id)
		return o.Client().GiveUpStore(o.T.Context(), id) == nil
	})
}

// Intercept puts a proxy before a taker, which takes each parcel as far as a step and gives no receipt.
func (o *Owners) Intercept(taker uint64, step MoveStep) (reached chan struct{}) {
	reached = make(chan struct{})
	reach, delay := sync.OnceFunc(func() { close(reached) }), time.Duration(o.Rng.IntN(4000))*time.Microsecond
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/keys/") {
			http.Redirect(w, r, "http://"+o.Address(taker, 0)+r.URL.Path, http.StatusTemporaryRedirect)
			return
		}
		body, _ := io.ReadAll(r.Body)
		if r.Method == http.MethodPost {
			o.Parcel.Store(new(string(body)))
		}
		pass := func() int {
			status, _ := o.Request(http.DefaultClient, r.Method, taker, r.URL.Path, string(body))
			return status
		}
		switch {
		case r.Method != http.MethodPost:
			if pass() == http.StatusOK {
				return
			}
		case step == TakerWhileSaving:
			time.AfterFunc(delay, reach)
			pass()
		case step == TakerBeforeParcel || step == GiverBeforeParcel || pass() == http.StatusOK:
			reach()
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	listener, err := new(net.ListenConfig).Listen(o.T.Context(), "tcp", o.Host+":0")
	require.NoError(o.T, err)
	require.NoError(o.T, proxy.Listener.Close())
	proxy.Listener = listener
	proxy.Start()
	o.T.Cleanup(proxy.Close)
	require.NoError(o.T, o.Client().SetStoreLabels(o.T.Context(), taker, map[string]string{"http": listener.Addr().String()}))
	return reached
}

// Store returns the zero Store for one that the cluster has not heard of.
func (o *Owners) Store(id uint64) client.Store {
	stores, err := o.Client().AllStores(o.T.Context())
	require.NoError(o.T, err)
	if at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == id }); at >= 0 {
		return stores[at]
	}
	return client.Store{}
}
