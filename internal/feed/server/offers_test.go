package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/storefeed"
)

// usurp starts a third store, which owns keys that the map gives to others and has none of their changes.
func (f *fleet) usurp(keys region.Range) *store {
	apart := &world{t: f.t, ctx: f.ctx, client: f.client}
	s := &store{fleet: &fleet{world: apart}, id: 3, keys: keys}
	s.restart()
	return s
}

// awaitRefusal returns once a server has read the usurper's history often enough to have judged an answer.
func (s *store) awaitRefusal() {
	s.await("the usurper's offer", func() bool { return s.reads.Load() > 2*int64(frontier.Lanes) })
}

func TestFeedsFollowTheMapWhereTwoStoresOfferTheSameKeys(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.serve()
	all := f.follow(client.SubscribeOptions{})
	f.stores[0].put(0, 1)
	all.expect(f.stores[1].put(6000, 1))

	usurper := f.usurp(keys(4000, 7000))
	usurper.awaitRefusal()
	for range 5 {
		usurper.put(4999, 2)
		f.stores[0].put(4999, 1)
		all.expect(f.stores[1].put(5000, 1))
	}

	// The store that was overruled does not get the keys while their leader is away.
	f.stores[0].disconnect()
	unsent := f.record(key(4999), f.timestamp()).Timestamp
	f.follow(client.SubscribeOptions{Range: right}).expect(later(unsent, time.Second))
	f.stores[0].restart()
	all.expect(f.timestamp())

	usurper.feed.Release(region.Range{})
	all.expect(f.stores[0].put(4999, 1))
}

func TestAStoreWithAHigherRankPassesNoWritesOfALeaderThatTicks(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.stores[0].feed.Release(left)
	require.NoError(t, f.stores[0].feed.Adopt(storefeed.Handover{Range: left, Epoch: region.Epoch{Version: 1}, Term: 1}))
	s := f.serve()
	all := f.follow(client.SubscribeOptions{})
	all.expect(f.stores[0].put(0, 1))

	// It is an old copy that has split its regions by itself, and cannot be told from an heir whose report is late.
	usurper := f.usurp(right)
	require.NoError(t, usurper.feed.Adopt(storefeed.Handover{Range: left, Epoch: region.Epoch{Version: 9}, Term: 1}))
	others := f.follow(client.SubscribeOptions{Range: right})
	for range 5 {
		others.expect(later(f.stores[0].put(0, 1), storefeed.TickInterval))
	}
	f.await("the keys wait, and the server says why", func() bool {
		lag, err := s.Lag(f.ctx, &quarryv1.LagRequest{Range: wire.RangeToProto(left), Limit: 1})
		return err == nil && len(lag.GetHolders()) > 0 && lag.GetHolders()[0].GetCause() == frontier.Disputed.String()
	})
	usurper.disconnect()
	all.expect(f.stores[0].put(0, 1))
}

// beforeAReset returns a fleet with a change that only history has, and a server that has all keys live.
func beforeAReset(t *testing.T) (*fleet, *feedServer, region.Timestamp) {
	f := newFleet(t)
	old := f.stores[0].put(0, 1)
	s := f.serveWith(server.Config{Cluster: f.client, Limits: changelog.Limits{MemoryBytes: 1, DiskBytes: 1}})
	s.awaitResolved(old)
	s.await("dropping the change", func(s *quarryv1.FeedStatusResponse) bool { return s.GetLogAfter() >= uint64(old) })
	return f, s, old
}

func (f *fleet) reset() {
	_, _, err := f.client.ResetRange(f.ctx, region.Range{})
	require.NoError(f.t, err)
}

func TestAGapInTheMapIsReadWhileAnotherStoreIsDown(t *testing.T) {
	t.Parallel()
	f, _, old := beforeAReset(t)
	f.stores[1].disconnect()
	f.reset()
	f.follow(client.SubscribeOptions{Range: left}).expect(old)
}

func TestAGapInTheMapIsNotReadFromAUsurperWhileItsOwnerIsDown(t *testing.T) {
	t.Parallel()
	f, s, old := beforeAReset(t)
	usurper := f.usurp(left)
	usurper.awaitRefusal()
	s.awaitResolved(f.timestamp())
	f.stores[0].disconnect()
	f.reset()
	reader := f.follow(client.SubscribeOptions{Range: left})
	// It is time for a read of the usurper's empty history.
	f.follow(client.SubscribeOptions{Range: right, After: f.timestamp()}).expect(later(f.timestamp(), 3*time.Second))
	usurper.feed.Release(region.Range{})
	f.stores[0].restart()
	reader.expect(old)
}

func TestLagBlamesTheMapForKeysInAGap(t *testing.T) {
	t.Parallel()
	for cause, hold := range map[frontier.Cause]func(*fleet){
		frontier.InTransit: func(f *fleet) { f.stores[0].feed.Release(left) },
		frontier.Disputed:  func(f *fleet) { f.usurp(left) },
	} {
		t.Run(cause.String(), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			s := f.serve()
			s.awaitResolved(f.timestamp())
			awaitCause := func(cause frontier.Cause) {
				f.await("the cause "+cause.String(), func() bool {
					lag, err := s.Lag(f.ctx, &quarryv1.LagRequest{Range: wire.RangeToProto(left), Limit: 1})
					return err == nil && len(lag.GetHolders()) > 0 && lag.GetHolders()[0].GetCause() == cause.String()
				})
			}
			hold(f)
			awaitCause(cause)
			f.reset()
			awaitCause(frontier.Replaced)
		})
	}
}
