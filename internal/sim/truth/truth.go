// Package truth knows which regions the map may and must hold, from the reports that stores sent
// and the answers that they got. It shares no logic with the region tree.
//
// Its unit is the life: one region ID at one epoch and term, which has one range, one leader and
// one set of peers. A life's Milestones say when its reports were sent and saved. Its end is the
// earliest milestones of all the lives that replace it. The map holds a life from its milestones to its end.
//
// Store hosts send Records to the coordinator's History, which finds the ends. Its News go back to
// the hosts, and to the View against which each load worker checks its answers. Nothing here is
// safe for concurrent use, unless it says so.
package truth

import (
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Name identifies a life.
type Name struct {
	ID    uint64
	Epoch region.Epoch
	Term  uint64
}

// NameOf returns the name of the life that r describes.
func NameOf(r *region.Region) Name { return Name{r.ID, r.Epoch, r.Term} }

// String returns the name in words.
func (n Name) String() string {
	return fmt.Sprintf("region %d (version %d, conf_ver %d, term %d)", n.ID, n.Epoch.Version, n.Epoch.ConfVer, n.Term)
}

// Hash returns a number that stands for the name.
func (n Name) Hash() uint64 {
	return workload.Mix(workload.Mix(workload.Mix(workload.Mix(n.ID)+n.Epoch.Version)+n.Epoch.ConfVer) + n.Term)
}

// Print returns a fingerprint of everything about r but its size. The order of peers does not count.
func Print(r *region.Region) uint64 {
	sum := workload.Mix(NameOf(r).Hash() + xxhash.Sum64(r.Range.Start))
	sum = workload.Mix(workload.Mix(sum+xxhash.Sum64(r.Range.End)) + r.Leader)
	for _, peer := range r.Peers {
		sum += workload.Mix(peer)
	}
	return sum
}

// Milestones are the earliest times at which any of a set of reports was sent, acknowledged and so on.
type Milestones struct {
	Sent, Acked time.Duration
	// Position is the lowest log position at which one is known to have been saved.
	Position uint64
	// Doubted is when the first was sent that may have been saved at a position that nobody was
	// told: it was retried, or never answered.
	Doubted time.Duration
}

// Unsent is the milestones of no reports.
var Unsent = Milestones{Sent: measure.Never, Acked: measure.Never, Position: math.MaxUint64, Doubted: measure.Never}

// Merge adds other's reports, and reports whether that changed f.
func (f *Milestones) Merge(other Milestones) bool {
	before := *f
	*f = Milestones{min(f.Sent, other.Sent), min(f.Acked, other.Acked), min(f.Position, other.Position), min(f.Doubted, other.Doubted)}
	return *f != before
}

// Record is what a store host knows of a life. It is sent again whenever the milestones change.
type Record struct {
	Region     region.Region
	Milestones Milestones
}

// NoSlot is the slot of a life that is not one of the initial regions.
const NoSlot = -1

// News is what the coordinator knows of a life.
type News struct {
	Name  Name
	Print uint64
	Store uint64
	Slot  int
	Start []byte
	// Sent and Position are those of the life's own milestones. Position stays with the coordinator.
	Sent     time.Duration
	Position uint64
	End      Milestones
}

// Mark says that a log position had been acknowledged to some store by a certain time.
type Mark struct {
	At       time.Duration
	Position uint64
}

// MarkStep is how finely marks are kept.
const MarkStep = time.Millisecond

// Gap is an answer that said that no region holds Key.
type Gap struct {
	Key            []byte
	Floor          uint64
	Sent, Answered time.Duration
}
