package recoverymodel

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

// This model asks when a blank machine may believe a greeting, which the one of memberships takes for granted.
// Machine 0 leads, and may be frozen between any two steps, with its clock. Meanwhile the others may elect
// another and change the members, of which it hears nothing. One machine may be put back whole, and any replaced by blank ones.

// lastTick is the highest that the leader's clock goes.
const lastTick = 3

// belief is what a blank machine asks of a greeting before it takes an ID.
type belief int

const (
	knowsALeader belief = iota
	confirmedThisTick
	confirmedSinceFirstGreeting
)

type thaw struct {
	// now is the leader's clock. Its latest read request was sent at sentAt, and the latest that a majority answered at confirmedAt.
	now, sentAt, confirmedAt uint8
	answered                 set
	changed                  bool
	// knows has the machines that know of the change, and joined the blank ones that have taken their old ID.
	knows, putBack, blank, joined set
	// firstGreeting is the leader's clock in the first greeting that each blank machine got, or 0.
	firstGreeting [machines]uint8
	// dialledAt is the leader's clock when it began the dial that is under way, or 0.
	dialledAt uint8
}

type greetings struct {
	voters int
	belief belief
	// madeBeforeDialling lets a greeting be older than the machine that gets it.
	madeBeforeDialling bool
}

func (g greetings) isMajority(s set) bool { return 2*s.size() > g.voters }

func (g greetings) successors(s thaw, visit func(thaw)) {
	step := func(possible bool, change func(*thaw)) {
		if next := s; possible {
			change(&next)
			visit(next)
		}
	}
	step(s.now < lastTick, func(n *thaw) { n.now++ })
	step(s.sentAt < s.now, func(n *thaw) { n.sentAt, n.answered = s.now, 1 })
	step(g.madeBeforeDialling && s.dialledAt == 0, func(n *thaw) { n.dialledAt = s.now })
	// The answers may have waited through a freeze.
	step(g.isMajority(s.answered), func(n *thaw) { n.confirmedAt = s.sentAt })
	for told := range set(1 << g.voters) {
		// A blank machine that has joined may have been refilled, and so take part.
		able := told&(s.putBack|s.blank&^s.joined) == 0
		step(!s.changed && !told.has(0) && able && g.isMajority(told), func(n *thaw) {
			n.changed, n.knows, n.blank, n.joined = true, told, s.blank&^told, s.joined&^told
		})
	}
	for i := 1; i < g.voters; i++ {
		one := set(1) << i
		// One that has restarted answers nothing until it has recovered.
		step(s.sentAt > 0 && !(s.knows|s.putBack|s.blank).has(i), func(n *thaw) { n.answered |= one })
		step(s.putBack == 0 && s.knows.has(i), func(n *thaw) { n.knows, n.putBack = s.knows&^one, one })
		step(!s.putBack.has(i), func(n *thaw) {
			n.knows, n.blank, n.joined, n.firstGreeting[i] = s.knows&^one, s.blank|one, s.joined&^one, 0
		})
		step((s.blank &^ s.joined).has(i), func(n *thaw) { g.greet(n, i) })
	}
}

func (g greetings) greet(s *thaw, to int) {
	if s.firstGreeting[to] == 0 {
		s.firstGreeting[to] = cmp.Or(s.dialledAt, s.now)
	}
	if s.dialledAt != 0 {
		s.dialledAt = 0 // At worst it proves nothing by itself.
		return
	}
	if g.belief == knowsALeader || g.belief == confirmedThisTick && s.confirmedAt == s.now || s.confirmedAt > s.firstGreeting[to] {
		s.joined |= 1 << to
		s.firstGreeting[to] = 0
	}
}

// search reports whether the replaced members can all answer a recovery with nothing later, and most as whole.
// It also reports whether any blank machine ever joins.
func (g greetings) search() (forks, joins bool) {
	stack, seen := []thaw{{now: 1}}, map[thaw]bool{}
	for len(stack) > 0 && !forks {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		forks = s.changed && s.knows == 0 && s.joined == s.blank && g.isMajority((1<<g.voters-1)&^s.blank)
		joins = joins || s.joined != 0
		g.successors(s, func(next thaw) {
			if !seen[next] {
				seen[next] = true
				stack = append(stack, next)
			}
		})
	}
	return forks, joins
}

func TestALeaderThatWasFrozenRevivesNoMembership(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		greetings
		safe bool
	}{
		"a majority since the first greeting": {greetings{belief: confirmedSinceFirstGreeting}, true},
		"knowing a leader is enough":          {greetings{belief: knowsALeader}, false},
		"a recent majority is enough":         {greetings{belief: confirmedThisTick}, false},
		"a greeting is made before the dial":  {greetings{belief: confirmedSinceFirstGreeting, madeBeforeDialling: true}, false},
	} {
		c.voters = 3
		forks, joins := c.search()
		require.Equal(t, c.safe, !forks, name)
		require.True(t, joins, name)
	}
	forks, joins := greetings{voters: 5, belief: confirmedSinceFirstGreeting}.search()
	require.False(t, forks)
	require.True(t, joins)
}
