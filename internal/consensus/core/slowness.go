package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A voter is slow if the best of its last judgedWindows is over slowFactor times another's mean, and slowMargin more.
	judgedWindows = 6
	slowFactor    = 2
	slowMargin    = 5 * time.Millisecond
	// lossMargin is what half a percent of lost packets counts for, which reaches a store's 99th percentile.
	lossMargin = 20 * time.Millisecond
	// A voter's roughness is the worst excess of its last roughWindows, but for a few. A quiet link loses
	// few packets, so it takes longer than judgedWindows to tell that it loses none.
	roughWindows, excusedWindows = 20, 4
	// A cost of leading stands until no leader has been slow for calmTicks, and for longestCostTicks at most.
	calmTicks        = int(time.Minute / TickInterval)
	longestCostTicks = 10 * calmTicks
	// Slow leaders prolong it only if one was slow within trialWindows of the handover. One that led well at first has a fault of its own.
	trialWindows = 3 * judgedWindows
)

// Standing is what a voter tells the others of its waits.
type Standing struct {
	// Offer is its mean wait, with its disk's and its roughness, or 0 if it is not fit to lead.
	Offer time.Duration `json:",omitempty"`
	Slow  bool          `json:",omitempty"`
	// Disk is how long its log's writes have lately taken, whether or not it is fit.
	Disk time.Duration `json:",omitempty"`
	// CostOfLeading is the wait at which it handed over, unless it has been slow since.
	CostOfLeading time.Duration `json:",omitempty"`
	// Unready says that it does not serve. Unlike the others, it is as fresh as the probe.
	Unready bool `json:",omitempty"`
}

// Slowness describes a voter that is clearly slower than another.
type Slowness struct {
	// Wait is its mean wait for a majority, and Quickest the best of the others'.
	Wait, Quickest time.Duration
	// Distant says that distance explains it, and not stalls, queues or lost packets.
	Distant bool
}

// slowness compares this voter's waits with the others', to find a leader that is slow but not dead.
// No answer's correctness depends on it. journal/consensus/slow-leaders.md has the reasons for its rule.
//
// An overloaded leader looks like a sick one, and so would each successor. So one that hands over
// presumes that leading was the cause, and nobody hands over at such a wait until it proves slow as a follower too.
type slowness struct {
	clock  *clock
	raft   *raftNode
	prober *prober
	writer *logWriter
	// serving says that this replica has caught up since it started.
	serving func() bool

	windows []window // the newest last
	own     Standing
	others  map[uint64]heardStanding
	// excesses are those of the last windows, the newest last.
	excesses [roughWindows]time.Duration
	// committed is the commit index at the end of the last window.
	committed uint64
	// handedOverAt is when this replica last did so for being slow, and windowsSince how many have ended since.
	handedOverAt, windowsSince int
	slowLeaderAt               int
	// windowsLed is how many have ended since this replica last did not lead.
	windowsLed int
	// writing sums, over this window's ticks, how many whole ticks the log's writes were taking.
	writing, ticks int
}

type heardStanding struct {
	Standing
	at int
}

func (s *slowness) receive(from uint64, probe Probe) {
	if !probe.Answer {
		s.others[from] = heardStanding{probe.Standing, s.clock.now}
	}
	s.prober.receive(from, probe)
}

// standing is another voter's, or nothing if that has been silent for a window.
func (s *slowness) standing(id uint64) Standing {
	if heard := s.others[id]; s.clock.since(heard.at) <= int(waitWindow/TickInterval) {
		return heard.Standing
	}
	return Standing{}
}

// serves reports whether another voter has lately said that it does.
func (s *slowness) serves(id uint64) bool {
	heard, found := s.others[id]
	return found && s.clock.since(heard.at) <= int(waitWindow/TickInterval) && !heard.Unready
}

