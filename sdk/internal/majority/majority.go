// Package majority says whether a change of peers could cost a region its majority. The replicas judge orders by it, and
// so does the planner.
package majority

// Peer says how far one can be counted on.
type Peer uint8

const (
	// None stands for the side that a change does not have.
	None Peer = iota
	// Healthy peers are up and caught up.
	Healthy
	// Cordoned peers are healthy, but each may stop at any moment, or run on.
	Cordoned
	// Ailing peers do not count.
	Ailing
)

func (p Peer) vote() int { return [...]int{None: 0, Healthy: 1, Cordoned: 1, Ailing: -1}[p] }

// Endangered judges one change for every choice of the cordoned peers that stop. Where it leaves no majority, it must
// have found none, and must neither drop a healthy peer nor add an ailing one.
//
// A cordoned peer that joins runs on, since its cordon waits for the change.
func Endangered(staying []Peer, leaves, joins Peer) bool {
	// lead is by how many the staying peers that run outnumber the others.
	lead, cordoned := 0, 0
	for _, p := range staying {
		if lead += p.vote(); p == Cordoned {
			cordoned++
		}
	}
	for stopped := range cordoned + 1 {
		before, after := lead-2*stopped+leaves.vote(), lead-2*stopped+joins.vote()
		if after <= 0 && (before > 0 || leaves == Healthy || joins == Ailing) {
			return true
		}
	}
	return false
}
