package consensus

import (
	"fmt"
	"time"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus/core"
)

// A few rare events wait for the disk with the Node's lock held: founding, joining, giving a history up, and
// the growth of a cluster of one. If the disk hangs then, so do the ticks. This file lets the replica say so.

// coreWatchInterval is how often the core is looked at from outside. Counting the looks leaves out a stop of the whole process.
const coreWatchInterval = 100 * time.Millisecond

var eventHangs = fmt.Sprintf("its disk has not finished a write in over %v", core.HungDisk)

func (n *Node) watchCore() {
	for wake.Sleep(n.alive, coreWatchInterval) {
		n.looksSinceEvent.Add(1)
	}
}

func (n *Node) coreHangs() bool {
	return time.Duration(n.looksSinceEvent.Load())*coreWatchInterval >= core.HungDisk
}

// unlessCoreHangs returns the answer of ask, which takes the lock. If it gives up, ask may still run later.
func unlessCoreHangs[T any](n *Node, ask func() T) (answer T, answered bool) {
	if n.coreHangs() {
		return answer, false
	}
	result := make(chan T, 1)
	go func() { result <- ask() }()
	for !n.coreHangs() {
		select {
		case answer = <-result:
			return answer, true
		case <-time.After(coreWatchInterval):
		}
	}
	return answer, false
}
