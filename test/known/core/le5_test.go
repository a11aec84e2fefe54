//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A second wrong report had replaced the first before the reset.
func TestLE5_AnEarlierWrongReportStaysOutAfterAReset(t *testing.T) { lateWrongReport(t, true) }

func TestLE5_Control(t *testing.T) { lateWrongReport(t, false) }

func lateWrongReport(t *testing.T, replaced bool) {
	k := newCluster(t, 1)
	c := k.connect()
	must(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: k.newAddress()}))
	owner, wrong := report(1, "a", 1), report(2, "a", 50)
	k.save(c, owner)
	if k.save(c, wrong); replaced {
		k.save(c, report(3, "a", 51))
	}
	k.mustRun("reset-range", "--prefix=a", "--yes")
	k.save(c, owner)
	k.save(c, owner)
	if verdict := verdictOn(t, c, wrong); verdict != region.Outdated {
		t.Errorf("a late copy of the wrong report is %v", verdict)
	}
}
