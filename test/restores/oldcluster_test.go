package restores

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// beside is a restored cluster, and the one replica of the old, which has stores 1 and 2. Its calls are plain gRPC.
type beside struct {
	*harness.Rig
	old    *localcluster.Process
	oldID  uint64
	maps   quarryv1.MapServiceClient
	repair quarryv1.RepairServiceClient
}

// restoreBeside makes each flag after the backup, which may be long in coming.
func restoreBeside(t *testing.T, makeFlags ...func() string) *beside {
	t.Parallel()
	old := startOld(t, harness.Alone)
	file := backup(old)
	var flags []string
	for _, makeFlag := range makeFlags {
		flags = append(flags, makeFlag())
	}
	c := harness.Restored(t, file, flags...)
	b := &beside{Rig: c, old: old.Replicas[0], oldID: idOf(old)}
	b.connect()
	return b
}

// startOld gives the cluster a host of its own, so that no other test takes its ports once it has stopped.
func startOld(t *testing.T, config localcluster.Config) *harness.Rig {
	config.Host = harness.OwnLoopback()
	old := harness.StartCluster(t, config)
	for id := range uint64(2) {
		old.Registered(client.Store{ID: id + 1, Address: "127.0.0.1:1"})
	}
	return old
}

func (b *beside) name(stores ...uint64) error {
	return harness.ErrorOf(b.repair.NameStores(b.T.Context(), &quarryv1.NameStoresRequest{Stores: stores}))
}

func (b *beside) register(id uint64, folder *quarryv1.Folder) error {
	request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "127.0.0.1:1"}, Session: id, Folder: folder}
	return harness.ErrorOf(b.maps.RegisterStore(b.T.Context(), request))
}

// nameWhileTheOldIsDown then starts it again.
func (b *beside) nameWhileTheOldIsDown(stores ...uint64) {
	b.old.Stop()
	require.NoError(b.T, b.name(stores...))
	require.NoError(b.T, b.old.Start())
	require.NoError(b.T, b.old.WaitListening(b.T.Context()))
}

// requireOnlyAfterTheStop requires that a call is refused until the old replica has stopped, and leaves the cluster open then.
func (b *beside) requireOnlyAfterTheStop(call func() error) {
	b.T.Helper()
	wasOpen := isOpen(b.Rig)
	require.ErrorContains(b.T, call(), "still runs at "+b.old.Addr)
	require.Equal(b.T, wasOpen, isOpen(b.Rig))
	b.old.Kill()
	require.NoError(b.T, call())
	require.True(b.T, isOpen(b.Rig))
}

// requireOnlyAfterANewNaming requires that a call which has found the old replica opens nothing at that one's next silence.
func (b *beside) requireOnlyAfterANewNaming(call func() error) {
	b.T.Helper()
	require.ErrorContains(b.T, call(), "still runs at "+b.old.Addr)
	b.old.Kill()
	b.restart()
	require.NoError(b.T, call())
	require.False(b.T, isOpen(b.Rig), "the old cluster may only be restarting")
	b.AwaitAdvice("First stop the old cluster for good")
	require.Contains(b.T, b.Quarry("survey", "--stores=1", "--yes"), "The cluster is open")
}

// restart leaves the new cluster only what it has saved.
func (b *beside) restart() {
	b.Replicas[0].Stop()
	require.NoError(b.T, b.Replicas[0].Start())
	b.WaitHealthy()
	b.connect()
}

func (b *beside) connect() {
	conn, err := dial.GRPC(b.Endpoints()[0], nil, security.Replica)
	require.NoError(b.T, err)
	b.T.Cleanup(func() { _ = conn.Close() })
	b.maps, b.repair = quarryv1.NewMapServiceClient(conn), quarryv1.NewRepairServiceClient(conn)
}

func idOf(c *harness.Rig) uint64 {
	status, err := c.Client.Status(c.T.Context(), c.Endpoints()[0])
	require.NoError(c.T, err)
	return status.GetClusterId()
}

func isOpen(c *harness.Rig) bool {
	closure, err := c.Client.Closure(c.T.Context())
	require.NoError(c.T, err)
	return closure == nil
}

