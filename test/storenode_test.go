package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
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
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

// timeToErr is how long a node is given to do what it must not.
const timeToErr = time.Second

// memoryFolder is a storenode.Engine that a test can copy at any moment.
type memoryFolder struct {
	mu      sync.Mutex
	saves   uint64
	records map[string][]byte
	changes []region.Change
	// around, if set, is called before and after each save.
	around atomic.Pointer[func(b storenode.Batch, saved bool) error]
}

func newFolder() *memoryFolder { return &memoryFolder{records: map[string][]byte{}} }

func (f *memoryFolder) copy() *memoryFolder {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &memoryFolder{saves: f.saves, records: maps.Clone(f.records), changes: slices.Clone(f.changes)}
}

func (f *memoryFolder) Save(b storenode.Batch) (saves uint64, err error) {
	if around := f.around.Load(); around != nil {
		if err := (*around)(b, false); err != nil {
			return 0, err
		}
		defer func() { err = (*around)(b, true) }()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, keys := range b.Clear {
		f.changes = slices.DeleteFunc(f.changes, func(c region.Change) bool { return keys.Contains(c.Key) })
	}
	f.changes = append(f.changes, b.Changes...)
	slices.SortStableFunc(f.changes, func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
	maps.Copy(f.records, b.Records)
	f.saves++
	return f.saves, nil
}

func (f *memoryFolder) Saves() (uint64, error)       { return f.copy().saves, nil }
func (*memoryFolder) Discard(region.Timestamp) error { return nil }

func (*memoryFolder) Measure(region.Range) (uint64, uint64, []byte, error) { return 0, 0, nil, nil }

func (f *memoryFolder) Records(prefix string, yield func([]byte) error) (err error) {
	records := f.copy().records
	for _, name := range slices.Sorted(maps.Keys(records)) {
		if err == nil && strings.HasPrefix(name, prefix) && records[name] != nil {
			err = yield(records[name])
		}
	}
	return err
}

func (f *memoryFolder) between(keys region.Range, after, through region.Timestamp) []region.Change {
	return slices.DeleteFunc(f.copy().changes, func(c region.Change) bool {
		return !keys.Contains(c.Key) || c.Timestamp <= after || c.Timestamp > through
	})
}

func (f *memoryFolder) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) (err error) {
	for _, c := range f.between(keys, after, through) {
		if err == nil {
			err = yield(c)
		}
	}
	return err
}

func (f *memoryFolder) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) (err error) {
	all := f.between(keys, 0, at)
	for i, c := range all {
		if err == nil && (i+1 == len(all) || !bytes.Equal(all[i+1].Key, c.Key)) {
			err = yield(c)
		}
	}
	return err
}

// storenodes runs package storenode in the test's own process, and is the nodes' Courier.
type storenodes struct {
	*cluster
	running sync.Map
	// onSend, if set, is called before a region is taken.
	onSend func(manifest []byte) error
}

type runningNode struct {
	*storenode.Node
	folder *memoryFolder
	stop   func()
}

// startStorenodes starts stores 1, which has every key and a value for x, and 2.
func startStorenodes(t *testing.T) (s *storenodes, first, second *runningNode) {
	t.Parallel()
	s = &storenodes{cluster: startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})}
	first, second = s.start(1, newFolder()), s.start(2, newFolder())
	require.NoError(t, first.put(t.Context(), "first"))
	return s, first, second
}

func (s *storenodes) try(id uint64, folder *memoryFolder) (*runningNode, error) {
	own, err := client.New(client.Config{Endpoints: s.Endpoints(), Timeout: patience})
	require.NoError(s.t, err)
	s.t.Cleanup(own.Close)
	ctx, cancel := context.WithCancel(s.t.Context())
	n, err := storenode.Start(ctx, storenode.Config{
		Client: own, Engine: folder, Courier: courierOf{s, folder}, Store: client.Store{ID: id, Address: fmt.Sprint("store.invalid:", id)},
		Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"}, First: id == 1,
	})
	if err != nil {
		cancel()
		return nil, err
	}
	running := &runningNode{n, folder, func() { cancel(); _ = n.Wait() }}
	s.t.Cleanup(running.stop)
	s.running.Store(id, running)
	return running, nil
}

func (s *storenodes) start(id uint64, folder *memoryFolder) *runningNode {
	n, err := s.try(id, folder)
	require.NoError(s.t, err)
	s.awaitStore(id, func(s client.Store) bool { return s.TakesOrders })
	return n
}

