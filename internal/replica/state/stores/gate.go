package stores

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// gate keeps a cluster that a restore has founded from serving what its backup cannot know. Only the stores can say
// which numbers have been used and who owns what, and only the operator can say which stores are left.
type gate struct {
	restored, closed bool
	// named are the stores that the operator has said are left, in order. They outlast an opening without a survey.
	named []uint64
	// whole says that they were meant to be all, and acceptsOld that their folders may be old copies.
	whole, acceptsOld bool
	// vouched says that the operator has given the floors, so that stores without folders need not be heard.
	vouched bool
	// sighted says that an old replica has answered, so that only the operator may open a vouched cluster.
	sighted bool
	// search is the ID of a search for old replicas that has begun and is not known to have found none, or 0.
	search uint64
	// unrelated are old replicas' addresses at which the operator has said that some other server listens.
	unrelated []string
	// granted says that a survey has made keys anew since the restore.
	granted bool
	// abandoned says that since then, or since the restore, a store has been given up that never came here, or saved nothing here.
	abandoned bool
	// expiresFeeds says that feeds may not go on from before the restore, and expiredUntil how far an earlier restore said so.
	expiresFeeds bool
	expiredUntil region.Timestamp
	// bridged says that a store has come that can answer for the time since the backup. See noteBridge.
	bridged bool
	// backedUp is the clock of the last cluster that was open, as of its backup.
	backedUp int64
	bounds
}

// Founding is what the operator has said of a restore.
type Founding struct {
	// Vouched says that the floors are above every number that was used. A cluster whose stores have no folders then waits for none.
	Vouched bool
	// KeepFeeds is as in NameStores.
	KeepFeeds bool
}

// Refound closes a cluster whose state may be older than what its stores have seen. Every process must register
// again. The caller has raised the floors and noted the kin, and has yet to tell the feeds.
func (t *Table) Refound(how Founding) {
	t.processes, t.notice = newProcesses(), notice{}
	t.forgetful, t.mapForgot = true, true
	// What the operator has told a cluster that never opened has had no effect.
	t.gate.acceptsOld, t.gate.expiresFeeds = false, t.gate.expiresFeeds && !t.gate.closed
	for _, s := range t.sorted {
		least := t.leastMark(s)
		if !t.gate.closed {
			s.backedUp = least
		}
		if !t.gate.closed && !s.awaited {
			s.restoredMark, s.lowerMarks = least, nil
		}
		s.noteShown(least)
	}
	if !t.gate.closed || t.gate.backedUp == 0 {
		t.gate.backedUp = t.feeds.Swept
	}
	t.gate = gate{restored: true, closed: true, expiresFeeds: !how.KeepFeeds, expiredUntil: t.FeedsExpiredUntil(), backedUp: t.gate.backedUp, abandoned: t.gate.abandoned}
	t.gate.accepted = t.counters.LastTimestamp
	for _, s := range t.sorted {
		s.session, s.proven, s.bounded, s.vacant, s.arrival = 0, false, false, false, arrival{disowns: s.disowns}
		s.mapCheck, s.reportsAfter = nil, 0
		t.await(s)
	}
	// A backup that has no store says nothing of them, so the operator's word stands.
	t.gate.vouched, t.gate.bridged = how.Vouched, len(t.sorted) == 0
	t.gate.closed = !t.isVouched() || len(t.kin.Replicas) > 0
}

// isVouched says that a closed cluster waits only for the leader to find that no old replica answers.
func (t *Table) isVouched() bool {
	return t.gate.closed && t.gate.vouched && !t.HasClaims() && !slices.ContainsFunc(t.sorted, func(s *store) bool { return s.replicated && !s.removed })
}

// await has a store count as down until it registers.
func (t *Table) await(s *store) {
	s.awaited, s.registered = true, t.feeds.Uptime-downAfter
	s.leasedUntil.Store(s.registered + lease)
}

// Closed says whether the cluster refuses timestamps and IDs.
func (t *Table) Closed() bool { return t.gate.closed }

// leastMark is that below which a folder lacks something that the store has shown. A closed cluster shows nothing, so
// there a newer folder can still replace one that has answered.
func (t *Table) leastMark(s *store) region.Mark {
	switch {
	case !t.gate.closed:
		return s.mark
	case t.gate.acceptsOld && !s.replicated && s.restoredMark != region.Mark{}:
		return anyMark
	default:
		return s.restoredMark
	}
}

// HasClaims says whether the cluster's stores keep claims. A backup may be from before they did, so in a closed
// cluster one such store is enough.
func (t *Table) HasClaims() bool {
	return t.adopted || t.gate.closed && slices.ContainsFunc(t.sorted, func(s *store) bool { return s.keepsClaims && !s.removed })
}

// AdoptClaims bars stores without a folder, for good.
func (t *Table) AdoptClaims() { t.adopted = true }

