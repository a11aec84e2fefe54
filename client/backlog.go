package client

import (
	"slices"

	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

const (
	// A message ends at either of these, except that it always holds one whole split or merge.
	frameReports, frameBytes = 512, 256 << 10
	// keptReports is the largest buffer that is kept for reuse.
	keptReports = 2 * frameReports
	// maxSuperseded is how many replaced reports of one region wait for the answer to the newest.
	// Past it, the oldest are answered with the next answer of any region.
	maxSuperseded = 8
)

// queued is a report that has no answer yet.
type queued struct {
	region.Report
	tag     uint64
	piece   int32
	inGroup bool
	retried bool
}

// backlog is the reports that wait to be sent. They go in the order given, unless they have to be
// retried: then only each region's newest heartbeat is kept.
type backlog struct {
	// again holds the reports of failed messages, which go before the queue.
	again [][]queued
	queue []queued
	// superseded holds, by region ID, the reports that a newer one in the queue stands for.
	superseded map[uint64][]queued
	// released holds the tags of superseded reports that no longer wait.
	released []uint64
	// coalesced is how many reports were left by the last coalescing, and added how many came since.
	coalesced, added int
}

func (b *backlog) add(q *queued) {
	b.queue = append(b.queue, *q)
	b.added++
}

func (b *backlog) empty() bool { return len(b.queue) == 0 && len(b.again) == 0 }

// fillsMessage reports whether the next message would gain nothing from waiting.
func (b *backlog) fillsMessage() bool { return len(b.queue) >= frameReports || len(b.again) > 0 }

// take moves one message's worth from the front of the queue into an empty buffer.
func (b *backlog) take(buffer []queued) []queued {
	if len(b.again) > 0 {
		buffer = b.again[0]
		b.again = slices.Delete(b.again, 0, 1)
		return buffer
	}
	n, size := 0, 0
	for n < len(b.queue) {
		end, more := n, 0
		for ; end < len(b.queue) && (end == n || b.queue[end].piece > 0); end++ {
			more += wire.MaxReportBytes(&b.queue[end].Report)
		}
		if n > 0 && (end > frameReports || size+more > frameBytes) {
			break
		}
		n, size = end, size+more
	}
	if n == len(b.queue) {
		buffer, b.queue = b.queue, buffer
		return buffer
	}
	buffer = append(buffer, b.queue[:n]...)
	b.queue = b.queue[n:]
	return buffer
}

// putBack returns a failed message's reports to the front. If it may have been saved, they say so.
func (b *backlog) putBack(reports []queued, maybeSaved bool) {
	for i := range reports {
		reports[i].retried = reports[i].retried || maybeSaved
	}
	b.again = append(b.again, reports)
}

// coalesce sets aside each lone report that has a newer one in the queue, and returns how many.
// The pieces of a split or merge stay together. It does the work only when half as many reports
// have come as it left last time, or a few if pressed, so that retrying costs linear time.
func (b *backlog) coalesce(pressed bool) int {
	if b.added <= b.coalesced/2 && (!pressed || b.added <= b.coalesced/16) {
		return 0
	}
	b.queue, b.again = slices.Concat(append(b.again, b.queue)...), nil
	newest := make(map[uint64]*region.Report, len(b.queue))
	for i := range b.queue {
		if r := &b.queue[i].Report; newest[r.ID] == nil || r.Compare(newest[r.ID]) > 0 {
			newest[r.ID] = r
		}
	}
	kept := make([]queued, 0, len(newest))
	for i := range b.queue {
		if q := &b.queue[i]; q.inGroup || q.Compare(newest[q.ID]) == 0 {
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
		b.superseded = map[uint64][]queued{}
	}
	waiting := b.superseded[q.ID]
	waiting = append(waiting, *q)
	if len(waiting) > maxSuperseded {
		b.released = append(b.released, waiting[0].tag)
		waiting = slices.Delete(waiting, 0, 1)
	}
	b.superseded[q.ID] = waiting
}

// appendSuperseded appends the answers of the reports that answered stood for. They share the
// position of its answer, which is the last in answers.
func (b *backlog) appendSuperseded(answers []Answer, answered *region.Report) []Answer {
	if len(b.superseded) == 0 {
		return answers
	}
	last := answers[len(answers)-1]
	add := func(tag uint64) {
		answers = append(answers, Answer{Tag: tag, Verdict: region.Superseded, Position: last.Position, Replica: last.Replica, Retried: true})
	}
	for _, tag := range b.released {
		add(tag)
	}
	b.released = nil
	var still []queued
	for _, q := range b.superseded[answered.ID] {
		if q.Compare(answered) < 0 {
			add(q.tag)
		} else {
			still = append(still, q)
		}
	}
	if b.superseded[answered.ID] = still; len(still) == 0 {
		delete(b.superseded, answered.ID)
	}
	return answers
}
