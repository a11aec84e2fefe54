package budget

import (
	"time"

	"quarry.example/quarry/internal/fairshare"
)

// party is the connections that have one share of a lane between them, however many they are: those of a certificate's
// holder, or all that are the cluster's own. Those have as much as all other parties together, since others wait for their answers.
type party struct {
	holder fairshare.Claimant
	own    bool
}

var ownParty = party{own: true}

// ServeCluster says that the connection is a store's, a feed server's or a planner's.
func (c *Client) ServeCluster() {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.party = ownParty
}

// parties counts the connections of each that have jobs waiting in one lane.
type parties map[party]int

func (p parties) enter(q *queue) {
	q.party = q.client.party
	p[q.party]++
}

func (p parties) leave(q *queue) {
	if p[q.party]--; p[q.party] == 0 {
		delete(p, q.party)
	}
}

// price returns what some work of q's counts for, in the order of turns.
func (p parties) price(q *queue, work time.Duration) time.Duration {
	sharers, others := p[q.party], len(p)
	if sharers > 0 {
		others--
	}
	if len(q.jobs) == 0 {
		sharers++
	}
	if work *= time.Duration(sharers); q.party.own {
		return work / time.Duration(max(others, 1))
	}
	return work
}
