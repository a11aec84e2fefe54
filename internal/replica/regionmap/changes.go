package regionmap

import (
	"slices"
	"sort"
)

// maxChanges is how many routing changes are kept for watchers, in 4 MiB. A watcher that falls
// further behind has to scan the map again.
const maxChanges = 1 << 18

// changeLog is a ring of the latest routing changes, in order of position.
type changeLog struct {
	ring []change
	// oldest is where the ring starts, once it is full.
	oldest int
	// completeAfter is the position after which no change is missing.
	completeAfter uint64
}

type change struct {
	position, id uint64
}

func (l *changeLog) add(position uint64, ids []uint64) {
	for _, id := range ids {
		if len(l.ring) < maxChanges {
			l.ring = append(l.ring, change{position, id})
			continue
		}
		l.completeAfter = l.ring[l.oldest].position
		l.ring[l.oldest] = change{position, id}
		l.oldest = (l.oldest + 1) % maxChanges
	}
}

func (l *changeLog) at(i int) change { return l.ring[(l.oldest+i)%maxChanges] }

// Changes returns, sorted and without repeats, the IDs whose range, epoch, leader, term, peers or
// presence changed in the positions (after, upTo]. It takes whole positions until it has seen limit
// changes, so the last position may take it past limit. ok is false if the changes since after are
// no longer all known. The IDs are the caller's to keep.
func (r *Reader) Changes(after uint64, limit int) (ids []uint64, upTo uint64, ok bool) {
	log := &r.m.changes
	if after < log.completeAfter {
		return nil, after, false
	}
	upTo = max(after, r.Position())
	first := sort.Search(len(log.ring), func(i int) bool { return log.at(i).position > after })
	for i := first; i < len(log.ring); i++ {
		next := log.at(i)
		if i > first && len(ids) >= limit && next.position != log.at(i-1).position {
			upTo = next.position - 1
			break
		}
		ids = append(ids, next.id)
	}
	slices.Sort(ids)
	return slices.Compact(ids), upTo, true
}

// Changed returns a channel that is closed at the next routing change or restore. A watcher gets
// it before it calls Changes.
func (m *Map) Changed() <-chan struct{} { return m.changed.next() }
