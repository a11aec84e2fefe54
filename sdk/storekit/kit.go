package storekit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

var (
	// ErrNotLeader means that the store does not lead a key now. Nothing was done: look the key up, and try there.
	ErrNotLeader = duty.ErrNotLeader
	// ErrNotYet is for Store.Obey.
	ErrNotYet = errors.New("the step cannot begin yet")
	// ErrRule is wrapped by the error of a call that breaks one of the package's rules.
	ErrRule = errors.New("the store has broken a rule of storekit")
)

// rule is one of those in the package's comment.
type rule string

const (
	ruleSync  rule = "1, Sync"
	ruleLead  rule = "2, Lead"
	ruleApply rule = "3, Apply"
	ruleAdmit rule = "4, Admit"
)

// Kit is one running store's side of the cluster. It is safe for concurrent use. Lead, Resign, Split, Applied and Failed
// wait for nothing and call no method of the Store, so they may be called under its locks.
type Kit struct {
	config   Config
	store    Store
	process  *duty.Process
	feed     *storefeed.Store
	reporter *client.Reporter
	meter    client.Meter
	refusals refusals
	saves    saves
	book     book
	pulse    pulse
	// ready is closed once the store is open, and has the cluster's last plan. opening is set from Start until then.
	ready   chan struct{}
	opening atomic.Bool
	// copying is held, within a turn, to list the store's copies or to change which it has.
	copying sync.Mutex
	stock   stock

	mu     sync.Mutex
	folder Folder
	// led has the regions that the store says it leads, and ledAt the ID of the one at each key, or 0.
	led   map[uint64]*led
	ledAt *keymap.Map[uint64]
	// unserved are those of them whose keys the feed does not own.
	unserved map[*led]bool
	// unplanned says that a plan is not saved yet, so that a crash could have its regions made again.
	unplanned bool
	// promised is the last tick, and rounds counts the calls of ConfirmAll.
	promised region.Timestamp
	rounds   uint64
	// proposed has the writes whose outcome is not known, and queued counts those that wait for a timestamp.
	proposed      map[region.Timestamp]*write
	queued        int
	txns, reports uint64
	// abandoned has each region's bytes of writes that nobody waits for.
	abandoned map[uint64]int
}

// New reads the kit's records, and calls nothing else of the store until Start. The kit runs until ctx ends or it fails.
func New(ctx context.Context, config Config, store Store) (*Kit, error) {
	config.HeartbeatEvery, config.DiscardEvery = cmp.Or(config.HeartbeatEvery, duty.HeartbeatEvery), cmp.Or(config.DiscardEvery, duty.DiscardEvery)
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("store", config.ID)
	k := &Kit{
		config: config, store: store, ready: make(chan struct{}), refusals: refusals{logger: config.Logger, regions: map[uint64]refusal{}},
		led: map[uint64]*led{}, ledAt: keymap.New[uint64](0, nil), unserved: map[*led]bool{}, unplanned: true, stock: stock{admitted: keysOf(nil, nil)}, proposed: map[region.Timestamp]*write{},
		abandoned: map[uint64]int{},
	}
	for i, border := range config.Borders {
		if err := region.ValidateKey(border); err != nil || len(border) == 0 || i > 0 && string(border) <= string(config.Borders[i-1]) {
			return nil, cmp.Or(err, fmt.Errorf("the border %.64q is empty, or not after the one before", border))
		}
	}
	if err := k.loadFolder(); err != nil {
		return nil, err
	}
	k.process, k.feed = duty.NewProcess(ctx, nil), storefeed.New(config.ID, k.expiring())
	return k, nil
}

// Start registers the store, which fences its last process, and opens it. It is client.ErrOldFolder, and fences nobody,
// if the folder is an old copy or is empty though the store has run. An error stops the kit.
func (k *Kit) Start() error {
	if k.Client() != nil {
		return k.broke(ruleSync, "Start was called twice")
	}
	k.opening.Store(true)
	if k.process.Fatal(k.start()) != nil {
		return context.Cause(k.process.Life)
	}
	return nil
}

func (k *Kit) start() (err error) {
	p := k.process
	if p.Client, err = client.New(client.Config{Endpoints: k.config.Endpoints, TLS: k.config.TLS, PartOfCluster: true}); err != nil {
		return err
	}
	k.reporter = p.Client.NewReporter(client.ReporterConfig{OnAnswers: k.refusals.note})
	server, restored, err := k.register()
	if err != nil {
		return err
	}
	if k.isOpen() {
		err = k.open(server, restored)
	} else {
		// A save would give an old copy a new mark, before the other stores have said how far this one had got.
		p.Running.Go(func() {
			for p.Life.Err() == nil && !k.isOpen() {
				wake.Sleep(p.Life, storefeed.TickInterval)
			}
			_ = p.Fatal(k.open(server, restored))
		})
	}
	if err != nil {
		return err
	}
	p.Running.Go(func() {
		p.Stop(k.explainFence(p.Client.RunStore(p.Life, client.StoreConfig{
			ID: k.config.ID, Capacity: k.config.Capacity, SwapsPeers: k.config.SwapsPeers, Meter: &k.meter,
			Obey: k.Obey, Keys: k.orders().Keys, Holder: holder{k, k.ready}, Vacant: k.stock.isVacant, Regions: k.voted,
		}), restored))
	})
	return nil
}

