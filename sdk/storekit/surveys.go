package storekit

import (
	"context"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// holder is the store's client.Holder. A plan grants it only keys of which no peer has a copy, as all are in a new cluster.
type holder struct {
	*Kit
	// after is what it waits for before it changes anything, or nil.
	after <-chan struct{}
}

func (h holder) Standing() client.Standing {
	standing := h.saves.last.Load().Standing
	standing.Refused = h.refusals.anyLasts()
	// The map shows the voters of both halves of a swap together, so it cannot tell that one half has lost its majority.
	if takers := h.stock.takers.Load(); takers != nil {
		standing.Takers = *takers
	}
	return standing
}

// withCopies waits until the store is open.
func (h holder) withCopies(ctx context.Context, work func([]Copy) error) error {
	if h.after != nil {
		select {
		case <-h.after:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return h.Kit.withCopies(work)
}

// change saves the folder, together with whatever else work does.
func (h holder) change(ctx context.Context, work func([]Copy) error) error {
	return h.withCopies(ctx, func(copies []Copy) error {
		if err := h.process.Fatal(work(copies)); err != nil {
			return err
		}
		return h.save()
	})
}

func (h holder) Join(ctx context.Context, cluster, survey uint64) ([]client.Claim, error) {
	var copies []Copy
	if err := h.withCopies(ctx, func(held []Copy) error { copies = held; return nil }); err != nil {
		return nil, err
	}
	owed, err := h.findOwed(ctx, copies)
	if err != nil {
		return nil, err
	}
	var claims []client.Claim
	if err := h.change(ctx, func(held []Copy) error {
		h.edit(func(f *Folder) { claims = f.Join(cluster, survey, held, owed) })
		h.stock.vacant.Store(false)
		return nil
	}); err != nil {
		return nil, err
	}
	return claims, nil
}

// Join is for the kit to call. It pauses the folder for a survey, and returns its answer. That has the copies which the store is owed
// as if it had them, so that it may take them meanwhile.
func (f *Folder) Join(cluster, survey uint64, copies, owed []Copy) (claims []client.Claim) {
	claim := func(c Copy, doubted bool) {
		r := region.Region{ID: c.ID, Range: c.Range, Epoch: c.Epoch, Peers: c.Peers}
		// Peers that leave this store out would say that it has been removed.
		if slices.Contains(c.Learners(), f.Store) {
			r.Peers = append(slices.Clip(r.Peers), f.Store)
		}
		claims = append(claims, client.Claim{Region: r, Doubted: doubted, Swapping: c.Swapping})
	}
	// The replicas may keep an earlier answer to the same survey.
	again, held, listed := f.Standing.Cluster == cluster && f.Standing.Survey == survey, keysOf(copies, nil), keysOf(copies, f.Skipped)
	f.Skipped = nil
	for _, c := range owed {
		if !held.hasAny(c.Range) && (!again || listed.hasAll(c.Range)) {
			f.Skipped = append(f.Skipped, c.Range)
			claim(c, true)
		}
	}
	for _, c := range copies {
		claim(c, c.Leader == 0)
	}
	f.Standing.Cluster, f.Standing.Survey, f.Standing.Paused = cluster, survey, true
	return claims
}

// findOwed returns the regions in which the store votes without a copy, as it does after skipping a split. The map only says whom to ask.
func (k *Kit) findOwed(ctx context.Context, copies []Copy) (owed []Copy, _ error) {
	id := k.config.ID
	held, silent := map[uint64]bool{}, map[uint64]bool{id: true}
	for _, c := range copies {
		held[c.ID] = true
	}
	for span, err := range k.Client().Scan(ctx, region.Range{}, region.Filter{Store: id}) {
		if err != nil {
			return nil, err
		}
		if held[span.ID] || !slices.Contains(span.Peers, id) {
			continue
		}
		for _, peer := range span.Peers {
			if silent[peer] {
				continue
			}
			theirs, err := k.copyOn(ctx, peer, span.Range.Start)
			if silent[peer] = err != nil; theirs.ID == span.ID && theirs.Epoch.Compare(span.Epoch) >= 0 && slices.Contains(theirs.Peers, id) {
				owed = append(owed, theirs)
				break
			}
		}
	}
	return owed, nil
}

func (h holder) Resume(ctx context.Context) error {
	return h.change(ctx, func([]Copy) error {
		h.edit(func(f *Folder) { f.Standing.Paused, f.Skipped = false, nil })
		return nil
	})
}

// Adopt saves the plan's name last, and serves none of its regions until then. So after a crash it can be carried out again.
func (h holder) Adopt(ctx context.Context, plan client.Plan) error {
	granted, err := h.cutAtBorders(ctx, plan.Grants)
	if err != nil {
		return err
	}
	err = h.change(ctx, func(copies []Copy) error {
		h.setUnplanned(true)
		made := map[string]bool{}
		for _, c := range copies {
			if slices.ContainsFunc(granted, func(r region.Region) bool {
				return r.Range.Equal(c.Range) && r.Epoch.Version == c.Epoch.Version && slices.Equal(r.Peers, c.Peers)
			}) {
				made[string(c.Range.Start)] = true
			} else if slices.ContainsFunc(plan.Outranked, c.Range.Overlaps) {
				if err := h.drop(c.ID, Copy{}); err != nil {
					return err
				}
			}
		}
		for _, r := range granted {
			h.expect(r)
			h.edit(func(f *Folder) { f.raise(Horizon{r.Range, plan.LostBefore}) })
			if made[string(r.Range.Start)] {
				continue
			}
			if err := h.store.Create(r); err != nil {
				return err
			}
		}
		h.edit(func(f *Folder) { f.Standing.Plan, f.Standing.Paused, f.Skipped = plan.PlanName, false, nil })
		return nil
	})
	if err == nil {
		h.setUnplanned(false)
	}
	return err
}

func (k *Kit) cutAtBorders(ctx context.Context, grants []client.Grant) (regions []region.Region, err error) {
	for _, grant := range grants {
		keys, pieces := grant.Region.Range, []region.Region{grant.Region}
		cuts := slices.DeleteFunc(slices.Clone(k.config.Borders), func(key []byte) bool { return !keys.Contains(key) || string(key) == string(keys.Start) })
		if len(cuts) > 0 {
			if pieces, err = k.orders().Split(ctx, grant.Region, cuts, true); err != nil {
				return nil, err
			}
		}
		regions = append(regions, pieces...)
	}
	return regions, nil
}

// KeepRoll needs neither a turn nor a mark, since a roll promises nothing.
func (h holder) KeepRoll(_ context.Context, roll client.Roll) error {
	return h.process.Fatal(h.store.SaveRecord(RollRecord, roll))
}

// keySet is some keys.
type keySet struct{ *keymap.Map[bool] }

func keysOf(copies []Copy, more []region.Range) keySet {
	set := keySet{keymap.New(false, nil)}
	for _, c := range copies {
		set.Set(c.Range, true)
	}
	for _, keys := range more {
		set.Set(keys, true)
	}
	return set
}

func (s keySet) hasAll(keys region.Range) bool { return s.At(keys.Start) && s.Count(keys) == 1 }
func (s keySet) hasAny(keys region.Range) bool { return s.At(keys.Start) || s.Count(keys) > 1 }
