package raftsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/server/internal/consensus/core"
)

const scenesInAStory = 12

// author draws scenes. Each story has its own habits, so that rare combinations come up.
type author struct {
	*rand.Rand
	cast
	stops, machines, words []string
	// upgradedBy is the scene in which the last replicas are upgraded.
	upgradedBy int
	// joined counts the spares that have been named in a change.
	joined int
	story  []scene
}

func newAuthor(seed uint64, c cast) *author {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 2)), cast: c}
	some := func(always []string, optional ...string) []string {
		return append(always, slices.DeleteFunc(optional, func(string) bool { return a.IntN(2) == 0 })...)
	}
	a.stops, a.machines, a.words = some([]string{"stop"}, "kill", "stop"), some([]string{""}, "reboot", "move"), some(nil, "vouch", "trust", "")
	if a.words == nil {
		a.words = []string{""}
	}
	if a.upgradedBy = 2 + a.IntN(5); c.goesBackMidway {
		a.machines, a.words, a.upgradedBy = some([]string{""}, "reboot"), []string{"vouch"}, scenesInAStory
	}
	return a
}

func oneOf[T any](a *author, from ...T) T { return from[a.IntN(len(from))] }

func (a *author) next(s *stage) *scene {
	if len(a.story) == scenesInAStory {
		return nil
	}
	c := scene{id: len(a.story) + 1, cutFirst: a.IntN(2) == 0, hurry: a.IntN(12) == 0}
	members := s.memberships[len(s.memberships)-1]
	if a.IntN(6) == 0 {
		members = oneOf(a, s.memberships...)
	}
	a.drawGroup(s, &c, members)
	word, rate := oneOf(a, a.words...), a.Float64()
	for i := range s.replicas {
		if c.acts[i].word = word; a.Float64() < rate {
			c.acts[i].stop, c.acts[i].machine = oneOf(a, a.stops...), oneOf(a, a.machines...)
		}
	}
	midway := a.upgrades && c.id <= a.upgradedBy
	switch {
	case (!midway || a.goesBackMidway) && s.heldAt > 0 && a.IntN(5) < 2:
		a.drawLoss(s, &c, members)
	case midway:
		a.drawReleases(s, &c)
	}
	if a.spares > 0 && a.IntN(2) == 0 {
		a.drawChange(s, &c)
	}
	a.story = append(a.story, c)
	return &c
}

// drawGroup has a majority of some members' voters meet, which is mostly a bare one, and any of the other machines.
func (a *author) drawGroup(s *stage, c *scene, members core.Membership) {
	var voters []int
	for _, i := range a.Perm(len(s.replicas)) {
		if s.replicas[i].votesIn(members) {
			voters = append(voters, i)
		} else {
			c.acts[i].meets = a.IntN(4) > 0
		}
	}
	size := len(voters)/2 + 1
	if a.IntN(4) == 0 {
		size += a.IntN(len(voters) - size + 1)
	}
	if a.IntN(2) == 0 { // The same group stays together.
		slices.SortStableFunc(voters, func(i, j int) int { return b2i(s.holders[j]) - b2i(s.holders[i]) })
	}
	if a.IntN(6) == 0 {
		c.apart = [2]int{voters[0], voters[1+a.IntN(size-1)]}
	}
	for _, i := range voters[:size] {
		c.acts[i].meets = true
	}
}

// drawReleases has replicas go back and forth, in any order and whoever is away.
func (a *author) drawReleases(s *stage, c *scene) {
	for i, r := range s.replicas {
		act := &c.acts[i]
		if act.release = oneOf(a, "", "upgrade", "upgrade", "downgrade"); c.id == a.upgradedBy && r.runsLastRelease {
			act.release, act.stop = "upgrade", oneOf(a, a.stops...)
		} else if c.id == a.upgradedBy {
			act.release = ""
		}
	}
}

// drawLoss gives a scene the shape that any loss must end in: some that hold the last commit go back, and the other voters that hold it are away.
func (a *author) drawLoss(s *stage, c *scene, members core.Membership) {
	old := (s.fewestVoters - 1 + b2i(a.halfMayBeOld)) / 2
	if a.IntN(4) == 0 {
		old = 1
	}
	from, calm := s.heldAt, a.IntN(4) > 0
	for _, i := range a.Perm(len(s.replicas)) {
		act, votes := &c.acts[i], s.replicas[i].votesIn(members)
		if act.meets = !s.holders[i] || a.IntN(16) == 0; calm {
			act.stop, act.machine = "", ""
		}
		if votes && (!s.holders[i] || old == 0) || !votes && a.IntN(4) > 0 {
			continue
		}
		if old -= b2i(votes); a.IntN(3) == 0 {
			from = 1 + a.IntN(s.heldAt)
		}
		act.meets, act.stop, act.from = true, "", from
		act.machine = oneOf(a, "machine", "machine", "machine", "machine", "machine", "machine", "folder", "empty", "blank")
		for _, m := range s.copies[i] {
			if m.left && a.IntN(4) > 0 {
				act.from, act.machine = m.scene, "return"
			}
		}
		if a.upgrades {
			act.release = oneOf(a, "", "", "upgrade")
		}
	}
}

