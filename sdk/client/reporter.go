package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/pace"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// longestDelay is how long a heartbeat waits for others to share its message. See journal/requests/sending.md.
	longestDelay      = 3 * time.Millisecond
	defaultMaxPending = 1 << 18
	// maxFrames is the most messages that a Reporter has unanswered, but for one of announcements behind heartbeats. A long
	// split counts as several, since a server that has had its credit's worth would read no ping behind the next.
	maxFrames = 8
	// A message that takes lateAfter longer than the quickest has been waiting in a queue. More messages would only
	// lengthen that, where no newer report can stand for an older, until they were refused. See journal/requests/overload.md.
	lateAfter = 50 * time.Millisecond
	// A backlog that has lasted this long is coalesced, as after a failure. A leader that is slow and
	// refuses nothing would otherwise be left with every report that it fell behind by.
	farBehind = time.Second
)

// ReporterConfig sets up a Reporter.
type ReporterConfig struct {
	// OnAnswers is called with each batch of answers, one call at a time. The slice is only lent.
	OnAnswers func([]Answer)
	// MaxDelay is how long a heartbeat waits for others to share its message, unless Flush is
	// called. The default, and the most, is 3 ms.
	MaxDelay time.Duration
	// MaxPending is the most reports that may be unanswered. The default is 262,144.
	MaxPending int
}

// Reporter sends one store's reports, and retries each until it is answered. None of its methods
// wait for the network. While its messages are waiting in queues on their way, later reports wait to share the next,
// even if asked to go at once, unless they fill one. So it sends fewer messages whenever anything on the way is full.
// Announcements do not wait for heartbeats, so a heartbeat that is held up can be outdated by a later one.
//
// It keeps the keys, peers and roles of each report without copying them, so they must not change until
// the report is answered.
type Reporter struct {
	config ReporterConfig
	client *Client
	lane   *lane
	stop   context.CancelCauseFunc
	// pumps counts the calls of pump whose work is not done.
	pumps atomic.Int32
	// slow says that the last answer was late, leaving out those to announcements that may have gone ahead.
	slow atomic.Bool

	mu      sync.Mutex
	backlog backlog
	// frames holds the messages without an answer, and sent counts their reports.
	frames []*frame
	sent   int
	// quickest is the least time that leader has taken to answer.
	quickest time.Duration
	leader   uint64
	// pace is that of the way pacedOn, and turn calls pump when that allows another message.
	pace    pace.Pace
	pacedOn *framed.Conn
	turn    *poll.Timer
	// due says that the backlog should go as soon as there is room.
	due bool
	// dueAt is when it last became so, by the clock of package hops.
	dueAt time.Duration
	// recovering holds the backlog back until the lane is ready again.
	recovering bool
	timer      *poll.Timer
	timing     bool
	// next has lent its buffer to the backlog, and will carry the next message.
	next *frame
	// behindSince is when reports that were due were first left in the backlog, or zero if none are.
	behindSince time.Time
	// releasing says that a goroutine is answering backlog.released.
	releasing bool

	// delivering also guards trips.
	delivering sync.Mutex
	trips      trips
}

// NewReporter returns a Reporter, which must be closed. With a negative setting it refuses every report.
func (c *Client) NewReporter(config ReporterConfig) *Reporter {
	config.MaxDelay, config.MaxPending = min(cmp.Or(config.MaxDelay, longestDelay), longestDelay), cmp.Or(config.MaxPending, defaultMaxPending)
	life, stop := context.WithCancelCause(c.life)
	r := &Reporter{config: config, client: c, stop: stop}
	r.lane = c.pool.newLane(life, laneKind{audience: leaderOnly, gateways: true, window: math.MaxInt, handsBack: true})
	r.timer, r.turn = poll.Main.NewTimer(r.expire), poll.Main.NewTimer(r.pump)
	// A connection has one store's share of the leader, so a client's further Reporters get their own.
	r.lane.apart = !c.reporter.CompareAndSwap(nil, r)
	c.reporters.Store(r, nil)
	return r
}

// rideOnReports sends the allocations that are queued on conn in one message with the heartbeats that
// wait. If short messages of those are unanswered, they leave with the next message or answer, unless answers are late.
func (c *Client) rideOnReports(conn *framed.Conn) {
	r := c.reporter.Load()
	if r != nil {
		r.Flush()
	}
	if r == nil || r.slow.Load() || !r.lane.awaitsShort(conn) {
		conn.Flush()
	}
}

// Close ends the Reporter. Reports that are still unanswered get no answer, and may or may not
// be saved.
func (r *Reporter) Close() {
	r.stop(ErrClosed)
	r.lane.close()
	r.turn.Stop()
	r.client.reporter.CompareAndSwap(r, nil)
	r.client.reporters.Delete(r)
}