func (s *storenodes) requireOld(id uint64, folder *memoryFolder) {
	s.t.Helper()
	saves := folder.saves
	_, err := s.try(id, folder)
	require.ErrorIs(s.t, err, client.ErrOldFolder)
	require.Equal(s.t, saves, folder.copy().saves, "starts that are refused must not raise its mark")
}

func (c *cluster) awaitStore(id uint64, wanted func(client.Store) bool) {
	require.Eventually(c.t, func() bool {
		stores, _ := c.Client.AllStores(c.t.Context())
		return slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == id && wanted(s) })
	}, patience, 10*time.Millisecond)
}

// order returns one for the region of x.
func (s *storenodes) order(step client.Step) client.Order {
	var span region.Span
	require.Eventually(s.t, func() bool { span, _ = s.Client.Locate(s.t.Context(), []byte("x")); return !span.IsGap() }, patience, 10*time.Millisecond)
	return client.Order{Region: span.Region, Steps: []client.Step{step}}
}

// transfer returns the order that hands x to store 2.
func (s *storenodes) transfer(giver *runningNode) client.Order {
	require.NoError(s.t, giver.Obey(s.t.Context(), s.order(client.Step{Kind: client.AddPeer, Store: 2})))
	return s.order(client.Step{Kind: client.TransferLeader, Store: 2})
}

type courierOf struct {
	*storenodes
	folder *memoryFolder
}

func (c courierOf) Offer(ctx context.Context, store uint64, manifest []byte) error {
	taker, _ := c.running.Load(store)
	return taker.(*runningNode).AwaitVacancy(ctx, manifest)
}

func (c courierOf) Send(ctx context.Context, store uint64, keys region.Range, manifest func() ([]byte, error)) error {
	history := c.folder.between(keys, 0, 1<<64-1)
	sent, err := manifest()
	if err == nil && c.onSend != nil {
		err = c.onSend(sent)
	}
	if err != nil {
		return err
	}
	taker, _ := c.running.Load(store)
	return taker.(*runningNode).Take(ctx, sent, func(b storenode.Batch) (uint64, error) {
		b.Changes = history
		return taker.(*runningNode).folder.Save(b)
	})
}

func (n *runningNode) put(ctx context.Context, value string) error {
	_, err := n.Write(ctx, region.Change{Key: []byte("x"), Value: []byte(value)})
	return err
}

func (n *runningNode) await(t *testing.T, want string) {
	t.Helper()
	var value []byte
	require.Eventually(t, func() bool {
		var err error
		value, _, err = n.Get(t.Context(), []byte("x"))
		return err == nil
	}, patience, 10*time.Millisecond)
	require.Equal(t, want, string(value))
}

func (n *runningNode) keepsData() bool { return len(n.folder.copy().changes) > 0 }

// stallWrites holds up each save of changes, before or after it is made, until resume is called.
func (n *runningNode) stallWrites(t *testing.T, whenSaved bool) (reached <-chan struct{}, resume func()) {
	arrived, arrive := context.WithCancel(t.Context())
	stalled, resume := context.WithCancel(t.Context())
	n.folder.around.Store(new(func(b storenode.Batch, saved bool) error {
		if len(b.Changes) > 0 && saved == whenSaved {
			arrive()
			<-stalled.Done()
		}
		return nil
	}))
	return arrived.Done(), resume
}

func TestStorenodeCannotStartWithoutAWriteThatItConfirmed(t *testing.T) {
	s, running, _ := startStorenodes(t)
	// In any one takeover, a tick or a report may find the fence before the read and the write do.
	for range 12 {
		running = s.takeOver(running)
	}
	running.await(t, "confirmed")
	s.Replicas[0].Pause()
	brief, cancel := context.WithTimeout(t.Context(), timeToErr/10)
	defer cancel()
	_, _, err := running.Get(brief, []byte("x"))
	s.Replicas[0].Resume()
	require.Error(t, err, "it cannot know that it has not been fenced")
}

