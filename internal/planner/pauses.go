package planner

import (
	"maps"
	"slices"
	"time"
)

const (
	// A move that has been declined waits firstPause, and twice as long each time, up to longestPause or for an urgent one urgentPause.
	firstPause, urgentPause, longestPause = 2 * time.Second, 30 * time.Second, 5 * time.Minute
	// pausesPerRegion is how many different moves of one region are remembered.
	pausesPerRegion = 16
)

// pauses keeps a running planner from giving an order again and again that stores decline. It has the latest, by region.
// Another move of the same region, such as to another store, does not wait.
type pauses map[uint64][]declinedMove

type declinedMove struct {
	purpose Purpose
	peers   []uint64
	leader  uint64
	length  time.Duration
	until   time.Time
}

func (d *declinedMove) is(m *Move) bool {
	return d.purpose == m.Purpose && d.leader == m.Leader && samePeers(d.peers, m.Peers)
}

func (p pauses) begin(m *Move) {
	length, others := firstPause, p[m.Region]
	if at := slices.IndexFunc(others, func(d declinedMove) bool { return d.is(m) }); at >= 0 {
		length = min(2*others[at].length, longestPause)
		others = slices.Delete(others, at, at+1)
	}
	if m.Purpose <= Cordon {
		length = min(length, urgentPause)
	}
	others = others[max(len(others)+1-pausesPerRegion, 0):]
	p[m.Region] = append(others, declinedMove{m.Purpose, slices.Clone(m.Peers), m.Leader, length, time.Now().Add(length)})
}

// holds says whether a move must wait, or with nil, whether any of the region's with that purpose must.
func (p pauses) holds(region uint64, purpose Purpose, m *Move) bool {
	return slices.ContainsFunc(p[region], func(d declinedMove) bool {
		return d.purpose == purpose && (m == nil || d.is(m)) && time.Now().Before(d.until)
	})
}

// forgetOld drops the regions whose moves have not been declined for a long time.
func (p pauses) forgetOld() {
	maps.DeleteFunc(p, func(_ uint64, moves []declinedMove) bool { return time.Since(moves[len(moves)-1].until) > longestPause })
}
