package frontier

import (
	"bytes"
	"container/heap"
	"slices"
)

// portionParts is how many parts of a queued answer are applied before the next answer's portion.
// A portion goes through all the scan's kept events, so it takes one more part for each keptBytesPerPart.
const portionParts, keptBytesPerPart = 3, 2 << 10

// queue has the long answers that are ready to be applied, the one with the lowest keys left first.
// Each store's ranges are scattered, so one answer after another would miss the processor's cache at
// every range. Merged, they go through the keyspace once.
type queue []queued

type queued struct {
	key    []byte
	scan   *Scan
	stream *Stream
}

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return bytes.Compare(q[i].key, q[j].key) < 0 }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(item any)     { *q = append(*q, item.(queued)) }

func (q *queue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = queued{}, (*q)[:last]
	return nil
}

// Queued reports whether there are answers for ApplyQueued.
func (f *Frontier) Queued() bool { return len(f.queue) > 0 }

// ApplyQueued goes on with the long answers, for up to a number of portions of about a microsecond.
func (f *Frontier) ApplyQueued(portions int) {
	for ; portions > 0 && f.Queued(); portions-- {
		next := &f.queue[0]
		s, scan, answer := next.stream, next.scan, next.scan.answer
		n := portionParts + scan.keptBytes/keptBytesPerPart
		switch {
		case scan.finished:
			heap.Pop(&f.queue)
		case len(answer.Parts) <= n:
			s.applyAnswer(scan)
			heap.Pop(&f.queue)
			return
		default:
			for _, part := range answer.Parts[:n] {
				portions -= len(part.Changes)/256 + len(part.Holds)
			}
			portions -= n/portionParts - 1
			s.applyParts(scan, answer.Parts[:n])
			answer.Parts = answer.Parts[n:]
			next.key = answer.Parts[0].Keys.Start
			heap.Fix(&f.queue, 0)
		}
	}
}

// applyAnswers applies or queues the answers whose position the stream has reached.
func (s *Stream) applyAnswers() {
	for _, scan := range slices.Backward(s.scans) {
		if scan.answer == nil || scan.ready || scan.answer.Position > s.cursor.Position {
			continue
		}
		scan.ready = true
		s.tick(scan.answer.Tick)
		if len(scan.answer.Parts) <= portionParts {
			s.applyAnswer(scan)
		} else {
			heap.Push(&s.frontier.queue, queued{scan.answer.Parts[0].Keys.Start, scan, s})
		}
	}
}
