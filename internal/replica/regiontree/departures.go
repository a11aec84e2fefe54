package regiontree

const blockDepartures = 1024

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
	// log holds the queue from first on. Nothing in it is overwritten, so a copy of the queue can share it.
	log          []*departureBlock
	first, count int
}

// departureBlock takes its memory when it is first written to, so that reserving costs little.
type departureBlock struct {
	items *[blockDepartures]departure
}

func (d *departures) push(gone departure) {
	d.set(d.reserve(1), gone)
	d.versions[gone.id] = gone.version
}

// reserve lengthens the queue by n places, to be set before they are read, and returns the first.
func (d *departures) reserve(n int) (first int) {
	if d.versions == nil {
		d.versions = map[uint64]uint64{}
	}
	d.count += n
	for len(d.log)*blockDepartures < d.first+d.count {
		d.log = append(d.log, new(departureBlock))
	}
	return d.count - n
}

func (d *departures) set(i int, gone departure) {
	if block := d.log[(d.first+i)/blockDepartures]; block.items == nil {
		block.items = new([blockDepartures]departure)
	}
	*d.at(i) = gone
}

// remember notes a tombstone that has a place reserved. An ID's last has its highest version.
func (d *departures) remember(id, version uint64) { d.versions[id] = max(d.versions[id], version) }

func (d *departures) highestID() (highest uint64) {
	for i := range d.count {
		highest = max(highest, d.at(i).id)
	}
	return highest
}

// pop removes the oldest tombstone, and reports whether it was its ID's last in the queue.
func (d *departures) pop() (gone departure, last bool) {
	gone = *d.at(0)
	d.first++
	d.count--
	if d.first == blockDepartures {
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
	return &d.log[i/blockDepartures].items[i%blockDepartures]
}
