package stores

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A backup's table of stores is not the whole truth. So each folder keeps a roll, which is an extract of the table, and shows
// it to a restored cluster. What a roll says then counts as if the backup had said it.

// maxWards is how many other stores' marks a roll has.
const maxWards = 32

// anyMark is the least that a folder can have which is not empty.
var anyMark = region.Mark{Saves: 1}

// arrival is what a closed cluster keeps of the folder that a store has brought from another.
type arrival struct {
	// brought is the folder's, and disowns has the stores that only its roll shows as removed, in order.
	brought history
	disowns []uint64
	// exposed is the last registration on a folder that a roll then showed to be old. What that saved here does not make it new.
	exposed uint64
}

// wards returns the stores whose marks a store keeps.
func (t *Table) wards(id uint64) []*store { return t.neighbours(id, 1) }

// neighbours goes round the table from a store, forwards or backwards.
func (t *Table) neighbours(id uint64, direction int) (found []*store) {
	at, _ := t.search(id)
	for i, n := 0, len(t.sorted); i < n && len(found) < maxWards; i++ {
		if s := t.sorted[(n+at+direction*i)%n]; s.id != id && !s.removed {
			found = append(found, s)
		}
	}
	return found
}

// hearRoll takes a store's word on which roll it has, and answers it.
func (t *Table) hearRoll(s *store, kept uint64, response *quarryv1.ReportStoreResponse) {
	if t.gate.closed {
		response.Unwitnessed = true
		return
	}
	s.keepsRoll, response.RollRevision = s.keepsRoll || kept != 0, t.rollRevision(s.id)
	if kept == response.GetRollRevision() {
		for _, ward := range t.wards(s.id) {
			ward.witnessed = ward.mark.Registration == ward.registration
		}
	}
	response.Unwitnessed = !s.witnessed && slices.ContainsFunc(t.neighbours(s.id, -1), func(guardian *store) bool {
		return guardian.keepsRoll && guardian.leasedUntil.Load() > t.feeds.Uptime
	})
}

// rollRevision changes when a store joins or is removed, and when a ward starts.
func (t *Table) rollRevision(id uint64) uint64 {
	revision := uint64(len(t.sorted) + t.removed)
	for _, ward := range t.wards(id) {
		revision += ward.mark.Registration
	}
	return revision
}

// Roll returns what a store is to keep, but for the clusters' IDs. A closed cluster must give none, since the stores know more than it does.
func (t *Table) Roll(id uint64) *quarryv1.Roll {
	roll := &quarryv1.Roll{Revision: t.rollRevision(id), FeedsExpiredUntil: uint64(max(t.FeedsExpiredUntil(), t.untoldPoint())), HighestRegionId: t.counters.LastID}
	for _, s := range t.sorted {
		if s.removed {
			roll.Removed = append(roll.Removed, s.id)
		} else {
			roll.Stores = append(roll.Stores, s.id)
		}
	}
	for _, ward := range t.wards(id) {
		roll.Marks = append(roll.Marks, &quarryv1.StoreMark{Store: ward.id, Mark: wire.MarkToProto(ward.mark)})
	}
	return roll
}

// isLate says that a folder is the first that a store has brought from another cluster, and that this one has opened without it.
func (t *Table) isLate(s *store, folder *quarryv1.Folder) bool {
	return folder.GetForeign() && !t.gate.closed && (s == nil || s.awaited)
}

// checkLate refuses another cluster's folder if this one has gone on in a way that it would not have, had the folder come in time.
func (t *Table) checkLate(at rules.Step, s *store, request *quarryv1.RegisterStoreRequest) error {
	id, folder := request.GetStore().GetId(), request.GetFolder()
	switch {
	case at.Version < rules.Version7 || !folder.GetForeign() || t.gate.closed:
		return nil
	case s == nil && t.gate.granted:
		return refusal.OldFolder.Because("store %d is from before the restore, and a survey that did not know of it has made keys anew, which it may hold: "+
			"keep its folder aside, and start an empty one under a new ID", id)
	case !t.isLate(s, folder) && folder.GetMark().GetRegistration() >= s.registration:
		return refusal.OldFolder.Because("store %d's folder has gone on to another cluster, %d: check the endpoints", id, folder.GetClusterId())
	}
	for _, seen := range folder.GetRoll().GetMarks() {
		if other := t.byID[seen.GetStore()]; other != nil && other.hasCome() && other.brought.lacks(wire.MarkFromProto(seen.GetMark())) {
			return refusal.OldFolder.Because("store %d's folder shows that store %d runs here on an old copy of its own, so both may hold the same keys: "+
				"this store can start only once you have stopped store %[2]d and given it up", id, other.id)
		}
	}
	for _, other := range folder.GetRoll().GetRemoved() {
		if t.exists(other) && !t.byID[other].awaited {
			return refusal.OldFolder.Because("store %d's folder shows that store %d was removed before the restore, and that one has run here since, so both may hold the same keys: "+
				"this store can start only once you have stopped store %[2]d and given it up", id, other)
		}
	}
	return nil
}

