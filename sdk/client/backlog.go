package client

import (
	"cmp"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// A message ends at either of these, except that it always holds one whole split or merge.
	frameReports, frameBytes = wire.WholeBatchReports, wire.WholeBatchBytes
	// keptReports is the largest buffer that is kept for reuse.
	keptReports = 2 * frameReports
	// maxSuperseded is how many replaced reports of one region wait for the answer to the newest, or
	// only one once roomySuperseded wait in all. Past that, the oldest are answered at once.
	maxSuperseded, roomySuperseded = 8, 4096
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
}

// series names the reports that can stand for each other: they differ only in order, size and roles.
type series struct {
	id, leader uint64
	epoch      region.Epoch
}

func (q *queued) series() series { return series{id: q.ID, leader: q.Leader, epoch: q.Epoch} }

// backlog is the reports that wait to be sent. They go in the order given, unless they have to be
// retried or are far behind: then only the newest of each series is kept, and the newest that has a size.
type backlog struct {
	// again holds the reports that have to be sent again, which go before the queue.
	again, queue []queued
	// numbered counts the reports given, and shuffled says that some have come back since they were last put in order.
	numbered uint64
	shuffled bool
	// superseded holds the reports that a newer one in the queue stands for.
	superseded      map[series][]queued
	supersededCount int
	// released holds the tags of superseded reports that are to be answered now.
	released []uint64
	// coalesced is how many reports were left by the last coalescing, and added how many came, or came back, since.
	coalesced, added int
}

func (b *backlog) add(q *queued) {
	b.numbered++
	q.number = b.numbered
	b.queue = append(b.queue, *q)
	b.added++
}

func (b *backlog) empty() bool { return len(b.queue) == 0 && len(b.again) == 0 }

// fillsMessage reports whether the next message would gain nothing from waiting.
func (b *backlog) fillsMessage() bool { return len(b.queue) >= frameReports || len(b.again) > 0 }

// peek returns the reports of the next message, in place.
func (b *backlog) peek() []queued {
	b.reorder()
	from := b.queue
	if len(b.again) > 0 {
		from = b.again
	}
	n, size := 0, 0
	for n < len(from) {
		end, more := n, 0
		for ; end < len(from) && (end == n || from[end].piece > 0); end++ {
			more += wire.MaxReportBytes(&from[end].Report)
		}
		if n > 0 && (end > frameReports || size+more > frameBytes) {
			break
		}
		n, size = end, size+more
	}
	return from[:n]
}

// take moves the n reports that peek returned into an empty buffer.
func (b *backlog) take(n int, buffer []queued) []queued {
	switch {
	case len(b.again) == n:
		buffer, b.again = b.again, nil
	case len(b.again) > 0:
		buffer, b.again = append(buffer, b.again[:n]...), b.again[n:]
	case len(b.queue) == n:
		buffer, b.queue = b.queue, buffer
	default:
		buffer, b.queue = append(buffer, b.queue[:n]...), b.queue[n:]
	}
	return buffer
}

// putBack returns reports to their places. If they may have been saved, they say so.
func (b *backlog) putBack(reports []queued, maybeSaved bool) {
	for _, q := range reports {
		q.retried = q.retried || maybeSaved
		b.again = append(b.again, q)
	}
	b.added, b.shuffled = b.added+len(reports), true
}

// reorder restores the order given. Otherwise a report without a size could overtake the last that has one, and outdate it.
func (b *backlog) reorder() {
	if !b.shuffled || len(b.again) == 0 {
		return
	}
	byNumber := func(a, b queued) int { return cmp.Compare(a.number, b.number) }
	// Coalescing moves reports that came back into the queue.
	older, _ := slices.BinarySearchFunc(b.queue, slices.MaxFunc(b.again, byNumber), byNumber)
	b.again, b.queue, b.shuffled = append(b.again, b.queue[:older]...), b.queue[older:], false
	slices.SortFunc(b.again, byNumber)
}

// coalesce sets aside each lone report that a newer one in the queue makes needless, and returns how
// many. The pieces of a split or merge stay together. It does the work only when half as many
// reports have come as it left last time, or a few if pressed, so that retrying costs linear time.
func (b *backlog) coalesce(pressed bool) int {
	if b.added <= b.coalesced/2 && (!pressed || b.added <= b.coalesced/16) {
		return 0
	}
	if b.reorder(); len(b.again) > 0 {
		b.queue, b.again = slices.Concat(b.again, b.queue), nil
	}
	type latest struct{ report, measured *region.Report }
	newest := make(map[series]latest, len(b.queue))
	for i := range b.queue {
		q := &b.queue[i]
		l := newest[q.series()]
		if l.report == nil || q.Compare(l.report) > 0 {
			l.report = &q.Report
		}
		if !q.Unmeasured && (l.measured == nil || q.Compare(l.measured) > 0) {
			l.measured = &q.Report
		}
		newest[q.series()] = l
	}
	if len(newest) == len(b.queue) {
		b.coalesced, b.added = len(b.queue), 0
		return 0
	}
	kept := make([]queued, 0, len(newest))
	for i := range b.queue {
		q := &b.queue[i]
		if l := newest[q.series()]; q.inGroup || q.Compare(l.report) == 0 || !q.Unmeasured && q.Compare(l.measured) == 0 {
			kept = append(kept, *q)
		} else {
			b.supersede(q)
		}
	}
	dropped := len(b.queue) - len(kept)
	b.queue, b.coalesced, b.added = kept, len(kept), 0
	return dropped
}

func (b *backlog) supersede(q *queued) {
	if b.superseded == nil {
		b.superseded = map[series][]queued{}
	}
	waiting := b.superseded[q.series()]
	waiting = append(waiting, *q)
	b.supersededCount++
	if len(waiting) > maxSuperseded || len(waiting) > 1 && b.supersededCount > roomySuperseded {
		b.supersededCount--
		b.released = append(b.released, waiting[0].tag)
		waiting = slices.Delete(waiting, 0, 1)
	}
	b.superseded[q.series()] = waiting
}

// settleSuperseded deals with the reports that answered stood for. Its answer is the last in
// answers, and theirs are appended with the same position. If it was refused they are sent after
// all, and revived is how many.
func (b *backlog) settleSuperseded(answers []Answer, answered *queued) (_ []Answer, revived int) {
	if len(b.superseded) == 0 {
		return answers, 0
	}
	last := answers[len(answers)-1]
	var still []queued
	for _, q := range b.superseded[answered.series()] {
		switch {
		case q.Compare(&answered.Report) >= 0:
			still = append(still, q)
		case last.Verdict == region.Invalid:
			b.again, b.shuffled = append(b.again, q), true
			revived++
		default:
			answers = append(answers, Answer{Tag: q.tag, Verdict: region.Superseded, Position: last.Position, Replica: last.Replica, Retried: true})
		}
	}
	b.supersededCount -= len(b.superseded[answered.series()]) - len(still)
	b.superseded[answered.series()] = still
	if len(still) == 0 {
		delete(b.superseded, answered.series())
	}
	return answers, revived
}
