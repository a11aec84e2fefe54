//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// The wrong store's next heartbeat was on its way when the store was stopped.
func TestXR5_ALaterWrongHeartbeatStaysOutAfterAReset(t *testing.T) { lateWrongHeartbeat(t, 1) }

func TestXR5_Control(t *testing.T) { lateWrongHeartbeat(t, 0) }

func lateWrongHeartbeat(t *testing.T, ahead uint64) {
	k := newCluster(t, 1)
	c := k.connect()
	must(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: k.newAddress()}))
	owner, wrong := report(1, "a", 1), report(2, "a", 50)
	k.save(c, owner)
	k.save(c, wrong)
	k.mustRun("reset-range", "--prefix=a", "--yes")
	k.save(c, owner)
	k.save(c, owner)
	wrong.Counter += ahead
	if verdict := verdictOn(t, c, wrong); verdict != region.Outdated {
		t.Errorf("a late heartbeat of the wrong region is %v", verdict)
	}
}
