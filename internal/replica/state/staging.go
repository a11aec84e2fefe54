package state

import (
	"bytes"
	"slices"

	"quarry.example/quarry/internal/distinct"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A long split comes in parts, so that other entries can go between them. Each part is read, checked and paid for when it
// comes, and then waits where no reader sees it. The last part puts all the pieces in the map, at one position.
// Only one split waits at a time, and it is dropped if another has to wait. journal/map/long-splits.md has the reasons.

var errPartMissing = refusal.Unavailable.Because("the leader changed while the split was being saved: send it again")

// AppendSplitPart appends the payload of a SplitPart. id tells one split from another, and total counts its pieces.
// The batch holds those that follow the first so many.
func AppendSplitPart(buf []byte, id uint64, total, first int, batch []byte) []byte {
	return wire.AppendBytes(wire.AppendUints(buf, id, uint64(total), uint64(first)), batch)
}

// stagedSplit is the first parts of a split.
type stagedSplit struct {
	id    uint64
	total int
	// idsLeft is as in a command.
	idsLeft bool
	// payloads are the parts as they came, and all the rest follows from them.
	payloads [][]byte
	bytes    int
	batch    wire.ReportBatch
	// flawed says that the pieces will be refused, whatever the state. ids has theirs.
	flawed bool
	ids    distinct.IDs
	// changes has the places of the pieces that name other stores than the one before.
	changes []int
}

// addPart returns the split that a part belongs to, and the place of its first piece there.
func (t *tables) addPart(payload []byte) (_ *stagedSplit, first int, err error) {
	payload = bytes.Clone(payload)
	d, split := wire.Decode(payload), t.staged
	id, total, before, batch := d.Uint(), d.Uint(), d.Uint(), d.Bytes()
	switch {
	case d.Err() != nil || total == 0 || total > region.MaxPieces:
		return nil, 0, refusal.Invalid.If(wire.ErrMalformed)
	case before == 0:
		split = &stagedSplit{id: id, total: int(total)}
		split.batch.Reports = make([]region.Report, 0, total)
	case split == nil || split.id != id || uint64(len(split.batch.Reports)) != before:
		return nil, 0, errPartMissing
	default:
		t.staged = nil
	}
	split.payloads, split.bytes = append(split.payloads, payload), split.bytes+len(payload)
	err = split.batch.Append(batch)
	count := len(split.batch.Reports)
	if err != nil || count == int(before) || count > split.total || split.bytes > 2*region.MaxMessageBytes {
		return nil, 0, refusal.Invalid.If(wire.ErrMalformed)
	}
	if split.inspect(int(before)); count < split.total {
		t.staged = split
	}
	return split, int(before), nil
}

// inspect finds whatever region.ValidatePieces would, and any number that is too high, in the pieces from first on.
func (s *stagedSplit) inspect(first int) {
	pieces := s.batch.Reports
	for i := first; i < len(pieces) && !s.flawed; i++ {
		piece, last := &pieces[i], &pieces[max(i-1, 0)]
		s.flawed = !s.ids.Add(piece.ID) || piece.Short || piece.Validate() != nil || piece.ValidateNumbers() != nil ||
			i > 0 && (len(last.Range.End) == 0 || !bytes.Equal(last.Range.End, piece.Range.Start))
		if i == 0 || piece.Leader != last.Leader || !slices.Equal(piece.Peers, last.Peers) || !slices.Equal(piece.Learners(), last.Learners()) {
			s.changes = append(s.changes, i)
		}
	}
}

// stagePart does all that a part needs of the tables.
func (m *Machine) stagePart(s rules.Step, c *command) {
	if c.split, c.first, c.refused = m.addPart(c.payload); c.refused != nil {
		return
	}
	split := c.split
	c.end = len(split.batch.Reports)
	split.idsLeft = m.counters.NoteReportedIDs(split.batch.Reports[c.first:]) || split.idsLeft
	if c.end < split.total {
		return
	}
	var heard uint64
	if c.refused = m.CheckRoutes(); c.refused == nil && split.flawed {
		c.invalid = m.check(s, split.batch.Reports, &heard)
	}
	for i := 0; i < len(split.changes) && c.refused == nil && c.invalid == nil; i++ {
		c.invalid = m.checkStores(s, &split.batch.Reports[split.changes[i]], &heard)
	}
}

// applyPart pays for a part, and after the last judges the split.
func (m *Machine) applyPart(s rules.Step, c *command) Result {
	split := c.split
	if c.split = nil; c.refused != nil {
		return Result{Err: c.refused}
	}
	m.replies = wire.AppendUints(m.replies, s.Position)
	pieces := split.batch.Reports[:c.end]
	if m.writer.Prepay(pieces, c.first); c.end < split.total {
		return Result{}
	}
	if c.invalid != nil {
		m.refuseAll(0, len(pieces), c.invalid)
		return Result{Reports: len(pieces), Singly: len(pieces)}
	}
	verdicts := make([]region.Verdict, len(pieces))
	singly := m.writer.LongSplit(pieces, verdicts)
	for i := 0; i < len(pieces) && m.explaining; i++ {
		if verdicts[i] != region.Saved {
			m.explainReport(&pieces[i], i, verdicts[i])
		}
	}
	if split.idsLeft {
		m.counters.NoteSavedIDs(pieces, verdicts)
	}
	return Result{Reports: len(pieces), Singly: singly}
}

func (t *tables) stagingSections() []rules.Section {
	return []rules.Section{{Number: 13, Since: rules.Version8, Capture: t.captureStaged, Load: t.loadStaged}}
}

func (t *tables) captureStaged() func() []byte {
	if t.staged == nil {
		return func() []byte { return nil }
	}
	buf, payloads := []byte{0}, t.staged.payloads
	if t.staged.idsLeft {
		buf[0] = 1
	}
	return func() []byte {
		for _, payload := range payloads {
			buf = wire.AppendBytes(buf, payload)
		}
		return buf
	}
}

func (t *tables) loadStaged(d *wire.Decoder) {
	idsLeft := d.More() && d.Uint() == 1
	for d.More() {
		if split, _, err := t.addPart(d.Bytes()); err != nil {
			d.Fail()
		} else {
			split.idsLeft = idsLeft
		}
	}
}
