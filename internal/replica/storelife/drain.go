package storelife

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quarry.example/quarry/internal/spread"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

// drain is that of one store, beside those under way.
type drain struct {
	cluster
	store uint64
	index placement.Index
	// usualPeers is for the regions whose number of peers no rule sets.
	usualPeers int
	// demands has one for each set of labels that rules require, and all is that of every region on any store.
	demands map[string]*demand
	byPiece map[int]*demand
	all     *demand
	// sites has one for each list of labels that rules spread over.
	sites map[string]*sites
}

// CheckDrain says why a drain could not finish beside those under way, as things stand.
func CheckDrain(ctx context.Context, m *state.Machine, id uint64) error {
	c, err := survey(ctx, m)
	if err != nil || c.stores[id] == nil {
		return err
	}
	d := &drain{cluster: c, store: id, index: placement.NewIndex(Rules(m)), demands: map[string]*demand{}, byPiece: map[int]*demand{}, sites: map[string]*sites{}}
	moves := slices.ContainsFunc(slices.Collect(maps.Values(c.totals)), func(t region.StoreTotal) bool { return d.leaves(t.Store) && t.PeerRegions > 0 })
	// An empty store matters only as a taker.
	if !moves || c.totals[id].PeerRegions == 0 && !c.obeys(id) {
		return nil
	}
	if d.usualPeers, err = usualPeers(ctx, m, d.index); err != nil {
		return err
	}
	d.all = newDemand(c, d.leaves, nil)
	var obstacle error
	if _, err := findSpan(ctx, m, func(r *region.Span) bool { obstacle = d.add(&r.Region); return obstacle != nil }); err != nil {
		return err
	}
	if obstacle = cmp.Or(obstacle, d.checkRoom()); obstacle != nil {
		return refusal.Invalid.Because("store %d cannot be drained: %v", id, obstacle)
	}
	return nil
}

// usualPeers returns how many peers the regions have whose number no rule sets.
func usualPeers(ctx context.Context, m *state.Machine, index placement.Index) (int, error) {
	regions, copies := 0, 0
	_, err := findSpan(ctx, m, func(r *region.Span) bool {
		if piece, _ := index.Find(r.Range); index[piece].Peers == 0 && !r.IsGap() {
			regions, copies = regions+1, copies+len(r.Peers)
		}
		return false
	})
	// A region has one peer more while it moves, so the mean is rounded.
	return (2*copies + regions - 1) / (2 * max(regions, 1)), err
}

func (d *drain) leaves(store uint64) bool { return store == d.store || d.stores[store].GetDraining() }

// add counts a region, and says why it could not move whatever room there is.
func (d *drain) add(r *region.Region) error {
	if !slices.ContainsFunc(r.Peers, d.leaves) {
		return nil
	}
	piece, _ := d.index.Find(r.Range)
	rule, held := &d.index[piece], slices.Contains(r.Peers, d.store)
	peers := cmp.Or(rule.Peers, d.usualPeers)
	if d.stores[r.Leader].GetKeepsClaims() {
		peers = 1
	}
	if d.all.add(r, peers); !held && !rule.Require.Matches(d.stores[d.store].GetLabels()) {
		return nil
	}
	own := d.demandOf(piece)
	if own != d.all {
		own.add(r, peers)
	}
	takers := len(own.free)
	for _, peer := range r.Peers {
		// A cordoned store takes nothing, but keeps what it has.
		if s := d.stores[peer]; s.GetCordoned() && !d.leaves(peer) && rule.Require.Matches(s.GetLabels()) {
			takers++
		}
	}
	switch {
	case held && !d.obeys(r.Leader):
		return fmt.Errorf("store %d leads its region %d, and is down or takes no orders", r.Leader, r.ID)
	case takers >= peers:
		return d.checkSpread(r, piece, peers)
	case (rule.Peers == 0 || rule.Name == placement.DefaultName) && own == d.all:
		return fmt.Errorf("regions have %d peers, and only %d other stores are up and take orders without being cordoned or draining", peers, takers)
	default:
		return fmt.Errorf("under the rule %q, region %d needs %d stores, and only %d others that may hold it are up and take orders without being cordoned or draining: add one, or change the rule",
			rule.Name, r.ID, peers, takers)
	}
}

func (d *drain) checkSpread(r *region.Region, piece, peers int) error {
	over := d.index[piece].Spread
	if over == nil {
		over = []string{spread.UsualLabel}
	}
	if len(over) == 0 {
		return nil
	}
	labels := strings.Join(over, ",")
	if d.sites[labels] == nil {
		d.sites[labels] = newSites(d.cluster, over)
	}
	if full := d.sites[labels].neededButFull(d.demandOf(piece), r, peers); full != 0 {
		return fmt.Errorf("the stores that could keep the peers of region %d apart by %q, such as store %d, have no room for it: add one, or save a rule with another --spread",
			r.ID, labels, full)
	}
	return nil
}

func (d *drain) demandOf(piece int) *demand {
	require := d.index[piece].Require
	if len(require) == 0 {
		return d.all
	}
	if d.byPiece[piece] == nil {
		labels := require.String()
		if d.demands[labels] == nil {
			d.demands[labels] = newDemand(d.cluster, d.leaves, require)
		}
		d.byPiece[piece] = d.demands[labels]
	}
	return d.byPiece[piece]
}

func (d *drain) checkRoom() error {
	for _, labels := range slices.Sorted(maps.Keys(d.demands)) {
		if err := d.demands[labels].checkRoom(); err != nil {
			return fmt.Errorf("where rules require %q, %w", labels, err)
		}
	}
	return d.all.checkRoom()
}
