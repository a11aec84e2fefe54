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
type mapUpdates struct {
	waiting chan MapUpdate
	// position is that of the last update put. raises says that it, or one merged into it, had a new one.
	position uint64
	raises   bool
}

func newMapUpdates(after uint64) *mapUpdates {
	return &mapUpdates{waiting: make(chan MapUpdate, 1), position: after}
}

// put waits only if too much is waiting already. If it fails, it has lost no earlier update.
func (q *mapUpdates) put(ctx context.Context, update MapUpdate) error {
	raises := update.Clear || update.Position != q.position
	select {
	case waiting := <-q.waiting:
		switch {
		case update.Clear:
		case waiting.bytes() < mergedBytes && (!q.raises || !update.tears(&waiting)):
			update, raises = waiting.followedBy(update), raises || q.raises
		default:
			return q.putBehind(ctx, waiting, update, raises)
		}
	default:
	}
	q.waiting <- update
	q.position, q.raises = update.Position, raises
	return nil
}

func (q *mapUpdates) putBehind(ctx context.Context, waiting, update MapUpdate, raises bool) error {
	q.waiting <- waiting
	select {
	case q.waiting <- update:
		q.position, q.raises = update.Position, raises
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tears reports whether u has only a part of the changes after the update before it. Merged, they would pass for a whole state.
func (u *MapUpdate) tears(before *MapUpdate) bool {
	return u.Position > 0 && u.Position == before.Position && len(u.Removed)+len(u.Regions) > 0
}

func (u *MapUpdate) entries() int { return len(u.Removed) + len(u.Regions) + len(u.Stores) }

func (u *MapUpdate) bytes() int {
	bytes := entryBytes * u.entries()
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
