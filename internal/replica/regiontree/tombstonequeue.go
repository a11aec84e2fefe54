package regiontree

import "slices"

const blockDepartures = 1024

// tombstone is the tombstone of an ID that left the map at a version.
type tombstone struct {
	id, version uint64
	// partial says that some of its keys became a gap, as when half of a split is reported. Such a
	// region is probably alive.
	partial bool
}

// tombstoneQueue is a queue of tombstones, oldest first, that can be searched by ID.
type tombstoneQueue struct {
	byID *queuedIDs
	// log holds the queue from first on. Nothing in it is overwritten, so a copy of the queue can share it.
	log          []*tombstoneBlock
	first, count int
	// head is the place of the oldest.
	head place
}

// place names a tombstone for as long as it is in its queue. Places wrap, so only their indexes can be compared.
type place uint32

func (d *tombstoneQueue) placeOf(index int) place { return d.head + place(index) }

func (d *tombstoneQueue) index(p place) int { return int(p - d.head) }

// queued is the version and place of an ID's last tombstone in a queue, and how many it has there.
type queued struct {
	version uint64
	place   place
	count   uint32
}

// tombstoneBlock takes its memory when it is first written to, so that reserving costs little.
type tombstoneBlock struct {
	items *[blockDepartures]tombstone
}

func (d *tombstoneQueue) push(gone tombstone) {
	d.set(d.reserve(1), gone)
	d.byID.set(gone.id, queued{gone.version, d.placeOf(d.count - 1), d.byID.get(gone.id).count + 1})
}

// reserve lengthens the queue by n places, to be set before they are read, and returns the first.
func (d *tombstoneQueue) reserve(n int) (first int) {
	if d.byID == nil {
		d.byID = newQueuedIDs()
	}
	d.count += n
	for len(d.log)*blockDepartures < d.first+d.count {
		d.log = append(d.log, new(tombstoneBlock))
	}
	return d.count - n
}

func (d *tombstoneQueue) set(i int, gone tombstone) {
	if block := d.log[(d.first+i)/blockDepartures]; block.items == nil {
		block.items = new([blockDepartures]tombstone)
	}
	*d.at(i) = gone
}

// remember notes a tombstone that has one of the places reserved last, and counts it if that has been set. No reset came between
// those, so the last stands for all. None that follows it in the queue may have a lower version.
func (d *tombstoneQueue) remember(id, version uint64, set uint32) {
	known, found := d.byID.find(id)
	if !found || d.index(known.place) < d.count {
		known.place = d.placeOf(d.count - 1)
	}
	d.byID.set(id, queued{max(known.version, version), known.place, known.count + set})
}

func (d *tombstoneQueue) highestID() (highest uint64) {
	for i := range d.count {
		highest = max(highest, d.at(i).id)
	}
	return highest
}

// pop removes the oldest tombstone, and reports whether it was its ID's last in the queue.
func (d *tombstoneQueue) pop() (gone tombstone, last bool) {
	gone = *d.at(0)
	d.first++
	d.head++
	d.count--
	if d.first == blockDepartures {
		// The old list would keep the block alive, and a copy of the queue may still need it.
		d.log, d.first = slices.Clone(d.log[1:]), 0
	}
	if known := d.byID.get(gone.id); known.count > 1 {
		d.byID.set(gone.id, queued{known.version, known.place, known.count - 1})
		return gone, false
	}
	d.byID.remove(gone.id)
	return gone, true
}

func (d *tombstoneQueue) at(i int) *tombstone {
	i += d.first
	return &d.log[i/blockDepartures].items[i%blockDepartures]
}
