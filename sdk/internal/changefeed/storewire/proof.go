package storewire

import (
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// MaxGivers is how many handovers a feed server may be behind, and still follow them without the map.
const MaxGivers = 8

// MaxProofBytes is the length of the longest Proof.
const MaxProofBytes = MaxGivers * 20

// Proof lists the stores that have handed some keys on, one to the next, the last first. Each has two numbers: its ID, and the
// highest timestamp that it had promised when it released them. It is empty for keys that were not handed over.
type Proof string

// HandedOn returns the proof of the keys' next owner.
func (p Proof) HandedOn(giver uint64, promised region.Timestamp) Proof {
	next, d := wire.AppendUints(nil, giver, uint64(promised)), wire.Decode([]byte(p))
	for givers := 1; givers < MaxGivers && d.More(); {
		if store, promised := d.Uint(), d.Uint(); store != giver {
			next, givers = wire.AppendUints(next, store, promised), givers+1
		}
	}
	return Proof(next)
}

// Shows reports whether a store released the keys, no earlier than its tick at a timestamp.
func (p Proof) Shows(giver uint64, tick region.Timestamp) bool {
	return slices.Contains(p.Givers(tick), giver)
}

// Givers returns the stores that did.
func (p Proof) Givers(tick region.Timestamp) (stores []uint64) {
	for d := wire.Decode([]byte(p)); d.More(); {
		if store, promised := d.Uint(), d.Uint(); region.Timestamp(promised) >= max(tick, 1) {
			stores = append(stores, store)
		}
	}
	return stores
}
