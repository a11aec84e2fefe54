package holdings_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
)

const keyCount = 4

func key(k int) []byte { return []byte{byte(k + 1)} }

func rangeOf(first, end int) region.Range { return region.Range{Start: key(first), End: key(end)} }

// store is a folder with one value a key.
type store struct {
	holdings.Ledger
	values   map[int]uint64
	receipts map[uint64]bool
}

func (s *store) save(edit holdings.Edit) {
	s.Ledger = edit.Next
	maps.DeleteFunc(s.values, func(k int, _ uint64) bool {
		return slices.ContainsFunc(edit.Clear, func(keys region.Range) bool { return keys.Contains(key(k)) })
	})
	for _, move := range edit.Receipts {
		s.receipts[move] = true
	}
}

func (s *store) claim(k int) *holdings.Claim {
	if claims := s.Overlapping(keymap.Point(key(k))); len(claims) > 0 {
		return claims[0]
	}
	return nil
}

// parcel can arrive at any later time, and often.
type parcel struct {
	holdings.Manifest
	giver  *store
	claim  *holdings.Claim
	values map[int]uint64
}

// world has stores under moves, give-ups and surveys. Its planner is the plainest that the rules allow.
type world struct {
	*testing.T
	*rand.Rand
	stores  []*store
	parcels []parcel
	numbers uint64

	survey, generation uint64
	answers            map[*store][]client.Claim
	plans              map[*store]*client.Plan
	plan               client.PlanName

	// written has each key's last value, lost when it was last granted, and forfeit whether a give-up may have taken it.
	written, lost [keyCount]uint64
	forfeit       [keyCount]bool
	takes, grants int
}

func (w *world) next() uint64 { w.numbers++; return w.numbers }

func (w *world) add(s *store) {
	s.save(s.Register(holdings.Session{Store: w.next(), Cluster: 1, Registration: 1}, false))
	w.stores = append(w.stores, s)
}

func (w *world) byID(id uint64) *store {
	if at := slices.IndexFunc(w.stores, func(s *store) bool { return s.Store == id }); at >= 0 {
		return w.stores[at]
	}
	return nil
}

func newStore() *store { return &store{values: map[int]uint64{}, receipts: map[uint64]bool{}} }

func TestEachKeyHasOneOwnerWithItsLastWrite(t *testing.T) {
	takes, grants := 0, 0
	for seed := range uint64(400) {
		w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), forfeit: [keyCount]bool{true, true, true, true}}
		for range 3 {
			w.add(newStore())
		}
		w.settle()
		for range 600 {
			w.step(w.stores[w.IntN(len(w.stores))], w.IntN(keyCount))
			w.check(seed)
		}
		// A move whose receipt is old needs a second survey.
		w.settle()
		w.settle()
		require.Equal(t, keyCount, w.check(seed), "seed %d: keys with an owner", seed)
		takes, grants = takes+w.takes, grants+w.grants
	}
	require.Greater(t, min(takes, grants), 2000, "too little has happened")
}

func (w *world) step(s *store, k int) {
	c, roll := s.claim(k), w.IntN(100)
	switch {
	case roll == 0:
		w.giveUp(s)
	case roll < 3:
		w.survey, w.answers = w.next(), map[*store][]client.Claim{}
	case roll < 4:
		w.survey = 0
	case roll < 24:
		w.follow(s)
	case roll < 50 && len(w.parcels) > 0:
		w.deliver(w.parcels[max(w.IntN(len(w.parcels)), w.IntN(len(w.parcels)))], w.IntN(3) == 0)
	case c == nil:
	case c.State == holdings.Leaving:
		w.send(s, c)
	case c.State != holdings.Owned:
	case roll < 70:
		w.written[k] = w.next()
		s.values[k] = w.written[k]
	case roll < 85:
		w.reshape(s, c, k)
	default:
		w.release(s, c, w.stores[w.IntN(len(w.stores))])
	}
}

func (w *world) release(s *store, c *holdings.Claim, taker *store) {
	if taker == s {
		return
	}
	named := c.Clone()
	named.Peers, named.Epoch.ConfVer = []uint64{s.Store, taker.Store}, named.Epoch.ConfVer+1
	edit, err := s.Reshape([]region.Region{c.Region}, []region.Region{named})
	if err == nil {
		s.save(edit)
	} else {
		named = c.Region
	}
	if edit, err := s.Release(named, taker.Store, w.Uint64(), region.Timestamp(w.next())); err == nil {
		s.save(edit)
	}
}

// reshape splits a region at a key, or merges it with the one that ends there.
func (w *world) reshape(s *store, c *holdings.Claim, k int) {
	old, low, high := []region.Region{c.Region}, c.Region, c.Region
	low.ID, low.Range.End, high.Range.Start = w.next(), key(k), key(k)
	next := []region.Region{low, high}
	if before := s.claim(k - 1); before == nil {
		return
	} else if before != c {
		high.Range.Start, high.Epoch.Version = before.Range.Start, max(high.Epoch.Version, before.Epoch.Version)
		old, next = []region.Region{before.Region, c.Region}, []region.Region{high}
	}
	for i := range next {
		next[i].Epoch.Version++
	}
	if edit, err := s.Reshape(old, next); err == nil {
		s.save(edit)
	}
}

func (w *world) send(s *store, c *holdings.Claim) {
	if m, err := s.Send(c); err == nil {
		values := maps.Clone(s.values)
		maps.DeleteFunc(values, func(k int, _ uint64) bool { return !c.Range.Contains(key(k)) })
		w.parcels = append(w.parcels, parcel{m, s, c, values})
	}
}

