package storekit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/region"
)

// The names of the kit's records.
const (
	// FolderRecord is saved with every call of Synced.
	FolderRecord = "folder"
	// RollRecord lists the cluster's stores, and is saved outside Config.Turn.
	RollRecord = "roll"
)

// Folder is what the kit keeps in its FolderRecord.
type Folder struct {
	Store, Cluster uint64
	// Earlier has the clusters that the folder was in before Cluster. A restore changes a cluster's ID.
	Earlier    []uint64
	Mark       region.Mark
	Departures []client.Departure
	// No timestamp above Bound and no ID above RegionID has been used. A restored cluster opens above them.
	Bound    region.Timestamp
	RegionID uint64
	// Horizons are in key order.
	Horizons []Horizon
	Standing client.Standing
	// Skipped has the keys that the store listed for the survey, in copies that it is owed, or that have since been replaced or deleted.
	Skipped []region.Range `json:",omitempty"`
}

// Horizon says that the history of some keys is missing before a timestamp: it was discarded, or lost with all its copies.
type Horizon struct {
	Keys   region.Range
	Before region.Timestamp
}

// Folder returns the kit's own, which must not be changed. Read only its clusters, which are settled from Store.Open on.
func (k *Kit) Folder() *Folder { return &k.folder }

// CheckJoined is for a store that votes in regions of which it has no copy. Give it the cluster in which a peer says that the store
// joined such a region. If the folder was never there, it has lost what the store promised, and the store must stop.
// The replicas cannot tell that, if they were restored from a backup that is older than the store.
func (f *Folder) CheckJoined(cluster uint64) error {
	if cluster == 0 || cluster == f.Cluster || slices.Contains(f.Earlier, cluster) {
		return nil
	}
	return fmt.Errorf("%w: store %d had another folder before the cluster was restored: start it on that, or if that is lost, "+
		"run `quarry store remove %[2]d --give-up-keys`, and start an empty folder under a new ID", client.ErrOldFolder, f.Store)
}

// outdoes reports whether a horizon says all that another does.
func (h Horizon) outdoes(other Horizon) bool {
	return h.Before >= other.Before && h.Keys.Covers(other.Keys)
}

// raise adds a horizon, and keeps none that another outdoes, since every save writes them all. It leaves the old list as it is.
func (f *Folder) raise(h Horizon) {
	if h.Before == 0 || slices.ContainsFunc(f.Horizons, func(old Horizon) bool { return old.outdoes(h) }) {
		return
	}
	all := append(slices.DeleteFunc(slices.Clone(f.Horizons), h.outdoes), h)
	slices.SortFunc(all, func(a, b Horizon) int { return bytes.Compare(a.Keys.Start, b.Keys.Start) })
	f.Horizons = all
}

func (k *Kit) expiring() duty.Expiring { return duty.Expiring{Data: k.store, Expired: k.expired} }

func (k *Kit) expired(keys region.Range, from region.Timestamp) (_ region.Range, some bool) {
	for _, h := range k.Manifest().Horizons {
		if from < h.Before && h.Keys.Overlaps(keys) {
			return keymap.Clip(h.Keys, keys), true
		}
	}
	return region.Range{}, false
}

// discard saves how far history is gone before any goes.
func (k *Kit) discard() {
	point, _, err := k.Client().Retention(k.process.Life)
	if err == nil && k.turn(func() error { return k.Inherit(Manifest{Horizons: []Horizon{{Before: point}}}) }) == nil {
		_ = k.process.Fatal(k.store.Discard(point))
	}
}

// saves is the state of saving the folder.
type saves struct {
	// allowed says that the cluster is open, and synced that the store has called Synced.
	allowed, synced atomic.Bool
	// writing is held for each save, and begun counts them.
	writing sync.Mutex
	begun   atomic.Uint64
	// last is on disk.
	last atomic.Pointer[Folder]
}

func (k *Kit) loadFolder() error {
	if k.folder.Store = k.config.ID; k.config.ID == 0 {
		return errors.New("store ID 0 is not allowed")
	}
	record, err := k.store.Record(FolderRecord)
	if err == nil && len(record) > 0 {
		err = json.Unmarshal(record, &k.folder)
	}
	if err == nil && k.folder.Store != k.config.ID {
		err = fmt.Errorf("the data folder is that of store %d: start it with that ID, or give a new store an empty folder", k.folder.Store)
	}
	k.saves.last.Store(new(k.folder))
	return err
}

// edit changes the folder in memory.
func (k *Kit) edit(change func(*Folder)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(&k.folder)
}

// Synced saves the FolderRecord, and returns once the replicas know of that. From then on, no copy of the folder can start if it
// lacks what the store had written before the call: Raft is safe only if a peer never forgets a vote or an acknowledgement.
// Calls that overlap share a save. It waits out any outage, and fails only if the kit has stopped.
func (k *Kit) Synced() error {
	k.saves.synced.Store(true)
	return k.save()
}

func (k *Kit) save() error {
	if !k.saves.allowed.Load() {
		return k.broke(ruleSync, "the store wrote to its logs before Open was called")
	}
	now, err := k.saveAndMark()
	// The store may have saved any timestamp before now, whoever took it.
	if err == nil && now > k.saves.last.Load().Bound {
		k.raiseBound(now)
		_, err = k.saveAndMark()
	}
	return err
}

// saveAndMark returns a timestamp that was taken after the save.
func (k *Kit) saveAndMark() (now region.Timestamp, err error) {
	p := k.process
	if err := p.Fatal(k.writeFolder()); err != nil {
		return 0, err
	}
	err = p.Insist(func() (err error) {
		now, err = p.Client.TimestampAfter(p.Life, k.saves.last.Load().Mark)
		return err
	})
	return now, err
}

func (k *Kit) writeFolder() error {
	before := k.saves.begun.Load()
	k.saves.writing.Lock()
	defer k.saves.writing.Unlock()
	if err := context.Cause(k.process.Life); err != nil || k.saves.begun.Load() > before {
		return err
	}
	k.saves.begun.Add(1)
	var next Folder
	k.edit(func(f *Folder) {
		f.Mark.Saves++
		next = *f
	})
	record, err := json.Marshal(&next)
	if err != nil {
		return err
	}
	defer k.meter.Saving()()
	defer k.Saving()()
	// The kit stops before the lock is free, so that nobody shares a save that failed.
	if err := k.process.Fatal(k.store.SaveRecord(FolderRecord, record)); err != nil {
		return err
	}
	k.saves.last.Store(&next)
	return nil
}

func (k *Kit) raiseBound(used region.Timestamp) {
	k.edit(func(f *Folder) {
		if used > f.Bound {
			f.Bound = used.Bound(time.Now())
		}
	})
}

// Timestamp returns a new one, which proves that the store had not been fenced when it was called. It may wait for a turn.
func (k *Kit) Timestamp(ctx context.Context) (region.Timestamp, error) { return k.timestamps(ctx, 1) }

// timestamps returns the first of some, once the saved bound covers them.
func (k *Kit) timestamps(ctx context.Context, count int) (region.Timestamp, error) {
	first, err := k.process.Timestamps(ctx, count)
	last := first + region.Timestamp(count-1)
	if err != nil || last <= k.saves.last.Load().Bound {
		return first, err
	}
	return first, k.turn(func() error {
		if last <= k.saves.last.Load().Bound {
			return nil
		}
		k.raiseBound(last)
		return k.save()
	})
}
