package delivery

import (
	"context"
	"runtime"
	"time"

	"quarry.example/quarry/internal/wake"
)

// While changes come, rounds are as frequent as a budget of cores allows, each just after a seal. The usual period is for
// resolved timestamps alone, and for a server whose changes take the budget themselves. See journal/delivery/early-rounds.md.
const (
	// The budget is one core in budgetShare, and mostCores at most.
	budgetShare, mostCores = 6, 0.6
	// What a round takes of it for each sender and subscription, and what a change takes.
	senderCost, subscriptionCost, changeCost = 10 * time.Microsecond, time.Microsecond, 3 * time.Microsecond
	// A network may run out of packets first. All the servers together send one each packetCost at most.
	packetCost = 9 * time.Microsecond
	// Senders are in groups that take turns, so that a crowd's packets are spread out. Seals are at least leastStep apart.
	senderGroups, leastStep = 8, 2 * time.Millisecond
	// A timer that is later than timerSlack has waited for a core. Rounds are then lateCost times as much further apart.
	timerSlack, lateCost = 1500 * time.Microsecond, 16
	// The rate of changes is taken over rateSpan.
	rateSpan = 250 * time.Millisecond
)

// earlyRounds is a server's state for them.
type earlyRounds struct {
	groups [senderGroups]senderGroup

	// The rest belongs to startRounds. The changes up to counted came before countedAt, and took so many cores.
	next      int
	counted   uint64
	countedAt time.Time
	cores     float64
	// late is how much its timers have been, lately.
	late time.Duration
}

func budget() float64 { return min(float64(runtime.GOMAXPROCS(0))/budgetShare, mostCores) }

// gapFor returns the time between early rounds that keeps them within the budget, of which some cores are spent.
func gapFor(senders, subscriptions int64, spent float64) time.Duration {
	round := time.Duration(senders)*senderCost + time.Duration(subscriptions)*subscriptionCost
	left := budget() - spent
	if left <= 0 {
		return longestRound
	}
	return time.Duration(min(float64(round)/left, float64(longestRound)))
}

// startRounds is a chore. It waits for a change, and goes on until every group has had a round since the last.
func (s *Service) startRounds(ctx context.Context) {
	select {
	case <-s.source.Changed:
	case <-ctx.Done():
	}
	e, at := &s.early, time.Now()
	for owed := senderGroups; owed > 0 && ctx.Err() == nil; {
		if span := time.Since(e.countedAt); span >= rateSpan {
			changes := s.source.Changes.Load()
			e.cores, e.counted, e.countedAt = float64(changes-e.counted)*float64(changeCost)/float64(span), changes, time.Now()
		}
		gap := max(gapFor(s.senderCount.Load(), s.sessions.SubscriberCount.Load(), e.cores), leastStep)
		gap = max(gap, time.Duration(s.senderCount.Load()*int64(1+s.source.LeasedPeers()))*packetCost) + lateCost*max(e.late-timerSlack, 0)
		if gap >= s.usualPeriod() || s.senderCount.Load() == 0 {
			e.sleepUntil(ctx, time.Now().Add(rateSpan))
			return
		}
		groups := int((senderGroups*leastStep + gap - 1) / gap)
		s.source.Log.Seal()
		for range groups {
			e.groups[e.next].startRound(s.source.Log)
			e.next, owed = (e.next+1)%senderGroups, owed-1
		}
		// A timer that is late shortens the next wait, by half at most.
		step := gap * time.Duration(groups) / senderGroups
		at = at.Add(max(step, time.Since(at)+step/2))
		e.sleepUntil(ctx, at)
		select {
		case <-s.source.Changed:
			owed = senderGroups
		default:
		}
	}
}

func (e *earlyRounds) sleepUntil(ctx context.Context, at time.Time) {
	wake.Sleep(ctx, time.Until(at))
	e.late += (min(time.Since(at), 8*timerSlack) - e.late) / 8
}