func TestNoCallOpensARestoreWhileTheOldClusterAnswers(t *testing.T) {
	t.Parallel()
	t.Run("the naming", func(t *testing.T) {
		b := restoreBeside(t)
		require.NoError(t, b.register(1, nil))
		b.requireOnlyAfterTheStop(func() error { return b.name(1) })
	})
	t.Run("the last registration", func(t *testing.T) {
		b := restoreBeside(t)
		b.nameWhileTheOldIsDown(1)
		b.requireOnlyAfterANewNaming(func() error { return b.register(1, nil) })
	})
	t.Run("a replicated folder without a roll", func(t *testing.T) {
		b := restoreBeside(t)
		b.nameWhileTheOldIsDown(1)
		b.requireOnlyAfterANewNaming(func() error {
			return b.register(1, &quarryv1.Folder{ClusterId: b.oldID, Mark: &quarryv1.Mark{Registration: 1 << 20}, Replicated: true})
		})
	})
	t.Run("giving up the last store that is awaited", func(t *testing.T) {
		b := restoreBeside(t)
		require.NoError(t, b.register(1, nil))
		b.nameWhileTheOldIsDown(1, 2)
		b.requireOnlyAfterANewNaming(func() error { return b.Client.GiveUpStore(t.Context(), 2) })
	})
	t.Run("a store that comes after the opening", func(t *testing.T) {
		b := restoreBeside(t)
		require.NoError(t, b.register(1, nil))
		b.nameWhileTheOldIsDown(1)
		b.requireOnlyAfterTheStop(func() error { return b.register(2, nil) })
	})
	t.Run("an address that only the last store knows", func(t *testing.T) {
		b := restoreBeside(t)
		moved := harness.StartCluster(t, harness.Alone)
		b.old.Kill()
		require.NoError(t, b.name(1))
		b.old = moved.Replicas[0]
		roll := &quarryv1.Roll{Clusters: []uint64{b.oldID, idOf(moved)}, Replicas: moved.Endpoints()}
		b.requireOnlyAfterANewNaming(func() error {
			return b.register(1, &quarryv1.Folder{ClusterId: b.oldID, Mark: &quarryv1.Mark{Registration: 1 << 20}, Replicated: true, Roll: roll})
		})
	})
	t.Run("a time floor", func(t *testing.T) {
		b := restoreBeside(t, harness.Vouched)
		require.False(t, isOpen(b.Rig))
		b.AwaitAdvice("Stop those for good")
		b.Refuses("still runs at "+b.old.Addr, "survey", "--unrelated", b.old.Addr)
		b.old.Kill()
		b.restart()
		time.Sleep(2 * time.Second)
		require.False(t, isOpen(b.Rig), "the old cluster may only be restarting")
		require.Contains(t, b.Quarry("survey"), "The cluster is open")
		b.HandOut()
	})
}

func listenAsAStranger(t *testing.T, address string) (leave func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	stranger := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: harness.Patience}}
	stranger.Start()
	t.Cleanup(stranger.Close)
	return stranger.Close
}

func restoreInto(t *testing.T, backup string, config localcluster.Config, flags ...string) *harness.Rig {
	harness.Succeeds(t, append([]string{"restore", backup, "--data", harness.FirstReplica(config.Dir)}, flags...)...)
	return harness.StartCluster(t, config)
}

func TestTheWordThatAServerIsUnrelatedOutlastsTheLeader(t *testing.T) {
	t.Parallel()
	old := startOld(t, harness.Alone)
	backup, address := backup(old), old.Endpoints()[0]
	old.Lose()
	listenAsAStranger(t, address)
	c := restoreInto(t, backup, localcluster.Config{Dir: t.TempDir(), Unpinned: true})
	naming := client.Naming{Stores: []uint64{1}, OthersGone: true}
	require.ErrorIs(t, c.Client.Name(t.Context(), naming), client.ErrUnidentified)
	naming.Unrelated = []string{address}
	require.NoError(t, c.Client.Name(t.Context(), naming))
	c.AwaitLeader().Kill()
	c.Registered(client.Store{ID: 1, Address: "127.0.0.1:1"})
	require.True(t, isOpen(c))
}

func TestTheAdviceOnAStrangerThatComesAfterTheNamingLeadsOn(t *testing.T) {
	t.Parallel()
	old := startOld(t, harness.Alone)
	address, store := old.Endpoints()[0], client.Store{ID: 1, Address: "127.0.0.1:1"}
	c := replace(old)
	require.NoError(t, c.Client.NameStores(t.Context(), []uint64{1}, false))
	listenAsAStranger(t, address)
	require.ErrorContains(t, c.Client.RegisterStore(t.Context(), store), "add --unrelated "+address)
	c.Refuses("goes with --stores", "survey", "--unrelated", address, "--wait=1s")
	c.Refuses("until these stores have registered", "survey", "--stores=1", "--yes", "--unrelated", address, "--wait=1s")
	require.NoError(t, c.Client.RegisterStore(t.Context(), store))
	require.True(t, isOpen(c))
}

