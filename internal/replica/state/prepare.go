package state

import (
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/slab"
	"quarry.example/quarry/server/internal/replica/state/once"
)

// usualBeatBytes is about the length of a short heartbeat.
const usualBeatBytes = 16

// command is one command of the entry being applied.
type command struct {
	kind    Kind
	payload []byte
	// write is set once a try of it has been unwrapped into this command.
	write *once.Write
	// forMap says that it runs while the map changes.
	forMap bool
	// The rest is for Reports: what is wrong with the payload, or else its part of the entry's batch.
	malformed  error
	first, end int
	// leader is set if it has a part of the entry's beats instead, and unheard if that store is not known.
	leader, seen uint64
	beats        part
	unheard      bool
	// refused says why the cluster takes no reports.
	refused error
	// breaks is its part of Machine.breaks.
	breaks []runBreak
	// idsLeft says that some IDs above the counter are to be noted if their reports are saved.
	idsLeft bool
	// part is a SplitPart, and split what it has been added to. first and end are then its place among the pieces of that.
	part  *splitPart
	split *stagedSplit
	// invalid is why all the pieces are refused, after the last part.
	invalid error
}

type part struct{ first, end int }

func (p part) len() int { return p.end - p.first }

// prepared is an entry that has been read. hints has the indexes of batch.Reports, and beatHints those of beats.
type prepared struct {
	entryVersion Version
	stamp        int64
	commands     []command
	batch        wire.ReportBatch
	hints        []regiontree.Hint
	beats        []wire.Beat
	beatHints    []regiontree.Hint
	// pieces has those of the commands' parts.
	pieces []region.Report
	// named has the first stores that the reports name.
	named []uint64
}

// prepare reads an entry that follows one of the given version, and does all that needs neither the tables nor a change to the map.
func (p *prepared) prepare(inForce Version, data []byte, regions *regionmap.Map) error {
	version, stamp, entry, err := openEntry(data)
	if err != nil {
		return err
	}
	version = max(version, inForce)
	// A command keeps its whole entry alive.
	clear(p.commands)
	p.entryVersion, p.stamp, p.commands, p.beats = version, stamp, p.commands[:0], p.beats[:0]
	p.batch.Reset()
	p.pieces = spoil.Slice(p.pieces)
	p.batch.NoRoles, p.batch.NoSeen = version < Version6, version < Version7
	for entry.More() {
		kind, payload := entry.Uint(), entry.Bytes()
		if err := entry.Err(); err != nil {
			return err
		}
		if kind > math.MaxUint8 || !KnownAt(Kind(kind), version) {
			return fmt.Errorf("it holds a command of kind %d, which this version of Quarry does not know at cluster version %d", kind, version)
		}
		c := command{kind: Kind(kind), payload: payload, first: len(p.batch.Reports)}
		// Version 5 depends on each report's place in the batch: see refuse.
		if c.kind == Reports && version >= Version6 {
			c.beats.first = len(p.beats)
			// The room for them was last read by the applying core.
			slab.PrefetchToWrite(p.beats[len(p.beats):min(cap(p.beats), len(p.beats)+len(payload)/usualBeatBytes+1)])
			p.beats, c.leader, c.seen = wire.AppendBeats(p.beats, payload, p.batch.NoSeen)
			c.beats.end = len(p.beats)
		}
		if c.kind == Reports && c.leader == 0 {
			c.malformed = p.batch.Append(payload)
		}
		if c.kind == SplitPart {
			c.part, p.pieces = readPart(payload, p.pieces)
		}
		c.end = len(p.batch.Reports)
		p.commands = append(p.commands, c)
	}
	p.findNamed()
	count := len(p.batch.Reports)
	p.hints = slices.Grow(p.hints[:0], count)[:count]
	p.beatHints = slices.Grow(p.beatHints[:0], len(p.beats))[:len(p.beats)]
	regions.Guess(p.batch.Reports, p.hints, p.beats, p.beatHints)
	return nil
}

func (p *prepared) findNamed() {
	const most = 2 * slab.WarmGroup
	p.named = p.named[:0]
	for i := 0; i < len(p.commands) && len(p.named) < most; i++ {
		if c := &p.commands[i]; c.leader != 0 {
			p.named = append(p.named, c.leader)
		} else if c.first < c.end {
			p.named = append(p.named, p.batch.Reports[c.first].Peers...)
		}
	}
}