// takeOver has store 1 confirm a write, and replaces it. Only a folder with that write will do.
func (s *storenodes) takeOver(first *runningNode) *runningNode {
	t := s.t
	require.Eventually(t, func() bool { _, _, err := first.Get(t.Context(), []byte("x")); return err == nil }, patience, 10*time.Millisecond)
	var before *memoryFolder
	first.folder.around.Store(new(func(b storenode.Batch, saved bool) error {
		if len(b.Changes) > 0 && !saved {
			before = first.folder.copy()
		}
		return nil
	}))
	require.NoError(t, first.put(t.Context(), "confirmed"))
	s.requireOld(1, before)
	s.requireOld(1, newFolder())
	first.await(t, "confirmed")
	next, err := s.try(1, first.folder.copy())
	require.NoError(t, err)
	_, _, err = first.Get(t.Context(), []byte("x"))
	require.Error(t, err)
	require.Error(t, first.put(t.Context(), "fenced"))
	require.ErrorIs(t, first.Wait(), client.ErrFenced)
	return next
}

func TestStorenodeCannotAnswerWithAnEmptyFolderForAStoreFromBeforeClaims(t *testing.T) {
	t.Parallel()
	s := &storenodes{cluster: startCluster(t, alone)}
	s.registered(client.Store{ID: 2, Address: "store.invalid:2"})
	s.claim(region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 2, Term: 1, Peers: []uint64{2}})
	s.requireOld(2, newFolder())
	s.quarry("reset-range", "--all", "--yes")
	s.requireOld(2, newFolder())
	s.start(3, newFolder())
}

func TestStorenodeCannotStartWithoutAMoveThatItTookPartIn(t *testing.T) {
	s, first, second := startStorenodes(t)
	order := s.transfer(first)
	giver, taker, sent := first.folder.copy(), second.folder.copy(), make(chan struct{})
	s.onSend = func([]byte) error {
		defer close(sent)
		if _, err := s.try(1, giver); !errors.Is(err, client.ErrOldFolder) {
			t.Errorf("a folder from before the region was sent: %v", err)
		}
		return nil
	}
	require.NoError(t, first.Obey(t.Context(), order))
	<-sent
	require.False(t, t.Failed())
	require.Eventually(t, func() bool { return !first.keepsData() }, patience, 10*time.Millisecond)
	s.requireOld(2, taker)
	second.await(t, "first")
}

