package regiontree

import (
	"encoding/binary"
	"maps"
	"slices"

	"quarry.example/quarry/region"
)

// A snapshot is unsigned varints and key bytes. Whoever stores it adds the checksum.
//
//	header     format, cycle, base time, older tombstones, recent tombstones, spans, and from
//	           format 2: runs, the trusted version, tombstones before this cycle and before the last,
//	           the debt of sweeping, and a counted list of lingering loads: store, bytes, keys,
//	           and from format 4 a counted list of accounts: store, bytes, time,
//	           and from format 5 four more: refunds to accounts, refunds to holdings, stretches of
//	           IDs skipped, and claims, each of them store, number,
//	           and from format 7 four more lists: resets, amnesties, revocations,
//	           and refusals: ID, position
//	reset      position, the length of the key from which that holds, the key
//	amnesty    how many of the recent tombstones it covers, the lengths of its start and end, those keys
//	revocation ID, fingerprint, counter
//	tombstone  ID, version, and from format 2: 1 if it is partial
//	run        first ID (from format 3, less the last ID of the run before), last ID less the
//	           first, version
//	span       length of the rest, bytes shared with the last start key, length of the key's
//	           remainder, the remainder, state
//	state      cycle + 2×peers (a gap has none) + 64 if it was reset + from format 5, 128 if it
//	           is unmeasured + from format 6, 256 if it has roles; version; for a gap from format 5, its holder; and for a region: ID,
//	           conf_ver, term, counter, bytes, keys, when it was heard (zigzag, from the base time),
//	           the leader's place, each peer, and if it has roles, counted lists of its learners
//	           and of those that are lagging
//
// The format is the tree's Rules. A span may be repeated at once. The repeat is passed over,
// and the header does not count it.
const (
	resetShape, unmeasuredShape, rolesShape = 64, 128, 256
	maxSpanBytes                            = region.MaxKeyBytes + (14+maxList)*binary.MaxVarintLen64
)

func (c *Snapshotter) appendHeader(dst []byte) []byte {
	m := &c.tombstones
	dst = appendNumbers(dst, uint64(c.rules), bit(m.cycle), uint64(m.began), uint64(m.older.count), uint64(m.recent.count), c.spans)
	if c.rules >= Rules2 {
		dst = appendNumbers(dst, uint64(m.runs.count), c.trusted, uint64(m.beforeCycle), uint64(m.ripe), c.debt, uint64(len(c.lingering)))
		for _, store := range c.lingering.stores() {
			dst = appendNumbers(dst, store, c.lingering[store].bytes, c.lingering[store].keys)
		}
	}
	accounts, claims := map[uint64]account{}, ledger{}
	for number, b := range c.books {
		if claims.add(c.state.stores[number], b.claim); b.account.bytes > 0 {
			accounts[c.state.stores[number]] = b.account
		}
	}
	if c.rules >= Rules4 {
		dst = appendNumbers(dst, uint64(len(accounts)))
		for _, store := range slices.Sorted(maps.Keys(accounts)) {
			dst = appendNumbers(dst, store, accounts[store].bytes, uint64(accounts[store].millis))
		}
	}
	if c.rules >= Rules5 {
		for _, l := range [...]*ledger{&c.refunds.accounts, &c.refunds.holdings, &m.skipped, &claims} {
			dst = l.appendTo(dst)
		}
	}
	if c.rules >= Rules7 {
		dst = c.refused.appendTo(c.revoked.appendTo(m.appendAmnesties(c.resets.appendTo(dst))))
	}
	return dst
}

// appendTombstones appends the next of the older tombstones, or of the recent ones, or else the next block of runs.
func (c *Snapshotter) appendTombstones(dst []byte) []byte {
	i := c.departures
	for _, queue := range [...]*tombstoneQueue{&c.tombstones.older, &c.tombstones.recent} {
		if i >= queue.count {
			i -= queue.count
			continue
		}
		gone := queue.at(i)
		c.departures++
		dst = appendNumbers(dst, gone.id, gone.version)
		if c.rules >= Rules2 {
			dst = appendNumbers(dst, bit(gone.partial))
		}
		return dst
	}
	_, block := c.tombstones.runs.blockFrom(c.lastID + 1)
	for r := range unpack(block) {
		dst, c.lastID = r.appendTo(dst, c.lastID*bit(c.rules >= Rules3)), r.last
		c.departures++
	}
	return dst
}

func (c *Snapshotter) appendState(dst []byte, r *record) []byte {
	shape := bit(r.heard.cycle()) + resetShape*bit(r.heard.wasReset()) + unmeasuredShape*bit(r.heard.unmeasured())
	stores, since := c.state.stores, r.heard.millis()-c.tombstones.began
	heard := uint64(since<<1 ^ since>>63)
	// Nearly every span is a region with three peers, no roles and modest numbers. This writes it as the rest would, in half the time.
	if a, b, c, three := r.peers.Trio(); three && !r.hasRoles() {
		if a, b, c := stores[a], stores[b], stores[c]; r.version|r.confVer|r.term|r.bytes|r.keys|heard|a|b|c <= maxModest {
			dst = slices.Grow(dst, len(scrap{}))
			p := (*scrap)(dst[len(dst):cap(dst)])
			at := p.put(p.put(p.putAny(p.put(p.put(0, shape+2*3), r.version), r.id), r.confVer), r.term)
			at = p.put(p.put(p.put(p.putAny(at, r.counter), r.bytes), r.keys), heard)
			p[at] = r.leader
			return dst[:len(dst)+int(p.put(p.put(p.put(at+1, a), b), c))]
		}
	}
	peers, roles := c.members.of(r, &c.state.peers, stores)
	dst = appendNumbers(dst, shape+2*uint64(len(peers))+rolesShape*bit(roles != nil), r.version)
	if r.kind() == Gap {
		if c.rules >= Rules5 {
			dst = appendNumbers(dst, stores[r.counter])
		}
		return dst
	}
	dst = appendNumbers(dst, r.id, r.confVer, r.term, r.counter, r.bytes, r.keys, heard, uint64(r.leaderPlace()))
	dst = appendNumbers(dst, peers...)
	if roles != nil {
		for _, list := range [...][]uint64{roles.Learners, roles.Lagging} {
			dst = appendNumbers(appendNumbers(dst, uint64(len(list))), list...)
		}
	}
	return dst
}
