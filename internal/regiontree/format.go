package regiontree

import (
	"encoding/binary"

	"quarry.example/quarry/internal/slab"
	"quarry.example/quarry/region"
)

// A snapshot is unsigned varints and key bytes. Whoever stores it adds the checksum.
//
//	header     format, round, round's start, departures of the last round and of this one, spans
//	departure  ID, version
//	span       length of the rest, bytes shared with the last start key, length of the key's
//	           remainder, the remainder, state
//	state      round + 2×peers (a gap has none), version, and for a region: ID, conf_ver, term,
//	           counter, bytes, keys, when it was heard (zigzag, from the round's start), the
//	           leader's place, each peer
//
// A span may be repeated at once. The repeat is passed over, and the header does not count it.
const (
	snapshotFormat = 1
	maxSpanBytes   = region.MaxKeyBytes + (12+region.MaxPeers)*binary.MaxVarintLen64
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendSnapshotHeader(dst []byte, m *memory, spans uint64) []byte {
	return appendNumbers(dst, snapshotFormat, bit(m.round), uint64(m.began), uint64(m.previous.count), uint64(m.current.count), spans)
}

func appendDeparture(dst []byte, d *departure) []byte { return appendNumbers(dst, d.id, d.version) }

func appendState(dst []byte, r *record, lists *slab.Arena, began int64) []byte {
	peers := r.peers.Len()
	dst = appendNumbers(dst, bit(r.heard.round())+2*uint64(peers), r.version)
	if r.kind() == Gap {
		return dst
	}
	dst = appendNumbers(dst, r.id, r.confVer, r.term, r.counter, r.bytes, r.keys)
	dst = append(binary.AppendVarint(dst, r.heard.millis()-began), r.leader)
	for i := range peers {
		dst = binary.AppendUvarint(dst, lists.Item(r.peers, i))
	}
	return dst
}
