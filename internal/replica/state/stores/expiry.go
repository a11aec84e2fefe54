package stores

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// InheritExpiry says whether every store knows what the earlier owners of its keys have discarded, as far as
// that is after the retention point.
func (t *Table) InheritExpiry() bool {
	return t.untoldUntil <= t.feeds.Retention && !slices.ContainsFunc(t.sorted, func(s *store) bool { return !s.inheritsExpiry && !s.removed })
}

// checkInheritsExpiry refuses a store that does not, where a backup would say that all do and some keep no roll that could say otherwise.
// If that store were gone by a restore, nothing would show that its heirs lack history.
func (t *Table) checkInheritsExpiry(at rules.Step, given *quarryv1.Store) error {
	if at.Version < rules.Version9 || given.GetInheritsExpiry() || t.gate.closed {
		return nil
	}
	// Another store's roll is not enough, since that store too may be newer than the backup, and gone.
	unrolled := func(s *store) bool { return !s.removed && !s.keepsClaims && !s.replicated }
	untold := func(s *store) bool { return !s.removed && !s.inheritsExpiry }
	if !slices.ContainsFunc(t.sorted, unrolled) || slices.ContainsFunc(t.sorted, untold) {
		return nil
	}
	return refusal.Invalid.Because("every store so far registers with InheritsExpiry, and a restore relies on that: "+
		"have store %d pass on with its keys how far their history was discarded, and set it too", given.GetId())
}

// noteBridge is called before a store registers. If none but new stores without rolls come to a restored cluster, then one that
// inherited no expiry may have come and gone unseen, so no feed is kept. One of the backup's either has a roll, or has kept such stores out.
func (t *Table) noteBridge(at rules.Step, s *store, folder *quarryv1.Folder) {
	if at.Version >= rules.Version9 && t.gate.closed && (folder.GetRoll() != nil || s != nil && s.awaited && s.registration != 0) {
		t.gate.bridged = true
	}
}

// noteUntold is called before a store begins to inherit expiry, or is removed. Until now, it may have passed keys
// on without saying what it had discarded.
func (t *Table) noteUntold(at rules.Step, s *store) {
	if at.Version >= rules.Version8 && s.registration != 0 && !s.inheritsExpiry && !s.removed {
		t.untoldUntil = t.counters.LastTimestamp
	}
}

// untoldPoint is how far history may have been discarded without its present owner knowing. Nothing but a roll would
// show that to a restored cluster.
func (t *Table) untoldPoint() region.Timestamp {
	// Before version 8, a removal left no other trace.
	if !t.InheritExpiry() || slices.ContainsFunc(t.sorted, func(s *store) bool { return s.registration != 0 && !s.inheritsExpiry }) {
		return t.feeds.Retention
	}
	return t.untoldUntil
}

func (t *Table) saveUntold() []byte         { return wire.AppendUints(nil, uint64(t.untoldUntil)) }
func (t *Table) loadUntold(d *wire.Decoder) { t.untoldUntil = region.Timestamp(d.Uint()) }
