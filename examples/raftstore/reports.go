package main

import (
	"math"
	"slices"

	"quarry.example/quarry/region"
)

// measurement is a region's size at a version, as of an index of its log.
type measurement struct{ version, index, bytes, keys uint64 }

// mayReport is false of a leader that has lost its majority, which the map should not take for alive.
func (g *group) mayReport() bool { return g.isLeader() && g.confirmed() != 0 }

// describe returns the region's next report. The counter starts again with the process, and so does the term.
func (g *group) describe() region.Report {
	g.s.reports++
	roles := &region.Roles{Learners: g.Conf.GetLearners(), Lagging: g.lagging()}
	return region.Report{Counter: g.s.reports, Unmeasured: g.size.version != g.Epoch.Version, Region: region.Region{
		ID: g.ID, Range: g.Range, Epoch: g.Epoch, Leader: g.s.id, Term: g.term, Peers: g.voters(), Roles: roles.Clone(), Bytes: g.size.bytes, Keys: g.size.keys,
	}}
}

// report tells the map of any change, at once.
func (g *group) report() {
	if !g.mayReport() {
		return
	}
	var err error
	next, last := g.describe(), &g.reported
	switch {
	case next.CompareState(&last.Region) != 0:
		err = g.s.reporter.Announce([]region.Report{next}, g.ID)
	case next.Bytes != last.Bytes || next.Unmeasured != last.Unmeasured || !slices.Equal(next.Lagging(), last.Lagging()):
		err = g.s.reporter.Heartbeat(&next, g.ID)
	}
	if err == nil {
		g.reported = next
	}
}

// announceSplit reports the pieces together, so that no router sees a gap. This store is the likeliest to lead them.
func (g *group) announceSplit(pieces []state) {
	reports := make([]region.Report, len(pieces))
	for i, piece := range pieces {
		reports[i] = g.describe()
		reports[i].ID, reports[i].Range = piece.ID, piece.Range
	}
	// Otherwise each piece is announced by itself.
	if g.Epoch == pieces[0].Epoch {
		_ = g.s.reporter.Announce(reports, g.ID)
	}
}

// heartbeat reports every region that the store leads, which also makes up for any report that was refused.
func (s *store) heartbeat() {
	s.post(func() {
		led := map[uint64]region.Range{}
		for _, g := range s.copies {
			if g.mayReport() {
				led[g.ID] = g.Range
				_ = s.reporter.Heartbeat(new(g.describe()), g.ID)
			}
		}
		s.refusals.age(led)
	})
}

// reportAgain is a chore that waits until feeds wait for the map, and then repeats the reports that it lacks.
func (s *store) reportAgain() {
	select {
	case unmapped := <-s.feed.Unmapped():
		s.post(func() {
			for _, g := range s.copies {
				if g.mayReport() && slices.ContainsFunc(unmapped, g.Range.Overlaps) {
					_ = s.reporter.Announce([]region.Report{g.describe()}, g.ID)
				}
			}
		})
	case <-s.life.Done():
	}
}

// count is a chore, so that the store's reports never wait for the loop.
func (s *store) count() {
	s.post(func() {
		var leader, voter int64
		for _, g := range s.copies {
			if g.mayReport() {
				leader++
			}
			if slices.Contains(g.voters(), s.id) {
				voter++
			}
		}
		s.leaderOf.Store(leader)
		s.voterOf.Store(voter)
	})
}

func (s *store) regions() (leader, peer int) { return int(s.leaderOf.Load()), int(s.voterOf.Load()) }

// measure reads the regions that have changed, which is good enough for an example.
func (s *store) measure() {
	s.readEach(s.find(func(g *group) bool { return g.leads && g.size.index != g.Applied.Index }), func(st state) {
		bytes, keys, _, err := s.data.size(st.Range, math.MaxUint64)
		s.post(func() {
			if g := s.groups[st.ID]; g != nil && err == nil {
				g.size = measurement{st.Epoch.Version, st.Applied.Index, bytes, keys}
				g.touch()
			}
		})
	})
}
