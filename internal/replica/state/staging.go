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

// splitPart is a SplitPart that has been read, which needs no state.
type splitPart struct {
	// total is 0 if the payload does not say of which split it is.
	id, total, before uint64
	// payload is a copy, and has the pieces' keys. There are no pieces if it is malformed.
	payload []byte
	pieces  []region.Report
	// flawed says that the pieces will be refused, whatever the state and the other parts.
	flawed bool
	// changes has the places of the first piece, and of those that name other stores than the one before.
	changes []int
}

// readPart appends the pieces to room, and returns that too.
func readPart(payload []byte, room []region.Report) (*splitPart, []region.Report) {
	p := &splitPart{payload: bytes.Clone(payload)}
	d, batch := wire.Decode(p.payload), wire.ReportBatch{Reports: room, Chained: true}
	id, total, before, body := d.Uint(), d.Uint(), d.Uint(), d.Bytes()
	if d.Err() != nil || total > region.MaxPieces {
		return p, room
	}
	if p.id, p.total, p.before = id, total, before; batch.Append(body) != nil {
		return p, room
	}
	p.pieces = batch.Reports[len(room):]
	p.inspect()
	return p, batch.Reports
}

// inspect finds whatever region.ValidatePieces would, but for an ID that comes twice, and any number that is too high.
func (p *splitPart) inspect() {
	for i := 0; i < len(p.pieces) && !p.flawed; i++ {
		piece, last := &p.pieces[i], &p.pieces[max(i-1, 0)]
		p.flawed = piece.Short || piece.Validate() != nil || piece.ValidateNumbers() != nil || i > 0 && !follows(piece, last)
		if i == 0 || piece.Leader != last.Leader || !slices.Equal(piece.Peers, last.Peers) || !slices.Equal(piece.Learners(), last.Learners()) {
			p.changes = append(p.changes, i)
		} else {
			// The last part compares them again, when one list is quicker to fetch than thousands.
			piece.Peers = last.Peers
		}
	}
}

func follows(piece, last *region.Report) bool {
	return len(last.Range.End) > 0 && bytes.Equal(last.Range.End, piece.Range.Start)
}

// stagedSplit is the first parts of a split.
type stagedSplit struct {
	id, total uint64
	// idsLeft is as in a command.
	idsLeft bool
	// payloads are the parts as they came, and all the rest follows from them.
	payloads [][]byte
	bytes    int
	pieces   []region.Report
	// flawed and changes are those of all the parts. ids has the pieces'.
	flawed  bool
	changes []int
	ids     distinct.IDs
}

func (s *stagedSplit) isWhole() bool { return uint64(len(s.pieces)) == s.total }

// addPart returns the split that a part belongs to.
func (t *tables) addPart(p *splitPart) (*stagedSplit, error) {
	split := t.staged
	switch {
	case p.total == 0:
		return nil, refusal.Invalid.If(wire.ErrMalformed)
	case p.before == 0:
		split = &stagedSplit{id: p.id, total: p.total, pieces: slices.Grow(t.sparePieces, int(p.total))}
		t.sparePieces = nil
	case split == nil || split.id != p.id || uint64(len(split.pieces)) != p.before:
		return nil, errPartMissing
	default:
		t.staged = nil
	}
	split.payloads, split.bytes = append(split.payloads, p.payload), split.bytes+len(p.payload)
	if len(p.pieces) == 0 || p.before+uint64(len(p.pieces)) > split.total || split.bytes > 2*region.MaxMessageBytes {
		return nil, refusal.Invalid.If(wire.ErrMalformed)
	}
	if split.add(p); !split.isWhole() {
		t.staged = split
	}
	return split, nil
}

func (s *stagedSplit) add(p *splitPart) {
	first := len(s.pieces)
	s.pieces = append(s.pieces, p.pieces...)
	s.flawed = s.flawed || p.flawed || first > 0 && !follows(&s.pieces[first], &s.pieces[first-1])
	for i := first; i < len(s.pieces) && !s.flawed; i++ {
		s.flawed = !s.ids.Add(s.pieces[i].ID)
	}
	for _, place := range p.changes {
		s.changes = append(s.changes, first+place)
	}
}

// stagePart does all that a part needs of the tables.
func (m *Machine) stagePart(s rules.Step, c *command) {
	if c.split, c.refused = m.addPart(c.part); c.refused != nil {
		return
	}
	split := c.split
	c.first, c.end = int(c.part.before), len(split.pieces)
	split.idsLeft = m.counters.NoteReportedIDs(split.pieces[c.first:]) || split.idsLeft
	if !split.isWhole() {
		return
	}
	var heard uint64
	if c.refused = m.CheckRoutes(); c.refused == nil && split.flawed {
		c.invalid = m.check(s, split.pieces, &heard)
	}
	for i := 0; i < len(split.changes) && c.refused == nil && c.invalid == nil; i++ {
		c.invalid = m.checkStores(s, &split.pieces[split.changes[i]], &heard)
	}
}

// applyPart pays for a part, and after the last judges the split.
func (m *Machine) applyPart(s rules.Step, c *command) Result {
	split := c.split
	if c.split = nil; c.refused != nil {
		return Result{Err: c.refused}
	}
	m.replies = wire.AppendUints(m.replies, s.Position)
	pieces := split.pieces[:c.end]
	if m.writer.Prepay(pieces, c.first); uint64(c.end) < split.total {
		return Result{}
	}
	defer m.keepRoom(pieces)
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

// keepRoom leaves a split's memory to the next. Megabytes that are fresh from the system take milliseconds to touch.
func (t *tables) keepRoom(pieces []region.Report) {
	clear(pieces)
	t.sparePieces = pieces[:0]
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
		part, _ := readPart(d.Bytes(), nil)
		if split, err := t.addPart(part); err != nil {
			d.Fail()
		} else {
			split.idsLeft = idsLeft
		}
	}
}
