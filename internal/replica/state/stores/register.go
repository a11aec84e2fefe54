package stores

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Register adds a store, gives it a new process, or lets its process change its record.
func (t *Table) Register(at rules.Step, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	given, folder := request.GetStore(), request.GetFolder()
	s := t.byID[given.GetId()]
	err := cmp.Or(t.checkRoomFor(given.GetId()), t.checkLabels(s, given.GetLabels()), rules.ValidateAddress(at.Version, given.GetAddress()),
		t.checkCaller(s, request), t.checkFolder(at, s, request), t.checkLate(at, s, request), t.checkSuccession(s, request), t.checkInheritsExpiry(at, given))
	if errors.Is(err, refusal.OldFolder) && at.Version >= rules.Version7 {
		t.learnOfFork(at, s, folder)
	}
	if err != nil {
		return nil, err
	}
	used := counters.Floors{ID: request.GetHighestRegionId(), Timestamp: region.Timestamp(request.GetHighestTimestamp())}
	// A store that is newer than the backup may come after the opening.
	strange := at.Version >= rules.Version7 && s == nil && used.ID > t.counters.LastID
	if err := t.passBounds(at, given.GetId(), used); err != nil {
		return nil, err
	}

	// Only a cluster's first store can show that none has data from before claims.
	t.adopted = t.adopted || keepsClaims(folder) && len(t.sorted) == 0
	arrives := at.Version >= rules.Version7 && folder != nil && (t.gate.closed || t.isLate(s, folder))
	t.noteBridge(at, s, folder)
	s = t.add(given.GetId())
	if given.GetInheritsExpiry() {
		t.noteUntold(at, s)
	}
	// Only the first since a report is a sign of life, so that a store which keeps failing to start is down.
	if s.position == 0 || s.registered <= s.leasedUntil.Load()-lease {
		s.registered = t.feeds.Uptime
	}
	s.heard.Store(at.Now)
	// With a folder even the same session starts afresh, since it may have gone back to another copy.
	if s.position == 0 || s.awaited || s.session != request.GetSession() || s.session == 0 && s.proven || folder != nil {
		t.succeed(at, s, request)
	}
	if s.address != given.GetAddress() || !maps.Equal(s.labels, given.GetLabels()) || s.inheritsExpiry != given.GetInheritsExpiry() {
		s.address, s.inheritsExpiry = given.GetAddress(), given.GetInheritsExpiry()
		s.setLabels(given.GetLabels())
		t.announce(at, s)
	}
	t.renew(t.running[s.session])
	returns := at.Version >= rules.Version7 && folder == nil && (s.awaited || t.gate.closed)
	s.returned = s.returned || returns
	s.awaited, s.bounded = false, s.bounded || used.Timestamp != 0
	if arrives {
		t.learn(at, s, folder)
	}
	// From version 8 a higher ID has been refused, and an open cluster may have handed out its last one itself.
	if (arrives || returns || strange) && (at.Version < rules.Version8 || t.gate.closed) {
		t.passJump(at, used.ID)
	}
	// Opening removes a store that the others' rolls show to have been removed.
	if t.openIfHeard(at); s.removed {
		return nil, errRemoved(s.id)
	}
	return &quarryv1.RegisterStoreResponse{SessionKept: true, Registration: s.registration}, nil
}

// succeed gives a store a new process, and fences the last.
func (t *Table) succeed(at rules.Step, s *store, request *quarryv1.RegisterStoreRequest) {
	t.release(s, s.session != request.GetSession())
	s.vacant = s.vacant && s.keepsClaims
	s.session, s.keepsClaims, s.replicated = request.GetSession(), keepsClaims(request.GetFolder()), request.GetFolder().GetReplicated()
	s.registration = max(at.Position, s.registration+1, request.GetFolder().GetMark().GetRegistration()+1)
	// Positions keep the marks of two restores apart, and must do so too where an earlier restore's clock was ahead.
	if at.Version >= rules.Version7 && request.GetFolder().GetForeign() && s.registration > at.Position {
		s.registration += at.Position
	}
	s.takesOrders, s.witnessed, s.reportsAfter = false, false, 0
	t.bind(s)
	t.announce(at, s)
}

func keepsClaims(folder *quarryv1.Folder) bool { return folder != nil && !folder.GetReplicated() }

// IsReplicated says whether a store registered with a folder that is replicated.
func (t *Table) IsReplicated(id uint64) bool { return t.byID[id] != nil && t.byID[id].replicated }

// checkCaller refuses a session that has been fenced, and an ID that has been removed.
func (t *Table) checkCaller(s *store, request *quarryv1.RegisterStoreRequest) error {
	if s != nil && s.removed {
		return errRemoved(s.id)
	}
	if _, fenced := t.fenced[request.GetSession()]; !fenced && !request.GetRegisteredBefore() {
		return nil
	}
	_, err := t.process(request.GetSession())
	return err
}