// Member is a store on the roster.
type Member struct {
	ID uint64
	// Registration changes with its process. It is 0 if the store has yet to register in a closed cluster.
	Registration                          uint64
	KeepsClaims, Draining, Cordoned, Down bool
}

// Roster returns, in order, the stores that are not removed, or in a closed cluster those of them that have been named.
func (t *Table) Roster() (roster []Member) {
	ids := t.gate.named
	if !t.gate.closed {
		ids = make([]uint64, len(t.sorted))
		for i, s := range t.sorted {
			ids[i] = s.id
		}
	}
	for _, id := range ids {
		if member, listed := t.Member(id); listed {
			roster = append(roster, member)
		}
	}
	return roster
}

// Member says whether a store is on the roster.
func (t *Table) Member(id uint64) (member Member, listed bool) {
	named := t.isNamed(id)
	switch s := t.byID[id]; {
	case s != nil && s.removed, t.gate.closed && !named:
		return Member{}, false
	case s == nil || s.awaited && t.gate.closed:
		return Member{ID: id}, named
	default:
		return Member{id, s.registration, s.keepsClaims, s.draining, s.cordoned, t.isDown(s)}, true
	}
}

// isConverting says that a store which was named, and came without a folder, now brings one from before claims. That still
// names the lost cluster, so the store serves nothing until a survey has asked all the others.
func (t *Table) isConverting(id uint64, folder *quarryv1.Folder) bool {
	return t.isNamed(id) && !t.adopted && keepsClaims(folder) && folder.GetMark().GetSaves() == 0
}

func (t *Table) isNamed(id uint64) bool {
	_, named := slices.BinarySearch(t.gate.named, id)
	return named
}