func (w *world) deliver(p parcel, receiptArrives bool) {
	taker := w.byID(p.Leader)
	if taker == nil {
		return
	}
	edit, err := taker.Take(&p.Manifest, taker.receipts[p.Move])
	if err != nil {
		return
	}
	if taker.save(edit); len(edit.Receipts) > 0 {
		maps.Copy(taker.values, p.values)
		w.takes++
	}
	if edit, err := p.giver.Forget(p.claim); err == nil && receiptArrives {
		p.giver.save(edit)
	}
}

// giveUp replaces a store by an empty one, or by its own folder under a new ID.
func (w *world) giveUp(s *store) {
	for k := range keyCount {
		w.forfeit[k] = true
	}
	w.stores = slices.DeleteFunc(w.stores, func(other *store) bool { return other == s })
	delete(w.answers, s)
	next := newStore()
	if w.IntN(2) == 0 {
		next.Ledger, next.values = s.Ledger, maps.Clone(s.values)
	}
	w.add(next)
}

// follow is what client.RunStore does with a Holder.
func (w *world) follow(s *store) {
	switch {
	case s.Plan.Generation != w.generation:
		plan := cmp.Or(w.plans[s], &client.Plan{PlanName: w.plan})
		s.save(s.Adopt(plan))
		for k := range keyCount {
			if slices.ContainsFunc(plan.Grants, func(g client.Grant) bool { return g.Region.Range.Contains(key(k)) }) {
				w.written[k], w.lost[k] = s.values[k], uint64(plan.LostBefore)
			}
		}
	case w.survey != 0:
		edit, err := s.Join(w.survey)
		require.NoError(w, err)
		if s.save(edit); w.answers[s] == nil {
			w.answers[s] = s.List()
		}
		if len(w.answers) == len(w.stores) {
			w.makePlan()
		}
	case s.Paused:
		s.save(s.Resume())
	}
}

// listed is a claim in an answer.
type listed struct {
	*client.Claim
	by *store
}

func (w *world) best(k int, among func(*client.Claim) bool) (best listed) {
	generation := func(l listed) uint64 {
		if l.Spare {
			return l.Generation
		}
		return l.by.Plan.Generation
	}
	for _, s := range w.stores {
		for i := range w.answers[s] {
			l := listed{&w.answers[s][i], s}
			if l.Region.Range.Contains(key(k)) && among(l.Claim) && (best.by == nil ||
				cmp.Or(cmp.Compare(generation(l), generation(best)), cmp.Compare(l.Released, best.Released),
					l.Region.CompareState(&best.Region), cmp.Compare(best.Taker, l.Taker)) > 0) {
				best = l
			}
		}
	}
	return best
}

func (w *world) makePlan() {
	w.plan, w.plans = client.PlanName{Cluster: 1, Generation: w.survey}, map[*store]*client.Plan{}
	for _, s := range w.stores {
		w.plan.Roster = append(w.plan.Roster, s.Store)
	}
	now, outranked := region.Timestamp(w.next()), map[*client.Claim]bool{}
	claimed := func(c *client.Claim) bool { return !c.Spare }
	for _, s := range w.stores {
		w.plans[s] = &client.Plan{PlanName: w.plan, LostBefore: now}
		for i := range w.answers[s] {
			c := &w.answers[s][i]
			for k := range keyCount {
				if !c.Spare && c.Region.Range.Contains(key(k)) && (w.best(k, claimed).Claim != c || c.Taker != 0 && w.byID(c.Taker) == nil) {
					outranked[c], w.plans[s].Outranked = true, append(w.plans[s].Outranked, c.Region.Range)
				}
			}
		}
	}
	for k := range keyCount {
		if owner := w.best(k, claimed); owner.by != nil && !outranked[owner.Claim] {
			continue
		}
		require.True(w, w.forfeit[k], "a key is lost, though no store has been given up")
		to, grant := w.stores[0], client.Grant{}
		if spare := w.best(k, func(*client.Claim) bool { return true }); spare.by != nil {
			to, grant.Spare = spare.by, spare.Region.ID
		}
		grant.Region = region.Region{ID: w.next(), Range: rangeOf(k, k+1), Epoch: region.Epoch{Version: 1}, Leader: to.Store, Term: 1, Peers: []uint64{to.Store}}
		w.plans[to].Grants, w.forfeit[k] = append(w.plans[to].Grants, grant), false
		w.grants++
	}
	w.generation, w.survey = w.survey, 0
}

// settle runs a survey to its end, and then every move.
func (w *world) settle() {
	w.survey, w.answers = w.next(), map[*store][]client.Claim{}
	for range 3 {
		for _, s := range w.stores {
			w.follow(s)
		}
	}
	for range 3 {
		w.parcels = nil
		for _, s := range w.stores {
			for _, c := range s.Claims {
				if c.State == holdings.Leaving {
					w.send(s, c)
				}
			}
		}
		for _, p := range w.parcels {
			w.deliver(p, true)
		}
	}
}

func (w *world) check(seed uint64) (owned int) {
	for k := range keyCount {
		owners := 0
		for _, s := range w.stores {
			c := s.claim(k)
			if c == nil && s.values[k] != 0 {
				w.Fatalf("seed %d: store %d has data of key %d, and no record of that", seed, s.Store, k)
			}
			if c == nil || c.State != holdings.Owned {
				continue
			}
			_, before := s.Expired(keymap.Point(key(k)), region.Timestamp(w.lost[k]-1))
			_, since := s.Expired(keymap.Point(key(k)), region.Timestamp(w.lost[k]))
			if owners++; owners > 1 || s.values[k] != w.written[k] || !before || since {
				w.Fatalf("seed %d: store %d is owner %d of key %d, with the value %d for %d. Its history is expired before the last grant: %t, and since: %t",
					seed, s.Store, owners, k, s.values[k], w.written[k], before, since)
			}
		}
		owned += owners
	}
	return owned
}
