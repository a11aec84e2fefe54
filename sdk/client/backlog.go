package client

import (
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// A message ends at either of these, except that it always holds one whole split or merge.
	frameReports, frameBytes = wire.WholeBatchReports, wire.WholeBatchBytes
	// keptReports is the largest buffer that is kept for reuse.
	keptReports = 2 * frameReports
)

// queued is a report that has no answer yet.
type queued struct {
	region.Report
	// number is its place in the order given.
	number  uint64
	tag     uint64
	piece   int32
	inGroup bool
	retried bool
	// replaced has the tags of the reports that it stands for, or is nil.
	replaced *[]uint64
	// given is when it came, by the clock of package hops, or 0 unless it is followed.
	given time.Duration
}

// contents is the kinds of report that a message holds. Any that is sent in full counts as an announcement.
type contents uint8

const (
	heartbeats contents = 1 << iota
	announcements
)

func contentsOf(reports, full int) (c contents) {
	if full < reports {
		c |= heartbeats
	}
	if full > 0 {
		c |= announcements
	}
	return c
}

func countFull(reports []queued) (full int) {
	for i := range reports {
		if !reports[i].Short {
			full++
		}
	}
	return full
}

// backlog is the reports that wait to be sent. While all goes well they are in queue, and go in the order given.
// Once any has to go out of turn they are all in arrears, until those are cleared.
type backlog struct {
	queue []queued
	// numbered counts the reports given, and announced the announcements in queue.
	numbered  uint64
	announced int
	arrears
}

func (b *backlog) add(q *queued) {
	b.numbered++
	q.number = b.numbered
	if b.filed > 0 {
		b.file(q)
		return
	}
	if b.queue = append(b.queue, *q); !q.Short {
		b.announced++
	}
}

func (b *backlog) len() int { return len(b.queue) + b.filed }

// fileAll empties the queue into the arrears.
func (b *backlog) fileAll() {
	for i := range b.queue {
		b.file(&b.queue[i])
	}
	clear(b.queue)
	if b.queue, b.announced = b.queue[:0], 0; cap(b.queue) > keptReports {
		b.queue = nil
	}
}

// putBack returns a report to its place. If it may have been saved, it says so.
func (b *backlog) putBack(q *queued, maybeSaved bool) {
	b.fileAll()
	q.retried = q.retried || maybeSaved
	b.file(q)
}

// coalesce has newer reports stand for older ones, until the backlog is next empty.
func (b *backlog) coalesce() {
	if !b.coalescing && b.len() > 0 {
		b.beginCoalescing()
		b.fileAll()
	}
}

// next says what the next message may hold, and whether it would gain nothing from waiting. Announcements go
// ahead of heartbeats unless one message takes all, or all but a long split, and is likely to be answered soon.
func (b *backlog) next(late bool) (_ contents, fills bool) {
	if b.startsWithLongSplit() {
		return announcements, true
	}
	if c := contentsOf(len(b.queue), b.announced); b.filed == 0 && (c != heartbeats|announcements || !late && b.isBrief()) {
		return c, len(b.queue) >= frameReports
	}
	b.fileAll()
	if b.urgent.live > 0 {
		return announcements, b.urgent.live >= frameReports
	}
	return heartbeats, b.filed >= frameReports
}

// isBrief reports whether the queue is at most a message's worth, or nearly all the pieces of long splits. Filing
// those would take ten times as long as sending the rest.
func (b *backlog) isBrief() bool {
	changes, most := 0, max(frameReports, len(b.queue)/4)
	for end := len(b.queue); end > 0 && changes <= most && len(b.queue) > most; changes++ {
		end -= int(b.queue[end-1].piece) + 1
	}
	return changes <= most
}

// startsWithLongSplit reports whether the queue's first message is one split or merge, and nothing else.
func (b *backlog) startsWithLongSplit() bool {
	return len(b.queue) > frameReports && b.queue[frameReports].piece == frameReports
}

// messageLength returns how many of count reports the first message takes.
func messageLength(count int, at func(int) *queued) (n int) {
	for size := 0; n < count; {
		end := n
		for ; end < count && (end == n || at(end).piece > 0); end++ {
			size += wire.MaxReportBytes(&at(end).Report)
		}
		if n > 0 && (end > frameReports || size > frameBytes) {
			break
		}
		n = end
	}
	return n
}

// peek returns the reports of the next message. They are valid until the backlog is next changed.
func (b *backlog) peek() []queued {
	if b.filed == 0 {
		return b.queue[:messageLength(len(b.queue), func(i int) *queued { return &b.queue[i] })]
	}
	reports := b.appendNext(b.queue)
	b.queue = reports[:0]
	return reports
}

// take removes the n reports that peek returned, and gives them in exchange for an empty buffer.
func (b *backlog) take(n int, buffer []queued) []queued {
	switch {
	case b.filed > 0:
		b.removeNext(n)
		buffer, b.queue = b.queue[:n], buffer
	case len(b.queue) == n:
		buffer, b.queue, b.announced = b.queue, buffer, 0
	case b.startsWithLongSplit() && n > len(b.queue)/2:
		buffer, b.queue, b.announced = b.queue[:n], append(buffer, b.queue[n:]...), b.announced-n
		clear(buffer[n:][:len(b.queue)])
	default:
		buffer = append(buffer, b.queue[:n]...)
		clear(b.queue[:n])
		b.queue = b.queue[n:]
		b.announced -= countFull(buffer)
	}
	return buffer
}

// appendSuperseded answers the reports that q stood for. Its own answer is the last in answers.
func (q *queued) appendSuperseded(answers []Answer) []Answer {
	if q.replaced == nil {
		return answers
	}
	last := answers[len(answers)-1]
	for _, tag := range *q.replaced {
		answers = append(answers, Answer{Tag: tag, Verdict: region.Superseded, Position: last.Position, Replica: last.Replica, Retried: true})
	}
	return answers
}
