package sink

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quarry.example/quarry/region"
)

const (
	// leastBookmarkRoom is what the cluster always has for one.
	leastBookmarkRoom = 1 << 10
	// mostPartitions is far more than Kafka takes. It bounds what another program's bookmark can cost.
	mostPartitions = 1 << 22
)

// bookmarkHead is followed by the part's trail, if it has one. If that has no room, Spread is its length, and placed witnesses follow.
type bookmarkHead struct {
	Through, Began region.Timestamp
	Gutted         bool
	Spread         uint32
}

type placedWitness struct {
	Partition uint32
	Witness   witness
}

// bookmark is for the holding of one part, and takes at most room bytes.
func (h holding) bookmark(room int) []byte {
	head, own := bookmarkHead{Through: h.Through, Began: h.Began, Gutted: h.Gutted}, h.trail()
	var witnesses any = own
	if room -= binary.Size(head); binary.Size(own) > room {
		head.Spread, witnesses = uint32(len(own)), h.newestWitnesses(room/binary.Size(placedWitness{}))
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, head) // It has only numbers.
	encoded, _ = binary.Append(encoded, binary.BigEndian, witnesses)
	return encoded
}

// newestWitnesses keeps those that a broker would lose first. The oldest are the likeliest to have a marker after them, which shows their loss too.
func (h holding) newestWitnesses(most int) []placedWitness {
	own := h.trail()
	recency, all := append(slices.Clone(h.Recency), make([]uint64, len(own))...), make([]placedWitness, len(own))
	for partition, one := range own {
		all[partition] = placedWitness{uint32(partition), one}
	}
	slices.SortFunc(all, func(a, b placedWitness) int {
		return cmp.Or(cmp.Compare(recency[b.Partition], recency[a.Partition]), cmp.Compare(b.Witness.Print, a.Witness.Print), cmp.Compare(a.Partition, b.Partition))
	})
	return all[:most]
}

func holdingOf(bookmark []byte) holding {
	var head bookmarkHead
	length, _ := binary.Decode(bookmark, binary.BigEndian, &head) // Without one, nothing is known.
	return holding{Through: head.Through, Began: head.Began, Gutted: head.Gutted, Trails: []trail{trailOf(bookmark[length:], head.Spread)}}
}

// trailOf has an empty witness for each that was left out, which any partition bears out.
func trailOf(encoded []byte, spread uint32) trail {
	if spread == 0 {
		own := make(trail, len(encoded)/binary.Size(witness{}))
		_, _ = binary.Decode(encoded, binary.BigEndian, own)
		return own
	}
	own, kept := make(trail, min(spread, mostPartitions)), make([]placedWitness, len(encoded)/binary.Size(placedWitness{}))
	_, _ = binary.Decode(encoded, binary.BigEndian, kept)
	for _, one := range kept {
		if int(one.Partition) < len(own) {
			own[one.Partition] = one.Witness
		}
	}
	return own
}