// An old replica with other certificates looks the same, and the store may be serving beside it.
func TestALateStoreIsKeptOutBesideAStrangerUntilTheOperatorsWord(t *testing.T) {
	t.Parallel()
	old := startOld(t, harness.Alone)
	address := old.Endpoints()[0]
	c := replace(old)
	require.NoError(t, c.Client.NameStores(t.Context(), []uint64{1}, false))
	c.Registered(client.Store{ID: 1, Address: "127.0.0.1:1"})
	require.True(t, isOpen(c))
	listenAsAStranger(t, address)
	b := &beside{Rig: c}
	b.connect()
	folder := &quarryv1.Folder{ClusterId: c.WaitHealthy().Newest().GetAncestors()[0], Mark: &quarryv1.Mark{Registration: 1}, Replicated: true}
	require.ErrorContains(t, b.register(3, folder), "quarry survey --unrelated "+address)
	c.Quarry("survey", "--unrelated", address)
	b.restart()
	require.NoError(t, b.register(3, folder))
}

func TestATimeFloorBesideAStrangerNeedsOnlyTheOperatorsWord(t *testing.T) {
	t.Parallel()
	old := startOld(t, harness.Alone)
	backup, address := backup(old), old.Endpoints()[0]
	old.Lose()
	listenAsAStranger(t, address)
	c := harness.Restored(t, backup, harness.Vouched())
	c.Refuses("add --unrelated "+address, "survey")
	require.Contains(t, c.Quarry("survey", "--unrelated", address), "The cluster is open")
	c.HandOut()
}

func TestATimeFloorOpensNothingWhenAStrangerFallsSilent(t *testing.T) {
	t.Parallel()
	old := startOld(t, harness.Alone)
	backup, address := backup(old), old.Endpoints()[0]
	old.Lose()
	leave := listenAsAStranger(t, address)
	c := harness.Restored(t, backup, harness.Vouched())
	c.Refuses("add --unrelated "+address, "survey")
	leave()
	time.Sleep(2 * time.Second)
	require.False(t, isOpen(c), "it may be an old replica with other certificates, which is restarting")
	require.Contains(t, c.Quarry("survey"), "The cluster is open")
}

// loseWithItsClients leaves only a backup of a cluster, so that nobody but a restore of it calls at its address.
func loseWithItsClients(t *testing.T) (backup, address string) {
	t.Parallel()
	backup = filepath.Join(t.TempDir(), "backup")
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		old := startOld(t, harness.Alone)
		old.Quarry("backup", backup)
		address = old.Endpoints()[0]
	}))
	return backup, address
}

// dieOfASighting listens at an old address, and says nothing. It returns a function that kills a replica once that has
// called there, and so before it can save what it has found, and then falls silent.
func dieOfASighting(t *testing.T, address string) (kill func(*localcluster.Process)) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return func(replica *localcluster.Process) {
		require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(harness.Patience)))
		call, err := listener.Accept()
		require.NoError(t, err)
		replica.Kill()
		require.NoError(t, errors.Join(call.Close(), listener.Close()))
	}
}

func TestASightingOutlastsALeaderThatCouldNotSaveIt(t *testing.T) {
	t.Parallel()
	t.Run("by a registration", func(t *testing.T) {
		backup, address := loseWithItsClients(t)
		b := &beside{Rig: harness.Restored(t, backup)}
		b.connect()
		require.NoError(t, b.name(1))
		kill, refused := dieOfASighting(t, address), make(chan error)
		go func() { refused <- b.register(1, nil) }()
		kill(b.Replicas[0])
		require.Error(t, <-refused)
		b.restart()
		require.NoError(t, b.register(1, nil))
		require.False(t, isOpen(b.Rig), "the old cluster may only be restarting")
		require.Contains(t, b.Quarry("survey", "--stores=1", "--yes"), "The cluster is open")
	})
	t.Run("with a time floor", func(t *testing.T) {
		backup, address := loseWithItsClients(t)
		config, kill := harness.Alone, dieOfASighting(t, address)
		config.Dir, config.Binary = t.TempDir(), harness.Binary
		harness.Succeeds(t, "restore", backup, harness.Vouched(), "--data", harness.FirstReplica(config.Dir))

		// The founding returns only after the first search.
		founding, abandon := context.WithCancel(t.Context())
		first, replica, ended := config, make(chan *localcluster.Process, 1), make(chan struct{})
		first.Prepare = func(p *localcluster.Process) error { replica <- p; return nil }
		go func() {
			defer close(ended)
			if c, err := localcluster.Start(founding, first); err == nil {
				<-founding.Done()
				c.Close()
			}
		}()
		kill(<-replica)
		abandon()
		<-ended

		c := harness.StartCluster(t, config)
		time.Sleep(2 * time.Second)
		require.False(t, isOpen(c), "the old cluster may only be restarting")
		require.Contains(t, c.Quarry("survey"), "The cluster is open")
	})
	t.Run("but a search that found nothing does not", func(t *testing.T) {
		b := restoreBeside(t)
		b.old.Kill()
		require.NoError(t, errors.Join(b.name(1, 2), b.register(1, nil)))
		b.Replicas[0].Kill()
		b.restart()
		require.NoError(t, b.register(2, nil))
		require.True(t, isOpen(b.Rig))
	})
}

