// Package holdings is what one store's folder owns, and the rules by which that changes. It has no clock, lock or I/O.
//
// A Ledger is a value that never changes. Each rule returns an Edit, which the caller must save whole, and then show to
// nobody until the replicas have a mark that covers the save. Only then may it apply the next rule, to Edit.Next.
package holdings

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// State says what a store may do with a claim's keys.
type State string

// The states.
const (
	Owned State = "owned"
	// Leaving keys have been released to the region's Leader, which may be serving them.
	Leaving State = "leaving"
	// Spare keys are served by nobody, until a plan grants them.
	Spare State = "spare"
	// Doubted keys are from a folder that kept no marks. They are not served, and the first plan makes them spares or grants them.
	Doubted State = "doubted"
)

// Claim is a folder's record that it has some keys.
type Claim struct {
	region.Region
	State State
	// Move is the random ID of the move by which it is leaving, or was when it became a spare.
	Move uint64 `json:",omitempty"`
	// Released is a timestamp from when its keys last began to leave a store. It ranks before the epoch, which a copy of
	// a folder can raise by a split that was never shown.
	Released region.Timestamp `json:",omitempty"`
	// Generation is the folder's when the claim began to leave, or else when it became a spare.
	Generation uint64    `json:",omitempty"`
	Horizons   []Horizon `json:",omitempty"`
	// Rejoined is the mark with which a spare's folder first came back under a new ID.
	Rejoined region.Mark `json:",omitzero"`
}

// Folder is all that is saved apart from claims and receipts.
type Folder struct {
	Store, Registration uint64
	// Cluster is the one that it belongs to, and Home the one in which its claims hold. They differ from when it joins a
	// new cluster's survey until it has the plan.
	Cluster, Home uint64
	Departures    []client.Departure `json:",omitempty"`
	// Survey is the last that it joined. While it is Paused, its claims stay as it listed them.
	Survey uint64
	Paused bool
	Plan   client.PlanName
	// RegionID is the highest that it has had, and Discarded the point before which history may be gone.
	RegionID  uint64
	Discarded region.Timestamp
}

// Session is one process's registration.
type Session struct {
	Store, Cluster, Registration uint64
	// Found is the mark that the folder had before.
	Found region.Mark
}

// Ledger is a folder, as one process sees it.
type Ledger struct {
	Folder
	Session Session
	// Claims are in key order, and share no key. One that changes gets a new pointer.
	Claims []*Claim
}

// Edit is one save. If it changes nothing, there is no need to make it.
type Edit struct {
	Next Ledger
	// Clear has keys whose data is to be deleted, before any that arrives is added.
	Clear []region.Range
	// Receipts are the moves that have been taken.
	Receipts []uint64
}

// ErrWait means that a rule does not apply now, and will once something else has happened.
var ErrWait = errors.New("not yet")

func wait(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWait, fmt.Sprintf(format, args...))
}

// Active says that the store may serve what it owns.
func (l Ledger) Active() bool { return l.Cluster == l.Session.Cluster && l.Home == l.Cluster }

// Vacant says that the store has nothing but spares.
func (l Ledger) Vacant() bool {
	return l.Active() && !l.Paused && !slices.ContainsFunc(l.Claims, func(c *Claim) bool { return c.State != Spare })
}

// Planless says that the folder has saved no plan, so any claims are from an earlier release.
func (l Ledger) Planless() bool { return l.Plan.Generation == 0 }

// Overlapping returns the claims that have some of keys.
func (l Ledger) Overlapping(keys region.Range) []*Claim {
	first, end := l.span(keys)
	return l.Claims[first:end]
}

func (l Ledger) span(keys region.Range) (first, end int) {
	first = sort.Search(len(l.Claims), func(i int) bool { return l.Claims[i].Range.EndsAfter(keys.Start) })
	return first, first + sort.Search(len(l.Claims)-first, func(i int) bool { return !keys.EndsAfter(l.Claims[first+i].Range.Start) })
}

// put returns l with claims in place of whatever had some keys. Only a spare can be cut.
func (l Ledger) put(keys region.Range, claims ...*Claim) Ledger {
	first, end := l.span(keys)
	var before, after []*Claim
	if first < end {
		if low := l.Claims[first]; bytes.Compare(low.Range.Start, keys.Start) < 0 {
			before = append(before, low.within(region.Range{End: keys.Start}))
		}
		if high := l.Claims[end-1]; len(keys.End) > 0 && high.Range.EndsAfter(keys.End) {
			after = append(after, high.within(region.Range{Start: keys.End}))
		}
	}
	for _, c := range claims {
		l.RegionID = max(l.RegionID, c.ID)
	}
	l.Claims = slices.Concat(l.Claims[:first], before, claims, after, l.Claims[end:])
	return l
}

func (c Claim) within(keys region.Range) *Claim {
	c.Range = keymap.Clip(c.Range, keys)
	c.Horizons = horizonsOf(c.Range, 0, c.Horizons)
	return &c
}

// asSpare returns c as a spare that keeps its rank. generation is the folder's.
func (c *Claim) asSpare(generation uint64) *Claim {
	if c.State == Spare {
		return c
	}
	if c.State == Leaving {
		generation = c.Generation
	}
	return &Claim{Region: c.Region, State: Spare, Move: c.Move, Released: c.Released, Generation: generation, Horizons: c.Horizons}
}

// each returns l with what change makes of each claim, which must keep its keys.
func (l Ledger) each(change func(*Claim) *Claim) Ledger {
	l.Claims = slices.Clone(l.Claims)
	for i, c := range l.Claims {
		l.Claims[i] = change(c)
	}
	return l
}

// Register begins a process. A folder saves nothing in another cluster until it joins a survey there: an old copy could
// otherwise raise its mark in that one, and return with it. A closed cluster counts as another, to a folder that names none.
//
// Under another store's ID, all that the folder has becomes spares, and it belongs to this cluster at once. Surveys there
// must still rise above its own, or those spares would outrank later copies.
func (l Ledger) Register(session Session, closed bool) Edit {
	if l.Store != 0 && l.Store != session.Store {
		served := session.Found
		for _, d := range l.Departures {
			// It has served nothing since it left its home.
			if d.ClusterID == l.Home && l.Home != l.Cluster {
				served = d.Mark
			}
		}
		l = l.each(func(c *Claim) *Claim {
			spare := *c.asSpare(l.Plan.Generation)
			spare.Rejoined = cmp.Or(spare.Rejoined, served)
			return &spare
		})
		l.Folder = Folder{Cluster: session.Cluster, Home: session.Cluster, Survey: max(l.Survey, l.Plan.Generation), RegionID: l.RegionID, Discarded: l.Discarded}
	}
	if l.Planless() {
		l = l.doubtEarlier()
	}
	l.Session = session
	if l.Cluster == 0 && !closed {
		l.Cluster, l.Home = session.Cluster, session.Cluster
	}
	if l.Cluster == session.Cluster {
		l.Store, l.Registration = session.Store, session.Registration
	}
	return Edit{Next: l}
}
