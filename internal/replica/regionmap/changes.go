package regionmap

import "sort"

// maxChanges is how many routing changes are kept for watchers, in 4 MiB. A watcher that falls
// further behind has to scan the map again.
const maxChanges, blockChanges = 1 << 18, 1 << 8

// changeLog has the latest routing changes, in order of position. Sealed ones are never overwritten, so a copy can share them.
type changeLog struct {
	blocks []*[blockChanges]change
	length int
	// completeAfter is the position after which no change is missing.
	completeAfter uint64

	// unsealed counts the last changes, which have no position yet, and may be more than the log holds.
	// A mass eviction's IDs come in while later entries are applied, so all these share one position.
	unsealed int
	// sealedAt is the last position before them.
	sealedAt uint64
}

type change struct {
	position, id uint64
}

// open is called before an entry, with the position of the last.
func (l *changeLog) open(position uint64) {
	if l.unsealed == 0 {
		l.sealedAt = position
	}
}

func (l *changeLog) add(ids []uint64) {
	for _, id := range ids {
		if l.length == maxChanges+blockChanges {
			// The block may end in unsealed changes.
			for _, dropped := range l.blocks[0] {
				l.completeAfter = max(l.completeAfter, dropped.position)
			}
			l.blocks, l.length = l.blocks[1:], l.length-blockChanges
		}
		if l.length%blockChanges == 0 {
			l.blocks = append(l.blocks, new([blockChanges]change))
		}
		l.at(l.length).id = id
		l.length++
	}
	l.unsealed += len(ids)
}

// seal gives the unsealed changes their position, and reports whether there were any.
func (l *changeLog) seal(position uint64) bool {
	if l.unsealed > l.length {
		l.completeAfter = position
	}
	for i := l.sealed(); i < l.length; i++ {
		l.at(i).position = position
	}
	count := l.unsealed
	l.unsealed = 0
	return count > 0
}

func (l *changeLog) sealed() int { return max(l.length-l.unsealed, 0) }

func (l *changeLog) at(i int) *change { return &l.blocks[i/blockChanges][i%blockChanges] }

// ChangesUpTo returns the position that Changes can reach. It trails Position after a mass eviction.
func (r *Reader) ChangesUpTo() uint64 {
	if log := &r.state.changes; log.unsealed > 0 {
		return log.sealedAt
	}
	return r.Position()
}

// Changes returns, perhaps with repeats, the IDs whose range, epoch, leader, term, peers or presence
// changed in the positions (after, upTo]. It takes whole positions until it has seen limit changes,
// so the last position may take it past limit. ok is false if the changes since after are no longer
// all known. The IDs are the caller's to keep.
func (r *Reader) Changes(after uint64, limit int) (ids []uint64, upTo uint64, ok bool) {
	log := &r.state.changes
	if after < log.completeAfter {
		return nil, after, false
	}
	upTo = max(after, r.ChangesUpTo())
	first := sort.Search(log.sealed(), func(i int) bool { return log.at(i).position > after })
	for i := first; i < log.sealed(); i++ {
		next := log.at(i)
		if i > first && len(ids) >= limit && next.position != log.at(i-1).position {
			upTo = log.at(i - 1).position
			break
		}
		ids = append(ids, next.id)
	}
	return ids, upTo, true
}

// ForgetChangesBefore makes every watcher start afresh that is not at the entry at position, which is applied next.
func (m *Map) ForgetChangesBefore(position uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changes.completeAfter = position
}

// Changed returns a channel that is closed at the next routing change or restore. A watcher gets
// it before it calls Changes.
func (m *Map) Changed() <-chan struct{} { return m.changed.next() }
