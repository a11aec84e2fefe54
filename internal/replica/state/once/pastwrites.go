package once

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Limits on what is remembered of writes. They are apart, so that whether a command runs never depends
// on the length of an answer, whose words can differ between replicas.
const (
	MaxPastWrites  = 1 << 15
	MaxAnswerBytes = 4 << 20
	// PastWriteLife is in uptime.
	PastWriteLife = 5 * 60_000
)

// Table has the outcomes of recent writes. Only the applying goroutine uses it.
type Table struct {
	byKey       map[writeKey]*pastWrite
	callers     map[writeKey]*callerWrites
	answerBytes int
	// forgotten is the position of the last write of any caller that is no longer listed.
	forgotten uint64
}

type callerWrites struct {
	// writes is oldest first, and not empty.
	writes      []*pastWrite
	answerBytes int
	// forgotten is the position of the last write that has left the list.
	forgotten uint64
}

type pastWrite struct {
	key      writeKey
	position uint64
	uptime   int64
	// outcome is empty once it has had to make room.
	outcome []byte
}

func (w *pastWrite) answerBytes() int { return max(len(w.outcome)-1, 0) }

// New returns an empty table.
func New() *Table {
	return &Table{byKey: map[writeKey]*pastWrite{}, callers: map[writeKey]*callerWrites{}}
}

// forgottenOf returns a position after which all of a caller's writes are remembered.
func (t *Table) forgottenOf(caller writeKey) uint64 {
	if c := t.callers[caller]; c != nil {
		return c.forgotten
	}
	return t.forgotten
}

func (t *Table) add(caller writeKey, w *pastWrite) {
	c := t.callers[caller]
	if c == nil {
		c = &callerWrites{forgotten: t.forgotten}
		t.callers[caller] = c
	}
	t.byKey[w.key], c.writes = w, append(c.writes, w)
	c.answerBytes += w.answerBytes()
	t.answerBytes += w.answerBytes()
}

// trim keeps the limits, at the cost of the callers that hold the most.
func (t *Table) trim() {
	if len(t.byKey) > MaxPastWrites {
		share := t.fairShare(MaxPastWrites, func(c *callerWrites) int { return len(c.writes) })
		t.forgetWhile(func(c *callerWrites) bool { return len(c.writes) > share })
	}
	if t.answerBytes > MaxAnswerBytes {
		share := t.fairShare(MaxAnswerBytes, func(c *callerWrites) int { return c.answerBytes })
		for _, c := range t.callers {
			for i := 0; c.answerBytes > share; i++ {
				t.dropAnswer(c, c.writes[i])
			}
		}
	}
}

// fairShare returns the most that each caller can keep, if an eighth of limit is to be free.
func (t *Table) fairShare(limit int, held func(*callerWrites) int) int {
	all := make([]int, 0, len(t.callers))
	for _, c := range t.callers {
		all = append(all, held(c))
	}
	return sort.Search(limit, func(share int) bool {
		total := 0
		for _, n := range all {
			total += min(n, share+1)
		}
		return total > limit-limit/8
	})
}

// Expire forgets the writes that are old.
func (t *Table) Expire(uptime int64) {
	t.forgetWhile(func(c *callerWrites) bool { return uptime-c.writes[0].uptime > PastWriteLife })
}

// forgetWhile forgets each caller's oldest write for as long as due says so.
func (t *Table) forgetWhile(due func(*callerWrites) bool) {
	for caller, c := range t.callers {
		for len(c.writes) > 0 && due(c) {
			oldest := c.writes[0]
			t.dropAnswer(c, oldest)
			delete(t.byKey, oldest.key)
			c.forgotten, c.writes[0], c.writes = oldest.position, nil, c.writes[1:]
		}
		if len(c.writes) == 0 {
			t.forgotten = max(t.forgotten, c.forgotten)
			delete(t.callers, caller)
		}
	}
}

func (t *Table) dropAnswer(c *callerWrites, w *pastWrite) {
	if n := w.answerBytes(); n > 0 {
		w.outcome, c.answerBytes, t.answerBytes = nil, c.answerBytes-n, t.answerBytes-n
	}
}

// Sections are the table's part of a snapshot.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{{Number: 75, Save: t.savePastWrites, Load: t.loadPastWrites}}
}

func (t *Table) savePastWrites() []byte {
	const usualOverhead = 32
	buf := make([]byte, 0, t.answerBytes+usualOverhead*(len(t.byKey)+len(t.callers)))
	buf = wire.AppendUints(buf, t.forgotten, uint64(len(t.callers)))
	for _, caller := range slices.SortedFunc(maps.Keys(t.callers), func(a, b writeKey) int { return bytes.Compare(a[:], b[:]) }) {
		c := t.callers[caller]
		buf = wire.AppendUints(wire.AppendBytes(buf, caller[:]), c.forgotten, uint64(len(c.writes)))
		for _, w := range c.writes {
			buf = wire.AppendBytes(wire.AppendUints(wire.AppendBytes(buf, w.key[:]), w.position, uint64(w.uptime)), w.outcome)
		}
	}
	return buf
}

func (t *Table) loadPastWrites(d *wire.Decoder) {
	t.forgotten = d.Uint()
	rules.ReadEach(d, func() {
		caller := readKey(d)
		t.callers[caller] = &callerWrites{forgotten: d.Uint()}
		rules.ReadEach(d, func() {
			t.add(caller, &pastWrite{key: readKey(d), position: d.Uint(), uptime: int64(d.Uint()), outcome: bytes.Clone(d.Bytes())})
		})
	})
}
