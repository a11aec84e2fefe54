package core

import (
	"math"
	"time"
)

const (
	// replayWindow is the least time over which a replay's speed is measured.
	replayWindow = 100 * time.Millisecond
	// loadWindow is the time over which a leader judges its own load.
	loadWindow = time.Second
	// A leader that yields adds one byte to the log for every replayLead that the member applies.
	replayLead = 2
	// It always keeps one part in keptShare of its time for applying, so no member can hold up an ordinary load.
	keptShare = 8
	// longestYield bounds one wait of the proposals, and what they can save up for a burst.
	longestYield = 500 * time.Millisecond
)

// Replay is how much of its backlog a member that does not serve yet has applied in a time.
type Replay struct {
	Bytes int
	Took  time.Duration
}

// timeFor is how long the member needs for so many bytes.
func (r Replay) timeFor(bytes int) time.Duration {
	return time.Duration(float64(r.Took) * float64(bytes) / float64(max(r.Bytes, 1)))
}

// replayMeter tells the leader how fast this replica works its backlog off.
type replayMeter struct {
	elapsed func() time.Duration
	raft    *raftNode
	send    func(Message)

	// since is 0 while there is no backlog.
	since time.Duration
	bytes int
}

func (m *replayMeter) observeApplied(bytes int, took time.Duration, serving bool) {
	if serving || !m.raft.backlogged() || !m.raft.hasLeader() {
		m.since = 0
		return
	}
	now := m.elapsed()
	if m.since == 0 {
		m.since, m.bytes = now-took, 0
	}
	if m.bytes += bytes; now-m.since >= replayWindow {
		// An earlier release ignores an answer from the future.
		m.send(Message{To: m.raft.leader, Probe: &Probe{Sent: math.MaxInt64, Answer: true, Replay: &Replay{m.bytes, now - m.since}}})
		m.since, m.bytes = now, 0
	}
}

// yielding holds a saturated leader's proposals back while a member replays that would otherwise never gain on it.
// It lasts only while that member makes progress. A leader with room never yields: its stores would begin to wait, and a
// member that cannot gain on such a load could not keep up with it afterwards either. See journal/bugs/KC17.md.
type yielding struct {
	elapsed func() time.Duration

	// slowest is from member, and counts until a time.
	slowest Replay
	member  uint64
	until   time.Duration
	// The next proposal is due at the earlier of these: by the member's speed, and by this replica's keptShare.
	byReplay, byShare time.Duration

	// surge lasts from a window in which the leader was saturated and the member gained little, until the reports of replays end.
	surge bool
	// The window began at since. The leader has applied for so long in it, and proposed so many bytes.
	since, applying time.Duration
	proposed        int
}

func (y *yielding) receive(from uint64, r Replay) {
	if now := y.elapsed(); from == y.member || now >= y.until || r.Took > y.slowest.timeFor(r.Bytes) {
		y.slowest, y.member, y.until = r, from, now+min(2*r.Took, hungDiskTicks*TickInterval)
	}
}

func (y *yielding) tick() {
	now := y.elapsed()
	if now >= y.until {
		y.member = 0
	}
	if window := now - y.since; window >= loadWindow {
		saturated, gains := y.applying > window*2/3, y.slowest.timeFor(y.proposed) < window*3/4
		y.surge = y.until > y.since && (y.surge || saturated && !gains)
		y.since, y.applying, y.proposed = now, 0, 0
	}
}

func (y *yielding) active() bool { return y.surge && y.member != 0 }

func (y *yielding) holds() bool { return y.active() && y.elapsed() < min(y.byReplay, y.byShare) }

func (y *yielding) observeProposed(bytes int) {
	y.proposed += bytes
	y.postpone(&y.byReplay, y.slowest.timeFor(replayLead*bytes))
}

func (y *yielding) observeApplied(took time.Duration) {
	y.applying += took
	y.postpone(&y.byShare, keptShare*took)
}

func (y *yielding) postpone(due *time.Duration, by time.Duration) {
	if y.active() {
		now := y.elapsed()
		*due = min(max(*due, now-longestYield)+by, now+longestYield)
	}
}