// learn takes in what the folder of a store that is registering knows.
func (t *Table) learn(at rules.Step, s *store, folder *quarryv1.Folder) {
	if isFromElsewhere(folder) {
		s.brought = historyOf(at, folder)
		s.mark = s.brought.mark
		s.noteShown(lastShown(folder))
	}
	t.NoteKin(KinOf(folder))
	roll := folder.GetRoll()
	s.keepsRoll = s.keepsRoll || roll != nil
	t.gate.expiredUntil = max(t.gate.expiredUntil, min(region.Timestamp(roll.GetFeedsExpiredUntil()), t.feeds.RestoredAt))
	for _, id := range slices.Concat(roll.GetStores(), roll.GetRemoved()) {
		if t.byID[id] == nil && t.checkRoomFor(id) == nil {
			t.await(t.add(id))
			t.byID[id].inheritsExpiry = s.inheritsExpiry
			t.announce(at, t.byID[id])
			t.witness(at, t.byID[id], anyMark)
		}
	}
	t.witnessWards(at, s, roll)
	// Only a plan can make use of a store's word that it was itself removed.
	surveyed := t.gate.closed && s.keepsClaims
	s.disowns = slices.DeleteFunc(slices.Sorted(slices.Values(roll.GetRemoved())), func(id uint64) bool { return id == s.id && !surveyed || !t.exists(id) })
	if !t.gate.closed {
		t.giveUp(at, s.disowns)
		s.arrival = arrival{brought: s.brought}
	}
}

// learnOfFork is for a folder that is refused as old. If its store has come on another that lacks something which this one has
// shown, both have served. Then neither wins by having come first. One that lacks what the backup has seen loses in either order.
func (t *Table) learnOfFork(at rules.Step, s *store, folder *quarryv1.Folder) {
	if shown := lastShown(folder); t.gate.closed && s != nil && s.hasCome() && isFromElsewhere(folder) && s.brought.lacks(shown) && !historyOf(at, folder).lacks(s.backedUp) {
		t.witness(at, s, shown)
		t.witnessWards(at, s, folder.GetRoll())
	}
}

func isFromElsewhere(folder *quarryv1.Folder) bool {
	return folder.GetForeign() || len(folder.GetDepartures()) > 0
}

func (t *Table) witnessWards(at rules.Step, s *store, roll *quarryv1.Roll) {
	for _, seen := range roll.GetMarks() {
		if seen.GetStore() != s.id && t.exists(seen.GetStore()) {
			t.witness(at, t.byID[seen.GetStore()], wire.MarkFromProto(seen.GetMark()))
		}
	}
}

// witness notes that a store has been at a mark. If it has come to a closed cluster on an older folder, it must come again.
func (t *Table) witness(at rules.Step, s *store, mark region.Mark) {
	if s.noteShown(mark); t.gate.closed {
		t.exposeIfOld(at, s)
	} else if s.awaited {
		s.mark = later(s.mark, mark)
	}
}

// hasCome says that the store is here, on a folder that has a mark from another cluster.
func (s *store) hasCome() bool { return !s.awaited && !s.removed && s.brought.mark != region.Mark{} }

func (t *Table) exposeIfOld(at rules.Step, s *store) {
	if s.hasCome() && t.isOld(s, s.brought) {
		t.release(s, true)
		t.await(s)
		t.announce(at, s)
		s.exposed, s.mark = s.registration, s.restoredMark
	}
}

func later(a, b region.Mark) region.Mark {
	return slices.MaxFunc([]region.Mark{a, b}, region.Mark.Compare)
}

// disowned returns, in order, the stores that were removed after the backup, by the word of the others. rivals are two
// that each say so of the other, as they do after two restores that each kept one. Neither is then gone.
func (t *Table) disowned() (gone, rivals []uint64) {
	found, contested, claims := map[uint64]bool{}, map[uint64]bool{}, t.HasClaims()
	for _, s := range t.sorted {
		for _, id := range s.disowns {
			other := t.byID[id]
			if _, mutual := slices.BinarySearch(other.disowns, s.id); mutual && other != s && t.mayStay(s) && t.mayStay(other) {
				contested[id], rivals = true, []uint64{min(id, s.id), max(id, s.id)}
			} else if !other.removed && (t.mayStay(s) || claims || !s.removed && !t.mayStay(other)) {
				found[id] = true
			}
		}
	}
	maps.DeleteFunc(found, func(id uint64, _ bool) bool { return contested[id] })
	return slices.Sorted(maps.Keys(found)), rivals
}

// mayStay is false of a store that the operator has said is gone.
func (t *Table) mayStay(s *store) bool {
	return !s.removed && (len(t.gate.named) == 0 || t.gate.whole || t.isNamed(s.id))
}

// dissenters returns the stores whose rolls have removed one that is still here.
func (t *Table) dissenters() (ids []uint64) {
	for _, s := range t.sorted {
		if !s.removed && slices.ContainsFunc(s.disowns, t.exists) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// Gone returns, in order, the stores that a closed cluster has learned were removed after its backup.
func (t *Table) Gone() []uint64 {
	gone, _ := t.disowned()
	return gone
}