// Heartbeat queues a report of a region that has been announced at this epoch. Its keys and peers
// are sent only if the map turns out not to hold that epoch. The error is ErrInvalid,
// ErrOverloaded or ErrClosed, and then no answer follows.
func (r *Reporter) Heartbeat(report *region.Report, tag uint64) error {
	entry := queued{Report: *report, tag: tag, given: hops.Draw()}
	entry.Short = false
	if err := entry.Validate(); err != nil {
		return refusal.Invalid.If(err)
	}
	entry.Short = true

	r.mu.Lock()
	if err := r.admit(1); err != nil {
		r.mu.Unlock()
		return err
	}
	r.backlog.add(&entry)
	r.release()
	full := !r.due && r.backlog.len() >= frameReports
	if !r.timing && !r.due {
		r.timing = true
		r.timer.Set(r.config.MaxDelay)
	}
	r.mu.Unlock()
	if full {
		r.Flush()
	}
	return nil
}

// Announce sends at once, and in full, the regions that result from a split or merge, in key order;
// or the one region that is new or has moved. Each piece gets its own answer. Errors are as for
// Heartbeat.
func (r *Reporter) Announce(pieces []region.Report, tag uint64) error {
	if err := region.ValidatePieces(pieces); err != nil {
		return refusal.Invalid.If(err)
	}
	if err := wire.CheckPiecesFit(pieces); err != nil {
		return err
	}

	r.mu.Lock()
	err := r.admit(len(pieces))
	if err == nil {
		// Growing a piece at a time would take most of a long split's time here.
		r.backlog.queue = longReports.grow(r.backlog.queue, len(pieces))
		for i := range pieces {
			r.backlog.add(&queued{Report: pieces[i], tag: tag, piece: int32(i), inGroup: len(pieces) > 1})
		}
		r.release()
	}
	r.mu.Unlock()
	r.Flush()
	return err
}

// Flush sends the queued heartbeats now. A store that reports on a timer calls it after each tick.
func (r *Reporter) Flush() {
	r.mu.Lock()
	if r.timing {
		r.timing = false
		r.timer.Stop()
	}
	r.fallDue()
	r.mu.Unlock()
	r.pump()
}

func (r *Reporter) expire() {
	r.mu.Lock()
	r.timing = false
	r.fallDue()
	r.mu.Unlock()
	r.pump()
}

func (r *Reporter) fallDue() {
	if !r.due {
		r.due, r.dueAt = true, hops.Now()
	}
}

var errBacklogFull = refusal.Overloaded.Because("the reporter has its limit of reports waiting for answers")

func (r *Reporter) admit(count int) error {
	switch {
	case r.lane.life.Err() != nil:
		return ErrClosed
	case r.config.MaxDelay < 0:
		return refusal.Invalid.Because("the reporter's MaxDelay is negative: %v", r.config.MaxDelay)
	case count > r.config.MaxPending:
		return refusal.Invalid.Because("the reporter's MaxPending is %d, so it can never take %d at once", r.config.MaxPending, count)
	}
	if !r.backlog.coalescing && (r.lane.troubled.Load() || !r.behindSince.IsZero() && time.Since(r.behindSince) > farBehind) {
		r.backlog.coalesce()
		r.release()
	}
	if r.sent+r.backlog.len()+count > r.config.MaxPending || len(r.backlog.released) > r.config.MaxPending {
		return errBacklogFull
	}
	if r.next == nil && r.backlog.len() == 0 {
		r.next = spareFrames.Get().(*frame)
		r.backlog.queue, r.next.reports = r.next.reports, nil
	}
	return nil
}

func (r *Reporter) release() {
	if len(r.backlog.released) > 0 && !r.releasing {
		// This may be the goroutine that called Heartbeat, holding a lock that OnAnswers takes.
		r.releasing = true
		go r.answerReleased()
	}
}

// answerReleased answers the superseded reports that no longer wait for their successors.
func (r *Reporter) answerReleased() {
	r.delivering.Lock()
	defer r.delivering.Unlock()
	r.mu.Lock()
	tags := r.backlog.released
	r.backlog.released, r.releasing = nil, false
	r.mu.Unlock()
	var answers []Answer
	for some := range slices.Chunk(tags, frameReports) {
		answers = answers[:0]
		for _, tag := range some {
			answers = append(answers, Answer{Tag: tag, Verdict: region.Superseded, Retried: true})
		}
		if r.config.OnAnswers != nil && r.lane.life.Err() == nil {
			r.config.OnAnswers(answers)
		}
	}
}

// pump sends the backlog, if it is due, as far as there is room.
func (r *Reporter) pump() {
	// Two callers could swap their messages, so the first does the work of any that come meanwhile.
	if r.pumps.Add(1) > 1 {
		return
	}
	for done := int32(1); done > 0; done = r.pumps.Add(-done) {
		for f := r.nextFrame(); f != nil; f = r.nextFrame() {
			f.call = &call{ctx: r.lane.life, op: wire.OpReport, body: f.encode(), done: f.answered, trip: f.trip}
			r.lane.add(f.call)
		}
	}
}

