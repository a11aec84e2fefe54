package stores

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

// storenodes runs package storenode in the test's own process, and is the nodes' Courier.
type storenodes struct {
	*harness.Rig
	running sync.Map
	// onSend, if set, is called before a region is taken.
	onSend func(manifest []byte) error
}

type runningNode struct {
	*storenode.Node
	folder *harness.MemoryFolder
	stop   func()
}

// startStorenodes starts stores 1, which has every key and a value for x, and 2.
func startStorenodes(t *testing.T) (s *storenodes, first, second *runningNode) {
	t.Parallel()
	s = &storenodes{Rig: harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})}
	first, second = s.start(1, harness.NewFolder()), s.start(2, harness.NewFolder())
	require.NoError(t, first.put(t.Context(), "first"))
	return s, first, second
}

func (s *storenodes) try(id uint64, folder *harness.MemoryFolder) (*runningNode, error) {
	own, err := client.New(client.Config{Endpoints: s.Endpoints(), Timeout: harness.Patience})
	require.NoError(s.T, err)
	s.T.Cleanup(own.Close)
	ctx, cancel := context.WithCancel(s.T.Context())
	n, err := storenode.Start(ctx, storenode.Config{
		Client: own, Engine: folder, Courier: courierOf{s, folder}, Store: client.Store{ID: id, Address: fmt.Sprint("store.invalid:", id)},
		Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"}, First: id == 1,
	})
	if err != nil {
		cancel()
		return nil, err
	}
	running := &runningNode{n, folder, func() { cancel(); _ = n.Wait() }}
	s.T.Cleanup(running.stop)
	s.running.Store(id, running)
	return running, nil
}

func (s *storenodes) start(id uint64, folder *harness.MemoryFolder) *runningNode {
	n, err := s.try(id, folder)
	require.NoError(s.T, err)
	s.AwaitStore(id, func(s client.Store) bool { return s.TakesOrders })
	return n
}

func (s *storenodes) requireOld(id uint64, folder *harness.MemoryFolder) {
	s.T.Helper()
	saves := folder.Saved
	_, err := s.try(id, folder)
	require.ErrorIs(s.T, err, client.ErrOldFolder)
	require.Equal(s.T, saves, folder.Copy().Saved, "starts that are refused must not raise its mark")
}

// order returns one for the region of x.
func (s *storenodes) order(step client.Step) client.Order {
	var span region.Span
	require.Eventually(s.T, func() bool { span, _ = s.Client.Locate(s.T.Context(), []byte("x")); return !span.IsGap() }, harness.Patience, 10*time.Millisecond)
	return client.Order{Region: span.Region, Steps: []client.Step{step}}
}

// transfer returns the order that hands x to store 2.
func (s *storenodes) transfer(giver *runningNode) client.Order {
	require.NoError(s.T, giver.Obey(s.T.Context(), s.order(client.Step{Kind: client.AddPeer, Store: 2})))
	return s.order(client.Step{Kind: client.TransferLeader, Store: 2})
}

type courierOf struct {
	*storenodes
	folder *harness.MemoryFolder
}

func (c courierOf) Offer(ctx context.Context, store uint64, manifest []byte) error {
	taker, _ := c.running.Load(store)
	return taker.(*runningNode).AwaitVacancy(ctx, manifest)
}

func (c courierOf) Send(ctx context.Context, store uint64, keys region.Range, manifest func() ([]byte, error)) error {
	history := c.folder.Between(keys, 0, 1<<64-1)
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
	}, harness.Patience, 10*time.Millisecond)
	require.Equal(t, want, string(value))
}

func (n *runningNode) keepsData() bool { return len(n.folder.Copy().Changes) > 0 }