func TestAnOldReplicaOnAnEmptiedFolderKeepsTheClusterClosed(t *testing.T) {
	b := restoreBeside(t)
	b.old.Kill()
	require.NoError(t, errors.Join(b.old.Wipe(), b.old.Start(), b.old.WaitListening(t.Context())))
	b.requireOnlyAfterTheStop(func() error { return errors.Join(b.name(1), b.register(1, nil)) })
}

func TestTheLeaderAsksOldReplicasWithItsCertificate(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Dir: t.TempDir(), Replicas: 1, Unpinned: true, TLS: true}
	old := startOld(t, config)
	backup, address, certs := backup(old), old.Endpoints()[0], filepath.Join(config.Dir, "certs")

	config.Dir = t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(config.Dir, "certs"), os.DirFS(certs)))
	require.ErrorContains(t, restoreInto(t, backup, config).Client.NameStores(t.Context(), []uint64{1}, false), "still runs at "+address)

	// Neither another authority nor plain TCP makes it pass for silence.
	for _, config.TLS = range []bool{true, false} {
		config.Dir = t.TempDir()
		require.ErrorIs(t, restoreInto(t, backup, config).Client.NameStores(t.Context(), []uint64{1}, false), client.ErrUnidentified)
	}
}

func TestARestoreOpensOnTheOldAddressesThoughOneOfItsReplicasHangs(t *testing.T) {
	t.Parallel()
	c := startOld(t, localcluster.Config{Unpinned: true})
	backup := backup(c)
	c.Lose()
	for _, replica := range c.Replicas {
		require.NoError(t, replica.Wipe())
	}
	harness.Succeeds(t, "restore", backup, "--data", c.Replicas[0].DataDir)
	for _, replica := range c.Replicas {
		require.NoError(t, replica.Start())
	}
	harness.Succeeds(t, slices.Concat([]string{"init", "--timeout", harness.Patience.String()}, c.Endpoints())...)
	c.Client = c.NewClient(c.Endpoints()...)
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	leader := c.AwaitLeader()
	hung := c.Replicas[(slices.Index(c.Replicas, leader)+1)%3]
	hung.Pause()
	defer hung.Resume()
	require.NoError(t, c.NewClient(leader.Addr).NameStores(t.Context(), []uint64{1}, false))
	require.True(t, isOpen(c))
}

// The trial has a network of its own, as the manual says, and even the live cluster's address there.
func TestABackupIsTriedOutOnANetworkOfItsOwn(t *testing.T) {
	t.Parallel()
	isolated := []string{"--map-root-user", "--net", "--pid", "--fork", "--kill-child", "sh", "-ec"}
	if said, err := exec.CommandContext(t.Context(), "unshare", append(isolated, "ip link set lo up")...).CombinedOutput(); err != nil {
		t.Skipf("this machine gives out no network namespaces: %v: %s", err, said)
	}
	live := startOld(t, harness.Alone)
	trial := harness.Command(t, t.TempDir(), "unshare", append(isolated, fmt.Sprintf(`ip link set lo up
		quarry restore %[1]q --data trial %[2]s
		quarry meta --data trial --listen %[3]s &
		quarry init %[3]s
		quarry status --endpoints %[3]s --json || true`, backup(live), harness.Vouched(), live.Endpoints()[0]))...)
	printed := harness.Output(t, trial)
	require.Contains(t, printed, `"replicas_ready"`)
	require.NotContains(t, printed, "is closed")
	live.HandOut()
}

func TestARestoreListsNoFeedServerOfTheOldCluster(t *testing.T) {
	t.Parallel()
	old := startOld(t, harness.Alone)
	feed, err := old.StartFeed()
	require.NoError(t, err)
	listed := func(c *harness.Rig) bool {
		servers, err := c.Client.FeedServers(t.Context())
		require.NoError(t, err)
		return len(servers) > 0
	}
	require.Eventually(t, func() bool { return listed(old) }, harness.Patience, 20*time.Millisecond)
	c := harness.Restored(t, backup(old))
	require.False(t, listed(c))
	require.NotContains(t, c.AwaitAdvice("is closed"), feed.Addr)
}
