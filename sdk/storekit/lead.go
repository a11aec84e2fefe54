package storekit

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// confirmPatience is how long a region that cannot be confirmed holds up the feeds of the store's others.
const confirmPatience = 10 * storefeed.TickInterval

// led is a region from a call of Lead until it is resigned. The kit's lock guards it.
type led struct {
	// Region is replaced whole, since reports keep its slices.
	region.Region
	// confirmed is a timestamp before which no other leader was elected, or 0 while the region has no majority. ConfirmAll
	// speaks for the region from the round after sinceRound on, and raises confirmed only until the region is served.
	confirmed  region.Timestamp
	sinceRound uint64
	confirming bool
	// serving says that the feed owns the keys.
	serving bool
	// queue has the writes that wait for timestamps, and stamping says that a goroutine takes those.
	queue    []*write
	stamping bool
	// applied is the timestamp of the last write.
	applied region.Timestamp

	size size
	// rest is what its last measuring would have earned.
	rest     time.Duration
	reported region.Report
}

// Lead says that the store leads a region, and has applied all that earlier leaders committed. Call it again whenever the region
// changes, its Roles included, or as often as is convenient. The kit serves and reports the region once it has been confirmed.
//
// Term is any number that rises with each election, such as Raft's term or the index of the leader's first entry. ConfVer rises
// with each change of peers, which during joint consensus are the voters of both configurations. A peer or learner is Lagging until it
// has answered this leader and caught up, and again after 2 s of silence. The kit fills in Leader and the size.
func (k *Kit) Lead(r region.Region) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.saves.synced.Load() {
		return k.broke(ruleSync, "the store leads region %d, and has never called Synced", r.ID)
	}
	l := k.led[r.ID]
	if l != nil && l.Term == r.Term {
		if err := k.reshape(l, r); err != nil {
			return err
		}
		k.report(l)
		return nil
	}
	if l != nil && l.Term > r.Term {
		return k.broke(ruleLead, "the term of region %d has gone back from %d to %d", r.ID, l.Term, r.Term)
	}
	k.resign(l)
	l = &led{sinceRound: k.rounds, confirming: true}
	if err := k.reshape(l, r); err != nil {
		return err
	}
	k.led[r.ID], k.unserved[l] = l, true
	k.forgetWrites(func(w *write) bool { return w.Region == r.ID && w.Term < r.Term })
	k.spawn(func() {
		now, err := k.Timestamp(k.process.Life)
		k.confirm(l, now, err)
	})
	return nil
}

// reshape gives a region its next state in the same term. It serves any new keys at once, since the same log decides about them.
func (k *Kit) reshape(l *led, next region.Region) error {
	next.Leader, next.Bytes, next.Keys = k.config.ID, 0, 0
	old := l.Region
	if old.ID != 0 && old.Epoch == next.Epoch && old.Range.Equal(next.Range) && slices.Equal(old.Peers, next.Peers) && sameRoles(&old, &next) {
		return nil
	}
	if err := k.checkSuccessor(&old, &next); err != nil {
		return err
	}
	l.Region, k.folder.RegionID = next.Clone(), max(k.folder.RegionID, next.ID)
	if old.ID != 0 {
		k.ledAt.Set(old.Range, 0)
	}
	k.ledAt.Set(l.Range, l.ID)
	switch {
	case !l.serving || old.Range.Equal(l.Range):
		return nil
	case old.Range.Covers(l.Range):
		k.feed.Release(region.Range{Start: l.Range.End, End: old.Range.End})
		return nil
	default:
		return k.adopt(l, region.Range{Start: old.Range.End, End: l.Range.End})
	}
}

func sameRoles(a, b *region.Region) bool {
	return slices.Equal(a.Lagging(), b.Lagging()) && slices.Equal(a.Learners(), b.Learners())
}

// checkSuccessor is given an old state with no ID if the term is new.
func (k *Kit) checkSuccessor(old, next *region.Region) error {
	if err := (&region.Report{Region: *next}).Validate(); err != nil {
		return k.broke(ruleLead, "region %d is not valid: %v", next.ID, err)
	}
	for _, id := range k.ledAt.Pieces(next.Range) {
		if id != 0 && id != next.ID {
			return k.broke(ruleLead, "region %d has keys of region %d, which has been neither resigned nor split", next.ID, id)
		}
	}
	switch {
	case old.ID == 0:
		return nil
	case next.Epoch.Version < old.Epoch.Version || next.Epoch.ConfVer < old.Epoch.ConfVer:
		return k.broke(ruleLead, "the epoch of region %d has gone back from %v to %v", next.ID, old.Epoch, next.Epoch)
	case string(next.Range.Start) != string(old.Range.Start):
		return k.broke(ruleLead, "region %d has not kept its first key", next.ID)
	case next.Epoch.Version == old.Epoch.Version && !next.Range.Equal(old.Range):
		return k.broke(ruleLead, "region %d has other keys at the same Version", next.ID)
	case next.Epoch.ConfVer == old.Epoch.ConfVer && !slices.Equal(slices.Sorted(slices.Values(next.Peers)), slices.Sorted(slices.Values(old.Peers))):
		return k.broke(ruleLead, "region %d has other peers at the same ConfVer", next.ID)
	default:
		return nil
	}
}

