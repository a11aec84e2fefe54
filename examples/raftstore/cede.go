package main

import (
	"bytes"
	"context"
	"slices"
	"time"

	"quarry.example/quarry/region"
)

// A copy that has missed a split stands in the way of the later pieces' snapshots, until its own leader brings it up to date.
// If none does, it cedes its last keys to such a snapshot, which has all that its log could still write to them. It keeps
// its log, its vote and its other keys, and so can still help to elect a leader. It is whole again once it has applied the split.
// Keys that follow the snapshot's go with them, if the store has left the regions that now have those.

// cedeTicks is how long it waits for a leader first, since a log is shorter than a snapshot.
const cedeTicks = 5 * silentTicks

// departurePatience is how long a snapshot waits for other stores' word.
const departurePatience = 5 * time.Second

// held returns the keys whose data the copy has.
func (g *group) held() region.Range { return g.Ceded.clip(g.Range) }

// region has only those, since another copy may have the rest.
func (g *group) region() region.Region {
	r := g.state.region()
	r.Range = g.held()
	return r
}

// cession is the first key that a copy has ceded, or nil.
type cession []byte

func (c cession) has(key []byte) bool { return c != nil && bytes.Compare(key, c) >= 0 }

// within returns what is left of it in a piece, which begins before it.
func (c cession) within(piece region.Range) cession {
	if !piece.Contains(c) {
		return nil
	}
	return c
}

func (c cession) clip(piece region.Range) region.Range {
	if c.within(piece) != nil {
		piece.End = c
	}
	return piece
}

// departure says that some keys of a copy are now in later regions, which the store has left.
type departure struct {
	keys            region.Range
	copyID, version uint64
}

// findDeparture is about the keys that follow a later region's, in a copy that has waited for a leader. It stops at the first that is in doubt.
func (s *store) findDeparture(ctx context.Context, later region.Range) (gone departure) {
	if len(later.End) == 0 {
		return gone
	}
	stuck := s.find(func(g *group) bool {
		return g.leaderless > cedeTicks && g.held().Contains(later.Start) && g.held().Contains(later.End)
	})
	if len(stuck) == 0 {
		return gone
	}
	ctx, cancel := context.WithTimeout(ctx, departurePatience)
	defer cancel()
	for key := later.End; len(key) > 0 && stuck[0].Range.Contains(key); key = gone.keys.End {
		span, err := s.kit.Client().Locate(ctx, key)
		if err != nil || span.IsGap() || span.Names(s.id) {
			break
		}
		theirs, err := s.copyOn(ctx, span.Leader, key)
		if err != nil || theirs.Epoch.Version <= stuck[0].Epoch.Version || slices.Contains(theirs.members(), s.id) {
			break
		}
		gone = departure{region.Range{Start: later.End, End: theirs.Range.End}, stuck[0].ID, stuck[0].Epoch.Version}
	}
	return gone
}

// mayCede is given the snapshot of a later region that has some of the copy's keys. A merge must find both its copies whole.
func (g *group) mayCede(to *snapshot) bool {
	spared := to.State.Range
	if to.gone.copyID == g.ID && to.gone.version == g.Epoch.Version {
		spared.End = to.gone.keys.End
	}
	last := region.Range{Start: spared.Start, End: g.held().End}
	next := g.s.at(g.Range.End)
	merging := g.Frozen != nil || len(g.Range.End) > 0 && next != nil && next.mayMerge()
	return g.leaderless > cedeTicks && !merging && bytes.Compare(g.Range.Start, last.Start) < 0 && spared.Covers(last)
}

func (g *group) cede(from []byte) {
	last := region.Range{Start: from, End: g.held().End}
	clearKeys(g.s.batch, last)
	g.Ceded = from
	g.s.put(groupKey(g.ID), &g.record)
}

// putHeld leaves ceded keys as they are, since their snapshot had the changes, and may have discarded them since.
func (g *group) putHeld(changes []region.Change) {
	for _, change := range changes {
		if !g.Ceded.has(change.Key) {
			putChange(g.s.batch, change)
		}
	}
}
