package feeds

import (
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// behind covers the times at which timestamps may have trailed the date, as far back as history is kept. from is 0 if there
// were none, and until is 0 while one lasts.
type behind struct{ from, until region.Timestamp }

// NoteClocks comes before a Tick, from version 9. doubted says that the leader has not been sure of the time since the last.
// jumped says that most clocks have jumped ahead. Nothing shows for how long they may have been slow.
func (t *Table) NoteClocks(s rules.Step, doubted, jumped bool) {
	b := &t.behind
	if b.until != 0 && b.until < t.Retention {
		*b = behind{}
	}
	if jumped {
		*b = behind{from: 1}
	}
	switch {
	case doubted && b.from == 0:
		b.from = region.TimestampAt(time.UnixMilli(t.Swept))
	case doubted:
		b.until = 0
	case b.from != 0 && b.until == 0:
		b.until = region.TimestampAt(time.UnixMilli(s.Now))
	}
}