// checkFolder refuses a folder that has gone back, and a caller that should have one.
func (t *Table) checkFolder(at rules.Step, s *store, request *quarryv1.RegisterStoreRequest) error {
	id, folder, own := request.GetStore().GetId(), request.GetFolder(), t.running[request.GetSession()]
	// A closed cluster's stores all come from other clusters.
	past := historyOf(at, folder)
	mark, foreign := past.mark, folder.GetForeign() && !t.gate.closed && !t.isConverting(id, folder)
	join := "give the store up and let this folder join under a new ID"
	if folder.GetReplicated() {
		// Such a cluster opens without waiting for every store.
		foreign = foreign && !t.gate.restored
		join = fmt.Sprintf("run `quarry store remove %d --give-up-keys`, and start an empty folder under a new ID", id)
	}
	if t.gate.closed && mark != (region.Mark{}) && !folder.GetReplicated() {
		join = "accept the loss of what this one lacks, by adding --accept-old-folders when you name the stores"
	}
	if t.gate.closed && mark != (region.Mark{}) {
		join += ". If this is its newest, and any store was started here on a copy that served in another restore, restore again without such copies"
	}
	if s != nil && !folder.GetForeign() && mark.Registration != 0 && mark.Registration <= s.exposed {
		past.mark = anyMark
	}
	switch {
	case folder == nil && s != nil && own != nil && own.folder == s:
	case !keepsClaims(folder) && (t.adopted || s != nil && s.keepsClaims):
		return refusal.Invalid.Because("store %d must register with its folder, since this cluster's stores keep claims: upgrade its program, or to change labels, call SetStoreLabels", id)
	case s != nil && s.replicated && !folder.GetReplicated():
		return refusal.Invalid.Because("store %d must register with its replicated folder: to change labels, call SetStoreLabels", id)
	case folder == nil:
	case request.GetSession() == 0 || own != nil && own.folder != nil && own.folder != s || mark.Registration > math.MaxInt64:
		return refusal.Invalid.Because("a folder needs a session that has registered no other, and a mark that a cluster has issued")
	case foreign && t.gate.restored && !t.adopted:
		return refusal.OldFolder.Because("store %d's folder belongs to cluster %d, and this one opened without a survey: restore it again, without --time-floor", id, folder.GetClusterId())
	case foreign && folder.GetReplicated():
		return refusal.OldFolder.Because("store %d's folder belongs to another cluster, %d: check the endpoints", id, folder.GetClusterId())
	case foreign:
		return refusal.OldFolder.Because("store %d's folder belongs to another cluster, %d: if that one is gone, let the folder join under a new ID", id, folder.GetClusterId())
	case s == nil:
	case mark == region.Mark{} && t.leastMark(s) == anyMark:
		return refusal.OldFolder.Because("store %d has run before, and this folder has none of its data: start it on its own folder, or if that is lost, %s", id, join)
	case t.gate.acceptsOld && folder.GetReplicated() && slices.ContainsFunc(s.shown(), past.lacks):
		return refusal.OldFolder.Because("store %d's folder is an old copy, and a replicated one cannot be accepted, since it may lead keys that have moved: "+
			"start it on its newest folder, or if that is lost, %s", id, join)
	case past.mark.Compare(t.leastMark(s)) < 0:
		return refusal.OldFolder.Because("store %d's folder has the mark %v, and the store has been at %v: start it on its newest folder, or if that is lost, %s",
			id, past.mark, t.leastMark(s), join)
	case t.isOld(s, past):
		return refusal.OldFolder.Because("store %d's folder comes from a copy that was taken to a restored cluster, and lacks what the store saved on another: "+
			"start it on its newest folder, or if that is lost, %s", id, join)
	}
	return nil
}

// checkSuccession says why the caller cannot take a store from its process now. A tool makes the same calls as a
// successor, so a live process is replaced only by a caller that has its folder or names it.
func (t *Table) checkSuccession(s *store, request *quarryv1.RegisterStoreRequest) error {
	if s == nil || s.session != 0 && s.session == request.GetSession() {
		return nil
	}
	now, last := t.feeds.Uptime, t.running[s.session]
	live := last != nil && last.liveUntil > now
	switch {
	case s.address != request.GetStore().GetAddress():
		// Reports of regions name no session, so at the same address they may be the caller's own.
		live = live || s.leasedUntil.Load() > now
	case request.GetSession() == 0 && last != nil:
		return refusal.Invalid.Because("store %d was registered with a session, and a process without one cannot replace it: give one, or call SetStoreLabels", s.id)
	case request.GetFolder() != nil || request.GetReplaces() == s.registration:
		live = false
	}
	if live {
		return refusal.Unavailable.Because("store %d is live at %s, and this process can register it once it has been silent for %d s: to change labels, call SetStoreLabels",
			s.id, s.address, lease/1000)
	}
	return nil
}
