package budget

import (
	"container/heap"
	"maps"
	"time"

	"quarry.example/quarry/internal/fairshare"
)

// fewParties are kept after their last connection, so that one which dials anew for each read still owes for the last.
const fewParties = 1024

// party is the connections that have one share of each lane between them, however many they are and however briefly they last:
// those of a certificate's holder, or all that are the cluster's own.
type party struct {
	// own gives it as much as all other parties together, since others wait for its answers.
	own     bool
	clients int
	stakes  [2]stake
}

// stake is a party's place in one lane. Parties take turns as the clients within each do.
type stake struct {
	turn[*stake]
	// heavy holds its clients that have jobs and do not go first.
	heavy order[*queue]
	clock
}

// clock is the virtual time of some turns.
type clock struct {
	// virtualTime is the start tag of the latest turn.
	virtualTime time.Duration
	// entry is where one begins who had no jobs. It goes on with all work, or a stream of newcomers would hold virtualTime still, and starve the rest.
	entry time.Duration
}

func (c *clock) advance(by time.Duration) { c.entry = max(c.entry, c.virtualTime) + by }

func (s *stake) seat() *turn[*stake] { return &s.turn }

// ServeCluster says that the connection is a store's, a feed server's or a planner's.
func (c *Client) ServeCluster() {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.joinParty(&c.budget.own)
}

func (b *Budget) partyOf(holder fairshare.Claimant) *party {
	if p := b.parties[holder]; p != nil {
		return p
	}
	if len(b.parties) > 2*b.swept+fewParties {
		maps.DeleteFunc(b.parties, func(_ fairshare.Claimant, p *party) bool { return p.clients == 0 })
		b.swept = len(b.parties)
	}
	b.parties[holder] = new(party)
	return b.parties[holder]
}

func (c *Client) joinParty(p *party) {
	if c.party == p {
		return
	}
	c.leaveParty()
	c.party, c.inParty = p, true
	p.clients++
	for i := range c.queues {
		q := &c.queues[i]
		waits := q.in != nil
		q.unplace()
		if q.stake, q.used = &p.stakes[i], 0; waits {
			q.place()
		}
	}
}

func (c *Client) leaveParty() {
	if c.inParty {
		c.party.clients--
	}
	c.inParty = false
}

// placeStake puts s in its place in the lane, if it has heavy clients.
func (l *lane) placeStake(s *stake) {
	if s.in != nil {
		heap.Remove(s.in, s.index)
	}
	if len(s.heavy) > 0 {
		s.rank = max(s.used, l.virtualTime)
		heap.Push(&l.stakes, s)
	}
}

// chargeStake is for the work of a heavy client's turn.
func (l *lane) chargeStake(s *stake, own bool, work time.Duration) {
	work = min(work, longestDebt)
	s.advance(work / time.Duration(len(s.heavy)+1))
	others := len(l.stakes)
	if s.in != nil {
		others--
	}
	l.advance(work / time.Duration(2*others+2))
	if own {
		work /= time.Duration(max(others, 1))
	}
	s.used += work
	l.placeStake(s)
}
