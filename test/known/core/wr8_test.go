//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Each step of a long reset outdates every position, so a sender whose round trip is longer than a step never catches up.
func TestWR8_ALongResetHoldsUpNoReportOfOtherKeys(t *testing.T) { reportFromAfar(t, "k") }

func TestWR8_Control(t *testing.T) { reportFromAfar(t, "k0000") }

func reportFromAfar(t *testing.T, prefix string) {
	k := newCluster(t, 1)
	c := k.connect()
	for batch := range uint64(50) {
		var reports []region.Report
		for i := batch * 10_000; len(reports) < 10_000; i++ {
			reports = append(reports, report(2+i, fmt.Sprintf("k%06d", i), 1))
		}
		k.save(c, reports...)
	}
	done := make(chan error, 1)
	go func() {
		_, _, err := c.ResetRange(t.Context(), region.Range{Start: []byte(prefix), End: []byte(prefix + "~")})
		done <- err
	}()
	conn, r := framed.Dial(t.Context(), framed.Target{Address: k.endpoints()[0]}, framed.Options{}), report(1, "a", 1)
	for tries := 0; len(done) == 0; {
		time.Sleep(50 * time.Millisecond)
		encoder := new(wire.ReportEncoder)
		encoder.Add(&r, false)
		body, err := conn.Call(wire.OpReport, encoder.Buf)
		must(t, err)
		position, unsaved, err := wire.DecodeVerdicts(body, 1)
		must(t, err)
		if r.Seen, tries = position, tries+1; len(unsaved) == 0 {
			tries = 0
		} else if tries == 5 {
			t.Fatalf("after %d tries, each with the last answer's position: %v", tries, unsaved[0].Verdict)
		}
	}
	must(t, <-done)
}