func (r *Reporter) nextFrame() *frame {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due = r.due && r.backlog.len() > 0
	if !r.due || r.recovering {
		return nil
	}
	defer func() {
		if r.backlog.len() == 0 {
			r.behindSince = time.Time{}
		} else if r.behindSince.IsZero() {
			r.behindSince = time.Now()
		}
	}()
	reports := r.sendable()
	if len(reports) == 0 {
		return nil
	}
	atRisk := atRiskFrom(reports)
	if atRisk != nil && slices.ContainsFunc(r.frames, func(f *frame) bool { return slices.ContainsFunc(f.reports, atRisk) }) {
		return nil
	}
	if couldPass(reports, r.frames) || sharesKeys(reports, r.frames) {
		return nil
	}
	r.turn.Stop()
	r.pace.Sent(time.Now(), r.silence())
	f := r.next
	r.next = nil
	if f == nil {
		f = spareFrames.Get().(*frame)
	}
	f.fill(r, r.backlog.take(len(reports), f.reports), max(r.client.pool.seen(), 1), atRisk)
	r.frames, r.sent = append(r.frames, f), r.sent+len(f.reports)
	return f
}

// sendable returns the reports of the next message, unless that must wait for an answer.
func (r *Reporter) sendable() []queued {
	open, awaited := 0, contents(0)
	for _, f := range r.frames {
		open, awaited = open+f.counts, awaited|f.contents
	}
	late := r.slow.Load() || r.leader != 0 && r.silence() > r.quickest+lateAfter
	next, fills := r.backlog.next(late)
	switch {
	// After a failure one message tests the way, and the rest wait here, where they can be coalesced.
	case open > 0 && r.lane.troubled.Load():
		return nil
	case next&awaited == 0 && (open < maxFrames || next == announcements), fills && !late && open < maxFrames:
		return beforeRepeatedPiece(r.backlog.peek())
	case late || open >= maxFrames:
		return nil
	default:
		return r.sendableEarly()
	}
}

// sendableEarly is sendable for a short message that would follow an unanswered one of its kind. It goes only if it has none of the
// same regions, since the first may yet be asked for again, or sent again on another way.
func (r *Reporter) sendableEarly() []queued {
	if wait := r.pace.Wait(time.Now(), r.silence()); wait > 0 {
		r.turn.Set(wait)
		return nil
	}
	reports := beforeRepeatedPiece(r.backlog.peek())
	if sharesRegions(reports, r.frames, func(*queued) bool { return true }) {
		return nil
	}
	return reports
}

// silence returns the age of the oldest message that is unanswered.
func (r *Reporter) silence() time.Duration {
	if len(r.frames) == 0 {
		return 0
	}
	return time.Since(r.frames[0].call.began)
}

// noteWait takes the time that a message was unanswered.
func (r *Reporter) noteWait(f *frame) {
	wait := time.Since(f.call.sentAt)
	if r.leader != f.call.replica || wait < r.quickest {
		r.leader, r.quickest = f.call.replica, wait
	}
	if r.pacedOn != f.call.answeredOn {
		r.pace, r.pacedOn = pace.Pace{}, f.call.answeredOn
	}
	r.pace.Note(wait)
	if late := wait > r.quickest+lateAfter; late || f.contents != announcements || len(f.reports) >= frameReports {
		r.slow.Store(late)
	}
}

func (r *Reporter) removeFrame(f *frame) {
	r.frames, r.sent = slices.DeleteFunc(r.frames, func(other *frame) bool { return other == f }), r.sent-len(f.reports)
}

// takeBack returns a message's reports to the backlog, where newer ones can stand for them.
func (r *Reporter) takeBack(f *frame) {
	r.mu.Lock()
	for i := range f.reports {
		r.backlog.putBack(&f.reports[i], f.call.maybeDone)
	}
	r.release()
	r.removeFrame(f)
	first := !r.recovering
	r.due, r.recovering = true, true
	r.mu.Unlock()
	if first {
		r.lane.whenReady(r.resume)
	}
}

func (r *Reporter) resume() {
	r.mu.Lock()
	r.backlog.coalesce()
	r.release()
	r.recovering = r.lane.life.Err() != nil
	r.mu.Unlock()
	r.pump()
}

// deliver answers each of a message's reports as judge says, and requeues the ones wanted in full.
func (r *Reporter) deliver(f *frame, judge func(index int, a *Answer)) {
	r.delivering.Lock()
	answers := longAnswers.grow(f.answers, len(f.reports))
	r.mu.Lock()
	for i := range f.reports {
		q := &f.reports[i]
		answers = append(answers, Answer{Tag: q.tag, Piece: int(q.piece), Retried: q.retried})
		last := len(answers) - 1
		judge(i, &answers[last])
		if answers[last].Verdict == region.SendInFull {
			answers, q.Short, r.due = answers[:last], false, true
			r.backlog.putBack(q, false)
		} else {
			answers = q.appendSuperseded(answers)
		}
	}
	if f.call.answeredOn != nil {
		r.noteWait(f)
	}
	r.release()
	r.removeFrame(f)
	r.mu.Unlock()
	f.tellPaths(answers)
	if len(answers) > 0 && r.config.OnAnswers != nil {
		r.config.OnAnswers(answers)
	}
	if f.call.answeredOn != nil && len(f.reports) < frameReports {
		r.trips.note(f.call)
	}
	r.delivering.Unlock()
	f.answers = answers
	f.recycle()
}
