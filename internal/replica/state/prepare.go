package state

import (
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/once"
)

// command is one command of the entry being applied.
type command struct {
	kind    Kind
	payload []byte
	// write is set once a try of it has been unwrapped into this command.
	write *once.Write
	// forMap says that it runs under the map's lock.
	forMap bool
	// The rest is for Reports: what is wrong with the payload, or else its part of the entry's batch.
	malformed  error
	first, end int
	// refused says why the cluster takes no reports.
	refused error
	// breaks is its part of Machine.breaks.
	breaks []runBreak
	// idsLeft says that some IDs above the counter are to be noted if their reports are saved.
	idsLeft bool
}

// prepare reads an entry's commands into m.commands and its reports into m.batch.
func (m *Machine) prepare(version Version, entry *wire.Decoder) error {
	// A command keeps its whole entry alive.
	clear(m.commands)
	clear(m.breaks)
	m.commands, m.breaks = m.commands[:0], m.breaks[:0]
	m.batch.Reset()
	m.batch.NoRoles = version < Version6
	for entry.More() {
		kind, payload := entry.Uint(), entry.Bytes()
		if err := entry.Err(); err != nil {
			return err
		}
		if kind > math.MaxUint8 || !KnownAt(Kind(kind), version) {
			return fmt.Errorf("it holds a command of kind %d, which this version of Quarry does not know at cluster version %d", kind, version)
		}
		c := command{kind: Kind(kind), payload: payload, first: len(m.batch.Reports)}
		if c.kind == Reports {
			c.malformed = m.batch.Append(payload)
		}
		c.end = len(m.batch.Reports)
		m.commands = append(m.commands, c)
	}
	count := len(m.batch.Reports)
	m.hints, m.verdicts = slices.Grow(m.hints[:0], count)[:count], slices.Grow(m.verdicts[:0], count)[:count]
	return nil
}
