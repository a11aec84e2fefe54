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

// parties counts the connections that have jobs waiting in one lane, of each party and of all.
type parties struct {
	waiting map[party]int
	all     int
}

func (p *parties) enter(q *queue) {
	q.party = q.client.party
	p.waiting[q.party]++
	p.all++
}

func (p *parties) leave(q *queue) {
	p.all--
	if p.waiting[q.party]--; p.waiting[q.party] == 0 {
		delete(p.waiting, q.party)
	}
}

// price returns what some work of q's counts for, in the order of turns. That is the work itself if only its party waits.
func (p *parties) price(q *queue, work time.Duration) time.Duration {
	if len(q.jobs) == 0 {
		p.enter(q)
		defer p.leave(q)
	}
	count := len(p.waiting)
	factor := float64(p.waiting[q.party]*count) / float64(p.all)
	if q.party.own && count > 1 {
		factor /= float64(count - 1)
	}
	return time.Duration(float64(work) * factor)
}