func (s *slowness) tick() {
	if !s.raft.isLeader() {
		s.windowsLed = 0
	}
	s.writing, s.ticks = s.writing+max(s.writer.writeTicks(), s.writer.lastTicks, 1)-1, s.ticks+1
	s.own.Unready = !s.serving()
	ended, ok := s.prober.tick(s.own)
	if !ok {
		return
	}
	ended.disk = time.Duration(s.writing) * TickInterval / time.Duration(s.ticks)
	s.writing, s.ticks = 0, 0
	s.windowsLed++
	keepsUp := s.serving() && s.raft.applied.Index >= s.committed && s.writer.writeTicks() < slowDiskTicks
	s.committed = s.raft.state.Commit
	s.excesses[copy(s.excesses[:], s.excesses[1:])] = ended.excess
	s.windows = append(s.windows[max(len(s.windows)+1-judgedWindows, 0):], ended)
	if s.own.Disk = s.mean().disk; len(s.windows) < judgedWindows {
		return
	}
	id, offer := s.quickest()
	s.own.Offer, s.own.Slow = 0, id != raft.None && s.slowBeside(offer)
	// Distance would stay the same if it led, but stalls and losses would grow with its traffic.
	if mean := s.mean(); keepsUp {
		roughness := slices.Sorted(slices.Values(s.excesses[:]))[roughWindows-1-excusedWindows]
		s.own.Offer = mean.wait + mean.disk + slowFactor*max(roughness, mean.excess)
	}
	s.reviseCostOfLeading()
}

func (s *slowness) reviseCostOfLeading() {
	confirmed := s.slowLeaderAt > s.handedOverAt
	if s.standing(s.raft.leader).Slow && (confirmed || s.windowsSince < trialWindows) {
		s.slowLeaderAt = s.clock.now
	}
	s.windowsSince++
	stillSlow := s.own.Slow && s.windowsSince >= judgedWindows/2
	if stillSlow || s.clock.since(s.slowLeaderAt) > calmTicks || s.clock.since(s.handedOverAt) > longestCostTicks {
		s.own.CostOfLeading = 0
	}
}

func (s *slowness) mean() (mean window) {
	for _, w := range s.windows {
		mean.wait += w.wait / judgedWindows
		mean.excess += w.excess / judgedWindows
		mean.loss += w.loss / judgedWindows
		mean.disk += w.disk / judgedWindows
	}
	return mean
}

func (s *slowness) slowBeside(offer time.Duration) bool {
	return s.clearlySlowerThan(offer) || s.losesMoreThan(offer)
}

// losesMoreThan reports whether steady losses alone cost more than an offer. That counts the
// network's jitter several times, so what this voter has of it too is left out.
func (s *slowness) losesMoreThan(offer time.Duration) bool {
	mean := s.mean()
	offer = max(offer-(1+slowFactor)*(mean.excess-mean.loss), 0)
	return mean.loss > offer+lossMargin && !slices.ContainsFunc(s.windows, func(w window) bool { return w.loss <= offer+slowMargin })
}

func (s *slowness) clearlySlowerThan(wait time.Duration) bool {
	for _, w := range s.windows {
		if w.wait <= slowFactor*wait+slowMargin {
			return false
		}
	}
	return true
}

// quickest is the other voter with the best offer, if any has made one.
func (s *slowness) quickest() (id uint64, offer time.Duration) {
	for _, other := range s.prober.others() {
		if o := s.standing(other).Offer; o != 0 && (id == raft.None || o < offer) {
			id, offer = other, o
		}
	}
	return id, offer
}

// slowNotCutOff leaves out round trips that outlast a window. Those are a cut's, or a full
// network's, whose queues follow the leader and would make a handover take seconds.
func (s *slowness) slowNotCutOff() bool {
	return s.own.Slow && s.windows[judgedWindows-1].wait < waitWindow
}

func (s *slowness) describe() *Slowness {
	id, quickest := s.quickest()
	if id == raft.None || !s.slowNotCutOff() {
		return nil
	}
	// As for being slow at all, the best window counts: one stall or lost packet does not make a distant voter sick.
	distant := slices.ContainsFunc(s.windows, func(w window) bool { return w.excess <= slowFactor*quickest+slowMargin })
	return &Slowness{Wait: s.mean().wait, Quickest: quickest, Distant: distant && !s.losesMoreThan(quickest)}
}

// successor is the voter that would be clearly quicker as the leader, if there is one. A new leader
// names none: the last may have given way in order to stop or be removed, and would still look quick.
func (s *slowness) successor() uint64 {
	if s.windowsLed < judgedWindows || !s.slowNotCutOff() {
		return raft.None
	}
	id, offer := s.quickest()
	cost := s.own.CostOfLeading
	for _, other := range s.prober.others() {
		cost = max(cost, s.standing(other).CostOfLeading)
	}
	if !s.slowBeside(offer) || !s.clearlySlowerThan(cost) {
		return raft.None
	}
	return id
}

func (s *slowness) observeHandover() {
	s.own.CostOfLeading = s.mean().wait
	s.handedOverAt, s.slowLeaderAt, s.windowsSince = s.clock.now, s.clock.now, 0
}
