package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestARouteCacheForgetsARemovedStore(t *testing.T) {
	s := newStore(t, 1)
	s.save(piece(1, "", "", 1, 0))
	require.NoError(t, s.RegisterStore(t.Context(), client.Store{ID: 9, Address: "127.0.0.1:9"}))
	cache := s.NewRouteCache(t.Context(), 10)
	// A cached region gives way only to the watch, so this shows that the watch has begun.
	for _, leader := range []uint64{2, 1} {
		_, err := cache.Locate(t.Context(), nil)
		require.NoError(t, err)
		moved := piece(1, "", "", 1, 0)
		moved.Leader, moved.Term = leader, 10-leader
		s.save(moved)
		awaitLeader(t, cache, nil, leader)
	}
	require.NoError(t, s.DrainStore(t.Context(), 9))
	require.NoError(t, s.GiveUpStore(t.Context(), 9))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := cache.Address(t.Context(), 9)
		require.ErrorIs(c, err, client.ErrNotFound)
	}, 30*time.Second, time.Millisecond)
}

// Each change is in a response of its own, since the next waits until a prompt watcher has had it.
func (s *store) changeOneByOne(t *testing.T, versions uint64) {
	require.ErrorIs(t, s.WatchMap(t.Context(), client.MapWatch{}, func(update client.MapUpdate) error {
		for _, r := range update.Regions {
			if r.Epoch.Version == versions {
				return errCaughtUp
			}
			s.save(piece(1, "", "", r.Epoch.Version+1, 0))
		}
		return nil
	}), errCaughtUp)
}

func TestASlowWatcherSkipsTheStatesThatItMissed(t *testing.T) {
	const versions = 100
	s := newStore(t, 1)
	s.save(piece(1, "", "", 1, 0))
	var given []region.Region
	require.ErrorIs(t, s.WatchMap(t.Context(), client.MapWatch{}, func(update client.MapUpdate) error {
		if len(given) == 0 {
			s.changeOneByOne(t, versions)
		}
		if given = append(given, update.Regions...); given[len(given)-1].Epoch.Version == versions {
			return errCaughtUp
		}
		return nil
	}), errCaughtUp)
	require.Less(t, len(given), versions/4)
}

func TestAWatchAppliesNothingOnceItOrItsClientHasEnded(t *testing.T) {
	s := newStore(t, 1)
	s.save(piece(1, "", "", 1, 0))
	for i, want := range []error{context.Canceled, client.ErrClosed} {
		ctx, cancel := context.WithCancel(t.Context())
		watcher, applied := s.cluster.Client(), 0
		end := map[error]func(){context.Canceled: cancel, client.ErrClosed: watcher.Close}[want]
		require.ErrorIs(t, watcher.WatchMap(ctx, client.MapWatch{}, func(client.MapUpdate) error {
			if applied++; applied == 1 {
				s.changeOneByOne(t, uint64(10*(i+1)))
				end()
			}
			return nil
		}), want)
		require.Equal(t, 1, applied)
		cancel()
	}
}

func TestAWatchLeavesAFollowerThatBecomesLeader(t *testing.T) {
	s := newStore(t, 3)
	// serving is the member that last sent the watcher anything over gRPC.
	var serving atomic.Uint64
	var endpoints []string
	for i, address := range s.cluster.Endpoints {
		calls, front := listen(t), listen(t)
		endpoints = append(endpoints, front.Addr().String())
		go func() {
			for near, err := front.Accept(); err == nil; near, err = front.Accept() {
				go carryByProtocol(near, address, calls.Addr().String())
			}
		}()
		go func() {
			for near, err := calls.Accept(); err == nil; near, err = calls.Accept() {
				go carryByProtocol(notedConn{near, func() { serving.Store(uint64(i + 1)) }}, address, address)
			}
		}()
	}
	watcher, err := client.New(client.Config{Endpoints: endpoints, OnlyEndpoints: true})
	require.NoError(t, err)
	defer watcher.Close()
	const pulses = 100
	updates := 0
	require.ErrorIs(t, watcher.WatchMap(t.Context(), client.MapWatch{}, func(client.MapUpdate) error {
		switch updates++; {
		case updates == 3:
			err := s.TransferLeader(t.Context(), serving.Load())
			for began := time.Now(); syncWasSlow(err) && time.Since(began) < time.Minute; {
				err = s.TransferLeader(t.Context(), serving.Load())
			}
			return err
		case updates > 3 && serving.Load() != uint64(s.cluster.Leader()+1):
			return errCaughtUp
		case updates == pulses:
			return errors.New("the watch stays on the leader")
		}
		return nil
	}), errCaughtUp)
}

type notedConn struct {
	net.Conn
	written func()
}

func (c notedConn) Write(p []byte) (int, error) {
	c.written()
	return c.Conn.Write(p)
}
