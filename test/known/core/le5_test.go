//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
)

// A second wrong report had replaced the first before the reset. Its sender gives no position.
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
	encoder := new(wire.ReportEncoder)
	encoder.Add(&wrong, false)
	_, err := framed.Dial(t.Context(), framed.Target{Address: k.endpoints()[0]}, framed.Options{}).Call(wire.OpReport, encoder.Buf)
	must(t, err)
	span, err := c.Locate(t.Context(), []byte("a"))
	if must(t, err); span.ID != owner.ID {
		t.Error("a late copy of the wrong report is saved")
	}
}
