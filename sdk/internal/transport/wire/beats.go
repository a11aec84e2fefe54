package wire

import (
	"slices"

	"quarry.example/quarry/region"
)

// Beat is a short, measured heartbeat without roles, less its leader. It takes a third of a Report's memory.
type Beat = struct{ ID, Version, ConfVer, Term, Counter, Bytes, Keys uint64 }

// AppendBeats decodes a batch that is what nearly every one is: valid Beats with one leader and one Seen. For any
// other it appends nothing, and returns leader 0. noSeen is as in a ReportBatch.
func AppendBeats(beats []Beat, body []byte, noSeen bool) (_ []Beat, leader, seen uint64) {
	d, first := Decode(body), len(beats)
	flags := uint64(flagShort | flagNewLeader)
	if len(body) > 0 && !noSeen {
		flags |= uint64(body[0] & flagNewSeen)
	}
	for ; d.More(); flags = flagShort {
		if d.Uint() != flags || len(beats)-first == region.MaxBatch {
			return beats[:first], 0, 0
		}
		beats = slices.Grow(beats, 1)[:len(beats)+1]
		b := &beats[len(beats)-1]
		b.ID, b.Version, b.ConfVer, b.Term, b.Counter = d.Uint(), d.Uint(), d.Uint(), d.Uint(), d.Uint()
		if flags != flagShort {
			leader = d.Uint()
		}
		b.Bytes, b.Keys = d.Uint(), d.Uint()
		if flags&flagNewSeen != 0 {
			seen = d.Uint()
		}
		if d.failed || min(b.ID, b.Version, leader) == 0 || b.Version|b.ConfVer|b.Term|b.Counter > region.MaxSequence || b.Bytes|b.Keys > region.MaxRegionSize {
			return beats[:first], 0, 0
		}
	}
	return beats, leader, seen
}
