package stores

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// claimed says which moves can have reached a store, so that its loss costs nothing to a region that was only on its way there.
type claimed struct {
	// untakenFrom, unless it is 0, is later than the release of every claim that the store has shown to anybody.
	untakenFrom region.Timestamp
	// tellsIn is the last registration whose process has given its newest claim.
	tellsIn uint64
}

// UntakenFrom returns a timestamp from which on no region that was released has been served by a known store, or 0.
func (t *Table) UntakenFrom(id uint64) region.Timestamp { return t.byID[id].untakenFrom }

// noteClaims follows a mark. rest may have the folder's newest claim. A process that never gives that may have taken
// whatever was released before the mark.
func (t *Table) noteClaims(at rules.Step, s *store, risen bool, rest *wire.Decoder) {
	switch {
	case at.Version < rules.Version7:
	case rest.More():
		s.untakenFrom, s.tellsIn = max(s.untakenFrom, min(region.Timestamp(rest.Uint()), t.counters.LastTimestamp)+1), s.registration
	case risen && s.tellsIn != s.registration:
		s.untakenFrom = max(s.untakenFrom, t.counters.LastTimestamp+1)
	}
}

func (t *Table) saveClaimed() (buf []byte) {
	for _, s := range t.sorted {
		buf = wire.AppendUints(buf, uint64(s.untakenFrom), s.tellsIn)
	}
	return buf
}

func (t *Table) loadClaimed(d *wire.Decoder) {
	for _, s := range t.sorted {
		s.claimed = claimed{region.Timestamp(d.Uint()), d.Uint()}
	}
}
