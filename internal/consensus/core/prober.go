package core

import (
	"cmp"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/packets"
)

const (
	// probeInterval, in ticks, shares no factor with the 100 ms of a CPU quota.
	probeInterval = 3
	// waitWindow is how long round trips are averaged for. A voter that gives no answer in one counts as taking all of it.
	waitWindow = 500 * time.Millisecond
)

// Probe times a round trip between two voters. One that is no answer also says how its sender is doing.
type Probe struct {
	// Sent is on the clock of whoever began the round trip.
	Sent   time.Duration
	Answer bool `json:",omitempty"`
	// Loss is the cost of the sender's lost packets to the recipient.
	Loss time.Duration `json:",omitempty"`
	Standing
	// Replay, if set, is all that the probe says.
	Replay *Replay `json:",omitempty"`
}

// prober measures what this replica would add to a commit if it led, disks aside. It reads a real
// clock, since ticks stop when the process does.
type prober struct {
	elapsed func() time.Duration
	clock   *clock
	raft    *raftNode
	members *members
	send    func(Message)
	packets func(to uint64) packets.Count

	began, tickedAt time.Duration
	trips           map[uint64]tripSum
	// losses are those of one term, since leading may have been their cause.
	losses map[uint64]linkLoss
	term   uint64
	// alert says that some link was rough in the last window. Probes then go with every tick, or a quiet link that is no better could look clean.
	alert bool
	// stalled is the integral, in square seconds, of how long a request would have waited for this process to run.
	stalled float64
}

// linkLoss is this voter's own figure for a link, and the other end's.
type linkLoss struct {
	there packets.Loss
	back  time.Duration
}

type tripSum struct {
	total, least time.Duration
	count        int
}

// window is the mean waits of one waitWindow.
type window struct {
	// wait is the round trip to a majority, plus the wait for this process to run.
	wait time.Duration
	// excess is the part of that which is not distance, but stalls, queues and lost packets.
	excess time.Duration
	// loss is the part of excess that lost packets count for.
	loss time.Duration
	// disk is no part of wait. It is how long the log's writes took, which slowness fills in.
	disk time.Duration
}

func (p *prober) receive(from uint64, probe Probe) {
	if !probe.Answer {
		loss := p.losses[from]
		loss.back = probe.Loss
		p.losses[from] = loss
		p.send(Message{To: from, Probe: &Probe{Sent: probe.Sent, Answer: true}})
	} else if trip := p.elapsed() - probe.Sent; trip >= 0 { // Otherwise it answers an earlier incarnation.
		sum := p.trips[from]
		p.trips[from] = tripSum{sum.total + trip, min(cmp.Or(sum.least, trip), trip), sum.count + 1}
	}
}

// tick sends the probes that are due, and returns a window if one has ended.
func (p *prober) tick(own Standing) (ended window, ok bool) {
	now := p.elapsed()
	if p.tickedAt == 0 {
		p.began, p.tickedAt = now, now
	}
	late := max(now-p.tickedAt-TickInterval, 0).Seconds()
	p.tickedAt, p.stalled = now, p.stalled+late*late/2
	if p.term != p.raft.state.Term {
		p.term = p.raft.state.Term
		clear(p.losses)
	}
	if (p.alert || p.clock.now%probeInterval == 0) && p.members.selfVotes() {
		for _, id := range p.others() {
			p.send(Message{To: id, Probe: &Probe{Sent: now, Loss: p.losses[id].there.Cost, Standing: own}})
		}
	}
	if now-p.began < waitWindow {
		return window{}, false
	}
	stall := time.Duration(p.stalled / (now - p.began).Seconds() * float64(time.Second))
	ended = p.majorityTrip()
	ended.wait, ended.excess = ended.wait+stall, ended.excess+stall
	p.began, p.stalled = now, 0
	clear(p.trips)
	return ended, true
}

func (p *prober) others() []uint64 {
	return p.members.current.voters(func(id uint64) bool { return id != p.raft.id })
}

// majorityTrip ends each link's window, and returns the mean round trip to the last voter that this one needs for a majority.
func (p *prober) majorityTrip() window {
	trips := []window{{}}
	p.alert = false
	for _, id := range p.others() {
		sum, mean, lost := p.trips[id], waitWindow, time.Duration(0)
		if sum.count > 0 {
			loss := p.losses[id]
			loss.there.EndWindow(p.packets(id))
			p.losses[id], lost = loss, (loss.there.Cost+loss.back)/2
			mean = sum.total/time.Duration(sum.count) + lost
			p.alert = p.alert || mean-sum.least >= slowMargin
		}
		trips = append(trips, window{wait: mean, excess: mean - sum.least, loss: lost})
	}
	slices.SortStableFunc(trips, func(a, b window) int { return cmp.Compare(a.wait, b.wait) })
	return trips[len(trips)/2]
}
