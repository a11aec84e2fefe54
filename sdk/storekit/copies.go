package storekit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// askPatience is how long another store may take to say which copy it has.
const askPatience = 5 * time.Second

// Manifest goes with a copy of a region. It is plain data, for the store to encode as it likes.
type Manifest struct {
	// Plan is the generation of the last survey that the sender has adopted.
	Cluster, Plan uint64
	Horizons      []Horizon
}

// Manifest is for the offer of a copy, or for a snapshot. Call it after fixing what that has, since history may be discarded meanwhile.
func (k *Kit) Manifest() Manifest {
	k.mu.Lock()
	defer k.mu.Unlock()
	return Manifest{Cluster: k.folder.Cluster, Plan: k.folder.Standing.Plan.Generation, Horizons: k.folder.Horizons}
}

// Inherit saves which history a snapshot lacks. Call it before Storage shows that, however old the snapshot is.
func (k *Kit) Inherit(m Manifest) error {
	unsaved := false
	k.edit(func(f *Folder) {
		for _, h := range m.Horizons {
			f.raise(h)
		}
		// Another call may have raised the same, and have yet to save it.
		unsaved = len(m.Horizons) > 0 && !slices.EqualFunc(f.Horizons, k.saves.last.Load().Horizons, func(a, b Horizon) bool { return a.Before == b.Before && a.Keys.Equal(b.Keys) })
	})
	if !unsaved {
		return nil
	}
	return k.save()
}

// Admit says why the store may not take a copy of a region now, in which case the sender should try again. Otherwise it inherits
// from the manifest, which must be a new one, and calls take, after which Copies must list the copy. take may call Synced, and may be nil within a turn.
func (k *Kit) Admit(m Manifest, r region.Region, take func() error) error {
	k.copying.Lock()
	defer k.copying.Unlock()
	var f Folder
	k.edit(func(held *Folder) { f = *held })
	switch {
	case k.opening.Load():
		return errors.New("the store has yet to open")
	case m.Cluster != 0 && m.Cluster != f.Cluster:
		return client.ErrWrongCluster
	case m.Plan != f.Standing.Plan.Generation, f.Standing.Paused && !keysOf(k.store.Copies(), f.Skipped).hasAll(r.Range):
		return errors.New("a survey is under way")
	case f.Standing.Paused && !slices.Contains(r.Peers, f.Store):
		// What it listed may be a former peer's copy, which the plan can outrank.
		return errors.New("a store joins no region while a survey is under way")
	}
	k.expect(r)
	if err := k.Inherit(m); err != nil || take == nil {
		return err
	}
	return take()
}

// expect comes before a copy arrives. The caller holds copying.
func (k *Kit) expect(r region.Region) {
	k.stock.vacant.Store(false)
	k.stock.admitted.Set(r.Range, true)
	k.edit(func(f *Folder) { f.RegionID = max(f.RegionID, r.ID) })
}

// Replaced is for a store with splits to call when it clears a copy's keys, as for a snapshot. If the copy has missed a split,
// Admit then lets in its pieces even during a survey.
func (k *Kit) Replaced(keys region.Range) {
	k.edit(func(f *Folder) {
		if f.Standing.Paused && !slices.ContainsFunc(f.Skipped, keys.Equal) {
			f.Skipped = append(f.Skipped, keys.Clone())
		}
	})
}

// stock is what takeStock last found, so that the store's reports never wait for a turn.
type stock struct {
	vacant atomic.Bool
	// strays are the copies that had no leader the last two times, and leaderless those that had none the last.
	strays     atomic.Pointer[[]Copy]
	leaderless map[uint64]bool
	// takers are the stores that the strays were swapping with.
	takers atomic.Pointer[[]uint64]
	// admitted has all the keys that the process has started with or been given.
	admitted keySet
	// asking has the stores that sweep is asking.
	asking sync.Map
}

func (s *stock) isVacant() (region.Mark, bool) { return region.Mark{}, s.vacant.Load() }

// voted lists the regions in which the store votes.
func (k *Kit) voted() (regions []region.Region, err error) {
	err = k.withCopies(func(copies []Copy) error {
		for _, c := range copies {
			if slices.Contains(c.Peers, k.config.ID) {
				regions = append(regions, c.Clone())
			}
		}
		return nil
	})
	return regions, err
}

