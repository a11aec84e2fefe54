package regiontree

const departureBlock = 1024

// departure is the tombstone of an ID that left the map at a version.
type departure struct {
	id, version uint64
	// partial says that some of its keys became a gap, as when half of a split is reported. Such a
	// region is probably alive.
	partial bool
}

// departures is a queue of tombstones, oldest first, that can be searched by ID.
type departures struct {
	// versions has each ID's last tombstone in the queue.
	versions map[uint64]uint64
	// log holds the queue from first on. Nothing in it is overwritten, so a Capture can share it.
	log          [][]departure
	first, count int
}

func (d *departures) push(gone departure) {
	if d.versions == nil {
		d.versions = map[uint64]uint64{}
	}
	d.versions[gone.id] = gone.version
	if (d.first+d.count)%departureBlock == 0 {
		d.log = append(d.log, make([]departure, departureBlock))
	}
	*d.at(d.count) = gone
	d.count++
}

// pop removes the oldest tombstone, and reports whether it was its ID's last in the queue.
func (d *departures) pop() (gone departure, last bool) {
	gone = *d.at(0)
	d.first++
	d.count--
	if d.first == departureBlock {
		d.log, d.first = d.log[1:], 0
	}
	last = d.versions[gone.id] == gone.version
	if last {
		delete(d.versions, gone.id)
	}
	return gone, last
}

func (d *departures) at(i int) *departure {
	i += d.first
	return &d.log[i/departureBlock][i%departureBlock]
}
