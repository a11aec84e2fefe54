package main

import (
	"slices"
)

// A restored cluster has lost the latest marks, so a peer may have come back on an old copy of its folder, and would vote for a log that
// lacks what it once acknowledged. So a majority is not enough for a region's first election: every peer that has come back must agree.

// beUnsure is for a folder that has come from another cluster.
func (s *store) beUnsure() {
	for _, g := range s.copies {
		g.setUnsure(true)
	}
}

func (g *group) setUnsure(unsure bool) {
	g.Unsure, g.backers = unsure, nil
	g.s.put(groupKey(g.ID), &g.record)
}

// noteBacker takes a voter's word that its log has no more than this one, and says whether the group may count it.
func (g *group) noteBacker(store uint64) bool {
	if !g.Unsure {
		return true
	}
	if !slices.Contains(g.backers, store) {
		g.backers = append(g.backers, store)
	}
	if !slices.ContainsFunc(g.voters(), func(id uint64) bool { return id != g.s.id && !g.s.kit.Absent(id) && !slices.Contains(g.backers, id) }) {
		g.setUnsure(false)
	}
	return !g.Unsure
}

// wasIn says whether the folder has been in the cluster in which a peer says that the store joined a region, and stops the store if not.
func (s *store) wasIn(cluster uint64) bool {
	err := s.folder.CheckJoined(cluster)
	if err != nil {
		s.stop(err)
	}
	return err == nil
}