func TestStorenodeShowsNoWriteUntilTheReplicasHaveItsMark(t *testing.T) {
	s, first, _ := startStorenodes(t)
	reached, resume := first.stallWrites(t, true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	written := make(chan error, 1)
	go func() { written <- first.put(ctx, "second") }()
	<-reached
	first.await(t, "first")
	replica := s.Processes()[0]
	replica.Kill()
	cancel()
	resume()
	require.Never(t, func() bool { return len(written) > 0 }, timeToErr, 10*time.Millisecond, "it may neither confirm the write, nor say that it failed")
	require.ErrorIs(t, first.put(ctx, "third"), context.Canceled, "a write behind it keeps to its deadline")
	require.NoError(t, replica.Start())
	require.NoError(t, <-written)
	first.await(t, "second")
}

func TestStorenodeSendsARegionWithTheWritesThatWereOpen(t *testing.T) {
	s, first, second := startStorenodes(t)
	order := s.transfer(first)
	reached, resume := first.stallWrites(t, false)
	written, obeyed := make(chan error, 1), make(chan error, 1)
	go func() { written <- first.put(t.Context(), "open") }()
	<-reached
	go func() { obeyed <- first.Obey(t.Context(), order) }()
	require.Never(t, second.keepsData, timeToErr, 10*time.Millisecond)
	resume()
	require.NoError(t, errors.Join(<-written, <-obeyed))
	second.await(t, "open")
}

func TestStorenodeRaisesItsBoundBeforeItTakesARegion(t *testing.T) {
	s, first, second := startStorenodes(t)
	order := s.transfer(first)
	// The taker's ticks do not get to save a bound, while the giver writes at a later time.
	stalled, resume := context.WithCancel(t.Context())
	defer resume()
	second.folder.around.Store(new(func(b storenode.Batch, _ bool) error {
		if b.Records["bound"] != nil {
			<-stalled.Done()
		}
		return nil
	}))
	require.NoError(t, s.Client.RaiseFloors(t.Context(), client.Floors{Timestamp: region.TimestampAt(time.Now().Add(time.Hour))}))
	require.NoError(t, first.put(t.Context(), "later"))
	require.NoError(t, first.Obey(t.Context(), order))
	require.Never(t, second.keepsData, timeToErr, 10*time.Millisecond)
	resume()
	second.await(t, "later")
}

func TestStorenodeStopsOnAWriteThatMayBeOnDisk(t *testing.T) {
	s, first, _ := startStorenodes(t)
	broken := errors.New("the sync has failed")
	first.folder.around.Store(new(func(b storenode.Batch, saved bool) error {
		if saved && len(b.Changes) > 0 {
			return broken
		}
		return nil
	}))
	require.ErrorIs(t, first.put(t.Context(), "in doubt"), broken)
	_, _, err := first.Get(t.Context(), []byte("x"))
	require.ErrorIs(t, err, storenode.ErrNotLeader)
	s.start(1, first.folder.copy()).await(t, "in doubt")
}

func TestStorenodeStopsOnASaveThatFailsAndShowsNothingOfIt(t *testing.T) {
	s, first, _ := startStorenodes(t)
	order, broken := s.order(client.Step{Kind: client.Split, Keys: [][]byte{[]byte("m")}}), errors.New("the disk has failed")
	first.folder.around.Store(new(func(b storenode.Batch, _ bool) error {
		if len(b.Records) > 1 {
			return broken
		}
		return nil
	}))
	require.ErrorIs(t, first.Obey(t.Context(), order), client.ErrOutdated, "the step may be on disk, so it must not be declined")
	require.ErrorIs(t, first.Wait(), broken)
	require.Equal(t, order.Region.Epoch, s.order(client.Step{}).Region.Epoch)
	require.NoError(t, s.start(1, first.folder.copy()).Obey(t.Context(), order))
}

func TestStorenodeIsRemovedOnlyOnItsOwnWord(t *testing.T) {
	s, first, second := startStorenodes(t)
	var lost atomic.Bool
	lost.Store(true)
	s.onSend = func([]byte) error {
		if lost.Load() {
			return errors.New("lost on the way")
		}
		return nil
	}
	require.NoError(t, first.Obey(t.Context(), s.transfer(first)))
	s.quarry("reset-range", "--all", "--yes")
	s.quarry("store", "drain", "1")
	removed := func() bool { return s.Client.RemoveStore(t.Context(), 1) == nil }
	require.Never(t, removed, 3*timeToErr, 50*time.Millisecond, "the map gives it nothing, and it has the only copy")
	lost.Store(false)
	second.await(t, "first")
	require.NoError(t, second.Obey(t.Context(), s.order(client.Step{Kind: client.RemovePeer, Store: 1})))
	require.Eventually(t, removed, patience, 50*time.Millisecond)
	require.ErrorIs(t, first.Wait(), client.ErrFenced)
}

func TestStorenodeThatRestartsAnnouncesASplitWhole(t *testing.T) {
	s, first, _ := startStorenodes(t)
	const count = 3000
	split := client.Step{Kind: client.Split}
	for i := range count - 1 {
		split.Keys = append(split.Keys, fmt.Appendf(nil, "k%04d", i))
	}
	order := s.order(split)
	first.folder.around.Store(new(func(b storenode.Batch, saved bool) error {
		if saved && len(b.Records) >= count {
			return errors.New("it crashes once the split is on disk")
		}
		return nil
	}))
	require.Error(t, first.Obey(t.Context(), order))

	var halves atomic.Int64
	var readers sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for range 4 {
		readers.Go(func() {
			for size := (region.Size{}); size.Regions != count && ctx.Err() == nil; {
				if size, _ = s.Client.Size(ctx, region.Range{}); size.HasGaps {
					halves.Add(1)
				}
			}
		})
	}
	s.start(1, first.folder.copy())
	readers.Wait()
	require.NoError(t, ctx.Err())
	require.Zero(t, halves.Load())
}

// claim makes a report in any store's name.
func (c *cluster) claim(r region.Region) {
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	require.NoError(c.t, reporter.Announce([]region.Report{{Region: r}}, 0))
	require.Eventually(c.t, func() bool {
		held, err := c.Client.Locate(c.t.Context(), r.Range.Start)
		return err == nil && held.ID == r.ID && held.Epoch == r.Epoch
	}, patience, 10*time.Millisecond)
}

func TestStorenodeDeclinesOrdersForARegionThatOnlyTheMapGivesIt(t *testing.T) {
	s, first, second := startStorenodes(t)
	wrong := region.Region{ID: 1 << 20, Epoch: region.Epoch{Version: 50}, Leader: 2, Term: 1, Peers: []uint64{2}}
	s.claim(wrong)
	require.ErrorContains(t, second.Obey(t.Context(), s.order(client.Step{Kind: client.Split})), "does not have region")
	require.ErrorIs(t, second.put(t.Context(), "wrong"), storenode.ErrNotLeader)
	first.await(t, "first")
}