// explainFence adds the likely cause, if the store is fenced before it has opened in a restored cluster.
func (k *Kit) explainFence(err error, restored bool) error {
	if restored && !k.saves.allowed.Load() && errors.Is(err, client.ErrFenced) {
		return fmt.Errorf("%w. A restored cluster also fences a store whose folder proves to be an old copy: start it on its newest", err)
	}
	return err
}

func (k *Kit) isOpen() bool {
	closure, err := k.Client().Closure(k.process.Life)
	return err == nil && closure == nil
}

// register fails if the folder has forgotten anything that the store has shown. It changes the folder only in memory.
func (k *Kit) register() (_ *storefeed.Server, restored bool, err error) {
	c, life, f := k.Client(), k.process.Life, &k.folder
	// Either call also tells the client its cluster's ID.
	if f.Cluster == 0 {
		err = c.CheckEmptyFolder(life, f.Store)
	} else {
		_, err = c.Closure(life)
	}
	roll, rollErr := k.store.Record(RollRecord)
	if err := cmp.Or(err, rollErr); err != nil {
		return nil, false, err
	}
	store := client.Store{ID: f.Store, Address: k.config.Address, Labels: k.config.Labels, HighestTimestamp: f.Bound, HighestRegionID: f.RegionID}
	server, err := k.process.Listen(storefeed.ListenConfig{Address: cmp.Or(k.config.Listen, "127.0.0.1:0"), TLS: k.config.TLS, Insecure: k.config.Insecure}, &store)
	if err != nil {
		return nil, false, err
	}
	found := client.Folder{ClusterID: f.Cluster, Mark: f.Mark, Replicated: true, Roll: roll, Departures: f.Departures}
	registration, err := c.RegisterFolder(life, store, found)
	if err != nil {
		return nil, false, err
	}
	k.mu.Lock()
	if restored = f.Cluster != 0 && f.Cluster != c.ClusterID(); restored {
		f.Earlier = append(f.Earlier, f.Cluster)
	}
	f.Cluster, f.Mark.Registration, f.Departures = c.ClusterID(), registration, found.DeparturesAfter(c.ClusterID(), registration)
	k.mu.Unlock()
	if k.config.First {
		err = c.ClaimFirst(life, f.Store)
	}
	return server, restored, err
}

func (k *Kit) open(server *storefeed.Server, restored bool) error {
	p := k.process
	// The opening may have fenced the store.
	if err := p.Insist(func() error { return k.explainFence(p.Client.SaveMark(p.Life, region.Mark{}), restored) }); err != nil {
		return err
	}
	k.saves.allowed.Store(true)
	k.pulse.tick()
	if err := k.store.Open(restored); err != nil {
		return err
	}
	if err := k.turn(k.save); err != nil {
		return err
	}
	if err := p.Insist(func() error { return p.Client.AdoptPlan(p.Life, k.config.ID, holder{Kit: k}) }); err != nil {
		return err
	}
	k.setUnplanned(false)
	k.opening.Store(false)
	close(k.ready)
	server.Add(k.feed)
	p.Every(storefeed.TickInterval, k.tick)
	p.Every(time.Second, k.takeStock)
	p.Every(time.Second, k.sweep)
	p.Every(time.Second, k.measure)
	p.Every(k.config.HeartbeatEvery, k.heartbeat)
	p.Every(k.config.DiscardEvery, k.discard)
	p.OnUnmapped(k.feed, k.reportAgain)
	return nil
}

// Context ends, with the cause, when the kit begins to stop. The store must then stop too. client.ErrFenced means that
// it has been replaced or removed.
func (k *Kit) Context() context.Context { return k.process.Life }

// Wait returns once the kit has stopped and its calls to the store have returned, with the cause. A feed server's read of Storage may last longer.
func (k *Kit) Wait() error {
	<-k.process.Life.Done()
	// Whoever takes the lock later sees that the kit has stopped, and starts nothing.
	k.mu.Lock()
	k.feed.Close()
	k.mu.Unlock()
	k.process.Running.Wait()
	if c := k.Client(); c != nil {
		k.reporter.Close()
		c.Close()
	}
	return context.Cause(k.process.Life)
}

// Client is for lookups, from Start on.
func (k *Kit) Client() *client.Client { return k.process.Client }

// broke stops the kit, since its feeds could no longer be trusted.
func (k *Kit) broke(r rule, format string, args ...any) error {
	err := k.process.Fatal(fmt.Errorf("%w (%s): %s", ErrRule, r, fmt.Sprintf(format, args...)))
	k.feed.Close()
	k.config.Logger.Error("the store stops", "cause", err)
	return err
}

// spawn runs work beside the caller, who holds mu, unless the kit has stopped.
func (k *Kit) spawn(work func()) {
	if k.process.Life.Err() == nil {
		k.process.Running.Go(work)
	}
}

func (k *Kit) turn(work func() error) error {
	if k.config.Turn == nil {
		return work()
	}
	return k.config.Turn(work)
}

// withCopies calls work while no copy arrives.
func (k *Kit) withCopies(work func([]Copy) error) error {
	return k.turn(func() error {
		k.copying.Lock()
		defer k.copying.Unlock()
		return work(k.store.Copies())
	})
}