func (k *Kit) takeStock() {
	_ = k.withCopies(func(copies []Copy) error {
		var strays []Copy
		var takers []uint64
		held, leaderless := make(map[uint64]bool, len(copies)), map[uint64]bool{}
		for _, c := range copies {
			if k.stock.leaderless == nil {
				k.stock.admitted.Set(c.Range, true)
			} else if !k.stock.admitted.hasAll(c.Range) {
				return k.broke(ruleAdmit, "the store has a copy of region %d, whose keys came neither by Admit nor by Create", c.ID)
			}
			held[c.ID] = true
			if c.Leader == 0 {
				leaderless[c.ID] = true
			}
			if c.Leader == 0 && k.stock.leaderless[c.ID] {
				strays, takers = append(strays, c), append(takers, c.Swapping...)
			}
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.forgetWrites(func(w *write) bool { return w.inDoubt && !held[w.Region] && k.led[w.Region] == nil })
		k.stock.vacant.Store(len(copies) == 0 && !k.folder.Standing.Paused)
		k.stock.strays.Store(&strays)
		k.stock.takers.Store(&takers)
		k.stock.leaderless = leaderless
		return nil
	})
}

// sweep deletes the copies of regions that have gone on without this store. The map only says whom to ask.
func (k *Kit) sweep() {
	p, strays := k.process, k.stock.strays.Swap(nil)
	if strays == nil || len(*strays) == 0 {
		return
	}
	if len(k.folder.Earlier) > 0 {
		// Their elections may wait for stores that are absent.
		k.readBook()
	}
	byLeader := map[uint64][]Copy{}
	for _, mine := range *strays {
		span, err := p.Client.Locate(p.Life, mine.Range.Start)
		if err != nil {
			break
		}
		if !span.IsGap() && (span.ID != mine.ID || !span.Names(k.config.ID)) {
			byLeader[span.Leader] = append(byLeader[span.Leader], mine)
		}
	}
	for leader, copies := range byLeader {
		// A store that is silent holds up only the questions for it.
		if _, asking := k.stock.asking.LoadOrStore(leader, true); !asking {
			p.Running.Go(func() {
				defer k.stock.asking.Delete(leader)
				k.askAbout(leader, copies)
			})
		}
	}
}

func (k *Kit) askAbout(leader uint64, strays []Copy) {
	// The answers are acted on together, since that lists all the store's copies.
	const atOnce = 64
	for some := range slices.Chunk(strays, atOnce) {
		answers := map[uint64]Copy{}
		var err error
		for i := 0; i < len(some) && err == nil; i++ {
			answers[some[i].ID], err = k.copyOn(k.process.Life, leader, some[i].Range.Start)
		}
		if k.withCopies(func(copies []Copy) error { return k.dropLeftOut(copies, answers) }) != nil || err != nil {
			return
		}
	}
}

func (k *Kit) copyOn(ctx context.Context, store uint64, key []byte) (Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	theirs, err := k.store.CopyOn(ctx, store, slices.Clone(key))
	if err != nil {
		return Copy{}, err
	}
	return theirs, nil
}

// dropLeftOut is given other stores' copies of some regions' first keys. If another region has that key at a later version, this one has been merged away.
func (k *Kit) dropLeftOut(copies []Copy, answers map[uint64]Copy) error {
	for _, mine := range copies {
		theirs := answers[mine.ID]
		removed := theirs.ID == mine.ID && theirs.Epoch.ConfVer >= mine.Epoch.ConfVer && !theirs.Names(k.config.ID)
		if merged := theirs.ID != 0 && theirs.ID != mine.ID && theirs.Epoch.Version > mine.Epoch.Version; !removed && !merged {
			continue
		}
		k.Replaced(mine.Range)
		if err := k.drop(mine.ID, theirs); err != nil {
			return err
		}
	}
	return nil
}

func (k *Kit) drop(id uint64, theirs Copy) error {
	k.Resign(id)
	return k.process.Fatal(k.store.Drop(id, theirs))
}
