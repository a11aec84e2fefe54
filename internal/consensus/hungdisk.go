package consensus

import (
	"fmt"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/consensus/core"
)

// fileWork follows core.FileQueue, whose jobs can be long, but report each step to Pace.
type fileWork struct {
	busy atomic.Bool
	// ticks have passed since its last step.
	ticks atomic.Int64
}

func (w *fileWork) step() { w.ticks.Store(0) }

func (w *fileWork) setBusy(busy bool) {
	w.step()
	w.busy.Store(busy)
}

func (w *fileWork) hangs() bool {
	return w.busy.Load() && time.Duration(w.ticks.Load())*core.TickInterval >= core.HungDisk
}

var snapshotHangs = fmt.Sprintf("its disk has got no further with a snapshot for over %v", core.HungDisk)

// watchDisk runs at each tick. A backup that waits for a hung disk had better go elsewhere.
func (n *Node) watchDisk() {
	n.files.ticks.Add(1)
	hangs := n.files.hangs() || n.core.LogHangs()
	n.diskHangs.Store(hangs)
	if hangs {
		n.core.FailPins(errNoBackup)
	}
}

var errNoBackup = refusal.Unavailable.Because("this replica's disk hangs, so it cannot make a backup")

// DiskHangs reports whether the log, a snapshot or an event has got no further for core.HungDisk. It takes no lock.
func (n *Node) DiskHangs() bool { return n.diskHangs.Load() || n.coreHangs() }
