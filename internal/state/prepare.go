package state

import (
	"fmt"
	"slices"

	"quarry.example/quarry/internal/parallel"
	"quarry.example/quarry/internal/regionmap"
	"quarry.example/quarry/internal/regiontree"
	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

const (
	// parallelBytes is the least entry, about 2,000 heartbeats, that is worth waking cores for.
	parallelBytes = 40 << 10
	// maxShares is how many parts such an entry is prepared in.
	maxShares = 16
)

// command is one command of the entry being applied.
type command struct {
	kind    Kind
	payload []byte
	// The rest is for Reports: what is wrong with the payload, or else what it holds.
	malformed error
	reports   []region.Report
	joined    []bool
	hints     []regiontree.Hint
}

// share is a run of commands that one goroutine prepares, and the memory that their reports are in.
type share struct {
	commands []command
	batch    wire.ReportBatch
	hints    []regiontree.Hint
}

// prepare reads an entry's commands into m.commands, and does all that needs no change to the map:
// the readers of the map go on meanwhile, and a large entry is shared between cores.
func (m *Machine) prepare(entry *wire.Decoder) error {
	// A command keeps its whole entry alive.
	clear(m.commands)
	m.commands = m.commands[:0]
	size := 0
	for entry.More() {
		kind, payload := entry.Uint(), entry.Bytes()
		if err := entry.Err(); err != nil {
			return err
		}
		if kind < uint64(Reports) || kind > uint64(SetRetention) {
			return fmt.Errorf("it holds a command of kind %d, which this version of Quarry does not know", kind)
		}
		m.commands, size = append(m.commands, command{kind: Kind(kind), payload: payload}), size+len(payload)
	}
	count, shares := len(m.commands), m.shares[:1]
	if size >= parallelBytes {
		shares = m.shares[:min(count, maxShares)]
	}
	for i := range shares {
		shares[i].commands = m.commands[i*count/len(shares) : (i+1)*count/len(shares)]
	}
	parallel.For(len(shares), func(i int) { shares[i].prepare(m.Map) })
	return nil
}

func (s *share) prepare(regions *regionmap.Map) {
	s.batch.Reset()
	s.hints = s.hints[:0]
	for i := range s.commands {
		c, first := &s.commands[i], len(s.batch.Reports)
		if c.kind != Reports {
			continue
		}
		c.malformed = s.batch.Append(c.payload)
		end := len(s.batch.Reports)
		s.hints = slices.Grow(s.hints, end-first)[:end]
		c.reports, c.joined, c.hints = s.batch.Reports[first:], s.batch.Joined[first:], s.hints[first:]
	}
	regions.Read(func(r *regionmap.Reader) {
		for i := range s.commands {
			r.Guess(s.commands[i].reports, s.commands[i].hints)
		}
	})
}