// Resign says that the store does not lead a region, or cannot serve it for now. Lead may follow in the same term.
// Writes that have been proposed still end by Applied or Failed.
func (k *Kit) Resign(id uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.resign(k.led[id])
}

func (k *Kit) resign(l *led) {
	if l != nil {
		k.suspend(l)
		k.ledAt.Set(l.Range, 0)
		delete(k.led, l.ID)
		delete(k.unserved, l)
	}
}

// suspend neither serves nor reports a region until it is confirmed again.
func (k *Kit) suspend(l *led) {
	if l.serving {
		k.feed.Release(l.Range)
	}
	l.serving, l.confirmed, k.unserved[l] = false, 0, true
}

// Split is for every peer to call when it applies one, with the Step's Pieces. A leader reports them together, so that no router sees a
// gap. The new regions' first leaders must have a higher Term than they have here.
func (k *Kit) Split(pieces []region.Region) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(pieces) < 2 {
		return k.broke(ruleLead, "a split has %d pieces", len(pieces))
	}
	for _, piece := range pieces {
		k.folder.RegionID = max(k.folder.RegionID, piece.ID)
	}
	l := k.led[pieces[0].ID]
	if l == nil || l.Term != pieces[0].Term {
		k.resign(l)
		return nil
	}
	if err := k.reshape(l, pieces[0]); err != nil {
		return err
	}
	k.announceSplit(l, pieces)
	return nil
}

// tick promises the feeds what every region that serves has confirmed.
func (k *Kit) tick() {
	now, err := k.Timestamp(k.process.Life)
	if err != nil {
		return
	}
	k.pulse.tick()
	if k.config.ConfirmAll != nil {
		k.confirmAll(now)
	} else {
		k.confirmEach(now)
	}
}

// confirmAll may tick for a region that the answer does not cover. Such a one serves only if it has been confirmed later than now.
func (k *Kit) confirmAll(now region.Timestamp) {
	k.mu.Lock()
	k.rounds++
	k.mu.Unlock()
	confirmed := min(now, k.config.ConfirmAll(now))
	k.mu.Lock()
	defer k.mu.Unlock()
	for l := range k.unserved {
		if l.sinceRound < k.rounds {
			k.noteConfirmed(l, confirmed)
		}
	}
	k.promise(confirmed)
}

// confirmEach waits for no region longer than a tick, and not at all for one that has lost its majority.
func (k *Kit) confirmEach(now region.Timestamp) {
	k.mu.Lock()
	answered, awaited := make(chan struct{}, len(k.led)), 0
	for _, l := range k.led {
		if l.confirming {
			continue
		}
		l.confirming = true
		live := l.confirmed != 0
		k.spawn(func() {
			if k.confirm(l, now, nil); live {
				answered <- struct{}{}
			}
		})
		if live {
			awaited++
		}
	}
	k.mu.Unlock()
	for due := time.After(storefeed.TickInterval); awaited > 0; awaited-- {
		select {
		case <-answered:
		case <-due:
			awaited = 0
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	through := now
	for _, l := range k.led {
		if l.confirmed != 0 {
			through = min(through, l.confirmed)
		}
	}
	k.promise(through)
}

// confirm asks the store about a region, unless there is no timestamp. It gives up in time even if the store does not.
func (k *Kit) confirm(l *led, now region.Timestamp, err error) {
	ctx, cancel := context.WithTimeout(k.process.Life, confirmPatience)
	defer cancel()
	settle := func(confirmed bool) {
		k.mu.Lock()
		defer k.mu.Unlock()
		switch {
		case k.led[l.ID] != l:
		case confirmed:
			k.noteConfirmed(l, now)
		case k.config.ConfirmAll == nil:
			k.suspend(l)
		}
	}
	k.mu.Lock()
	id, term := l.ID, l.Term
	k.mu.Unlock()
	inTime := context.AfterFunc(ctx, func() { settle(false) })
	if err == nil {
		err = k.store.Confirm(ctx, id, term, now)
	}
	if inTime() {
		settle(err == nil)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	l.confirming = false
}

// noteConfirmed serves a region once no tick has passed what it has confirmed, and no write of it is in doubt.
func (k *Kit) noteConfirmed(l *led, at region.Timestamp) {
	if k.unplanned {
		return
	}
	l.confirmed = max(l.confirmed, at)
	if !l.serving && l.confirmed != 0 && l.confirmed >= k.promised && !k.hasProposed(l.ID) && k.adopt(l, l.Range) == nil {
		l.serving = true
		delete(k.unserved, l)
	}
	k.report(l)
}

func (k *Kit) adopt(l *led, keys region.Range) error {
	return k.process.Fatal(k.feed.Adopt(storefeed.Handover{Range: keys, Epoch: l.Epoch, Term: l.Term}))
}

func (k *Kit) promise(at region.Timestamp) {
	if k.process.Life.Err() == nil {
		k.promised = max(k.promised, at)
		k.feed.Tick(k.promised)
	}
}

func (k *Kit) setUnplanned(unplanned bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unplanned = unplanned
}

// serverOf returns the region that serves all of some keys, or nil.
func (k *Kit) serverOf(keys region.Range) *led {
	if l := k.led[k.ledAt.At(keys.Start)]; l != nil && l.serving && l.Range.Covers(keys) && k.process.Life.Err() == nil {
		return l
	}
	return nil
}
