package main

import (
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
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
	if !slices.ContainsFunc(g.voters(), func(id uint64) bool { return id != g.s.id && !g.s.absent[id] && !slices.Contains(g.backers, id) }) {
		g.setUnsure(false)
	}
	return !g.Unsure
}

// noteAbsentees finds the stores that the operator has done without, if any group waits for its peers.
func (s *store) noteAbsentees() {
	if len(s.find(func(g *group) bool { return g.Unsure })) == 0 {
		return
	}
	stores, _ := s.cluster.AllStores(s.life)
	absent := map[uint64]bool{}
	for _, other := range stores {
		absent[other.ID] = other.Awaited || other.Removed
	}
	s.post(func() { s.absent = absent })
}

// awaitOpening keeps the folder as it is while the cluster is closed. A save would give an old copy a new mark, before the other
// stores have said how far this one had got.
func (s *store) awaitOpening() {
	for ; s.life.Err() == nil; time.Sleep(storefeed.TickInterval) {
		if closure, err := s.cluster.Closure(s.life); err == nil && closure == nil {
			break
		}
	}
	if err := s.giveMark(region.Mark{}); err != nil {
		s.stop(err)
	}
}

// checkCluster refuses a store that a restore has left behind, and that still runs.
func (s *store) checkCluster(theirs uint64) error {
	if theirs != 0 && theirs != s.cluster.ClusterID() {
		return client.ErrWrongCluster
	}
	return nil
}

// wasIn says whether the folder has been in a cluster in which a peer says that the store joined a region, and stops the store if not.
// It has then lost what it promised, which the replicas cannot tell if they were restored from a backup that is older than the store.
func (s *store) wasIn(cluster uint64) bool {
	was := cluster == 0 || cluster == s.folder.Cluster || slices.Contains(s.folder.Earlier, cluster)
	if !was {
		s.stop(fmt.Errorf("%w: store %d had another folder before the cluster was restored: start it on that, or if that is lost, "+
			"run `quarry store remove %[2]d --give-up-keys`, and start an empty folder under a new ID", client.ErrOldFolder, s.id))
	}
	return was
}
