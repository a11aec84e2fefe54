package planner

import (
	"context"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// A store's due is the mean load, or what cannot be divided of its own. Past hotAt times that, it is brought to coolAt times.
	hotAt, nearlyHotAt, coolAt = 1.2, 1.14, 1.1
	// A lump is a region with at least this share of the mean load. Only lumps are split, and no merge makes half of one.
	lumpShare = 0.1
	// longestDoubt is how long a store's next report of its load is waited for.
	longestDoubt = time.Minute
	// loadLookEvery is how often the load is read while a plan is followed.
	loadLookEvery = 2 * time.Second
)

// heat is the load that the stores have reported, and what one plan passes to the next about that.
type heat struct {
	reported *quarryv1.GetLoadResponse
	readAt   time.Time
	// touched is when each store's load was last being changed on purpose. No report that began before then is acted on,
	// or the same load would be moved twice.
	touched map[uint64]time.Time
	*heatMemory
	// alarms has the lasting load of each store past which a new plan is due.
	alarms map[uint64]float64
	// looked is when that was last checked, and due the outcome.
	looked time.Time
	due    bool
}

// heatMemory is shared by a planner's plans.
type heatMemory struct {
	// cooled has the stores that have shed load, and busy those that have nearly the mean load or more.
	// A store leaves them at a lower load than it came in at, so that chance moves nothing.
	cooled, busy map[uint64]bool
	// gaining has those to which the last plan, and the orders before it, bring half a lump or more.
	gaining map[uint64]bool
	// cooledAt is when a plan last took load off a hot store.
	cooledAt time.Time
}

// storeHeat is a store's load as the plan so far would leave it.
type storeHeat struct {
	// It gives by its lasting load, and takes by its peak. lumps is the part that is in lumps.
	lasting, peak, lumps float64
	// least and most are its lasting and peak load as shares of the last, from which alone the lumps are known.
	least, most float64
	// gained is how much of that it has yet to report.
	gained float64
	// whole is its greatest load that no split can divide.
	whole float64
	// ruleMean is above the mean of all stores if a rule keeps a heavy load on a few.
	ruleMean       float64
	known, doubted bool
	// regions has its hot ones, the hottest first.
	regions []hotRegion
}

type hotRegion struct {
	*quarryv1.HotRegion
	index int
}

// divisible is false if a split would leave nearly all the load together.
func (r hotRegion) divisible() bool {
	return len(r.GetSplitKeys()) > 0 && coolAt*r.GetHotKeyLoad() < r.GetRates().GetLoad()
}

func newHeat(reported *quarryv1.GetLoadResponse) *heat {
	memory := &heatMemory{cooled: map[uint64]bool{}, busy: map[uint64]bool{}, gaining: map[uint64]bool{}}
	return &heat{reported: reported, readAt: time.Now(), touched: map[uint64]time.Time{}, alarms: map[uint64]float64{}, heatMemory: memory}
}

// inherit also doubts the busy stores whose reports have gone, as they do with a new leader. Their hot regions would pass for cold.
func (h *heat) inherit(last *applier) {
	earlier := last.plan.layout.heat
	h.heatMemory = earlier.heatMemory
	for _, s := range earlier.reported.GetStores() {
		if s.GetPeakLoad() > lumpShare*earlier.alarms[s.GetStore()] {
			h.touched[s.GetStore()] = h.readAt
		}
	}
	for _, s := range h.reported.GetStores() {
		delete(h.touched, s.GetStore())
	}
	for store, at := range earlier.touched {
		if h.readAt.Sub(at) < longestDoubt && at.After(h.touched[store]) {
			h.touched[store] = at
		}
	}
	h.touch(last.queue, nil)
}

// touch notes the moves and orders that are changing stores' loads now.
func (h *heat) touch(moves []*Move, pending []client.Order) {
	now := time.Now()
	note := func(from, to uint64) {
		if h.touched[from] = now; h.gaining[to] {
			h.touched[to] = now
		}
	}
	for _, m := range moves {
		if m.Purpose == Cool {
			note(m.sender, m.Leader)
		}
	}
	for i := range pending {
		for _, step := range pending[i].Steps {
			if pending[i].Purpose == Cool.String() {
				note(pending[i].Store, step.Store)
			}
		}
	}
}

func (h *heat) doubts(s *quarryv1.StoreLoad, readAt time.Time) bool {
	return readAt.Add(-time.Duration(s.GetAgeMillis()) * time.Millisecond).Before(h.touched[s.GetStore()])
}