// Omitted returns, in order, the stores that keep the cluster closed because the operator has not accounted for them.
func (t *Table) Omitted() (ids []uint64) {
	if !t.gate.whole {
		return nil
	}
	gone := t.Gone()
	for _, s := range t.sorted {
		if _, isGone := slices.BinarySearch(gone, s.id); !isGone && !s.removed && !t.isNamed(s.id) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// awaited returns the stores on the roster that have yet to register.
func (t *Table) awaited() (ids []uint64) {
	for _, member := range t.Roster() {
		if member.Registration == 0 {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// NameStores sets a closed cluster's roster.
func (t *Table) NameStores(at rules.Step, request *quarryv1.NameStoresRequest) (*quarryv1.NameStoresResponse, error) {
	named := slices.Compact(slices.Sorted(slices.Values(request.GetStores())))
	switch {
	case !t.gate.closed && at.Version >= rules.Version9 && len(named) == 0 && len(request.GetUnrelated()) > 0:
		// A late store may be waiting for this word.
		t.noteUnrelated(at, request.GetUnrelated())
		return &quarryv1.NameStoresResponse{}, nil
	case !t.gate.closed:
		return nil, refusal.Invalid.Because("the cluster is open, so its stores are those that `quarry stores` lists")
	case len(named) == 0 && t.isVouched():
		t.noteUnrelated(at, request.GetUnrelated())
		t.open(at)
		return &quarryv1.NameStoresResponse{}, nil
	case len(named) == 0 || len(named) > maxStores || named[0] == 0:
		return nil, refusal.Invalid.Because("name 1 to %d stores, by IDs above 0", maxStores)
	case !slices.ContainsFunc(named, func(id uint64) bool { return t.byID[id] == nil || t.exists(id) }):
		return nil, refusal.Invalid.Because("every store that is named has been removed")
	case at.Version >= rules.Version7 && request.GetKeepFeeds() && request.GetAcceptOldFolders():
		return nil, refusal.Invalid.Because("feeds cannot be kept if folders may be old")
	}
	t.gate.named, t.gate.expiresFeeds = named, !request.GetKeepFeeds()
	if at.Version >= rules.Version7 {
		t.gate.whole, t.gate.acceptsOld = request.GetWhole(), request.GetAcceptOldFolders()
		t.NoteKin(Kin{Clusters: request.GetKin()})
		for _, s := range t.sorted {
			t.exposeIfOld(at, s)
		}
	}
	t.noteUnrelated(at, request.GetUnrelated())
	t.openIfHeard(at)
	return &quarryv1.NameStoresResponse{}, nil
}

// OpensByItself says that the cluster needs no further word from the operator to open.
func (t *Table) OpensByItself() bool {
	return t.isVouched() && !t.gate.sighted || t.gate.closed && !t.HasClaims() && len(t.gate.named) > 0
}

// NoteSighting takes back the operator's word that the old cluster has stopped. Its next silence may be only a restart.
func (t *Table) NoteSighting() {
	if t.OpensByItself() {
		t.gate.sighted, t.gate.named, t.gate.whole = true, nil, false
	}
	t.gate.search = 0
}

// BeginSearch says that the leader is about to look for old replicas. If another search has not ended, its leader may
// have died with a sighting.
func (t *Table) BeginSearch(id uint64) {
	if t.gate.search != 0 && t.gate.search != id {
		t.NoteSighting()
	}
	if t.OpensByItself() {
		t.gate.search = id
	}
}

// EndSearch says that a search has found none.
func (t *Table) EndSearch(id uint64) {
	if t.gate.search == id {
		t.gate.search = 0
	}
}

func (t *Table) allHeard() bool {
	return len(t.Roster()) > 0 && len(t.awaited()) == 0 && len(t.Omitted()) == 0
}

// openIfHeard opens a cluster without claims. No plan ranks its stores' copies, so one that was removed must stay so.
func (t *Table) openIfHeard(at rules.Step) {
	if !t.gate.closed || t.HasClaims() || !t.allHeard() {
		return
	}
	if gone, rivals := t.disowned(); rivals == nil {
		t.giveUp(at, gone)
		t.giveUp(at, t.dissenters())
		// Its peers do without one that was left out, until it reports.
		for _, s := range t.sorted {
			s.awaited = s.awaited || at.Version >= rules.Version7 && s.replicated && !t.isNamed(s.id)
		}
		named := t.gate.named
		if t.open(at); at.Version >= rules.Version7 {
			t.gate.named = named
		}
	}
}

func (t *Table) giveUp(at rules.Step, ids []uint64) {
	for _, id := range ids {
		t.remove(at, t.byID[id], true)
	}
}

// NoteGrant says that a plan has made keys anew.
func (t *Table) NoteGrant(at rules.Step) {
	t.gate.granted, t.gate.abandoned = at.Version >= rules.Version7, false
}

// MayHaveStrays says that a store which this cluster does without may still be serving in the one that it was restored from.
func (t *Table) MayHaveStrays() bool { return t.gate.closed || t.gate.abandoned }

// IsLate says that a cluster without claims has opened before this store came from an earlier one.
func (t *Table) IsLate(id uint64, folder *quarryv1.Folder) bool {
	s := t.byID[id]
	return t.gate.restored && !t.gate.closed && !t.adopted && (t.isLate(s, folder) || s != nil && s.awaited && !s.removed)
}

// Open is for a survey's plan. It opens a closed cluster, and gives up the stores that were not named.
func (t *Table) Open(at rules.Step) error {
	if !t.gate.closed {
		return nil
	}
	if !t.allHeard() {
		return refusal.Invalid.Because("the cluster opens only once its stores have been named, and have all registered")
	}
	for _, s := range t.sorted {
		if !t.isNamed(s.id) && !s.removed {
			t.remove(at, s, true)
		}
	}
	t.open(at)
	return nil
}

func (t *Table) open(at rules.Step) {
	t.countWitnesses(at)
	if at.Version >= rules.Version9 && len(t.gate.named) > 0 && !t.gate.bridged {
		t.gate.expiresFeeds = true
	}
	t.gate.closed, t.gate.named, t.gate.aheadStore = false, nil, 0
	t.gate.whole, t.gate.acceptsOld = false, false
	for _, s := range t.sorted {
		if s.arrival = (arrival{brought: s.brought}); s.awaited {
			s.mark = later(s.mark, s.restoredMark)
		}
	}
	t.feeds.RestoredAt = t.counters.LastTimestamp
}

// Closure returns what the cluster waits for, or nil if it is open.
func (t *Table) Closure() *quarryv1.Closure {
	if !t.gate.closed {
		return nil
	}
	gone, rivals := t.disowned()
	return &quarryv1.Closure{
		Gone: gone, Rivals: rivals, Omitted: t.Omitted(), KeepFeeds: !t.gate.expiresFeeds, AcceptOldFolders: t.gate.acceptsOld,
		Claims: t.HasClaims(), Vouched: t.isVouched(), Named: uint32(len(t.Roster())), Awaited: t.awaited(),
		AheadStore: t.gate.aheadStore, AheadTimestamp: uint64(t.gate.ahead.Timestamp), AheadRegionId: t.gate.ahead.ID,
	}
}

// DoubtfulUntil is FeedsExpiredUntil, or later if stores may have discarded history without a trace.
func (t *Table) DoubtfulUntil() region.Timestamp {
	return max(t.FeedsExpiredUntil(), region.Timestamp(t.feeds.DescribeRetention(t.InheritExpiry).GetDoubtfulUntil()))
}

// FeedsExpiredUntil returns a timestamp from before which no feed may go on, since stores may have lost writes that
// its subscriber has seen.
func (t *Table) FeedsExpiredUntil() region.Timestamp {
	if t.gate.expiresFeeds {
		return t.feeds.RestoredAt
	}
	return t.gate.expiredUntil
}
