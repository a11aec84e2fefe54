package planmodel

import "testing"

// saves is one process with two writes under way at once, and a copy of its folder. Each set has writes.
type saves struct {
	begun, committed, confirmed, copied set
	// number is each write's count of saves. The rest are marks.
	number         [2]uint8
	counted, disk  uint8
	lodged, ofCopy uint8
	hasCopy        bool
}

// TestSavesAreCountedAsTheyCommit has a folder's mark be the highest count that it holds.
func TestSavesAreCountedAsTheyCommit(t *testing.T) {
	for countsAtCommit, flaw := range map[bool]string{true: "", false: lostWrite} {
		expand := func(w *steps[saves]) {
			s := w.from
			for i := range s.number {
				switch {
				case !s.begun.has(i):
					n := w.step(load, "write %d begins", i)
					n.begun, n.counted, n.number[i] = s.begun|only(i), s.counted+1, s.counted+1
				case !s.committed.has(i):
					n := w.step(load, "write %d commits", i)
					if countsAtCommit {
						n.number[i] = s.disk + 1
					}
					n.committed, n.disk = s.committed|only(i), max(s.disk, n.number[i])
				case s.lodged >= s.number[i]:
					w.step(load, "write %d is confirmed", i).confirmed |= only(i)
				}
			}
			w.step(load, "the replicas get the mark").lodged = s.disk
			n := w.step(fault, "the folder is copied")
			n.hasCopy, n.copied, n.ofCopy = true, s.committed, s.disk
		}
		system[saves]{expand: expand, flaw: func(s *saves) string {
			if s.hasCopy && s.ofCopy >= s.lodged && s.confirmed&^s.copied != 0 {
				return lostWrite
			}
			return ""
		}}.expect(t, flaw)
	}
}
