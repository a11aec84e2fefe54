package storenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// witnessPatience is how long a new process holds writes back for other stores that are live, but do not save their rolls.
const witnessPatience = 3 * time.Second

// Start fences the store's last process, and serves what its folder owns until ctx ends or the node fails. In a cluster
// that has been restored, that is nothing until a survey has ended.
//
// It is client.ErrOldFolder, and fences nobody, if the folder is an old copy or is empty though the store has run.
func Start(ctx context.Context, config Config) (*Node, error) {
	config.HeartbeatEvery, config.DiscardEvery = cmp.Or(config.HeartbeatEvery, duty.HeartbeatEvery), cmp.Or(config.DiscardEvery, duty.DiscardEvery)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	n := &Node{config: config, seed: maphash.MakeSeed(), changing: make(lock, 1)}
	for i := range n.keyLocks {
		n.keyLocks[i] = make(lock, 1)
	}
	n.feed = storefeed.New(config.Store.ID, duty.Expiring{Data: config.Engine, Expired: n.expired})
	n.process = duty.NewProcess(ctx, config.Client)
	n.life = n.process.Life
	n.reporter = config.Client.NewReporter(client.ReporterConfig{OnAnswers: n.onAnswers})
	n.process.Running.Go(n.awaitRemoval)
	n.process.OnUnmapped(n.feed, n.reportAgain)
	if err := n.start(); err != nil {
		n.process.Stop(err)
		return nil, n.Wait()
	}
	return n, nil
}

func (n *Node) start() error {
	c, store := n.config.Client, n.config.Store
	// This also tells the client its cluster's ID.
	stores, err := c.AllStores(n.life)
	if err != nil {
		return err
	}
	server, err := n.process.Listen(n.config.Listen, &store)
	if err != nil {
		return err
	}
	if err := n.register(store, stores); err != nil {
		return err
	}
	// The first claim starts empty, so it would wipe a folder that has data.
	if v := n.view.Load(); n.config.First && v.Active() && v.Planless() && len(v.Claims) == 0 {
		if err := c.ClaimFirst(n.life, store.ID); err != nil {
			return err
		}
	}
	if err := c.AdoptPlan(n.life, store.ID, holder{n}); err != nil {
		return err
	}
	server.Add(n.feed)
	n.process.Every(storefeed.TickInterval, n.tick)
	n.process.Every(n.config.HeartbeatEvery, n.heartbeat)
	n.process.Every(n.config.DiscardEvery, n.discard)
	var witnessed context.CancelFunc
	n.unwitnessed, witnessed = context.WithCancel(n.life)
	n.beginPatience = sync.OnceFunc(func() { time.AfterFunc(witnessPatience, witnessed) })
	if n.view.Load().Active() {
		n.beginPatience()
	}
	n.process.Running.Go(func() {
		defer witnessed()
		n.process.Stop(c.RunStore(n.life, client.StoreConfig{
			ID: store.ID, Capacity: n.config.Capacity, Meter: &n.meter, Obey: n.Obey, Holder: holder{n}, Vacant: n.vacant, OnDraining: n.draining.Store,
			OnWitnessed: witnessed, Regions: n.regions, Keys: n.orders().Keys,
		}))
	})
	return nil
}

// regions lists those that the store serves, of which it is the leader and the only peer.
func (n *Node) regions() (served []region.Region, _ error) {
	id := n.config.Store.ID
	for _, r := range n.view.Load().served {
		served = append(served, region.Region{ID: r.ID, Epoch: r.Epoch, Leader: id, Peers: []uint64{id}})
	}
	return served, nil
}

// vacant is the store's word that it can be removed.
func (n *Node) vacant() (region.Mark, bool) {
	v := n.view.Load()
	return v.mark, v.Vacant()
}

// folder is what a process finds on its disk.
type folder struct {
	holdings.Ledger
	saves uint64
	bound region.Timestamp
	roll  client.Roll
	// imported says that it is from Config.Earlier, and has yet to be saved with its receipts.
	imported bool
	receipts []uint64
}

// progress orders the copies of one store's folder. One from before marks has only its bound to go by.
func (f *folder) progress() region.Mark {
	if f.imported {
		return region.Mark{Saves: uint64(f.bound)}
	}
	return region.Mark{Registration: f.Registration, Saves: f.saves}
}

