package regiontree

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
	byID map[uint64]queued
	// log holds the queue from first on. Nothing in it is overwritten, so a copy of the queue can share it.
	log          []*tombstoneBlock
	first, count int
}

// queued is the version in an ID's last tombstone in a queue, and how many it has there.
type queued struct {
	version, count uint64
}

// tombstoneBlock takes its memory when it is first written to, so that reserving costs little.
type tombstoneBlock struct {
	items *[blockDepartures]tombstone
}

func (d *tombstoneQueue) push(gone tombstone) {
	d.set(d.reserve(1), gone)
	d.byID[gone.id] = queued{gone.version, d.byID[gone.id].count + 1}
}

// reserve lengthens the queue by n places, to be set before they are read, and returns the first.
func (d *tombstoneQueue) reserve(n int) (first int) {
	if d.byID == nil {
		d.byID = map[uint64]queued{}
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

// remember notes a tombstone that has a place reserved, and counts it if that has been set. None
// that follows it in the queue may have a lower version.
func (d *tombstoneQueue) remember(id, version, set uint64) {
	known := d.byID[id]
	d.byID[id] = queued{max(known.version, version), known.count + set}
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
	d.count--
	if d.first == blockDepartures {
		d.log, d.first = d.log[1:], 0
	}
	if known := d.byID[gone.id]; known.count > 1 {
		d.byID[gone.id] = queued{known.version, known.count - 1}
		return gone, false
	}
	delete(d.byID, gone.id)
	return gone, true
}

func (d *tombstoneQueue) at(i int) *tombstone {
	i += d.first
	return &d.log[i/blockDepartures].items[i%blockDepartures]
}
