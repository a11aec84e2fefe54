package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// resumer lets a client's stores outlast a forced recovery, which may lose their registrations and
// the numbers that they were given. So no timestamp from after one is used until they have been repeated.
type resumer struct {
	// turn is held to use stores, and to change recovery.
	turn   chan struct{}
	stores map[uint64]rankedStore
	// fenced is the refusal that has ended its last registration. The recovery may have lost the cause.
	fenced atomic.Pointer[error]
	// recovery is the last forced recovery that every store has been resumed in, or 0.
	recovery atomic.Uint64
	// followed is the last that followRecovery has set about.
	followed atomic.Uint64
}

type rankedStore struct {
	Store
	rank uint64
}

// rankedToken is a resume of a named subscription.
type rankedToken struct{ token, rank uint64 }

// recoveredError stands for timestamps that must be asked for again, after resuming. recovery is 0 if it is not known.
type recoveredError struct{ recovery uint64 }

func (recoveredError) Error() string { return "the cluster has been through a forced recovery" }

// checkRecovery takes the rest of an answer with timestamps, or its refusal.
func (r *resumer) checkRecovery(rest *wire.Decoder, err error) error {
	switch {
	case err != nil && refusal.From(err).Cause == refusal.From(wire.ErrUnknownSession).Cause:
		return recoveredError{}
	case errors.Is(err, ErrFenced):
		r.fenced.Store(new(err))
	case err == nil && rest.More():
		if recovery := rest.Uint(); recovery != r.recovery.Load() {
			return recoveredError{recovery}
		}
	}
	return err
}

// remember follows a registration, which began when recovery was the last.
func (r *resumer) remember(store Store, rank, recovery uint64) {
	r.turn <- struct{}{}
	defer func() { <-r.turn }()
	store.Labels = maps.Clone(store.Labels)
	r.stores[store.ID] = rankedStore{store, rank}
	r.fenced.Store(nil)
	if r.recovery.Load() != recovery {
		r.recovery.Store(0)
	}
}

func (c *Client) resumeStores(ctx context.Context, recovery uint64) error {
	r := &c.timestamps.resumer
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return c.timestamps.lane.gaveUp(ctx)
	}
	if fenced := r.fenced.Load(); fenced != nil {
		return *fenced
	}
	if recovery != 0 && r.recovery.Load() == recovery {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(r.stores)) {
		store := r.stores[id]
		request := c.registration(store.Store)
		request.Resume, request.Rank = true, store.rank
		if _, err := c.register(ctx, request); err != nil {
			return err
		}
	}
	r.recovery.Store(recovery)
	return nil
}

// followRecovery resumes, without waiting, once the leader names a new recovery. It is for stores that report,
// and may never take the timestamp that would tell them.
func (c *Client) followRecovery() {
	r, recovery := &c.timestamps.resumer, c.pool.look().Recovery
	if recovery == 0 || r.followed.Load() == recovery || r.followed.Swap(recovery) == recovery {
		return
	}
	go func() {
		// Each try has retried for the client's timeout. A refusal shows in the store's own calls.
		for r.followed.Load() == recovery && c.life.Err() == nil {
			if err := c.resumeStores(c.life, recovery); err == nil || !retryable(err) {
				return
			}
		}
	}()
}

// unlessRecovered returns the refusal of a store's call, which began when recovery was the last, or
// nil if there has been another since: the call may then succeed if it is repeated.
func (c *Client) unlessRecovered(ctx context.Context, refused error, recovery uint64) error {
	if refusal.From(refused).Reason == refusal.Fenced || c.timestamps.session.Load() == 0 {
		return refused
	}
	switch _, err := c.Timestamp(ctx); {
	case err == nil && c.timestamps.recovery.Load() == recovery:
		return refused
	case ctx.Err() != nil || refusal.Retryable(err):
		return nil
	default:
		return err
	}
}
