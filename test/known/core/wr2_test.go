//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
)

// The wrong report has the owner's epoch and term, and a far higher counter. Only a full one says when it was sent.
func TestWR2_ALateShortHeartbeatStaysOutAfterAReset(t *testing.T) { lateHighCounter(t, true) }

func TestWR2_Control(t *testing.T) { lateHighCounter(t, false) }

func lateHighCounter(t *testing.T, short bool) {
	k := newCluster(t, 1)
	c := k.connect()
	owner, wrong := report(1, "a", 1), report(1, "a", 1)
	wrong.Counter, wrong.Bytes = 1_000_000, 666
	k.save(c, wrong)
	wrong.Short, wrong.Seen = short, 1
	late := new(wire.ReportEncoder)
	late.Add(&wrong, false)
	k.mustRun("reset-range", "--prefix=a", "--yes")
	for owner.Counter = 1; owner.Counter <= 3; owner.Counter++ {
		k.save(c, owner)
	}
	_, err := framed.Dial(t.Context(), framed.Target{Address: k.endpoints()[0]}, framed.Options{}).Call(wire.OpReport, late.Buf)
	must(t, err)
	k.save(c, owner)
}
