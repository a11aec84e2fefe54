package client

import (
	"context"
	"slices"

	"quarry.example/quarry/region"
)

const (
	// mergedBytes is about how much a watch reads ahead of apply. Past that, the rest waits at the replica.
	mergedBytes = 4 << 20
	// entryBytes is about the memory of a region or a store, without its keys.
	entryBytes = 256
)

// mapUpdates passes updates from one goroutine to another, and merges those that wait.
type mapUpdates chan MapUpdate

func newMapUpdates() mapUpdates { return make(mapUpdates, 1) }

// put waits only if too much is waiting already. If it fails, it has lost no earlier update.
func (q mapUpdates) put(ctx context.Context, update MapUpdate) error {
	select {
	case waiting := <-q:
		switch {
		case update.Clear:
		case waiting.bytes() < mergedBytes && !update.tears(&waiting):
			update = waiting.followedBy(update)
		default:
			return q.putBehind(ctx, waiting, update)
		}
	default:
	}
	q <- update
	return nil
}

func (q mapUpdates) putBehind(ctx context.Context, waiting, update MapUpdate) error {
	q <- waiting
	select {
	case q <- update:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tears reports whether u has only a part of the changes after the update before it. Merged, they would pass for a whole state.
func (u *MapUpdate) tears(before *MapUpdate) bool {
	return u.Position > 0 && u.Position == before.Position && len(u.Removed)+len(u.Regions) > 0
}

func (u *MapUpdate) bytes() int {
	bytes := entryBytes * (len(u.Removed) + len(u.Regions) + len(u.Stores))
	for i := range u.Regions {
		bytes += len(u.Regions[i].Range.Start) + len(u.Regions[i].Range.End)
	}
	return bytes
}

// followedBy returns one update for the two, in the memory of the first. The next must not be a Clear.
func (u *MapUpdate) followedBy(next MapUpdate) MapUpdate {
	regions, stores := map[uint64]bool{}, map[uint64]bool{}
	for _, id := range next.Removed {
		regions[id] = true
	}
	for i := range next.Regions {
		regions[next.Regions[i].ID] = true
	}
	for i := range next.Stores {
		stores[next.Stores[i].ID] = true
	}
	next.Clear = u.Clear
	next.Removed = append(slices.DeleteFunc(u.Removed, func(id uint64) bool { return regions[id] }), next.Removed...)
	next.Regions = append(slices.DeleteFunc(u.Regions, func(r region.Region) bool { return regions[r.ID] }), next.Regions...)
	next.Stores = append(slices.DeleteFunc(u.Stores, func(s Store) bool { return stores[s.ID] }), next.Stores...)
	return next
}
