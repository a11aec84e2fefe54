package stores

import (
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// maxTaken is how many of the moves to a store are told apart.
const maxTaken = 32

// Taken says which moves can have reached a store, so that its loss costs nothing to a region that was only on its way there.
// A move is known by the timestamp of its release.
type Taken struct {
	// Any that was released before from may have, and if that is 0, any at all.
	from region.Timestamp
	// since has the others that did, in order. It is replaced, never changed.
	since []region.Timestamp
}

// Lacks reports whether the store has shown nobody a claim that was released then.
func (t Taken) Lacks(released region.Timestamp) bool {
	return t.from != 0 && released >= t.from && !slices.Contains(t.since, released)
}

// End returns a timestamp from which on it Lacks all, or 0.
func (t Taken) End() region.Timestamp {
	if len(t.since) > 0 {
		return max(t.from, t.since[len(t.since)-1]+1)
	}
	return t.from
}

// Add notes a move that has reached the store.
func (t *Taken) Add(released region.Timestamp) {
	if t.Lacks(released) {
		t.since = append(slices.Clip(t.since), released)
		slices.Sort(t.since)
	}
	if len(t.since) > maxTaken {
		t.from, t.since = max(t.from, t.since[0]+1), t.since[1:]
	}
}

// AppendTo encodes it for ReadTaken.
func (t Taken) AppendTo(buf []byte) []byte {
	return t.appendSince(wire.AppendUints(buf, uint64(t.from)))
}

// ReadTaken decodes one.
func ReadTaken(d *wire.Decoder) Taken { return Taken{region.Timestamp(d.Uint()), readSince(d)} }

func (t Taken) appendSince(buf []byte) []byte {
	buf = wire.AppendUints(buf, uint64(len(t.since)))
	for _, released := range t.since {
		buf = wire.AppendUints(buf, uint64(released))
	}
	return buf
}

func readSince(d *wire.Decoder) (since []region.Timestamp) {
	rules.ReadEach(d, func() { since = append(since, region.Timestamp(d.Uint())) })
	return since
}

type claimed struct {
	moves Taken
	// tellsIn is the last registration whose process has given its newest claim.
	tellsIn uint64
}

// Taken returns that of a known store.
func (t *Table) Taken(id uint64) Taken { return t.byID[id].moves }

// noteClaims follows a mark. rest may have a claim's release: from each process first the folder's newest, and then
// each that it takes. A process that gives none may have taken whatever was released before the mark, and so may any before the record began.
func (t *Table) noteClaims(at rules.Step, s *store, risen bool, rest *wire.Decoder) {
	tells, now := rest.More(), t.counters.LastTimestamp
	if at.Version < rules.Version7 || !tells && (!risen || s.tellsIn == s.registration) {
		return
	}
	if !tells || s.moves.from == 0 {
		s.moves.from = max(s.moves.from, now+1)
	}
	if !tells {
		return
	}
	if released := min(region.Timestamp(rest.Uint()), now); s.tellsIn == s.registration {
		s.moves.Add(released)
	} else {
		s.moves.from, s.tellsIn = max(s.moves.from, released+1), s.registration
	}
}

func (t *Table) saveClaimed() (buf []byte) {
	for _, s := range t.sorted {
		buf = wire.AppendUints(buf, uint64(s.moves.from), s.tellsIn)
	}
	for _, s := range t.sorted {
		buf = s.moves.appendSince(buf)
	}
	return buf
}

func (t *Table) loadClaimed(d *wire.Decoder) {
	for _, s := range t.sorted {
		s.claimed = claimed{Taken{from: region.Timestamp(d.Uint())}, d.Uint()}
	}
	for i := 0; i < len(t.sorted) && d.More(); i++ {
		t.sorted[i].moves.since = readSince(d)
	}
}