// stallWrites holds up each save of changes, before or after it is made, until resume is called.
func (n *runningNode) stallWrites(t *testing.T, whenSaved bool) (reached <-chan struct{}, resume func()) {
	arrived, arrive := context.WithCancel(t.Context())
	stalled, resume := context.WithCancel(t.Context())
	n.folder.Around.Store(new(func(b storenode.Batch, saved bool) error {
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
	brief, cancel := context.WithTimeout(t.Context(), harness.TimeToErr/10)
	defer cancel()
	_, _, err := running.Get(brief, []byte("x"))
	s.Replicas[0].Resume()
	require.Error(t, err, "it cannot know that it has not been fenced")
}

// takeOver has store 1 confirm a write, and replaces it. Only a folder with that write will do.
func (s *storenodes) takeOver(first *runningNode) *runningNode {
	t := s.T
	require.Eventually(t, func() bool { _, _, err := first.Get(t.Context(), []byte("x")); return err == nil }, harness.Patience, 10*time.Millisecond)
	var before *harness.MemoryFolder
	first.folder.Around.Store(new(func(b storenode.Batch, saved bool) error {
		if len(b.Changes) > 0 && !saved {
			before = first.folder.Copy()
		}
		return nil
	}))
	require.NoError(t, first.put(t.Context(), "confirmed"))
	s.requireOld(1, before)
	s.requireOld(1, harness.NewFolder())
	first.await(t, "confirmed")
	next, err := s.try(1, first.folder.Copy())
	require.NoError(t, err)
	_, _, err = first.Get(t.Context(), []byte("x"))
	require.Error(t, err)
	require.Error(t, first.put(t.Context(), "fenced"))
	require.ErrorIs(t, first.Wait(), client.ErrFenced)
	return next
}

func TestStorenodeCannotAnswerWithAnEmptyFolderForAStoreFromBeforeClaims(t *testing.T) {
	t.Parallel()
	s := &storenodes{Rig: harness.StartCluster(t, harness.Alone)}
	s.Registered(client.Store{ID: 2, Address: "store.invalid:2"})
	s.Claim(region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 2, Term: 1, Peers: []uint64{2}})
	s.requireOld(2, harness.NewFolder())
	s.Quarry("reset-range", "--all", "--yes")
	s.requireOld(2, harness.NewFolder())
	s.start(3, harness.NewFolder())
}

func TestStorenodeCannotStartWithoutAMoveThatItTookPartIn(t *testing.T) {
	s, first, second := startStorenodes(t)
	order := s.transfer(first)
	giver, taker, sent := first.folder.Copy(), second.folder.Copy(), make(chan struct{})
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
	require.Eventually(t, func() bool { return !first.keepsData() }, harness.Patience, 10*time.Millisecond)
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
	require.Never(t, func() bool { return len(written) > 0 }, harness.TimeToErr, 10*time.Millisecond, "it may neither confirm the write, nor say that it failed")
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
	require.Never(t, second.keepsData, harness.TimeToErr, 10*time.Millisecond)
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
	second.folder.Around.Store(new(func(b storenode.Batch, _ bool) error {
		if b.Records["bound"] != nil {
			<-stalled.Done()
		}
		return nil
	}))
	require.NoError(t, s.Client.RaiseFloors(t.Context(), client.Floors{Timestamp: region.TimestampAt(time.Now().Add(time.Hour))}))
	require.NoError(t, first.put(t.Context(), "later"))
	require.NoError(t, first.Obey(t.Context(), order))
	require.Never(t, second.keepsData, harness.TimeToErr, 10*time.Millisecond)
	resume()
	second.await(t, "later")
}

func TestStorenodeStopsOnAWriteThatMayBeOnDisk(t *testing.T) {
	s, first, _ := startStorenodes(t)
	broken := errors.New("the sync has failed")
	first.folder.Around.Store(new(func(b storenode.Batch, saved bool) error {
		if saved && len(b.Changes) > 0 {
			return broken
		}
		return nil
	}))
	require.ErrorIs(t, first.put(t.Context(), "in doubt"), broken)
	_, _, err := first.Get(t.Context(), []byte("x"))
	require.ErrorIs(t, err, storenode.ErrNotLeader)
	s.start(1, first.folder.Copy()).await(t, "in doubt")
}

func TestStorenodeStopsOnASaveThatFailsAndShowsNothingOfIt(t *testing.T) {
	s, first, _ := startStorenodes(t)
	order, broken := s.order(client.Step{Kind: client.Split, Keys: [][]byte{[]byte("m")}}), errors.New("the disk has failed")
	first.folder.Around.Store(new(func(b storenode.Batch, _ bool) error {
		if len(b.Records) > 1 {
			return broken
		}
		return nil
	}))
	require.ErrorIs(t, first.Obey(t.Context(), order), client.ErrOutdated, "the step may be on disk, so it must not be declined")
	require.ErrorIs(t, first.Wait(), broken)
	require.Equal(t, order.Region.Epoch, s.order(client.Step{}).Region.Epoch)
	require.NoError(t, s.start(1, first.folder.Copy()).Obey(t.Context(), order))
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
	s.Quarry("reset-range", "--all", "--yes")
	s.Quarry("store", "drain", "1")
	removed := func() bool { return s.Client.RemoveStore(t.Context(), 1) == nil }
	require.Never(t, removed, 3*harness.TimeToErr, 50*time.Millisecond, "the map gives it nothing, and it has the only copy")
	lost.Store(false)
	second.await(t, "first")
	require.NoError(t, second.Obey(t.Context(), s.order(client.Step{Kind: client.RemovePeer, Store: 1})))
	require.Eventually(t, removed, harness.Patience, 50*time.Millisecond)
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
	first.folder.Around.Store(new(func(b storenode.Batch, saved bool) error {
		if saved && len(b.Records) >= count {
			return errors.New("it crashes once the split is on disk")
		}
		return nil
	}))
	require.Error(t, first.Obey(t.Context(), order))

	var halves atomic.Int64
	var readers sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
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
	s.start(1, first.folder.Copy())
	readers.Wait()
	require.NoError(t, ctx.Err())
	require.Zero(t, halves.Load())
}

func TestStorenodeDeclinesOrdersForARegionThatOnlyTheMapGivesIt(t *testing.T) {
	s, first, second := startStorenodes(t)
	wrong := region.Region{ID: 1 << 20, Epoch: region.Epoch{Version: 50}, Leader: 2, Term: 1, Peers: []uint64{2}}
	s.Claim(wrong)
	require.ErrorContains(t, second.Obey(t.Context(), s.order(client.Step{Kind: client.Split})), "does not have region")
	require.ErrorIs(t, second.put(t.Context(), "wrong"), storenode.ErrNotLeader)
	first.await(t, "first")
}
