package delivery

import (
	"slices"
	"sync"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// fewRanges is the most subscriptions of one sender that are checked for changes before it is woken.
const fewRanges = 16

// senderGroup is the senders that have their early rounds together. Waking one costs ten times as much as finding
// that it has no changes, and it would write to its socket for a resolved timestamp alone.
type senderGroup struct {
	mu      sync.Mutex
	members []*member
	news    changelog.News
}

// member is a sender's place in its group, whose lock guards index and ranges.
type member struct {
	group *senderGroup
	index int
	due   wake.Signal
	// ranges has all that it is sent, unless it is nil.
	ranges []region.Range
}

// joinGroup returns a place, which the sender must leave. Until it says what it wants, it has every early round.
func (s *Service) joinGroup(pace *pacer) *member {
	g := &s.early.groups[int(pace.moment*senderGroups)]
	g.mu.Lock()
	defer g.mu.Unlock()
	m := &member{group: g, index: len(g.members), due: wake.NewSignal()}
	g.members = append(g.members, m)
	return m
}

func (m *member) leave() {
	g := m.group
	g.mu.Lock()
	defer g.mu.Unlock()
	last := len(g.members) - 1
	g.members[m.index], g.members[last].index = g.members[last], m.index
	g.members = slices.Delete(g.members, last, last+1)
}

// want sets the ranges for whose changes it is woken. With nil, that is for any, on other servers too.
func (m *member) want(ranges []region.Range) {
	m.group.mu.Lock()
	defer m.group.mu.Unlock()
	m.ranges = ranges
}

// nextEarly returns when the sender should next have an early round, or nil. It must be called before the round in hand.
func (m *member) nextEarly(pace *pacer) <-chan struct{} {
	select {
	case <-m.due:
	default:
	}
	if pace.slowed > pace.usual {
		return nil
	}
	return m.due
}

// startRound wakes the members that may have changes to send.
func (g *senderGroup) startRound(log *changelog.Log) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.news.Begin(log)
	defer g.news.End()
	for _, m := range g.members {
		if m.ranges == nil || slices.ContainsFunc(m.ranges, g.news.Touches) {
			m.due.Raise()
		}
	}
}