// regions returns the hot ones, and then the warm.
func (h *heat) regions() []*quarryv1.HotRegion {
	all := slices.Clone(h.reported.GetRegions())
	for _, s := range h.reported.GetStores() {
		for i, load := range s.GetWarm().GetLoads() {
			all = append(all, &quarryv1.HotRegion{Id: s.GetWarm().GetIds()[i], Store: s.GetStore(), Rates: &quarryv1.Rates{Load: float64(load)}})
		}
	}
	return all
}

func slowStores(reported *quarryv1.GetLoadResponse) (ids []uint64) {
	for _, s := range reported.GetStores() {
		if s.GetSlow() {
			ids = append(ids, s.GetStore())
		}
	}
	return ids
}

// callsForPlan says whether a store has turned slow or quick, or, from a sixth of the plan's life on, whether one is to be cooled.
func (h *heat) callsForPlan(ctx context.Context, c *client.Client, life time.Duration) bool {
	if h.due || len(h.alarms) == 0 || min(time.Since(h.looked), time.Since(h.readAt)) < loadLookEvery {
		return h.due
	}
	h.looked = time.Now()
	// The plan's other calls find an outage.
	if now, err := c.Load(ctx, new(quarryv1.GetLoadRequest)); err == nil {
		alarming := func(s *quarryv1.StoreLoad) bool {
			return s.GetLastingLoad() > h.alarms[s.GetStore()] && !h.doubts(s, h.looked)
		}
		h.due = !slices.Equal(slowStores(now), slowStores(h.reported)) || time.Since(h.readAt) > life/6 && slices.ContainsFunc(now.GetStores(), alarming)
	}
	return h.due
}

// shunSlowStores leaves them alone if they are many: the cause is then not theirs, and the others could not take their load.
func (p *planner) shunSlowStores() {
	slow := slowStores(p.heat.reported)
	for _, id := range slow {
		if at, known := p.places[id]; known && p.plansFor(Slow) && (len(slow) == 1 || float64(len(slow)) <= p.MaxLost*float64(len(p.stores))) {
			p.loads[at].shunned = true
		}
	}
}

// weighLoad gives each store and region its load, as the pending orders will leave them.
func (p *planner) weighLoad() {
	// unlisted is each store's load outside its hot regions, and steady its last load without what is new in its lumps.
	latest, unlisted, steady := make([]float64, len(p.loads)), make([]float64, len(p.loads)), make([]float64, len(p.loads))
	var total, leading float64
	for id := range p.heat.touched {
		if at, known := p.places[id]; known {
			p.loads[at].doubted = true
		}
	}
	for _, reported := range p.heat.reported.GetStores() {
		if at, known := p.places[reported.GetStore()]; known {
			s, load := &p.loads[at], reported.GetRates().GetLoad()
			s.storeHeat = storeHeat{lasting: reported.GetLastingLoad(), peak: reported.GetPeakLoad(), known: true, doubted: p.heat.doubts(reported, p.heat.readAt)}
			s.least, s.most = s.lasting/max(load, 1), s.peak/max(load, 1)
			if latest[at], unlisted[at], steady[at], total = load, load, load, total+load; s.condition == working && !s.shunned {
				leading++
			}
		}
	}
	if p.meanLoad = max(total/max(leading, 1), float64(p.HotAbove)/hotAt); p.HotAbove == 0 {
		p.meanLoad = math.Inf(1)
	}
	listed := map[uint64]*quarryv1.HotRegion{}
	for _, r := range slices.Backward(p.heat.regions()) {
		if at, known := p.places[r.GetStore()]; known {
			load := r.GetRates().GetLoad()
			if listed[r.GetId()], unlisted[at] = r, unlisted[at]-load; p.isLump(load) && !hasLasted(r) {
				steady[at] -= load
				p.loads[at].lasting = min(p.loads[at].lasting, steady[at])
			}
		}
	}
	if total > 0 {
		p.weighRegions(listed, unlisted)
		p.weighRules(latest)
	}
	for at, id := range p.ids {
		if s := &p.loads[at]; !s.doubted && s.peak < p.meanFor(s) {
			delete(p.heat.cooled, id)
		}
	}
}

func hasLasted(r *quarryv1.HotRegion) bool { return 2*r.GetLastingLoad() > r.GetRates().GetLoad() }

