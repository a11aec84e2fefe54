package regiontree

import (
	"encoding/binary"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/slab"
)

// A snapshot is unsigned varints and key bytes. Whoever stores it adds the checksum.
//
//	header     format, round, base time, older tombstones, recent tombstones, spans, and from
//	           format 2: runs, the trusted version, tombstones before this round and before the last,
//	           the debt of sweeping, and a counted list of lingering loads: store, bytes, keys
//	tombstone  ID, version, and from format 2: 1 if it is partial
//	run        first ID, last ID less the first, version
//	span       length of the rest, bytes shared with the last start key, length of the key's
//	           remainder, the remainder, state
//	state      round + 2×peers (a gap has none), version, and for a region: ID, conf_ver, term,
//	           counter, bytes, keys, when it was heard (zigzag, from the base time), the
//	           leader's place, each peer
//
// A tree has format 1 until its Upgrade. A span may be repeated at once. The repeat is passed over,
// and the header does not count it.
const (
	legacyFormat   = 1
	snapshotFormat = 2
	maxSpanBytes   = region.MaxKeyBytes + (12+region.MaxPeers)*binary.MaxVarintLen64
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func (c *Capture) appendHeader(dst []byte) []byte {
	m := &c.memory
	dst = appendNumbers(dst, legacyFormat+bit(c.upgraded), bit(m.round), uint64(m.began), uint64(m.older.count), uint64(m.recent.count), c.spans)
	if c.upgraded {
		dst = appendNumbers(dst, uint64(m.runs.byLast.Len()), c.trusted, uint64(m.beforeRound), uint64(m.ripe), c.debt, uint64(len(c.lingering)))
		for _, store := range c.lingering.stores() {
			dst = appendNumbers(dst, store, c.lingering[store].bytes, c.lingering[store].keys)
		}
	}
	return dst
}

// appendDeparture appends record i of the memory: the older tombstones, the recent ones, the runs.
func (c *Capture) appendDeparture(dst []byte, i int) []byte {
	for _, queue := range [...]*departures{&c.memory.older, &c.memory.recent} {
		if i >= queue.count {
			i -= queue.count
			continue
		}
		gone := queue.at(i)
		dst = appendNumbers(dst, gone.id, gone.version)
		if c.upgraded {
			dst = appendNumbers(dst, bit(gone.partial))
		}
		return dst
	}
	_, r, _ := c.memory.runs.byLast.GetAt(i)
	return appendNumbers(dst, r.first, r.last-r.first, r.version)
}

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
