package main

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// holder is the store's client.Holder. A plan grants it only keys of which no peer has a copy, as all are in a new cluster.
type holder struct{ *store }

func (h holder) Standing() client.Standing { return *h.standing.Load() }

// change saves a new standing, together with whatever else edit does.
func (h holder) change(edit func(*client.Standing)) error {
	return h.do(func() error {
		edit(&h.folder.Standing)
		h.mustSync, h.folder.Skipped = true, nil
		h.whenSaved(func() { h.standing.Store(new(h.folder.Standing)) })
		return nil
	})
}

func (h holder) Join(_ context.Context, cluster, survey uint64) ([]client.Claim, error) {
	var copies []client.Claim
	err := h.change(func(standing *client.Standing) {
		standing.Cluster, standing.Survey, standing.Paused = cluster, survey, true
		for _, g := range h.copies {
			// Peers that leave this store out would say that it has been removed.
			peers := g.voters()
			if slices.Contains(g.Conf.GetLearners(), h.id) {
				peers = append(peers, h.id)
			}
			copies = append(copies, client.Claim{Region: region.Region{ID: g.ID, Range: g.Range, Epoch: g.Epoch, Peers: peers}, Doubted: !g.hasLeader()})
		}
	})
	if err != nil {
		return nil, err
	}
	return copies, nil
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
