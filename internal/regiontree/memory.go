package regiontree

const (
	// minRoundMillis is the shortest round, and so the least time for which an ID is remembered.
	minRoundMillis = 60_000
	departureBlock = 1024
)

// memory keeps the IDs that have left the map from returning at an old version.
//
// It can forget them because time is divided into rounds, and a round ends only when every key
// has been reported during it. Once a whole round has followed a departure, every key that the
// ID ever had bears a version that refuses its old reports, unless that key got only reports that
// were older still. Nothing tells those from fresh ones: see journal/tree-rules.md. A silent region
// or a lasting gap holds the round open.
type memory struct {
	// round is the current round's parity, and began its start by the log's clock.
	round bool
	began int64
	// reported counts the spans whose keys have been reported in this round.
	reported          uint64
	current, previous departures
}

// departures are the IDs that left during one round.
type departures struct {
	versions map[uint64]uint64
	// log holds the same in order. It is only appended to, so a Capture can share it.
	log   [][]departure
	count int
}

type departure struct {
	id, version uint64
}

func (d *departures) add(gone departure) {
	if d.versions == nil {
		d.versions = map[uint64]uint64{}
	}
	d.versions[gone.id] = gone.version
	if d.count%departureBlock == 0 {
		d.log = append(d.log, make([]departure, departureBlock))
	}
	*d.at(d.count) = gone
	d.count++
}

func (d *departures) at(i int) *departure { return &d.log[i/departureBlock][i%departureBlock] }

// lastVersion returns the version at which an ID left the map, or 0.
func (m *memory) lastVersion(id uint64) uint64 {
	return max(m.current.versions[id], m.previous.versions[id])
}

func (m *memory) endRoundIfDue(now int64, spans uint64) {
	if m.began == 0 || now < m.began {
		// The first entry, or a leader whose clock is behind the last one's.
		m.began = now
	}
	if m.reported == spans && now-m.began >= minRoundMillis {
		*m = memory{round: !m.round, began: now, previous: m.current}
	}
}
