package main

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// holder is the store's client.Holder. A plan grants it only keys of which no peer has a copy, as all are in a new cluster.
type holder struct{ *store }

func (h holder) Standing() client.Standing {
	standing := *h.standing.Load()
	standing.Refused = h.refusals.anyLasts()
	return standing
}

// change saves a new standing, together with whatever else edit does.
func (h holder) change(edit func(*client.Standing)) error {
	return h.do(func() error {
		edit(&h.folder.Standing)
		if h.mustSync = true; !h.folder.Standing.Paused {
			h.folder.Skipped = nil
		}
		h.whenSaved(func() { h.standing.Store(new(h.folder.Standing)) })
		return nil
	})
}

func (h holder) Join(ctx context.Context, cluster, survey uint64) ([]client.Claim, error) {
	owed, err := h.findOwed(ctx)
	if err != nil {
		return nil, err
	}
	return h.join(cluster, survey, owed)
}

// join lists the copies that the store is owed as if it had them, so that it may take them during the survey.
func (h holder) join(cluster, survey uint64, owed []state) ([]client.Claim, error) {
	var copies []client.Claim
	err := h.change(func(standing *client.Standing) {
		// The replicas may keep an earlier answer to the same survey.
		again := standing.Cluster == cluster && standing.Survey == survey
		var lacking []region.Range
		for _, st := range owed {
			if !h.hasAnyOf(st.Range) && (!again || h.hasListed(st.Range)) {
				lacking = append(lacking, st.Range)
				copies = append(copies, client.Claim{Region: region.Region{ID: st.ID, Range: st.Range, Epoch: st.Epoch, Peers: st.voters()}, Doubted: true, Swapping: st.swapping()})
			}
		}
		h.folder.Skipped = lacking
		standing.Cluster, standing.Survey, standing.Paused = cluster, survey, true
		for _, g := range h.copies {
			// Peers that leave this store out would say that it has been removed.
			peers := g.voters()
			if slices.Contains(g.Conf.GetLearners(), h.id) {
				peers = append(peers, h.id)
			}
			copies = append(copies, client.Claim{Region: region.Region{ID: g.ID, Range: g.Range, Epoch: g.Epoch, Peers: peers}, Doubted: !g.hasLeader(), Swapping: g.swapping()})
		}
	})
	if err != nil {
		return nil, err
	}
	return copies, nil
}

// findOwed returns the regions in which the store votes without a copy, as it does after skipping a split. The map only says whom to ask.
func (s *store) findOwed(ctx context.Context) (owed []state, _ error) {
	held, silent := map[uint64]bool{}, map[uint64]bool{s.id: true}
	for _, st := range s.find(func(*group) bool { return true }) {
		held[st.ID] = true
	}
	for span, err := range s.cluster.Scan(ctx, region.Range{}, region.Filter{Store: s.id}) {
		if err != nil {
			return nil, err
		}
		if held[span.ID] || !slices.Contains(span.Peers, s.id) {
			continue
		}
		for _, peer := range span.Peers {
			if silent[peer] {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, redialTicks*storefeed.TickInterval)
			theirs, err := s.copyOn(asking, peer, slices.Clone(span.Range.Start))
			cancel()
			if silent[peer] = err != nil; theirs.ID == span.ID && theirs.Epoch.Compare(span.Epoch) >= 0 && slices.Contains(theirs.voters(), s.id) {
				owed = append(owed, theirs)
				break
			}
		}
	}
	return owed, nil
}

// hasListed says whether a paused store's answer had all of some keys. It has had no others since.
func (s *store) hasListed(keys region.Range) bool {
	for next := keys.Start; ; {
		if g := s.at(next); g != nil {
			next = g.Range.End
		} else if i := slices.IndexFunc(s.folder.Skipped, func(r region.Range) bool { return r.Contains(next) }); i >= 0 {
			next = s.folder.Skipped[i].End
		} else {
			return false
		}
		if len(next) == 0 || !keys.EndsAfter(next) {
			return true
		}
	}
}

func (h holder) Resume(context.Context) error {
	return h.change(func(standing *client.Standing) { standing.Paused = false })
}

func (h holder) Adopt(_ context.Context, plan client.Plan) error {
	return h.change(func(standing *client.Standing) {
		standing.Plan, standing.Paused = plan.PlanName, false
		for _, g := range slices.Clone(h.copies) {
			if keys := g.Range; slices.ContainsFunc(plan.Outranked, keys.Overlaps) {
				g.drop(mergedAway)
				clearKeys(h.batch, keys)
			}
		}
		for _, grant := range plan.Grants {
			r := grant.Region
			h.raise(horizon{r.Range, plan.LostBefore})
			h.group(r.ID).reset(state{
				ID: r.ID, Range: r.Range, Epoch: r.Epoch, Applied: position{1, r.Term},
				Conf: &pb.ConfState{Voters: r.Peers}, JoinedIn: map[uint64]uint64{h.id: h.folder.Cluster},
			})
		}
	})
}

func (s *store) isVacant() (region.Mark, bool) { return region.Mark{}, s.vacant.Load() }

// KeepRoll needs neither the loop nor a mark, since a roll promises nothing.
func (h holder) KeepRoll(_ context.Context, roll client.Roll) error {
	return h.data.db.Set([]byte{rollPrefix}, roll, pebble.Sync)
}