func (p *planner) isLump(load float64) bool { return load >= lumpShare*p.meanLoad }

// weighRegions shares a store's unlisted load equally among the other regions that it leads, if the plan has them all.
func (p *planner) weighRegions(listed map[uint64]*quarryv1.HotRegion, unlisted []float64) {
	others := make([]float64, len(p.loads))
	for i := range p.regions {
		r := &p.regions[i]
		hot := hotRegion{listed[r.id], i}
		if r.heat = float32(hot.GetRates().GetLoad()); r.heat == 0 {
			others[r.leader]++
			continue
		}
		r.hot = hasLasted(hot.HotRegion) || p.isLump(float64(r.heat))
		from, to := p.places[hot.GetStore()], r.leader
		if order, has := p.ordered[r.id]; has {
			to = order.leader
		}
		if p.isLump(float64(r.heat)) {
			p.loads[from].lumps += float64(r.heat)
		}
		p.carryLoad(r, from, to)
		s := &p.loads[to]
		if s.whole = max(s.whole, hot.GetHotKeyLoad()); !hot.divisible() {
			s.whole = max(s.whole, float64(r.heat))
		}
		if from == to {
			s.regions = append(s.regions, hot)
		}
	}
	for i := 0; i < len(p.regions) && p.Range.Equal(region.Range{}); i++ {
		if r := &p.regions[i]; r.heat == 0 {
			r.heat = float32(max(unlisted[r.leader], 0) / others[r.leader])
		}
	}
}

// weighRules finds the mean load of the stores that may lead each store's hottest region.
func (p *planner) weighRules(latest []float64) {
	means := map[*reach]float64{}
	for i := range p.loads {
		s := &p.loads[i]
		if slices.SortFunc(s.regions, func(a, b hotRegion) int { return wire.HottestFirst(a.HotRegion, b.HotRegion) }); len(s.regions) == 0 {
			continue
		}
		k := p.policyOf(&p.regions[s.regions[0].index]).reach
		if _, found := means[k]; !found {
			rivals := slices.DeleteFunc(slices.Clone(p.lightest), func(store place) bool { return !k.allowed[store] || !k.prefers(store) })
			for _, store := range rivals {
				means[k] += latest[store] / float64(len(rivals))
			}
		}
		s.ruleMean = means[k]
	}
}

// carryLoad moves a region's load with its lead.
func (p *planner) carryLoad(r *entry, from, to place) {
	add := func(s *load, load float64) {
		if s.lasting, s.peak, s.gained = s.lasting+load, s.peak+load, s.gained+load; p.isLump(math.Abs(load)) {
			s.lumps += load
		}
	}
	add(&p.loads[from], -float64(r.heat))
	add(&p.loads[to], float64(r.heat))
}

// staysCool says whether evening out may give a store a region to lead. It never undoes what cooling has done.
func (p *planner) staysCool(r *entry, store place) bool {
	s := &p.loads[store]
	return !s.doubted && !p.loads[r.leader].doubted && !p.heat.cooled[p.ids[store]] && (!r.hot || p.hasRoom(s, s, float64(r.heat)))
}

// deferToLoad leaves in the band of bytes led only the stores that lack load too. Those bytes stand for load, until there is enough of that to measure.
func (p *planner) deferToLoad(b *band) {
	busy := p.heat.busy
	for _, store := range p.lightest {
		s, id := &p.loads[store], p.ids[store]
		busy[id] = hotAt*s.peak >= p.meanFor(s) || busy[id] && hotAt*hotAt*s.peak >= p.meanFor(s)
	}
	if slices.ContainsFunc(p.lightest, func(store place) bool { return busy[p.ids[store]] }) {
		for _, store := range p.lightest {
			b.over[store], b.under[store] = false, b.under[store] && !busy[p.ids[store]]
		}
	}
}

// coldTogether says whether two regions have so little load that they may be merged. A store that is hot may have more hot regions than it lists.
func (p *planner) coldTogether(a, b *entry) bool {
	calm := func(s *load) bool { return !s.doubted && s.peak <= hotAt*p.dueOf(s) }
	return !p.isLump(2*float64(a.heat+b.heat)) && calm(&p.loads[a.leader]) && calm(&p.loads[b.leader])
}

func (p *planner) meanFor(s *load) float64 { return max(p.meanLoad, s.ruleMean) }
func (p *planner) dueOf(s *load) float64   { return max(p.meanFor(s), s.whole) }
