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
	// named are the stores that the operator has said are left, in order.
	named []uint64
	// expiresFeeds says that feeds may not go on from before the restore, and expiredUntil how far an earlier restore said so.
	expiresFeeds bool
	expiredUntil region.Timestamp
	bounds
}

// Founding is what the operator has said of a restore.
type Founding struct {
	// Vouched says that the floors are above every number that was used. A cluster without claims then opens at once.
	Vouched bool
	// KeepFeeds is as in NameStores.
	KeepFeeds bool
}

// Refound closes a cluster whose state may be older than what its stores have seen. Every process must register
// again. The caller has raised the floors, and has yet to tell the feeds.
func (t *Table) Refound(how Founding) {
	t.processes = newProcesses()
	t.forgetful, t.mapForgot = true, true
	for _, s := range t.sorted {
		s.restoredMark = t.leastMark(s)
	}
	t.gate = gate{restored: true, closed: true, expiresFeeds: !how.KeepFeeds, expiredUntil: t.FeedsExpiredUntil()}
	t.gate.accepted = t.counters.LastTimestamp
	for _, s := range t.sorted {
		s.session, s.proven, s.bounded, s.vacant = 0, false, false, false
		// It is down until it is heard from.
		s.awaited, s.registered = true, t.feeds.Uptime-downAfter
		s.leasedUntil.Store(s.registered + lease)
	}
	t.gate.closed = !how.Vouched || t.HasClaims()
}

// Closed says whether the cluster refuses timestamps and IDs.
func (t *Table) Closed() bool { return t.gate.closed }

// leastMark is that below which a folder lacks something that the store has shown. A closed cluster shows nothing, so
// there a newer folder can still replace one that has answered.
func (t *Table) leastMark(s *store) region.Mark {
	if t.gate.closed {
		return s.restoredMark
	}
	return s.mark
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
	Registration                uint64
	KeepsClaims, Draining, Down bool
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
	_, named := slices.BinarySearch(t.gate.named, id)
	switch s := t.byID[id]; {
	case s != nil && s.removed, t.gate.closed && !named:
		return Member{}, false
	case s == nil || s.awaited && t.gate.closed:
		return Member{ID: id}, named
	default:
		return Member{id, s.registration, s.keepsClaims, s.draining, t.isDown(s)}, true
	}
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
func (t *Table) NameStores(_ rules.Step, request *quarryv1.NameStoresRequest) (*quarryv1.NameStoresResponse, error) {
	named := slices.Compact(slices.Sorted(slices.Values(request.GetStores())))
	switch {
	case !t.gate.closed:
		return nil, refusal.Invalid.Because("the cluster is open, so its stores are those that `quarry stores` lists")
	case len(named) == 0 || len(named) > maxStores || named[0] == 0:
		return nil, refusal.Invalid.Because("name 1 to %d stores, by IDs above 0", maxStores)
	case !slices.ContainsFunc(named, func(id uint64) bool { return t.byID[id] == nil || t.exists(id) }):
		return nil, refusal.Invalid.Because("every store that is named has been removed")
	}
	t.gate.named, t.gate.expiresFeeds = named, !request.GetKeepFeeds()
	t.openIfHeard()
	return &quarryv1.NameStoresResponse{}, nil
}

func (t *Table) openIfHeard() {
	if t.gate.closed && !t.HasClaims() && len(t.Roster()) > 0 && len(t.awaited()) == 0 {
		t.open()
	}
}

// Open is for a survey's plan. It opens a closed cluster, and gives up the stores that were not named.
func (t *Table) Open(at rules.Step) error {
	if !t.gate.closed {
		return nil
	}
	if len(t.Roster()) == 0 || len(t.awaited()) > 0 {
		return refusal.Invalid.Because("the cluster opens only once its stores have been named, and have all registered")
	}
	for _, s := range t.sorted {
		if _, named := slices.BinarySearch(t.gate.named, s.id); !named && !s.removed {
			t.remove(at, s, true)
		}
	}
	t.open()
	return nil
}

func (t *Table) open() {
	t.gate.closed, t.gate.named, t.gate.aheadStore = false, nil, 0
	t.feeds.RestoredAt = t.counters.LastTimestamp
}

// Closure returns what the cluster waits for, or nil if it is open.
func (t *Table) Closure() *quarryv1.Closure {
	if !t.gate.closed {
		return nil
	}
	return &quarryv1.Closure{
		Claims: t.HasClaims(), Named: uint32(len(t.Roster())), Awaited: t.awaited(),
		AheadStore: t.gate.aheadStore, AheadTimestamp: uint64(t.gate.ahead.Timestamp), AheadRegionId: t.gate.ahead.ID,
	}
}

// FeedsExpiredUntil returns a timestamp from before which no feed may go on, since stores may have lost writes that
// its subscriber has seen.
func (t *Table) FeedsExpiredUntil() region.Timestamp {
	if t.gate.expiresFeeds {
		return t.feeds.RestoredAt
	}
	return t.gate.expiredUntil
}