// drawChange names each spare once, as the servers take only an empty folder. A change may be cut short at any step.
func (a *author) drawChange(s *stage, c *scene) {
	c.change = change{kind: "remove", leaving: a.IntN(len(s.replicas)), lasts: oneOf(a, 0, time.Duration(a.IntN(400))*ms, 800*ms, 800*ms)}
	if a.joined < a.spares && leaderOf(s.replicas) != nil && a.IntN(3) > 0 {
		c.change.kind, c.change.joining = oneOf(a, "add", "add", "replace", "replace", "replace", "add a learner"), a.voters+a.learners+a.joined
		c.acts[c.change.joining].meets = true
		a.joined++
	}
	if a.IntN(2) == 0 {
		return
	}
	c.change.splits, c.change.lasts = true, 1500*ms
	for i := range s.replicas {
		c.acts[i].meets, c.change.withLeader[i] = true, a.IntN(3) == 0 || i == c.change.joining && c.change.kind != "remove"
	}
}

func b2i(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (c cast) replay(t *testing.T, seed uint64, story []scene) string {
	return c.play(t, seed, new(tally), func(*stage) (next *scene) {
		if len(story) > 0 {
			next, story = &story[0], story[1:]
		}
		return next
	})
}

// shrink drops all that a story can fail without.
func (c cast) shrink(t *testing.T, seed uint64, story []scene) []scene {
	for changed := true; changed; {
		changed = false
		try := func(less []scene) {
			if !slices.Equal(less, story) && c.replay(t, seed, less) != "" {
				story, changed = less, true
			}
		}
		edit := func(k int, change func(*scene)) {
			less := slices.Clone(story)
			change(&less[k])
			try(less)
		}
		for k := len(story) - 2; k >= 0; k-- {
			try(slices.Delete(slices.Clone(story), k, k+1))
		}
		for k := range story {
			edit(k, func(s *scene) { s.hurry = false })
			edit(k, func(s *scene) { s.apart = [2]int{} })
			edit(k, func(s *scene) { s.cutFirst = false })
			edit(k, func(s *scene) { s.change = change{} })
			edit(k, func(s *scene) { s.change.splits = false })
			for i := range c.size() {
				edit(k, func(s *scene) { s.acts[i] = act{meets: s.acts[i].meets} })
				edit(k, func(s *scene) { s.acts[i].word = "" })
				edit(k, func(s *scene) { s.acts[i].machine = "" })
				edit(k, func(s *scene) { s.acts[i].release = "" })
			}
		}
	}
	return story
}

func (c cast) tell(story []scene) string {
	var text strings.Builder
	for _, s := range story {
		fmt.Fprintf(&text, "scene %d:%s", s.id, strings.Repeat(" cut;", b2i(s.cutFirst)))
		var group []int
		for i, a := range s.acts[:c.size()] {
			if a.from != 0 {
				a.machine += fmt.Sprint(" of scene ", a.from)
			}
			if what := strings.Fields(strings.Join([]string{a.stop, a.machine, a.release, a.word}, " ")); len(what) > 0 {
				fmt.Fprintf(&text, " %d: %s;", i+1, strings.Join(what, " "))
			}
			if a.meets {
				group = append(group, i+1)
			}
		}
		fmt.Fprintf(&text, " %v meet%s", group, strings.Repeat(" until a fence", b2i(s.hurry)))
		if s.apart[0] != s.apart[1] {
			fmt.Fprintf(&text, ", %d and %d apart", s.apart[0]+1, s.apart[1]+1)
		}
		if s.change.kind != "" {
			fmt.Fprintf(&text, "; %s, for %v, with %d joining or %d leaving", s.change.kind, s.change.lasts, s.change.joining+1, s.change.leaving+1)
		}
		if s.change.splits {
			fmt.Fprintf(&text, ", and a split that leaves %v with the leader", s.change.withLeader[:c.size()])
		}
		text.WriteString("\n")
	}
	return text.String()
}
