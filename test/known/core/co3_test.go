//go:build known

package cases

import (
	"fmt"
	"strings"
	"testing"
)

// powerCut replaces member 3, kills every replica, and starts them again with the newest member's disk empty.
func powerCut(t *testing.T, sameAddress bool) {
	k := newCluster(t, 3)
	// Some log, too little for a snapshot, precedes the change of members.
	c := k.connect()
	for i := range 1000 {
		k.save(c, report(1, strings.Repeat("k", 8000), uint64(i+1)))
	}
	c.Close()

	a, b, third := k.replicas[0], k.replicas[1], k.replicas[2]
	k.mustRun("member", "remove", "3")
	third.stop()
	third.wipe()
	if !sameAddress {
		third.address = k.newAddress()
	}
	k.mustRun("member", "add", third.start().address)
	k.mustServe("after the change of members", a, b, third)

	for round := range 3 {
		for _, r := range k.replicas {
			r.kill()
		}
		third.wipe()
		third.start().awaitAnswer()
		a.start()
		b.start()
		k.mustServe(fmt.Sprintf("after power cut %d, though every voter runs and two disks of three are intact", round+1), a, b, third)
	}
}

func TestCO3_AnEmptyDiskIsRefilledAtAnAddressThatARemovedMemberHad(t *testing.T) { powerCut(t, true) }

// The new member has an address of its own.
func TestCO3_Control(t *testing.T) { powerCut(t, false) }