func (n *Node) load() (f folder, err error) {
	engine := n.config.Engine
	if f.saves, err = engine.Saves(); err != nil {
		return f, err
	}
	if f.saves == 0 {
		if f.imported = n.config.Earlier != nil; f.imported {
			f.Ledger, f.receipts = n.config.Earlier.Import()
			f.bound = n.config.Earlier.Timestamp
		}
		return f, nil
	}
	folders, folderErr := load[holdings.Folder](engine, folderRecord)
	bounds, boundErr := load[region.Timestamp](engine, boundRecord)
	rolls, rollErr := load[client.Roll](engine, rollRecord)
	f.Claims, err = load[*holdings.Claim](engine, claimPrefix)
	if err := errors.Join(folderErr, boundErr, rollErr, err); err != nil {
		return f, err
	}
	if len(folders) != 1 || len(bounds) != 1 {
		return f, errors.New("the data folder is damaged, or was written by a later release")
	}
	f.Folder, f.bound, f.roll = folders[0], bounds[0], slices.Concat(rolls...)
	return f, nil
}

// register ends with the folder in view. Nothing is saved before the replicas have judged its mark.
func (n *Node) register(store client.Store, stores []client.Store) error {
	c := n.config.Client
	f, err := n.load()
	if err != nil {
		return err
	}
	claimed := client.Folder{ClusterID: f.Cluster, Mark: region.Mark{Registration: f.Registration, Saves: f.saves}, Departures: f.Departures}
	if f.Store != store.ID {
		if claimed, err = (client.Folder{}), n.checkNewStore(&f, stores); err != nil {
			return err
		}
	}
	store.HighestTimestamp, store.HighestRegionID, claimed.Roll = f.bound, f.RegionID, f.roll
	registration, err := c.RegisterFolder(n.life, store, claimed)
	if err != nil {
		return err
	}
	_, err = c.Timestamp(n.life)
	closed := errors.Is(err, client.ErrClusterClosed)
	if err != nil && !closed {
		return err
	}
	f.Departures = claimed.DeparturesAfter(c.ClusterID(), registration)
	edit := f.Register(holdings.Session{Store: store.ID, Cluster: c.ClusterID(), Registration: registration, Found: f.progress()}, closed)
	n.bound.Store(uint64(f.bound))
	n.view.Store(&view{Ledger: edit.Next, unsaved: &f})
	if edit.Next.Standing().Doubts {
		n.config.Logger.Warn("the folder is from v0.5.0, so nothing shows that it is the store's newest, and the store serves nothing: "+
			"once every store runs on its newest folder, run `quarry survey --give-up-keys`, which grants them their own data", "store", store.ID)
	}
	if edit.Next.Cluster != c.ClusterID() {
		n.config.Logger.Warn("the cluster has been restored, so the store serves nothing until `quarry survey` has run", "store", store.ID)
		return nil
	}
	return n.change(n.life, func(*holdings.Ledger) (holdings.Edit, error) { return edit, nil })
}

// checkNewStore is for a folder that is empty, or another store's. If the ID has run before, its answer in a survey would
// be taken for the lost folder's. The replicas cannot tell that by marks after a restore or an upgrade.
func (n *Node) checkNewStore(f *folder, stores []client.Store) error {
	id := n.config.Store.ID
	if f.Store == 0 {
		if err := n.config.Client.CheckEmptyFolder(n.life, id); err != nil {
			return err
		}
	}
	closure, err := n.config.Client.Closure(n.life)
	// A restored cluster may not know a store that is newer than its backup.
	mayReturn := closure != nil || len(stores) > 0 && stores[0].Restored
	if at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == f.Store }); at >= 0 {
		mayReturn = !stores[at].Removed && (closure == nil || !slices.Contains(closure.Gone, f.Store))
	}
	switch {
	case err != nil:
		return err
	case f.Store != 0 && !n.config.Rejoin:
		return fmt.Errorf("the data folder is that of store %d: start it with that ID, or if that store has been given up, let it rejoin", f.Store)
	case f.Store != 0 && mayReturn:
		return fmt.Errorf("the data folder is that of store %d, which has not been given up: start it with that ID, or if its newest folder is lost, first run `quarry store remove %[1]d --give-up-keys`", f.Store)
	case slices.ContainsFunc(stores, func(s client.Store) bool {
		return s.ID == id && !s.Removed && (!s.KeepsClaims || s.TakesOrders || s.Capacity > 0)
	}):
		return fmt.Errorf("%w: store %d has run before, and this folder has none of its data: start it on its own folder, "+
			"or if that is lost, run `quarry store remove %[2]d --give-up-keys` and start this node with a new ID", client.ErrOldFolder, id)
	default:
		return nil
	}
}
