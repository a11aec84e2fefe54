package server

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/server/internal/feed/beat"
)

const (
	uplinkEvery = beat.Every
	// A subscriber's connection is looked at once it has been given lookBytes, and then for as long as any are under way.
	lookBytes = 16 << 10
	// The link's queue is kept at about shortQueue. A path that has lost packets within lately counts as having twice that,
	// and one that has carried nothing for so long is left out.
	shortQueue, lately = 15 * time.Millisecond, 200 * time.Millisecond
	// A queue that grows by response divides the share by e. So does one that stands that much too long for four times as long.
	response = 100 * time.Millisecond
	// While there is no queue the share grows ever faster, and after calmSpan there is none.
	calmSpan, memorySpan = 2 * time.Second, time.Minute
	// A full link stays full when it is paced. So a queue that outlasts uselessSpan while the link carries less than fullPart of
	// what it has is not one of bytes, or not this server's. Pacing then ends, for memorySpan.
	fullPart, uselessSpan = 0.8, 300 * time.Millisecond
	// The kernel sends up to 64 KiB at once, so with a smaller share than leastShare a server could seem silent.
	leastShare = 128 << 10
)

// uplink keeps the queue of this server's link short, since every feed waits in it. Once most paths show one, the kernel paces
// the subscribers' connections to one share each, which follows the queue. So only those that want more are delayed, and
// the relay and the rest get by. See journal/full-link.md.
type uplink struct {
	paths sync.Map // of *path
	full  atomic.Bool

	// The rest belongs to look. share is in bytes a second, and 0 while there is none.
	share float64
	// all is what the link carries, and most the highest of that, which fades over memorySpan.
	all, most                  float64
	queue, calm, useless       time.Duration
	lookedAt, toldAt, gaveUpAt time.Time
}

// path is a connection to a subscriber, or the relay's to another server. A nil one is never paced.
type path struct {
	state func() pathState
	// pace is nil for the relay's. It takes bytes a second, or 0 for no limit.
	pace  func(float64)
	given atomic.Int64

	before                      pathState
	lookedAt, lostAt, carriedAt time.Time
	// queue is as last seen, and rate is 0 unless that was just now. paced is its limit, which it has only once it has shown the link's queue itself.
	queue       time.Duration
	rate, paced float64
}

func (p *path) unpaced() *path {
	if p != nil {
		p.pace = nil
	}
	return p
}

func (p *path) give(bytes int) {
	if p != nil {
		p.given.Add(int64(bytes))
	}
}

func (u *uplink) add(p *path) (remove func()) {
	if p != nil {
		u.paths.Store(p, nil)
	}
	return func() { u.paths.Delete(p) }
}

func (p *path) look(now time.Time) {
	if p.rate = 0; p.pace != nil && p.given.Load() < lookBytes && !p.before.underWay {
		return
	}
	p.given.Store(0)
	state := p.state()
	// A packet or two may be sent again only because their acknowledgement is late.
	if int32(state.lost-p.before.lost) > 2 {
		p.lostAt = now
	}
	if p.queue = state.queued; now.Sub(p.lostAt) < lately {
		p.queue = max(p.queue, 2*shortQueue)
	}
	if p.rate = float64(state.carried-p.before.carried) / max(now.Sub(p.lookedAt), uplinkEvery).Seconds(); p.rate > 0 {
		p.carriedAt = now
	}
	p.before, p.lookedAt = state, now
}

func (s *Server) lookAtUplink(context.Context) error {
	if s.uplink.look(); s.uplink.full.Load() && time.Since(s.uplink.toldAt) > time.Minute {
		s.uplink.toldAt = time.Now()
		s.config.Logger.Warn("this server's network link is full, so the subscribers that take the most are slowed: add feed servers, or give them faster links")
	}
	return nil
}

func (u *uplink) look() {
	now := time.Now()
	span := max(now.Sub(u.lookedAt), uplinkEvery)
	var relays, busy, paced []*path
	var relayed, carried float64
	for key := range u.paths.Range {
		p := key.(*path)
		if p.look(now); p.pace == nil {
			relays, relayed = append(relays, p), relayed+p.rate
		} else if now.Sub(p.carriedAt) < lately {
			busy, carried = append(busy, p), carried+p.rate
		}
		if p.paced != 0 {
			paced = append(paced, p)
		}
	}
	steps := min(float64(span)/float64(4*response), 1)
	u.all, u.lookedAt = u.all+(carried+relayed-u.all)*steps, now
	u.most = max(u.all, u.most*math.Exp(-span.Seconds()/memorySpan.Seconds()))
	// The link's queue is no longer than the other servers wait. Any more is at the subscribers' ends, or is out of date:
	// a paced connection measures few round trips.
	longest := 3 * response
	if len(relays) > 0 {
		longest = min(longest, queueOf(relays))
	}
	queues := queueOf(busy) > shortQueue && longest > shortQueue/3
	// A stall of the machine makes round trips long too. But a link that is full carries about as much as it ever has.
	if queues && u.share == 0 && carried > 0 && carried+relayed > u.most*fullPart && span < 3*uplinkEvery && now.Sub(u.gaveUpAt) > memorySpan {
		u.begin(busy, carried, now)
	}
	if u.share != 0 {
		for _, p := range busy {
			if queues && p.paced == 0 && p.queue > shortQueue {
				p.paced, paced = math.Inf(1), append(paced, p)
			}
		}
		u.steer(min(queueOf(slices.DeleteFunc(busy, func(p *path) bool { return p.paced == 0 })), longest), span, steps)
	}
	for _, p := range paced {
		if math.Abs(p.paced-u.share) > u.share/32 {
			p.paced = u.share
			p.pace(u.share)
		}
	}
	u.full.Store(u.share != 0)
}

// begin shares out what is carried, unless nobody waits to send, or next to nothing is in flight: acknowledgements are then only being put off.
func (u *uplink) begin(busy []*path, carried float64, now time.Time) {
	var backlogs, inFlight float64
	var loses, clogged bool
	for _, p := range busy {
		if p.before.underWay {
			backlogs++
		}
		clogged = clogged || p.before.unsent
		inFlight, loses = inFlight+float64(p.before.inFlight), loses || p.lostAt.Equal(now) && p.before.inFlight > 0
	}
	if clogged && (inFlight > carried*shortQueue.Seconds()/2 || loses) {
		u.share, u.queue, u.most = carried/max(backlogs, 1), queueOf(busy), max(u.most, carried/2)
		u.all = u.most
	}
}

// queueOf returns a wait that two thirds of some paths have. A longer one is a path's own.
func queueOf(paths []*path) time.Duration {
	if len(paths) == 0 {
		return 0
	}
	slices.SortFunc(paths, func(a, b *path) int { return int(a.queue - b.queue) })
	return paths[len(paths)/3].queue
}

func (u *uplink) steer(queue, span time.Duration, steps float64) {
	if u.useless += span; queue <= shortQueue || u.all >= u.most*fullPart {
		u.useless = 0
	} else if u.useless >= uselessSpan {
		u.share, u.calm, u.useless, u.gaveUpAt = 0, 0, 0, u.lookedAt
		return
	}
	if u.calm += span; queue > shortQueue/3 {
		u.calm = 0
	}
	excess := float64(queue-shortQueue) * (1 + float64(u.calm)/float64(2*response))
	u.share = max(min(u.share*math.Exp((float64(u.queue-queue)-excess*steps)/float64(response)), u.most), leastShare)
	if u.queue = queue; u.calm >= calmSpan {
		u.share, u.calm = 0, 0
	}
}
