//go:build known

package cases

import (
	"slices"
	"sync/atomic"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// An invalid report does not affect the others in its message.
func TestSZ1_ASizeOutlastsAnInvalidReportAndAnUnmeasuredOne(t *testing.T) {
	sizeOutlasts(t, wrongRange, unmeasured)
}

// The invalid report is left out.
func TestSZ1_Control(t *testing.T) { sizeOutlasts(t, unmeasured) }

// The map ends with the last valid size.
func TestSZ2_ASizeOutlastsARunOfInvalidReports(t *testing.T) {
	sizeOutlasts(t, slices.Repeat([]func(*region.Report){wrongRange}, 9)...)
}

// The valid report is among the eight that the Reporter keeps.
func TestSZ2_Control(t *testing.T) {
	sizeOutlasts(t, slices.Repeat([]func(*region.Report){wrongRange}, 8)...)
}

func wrongRange(r *region.Report) { r.Range.End, r.Bytes = []byte("b"), 99 }

func unmeasured(r *region.Report) { r.Unmeasured = true }

// sizeOutlasts reports a valid size during an outage, and then the same region once with each change.
func sizeOutlasts(t *testing.T, changes ...func(*region.Report)) {
	const size = 30
	k := newCluster(t, 1)
	c := k.connect()
	k.save(c, report(1, "a", 1))
	changes = slices.Insert(changes, 0, func(r *region.Report) { r.Bytes = size })
	verdicts := make([]region.Verdict, len(changes))
	var answered atomic.Int64
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, a := range answers {
			verdicts[a.Tag] = a.Verdict
			answered.Add(1)
		}
	}})
	defer reporter.Close()

	k.replicas[0].stop()
	for i, change := range changes {
		r := report(1, "a", 1)
		r.Counter = uint64(i + 1)
		change(&r)
		must(t, reporter.Announce([]region.Report{r}, uint64(i)))
	}
	k.replicas[0].start()
	eventually(t, "every report is answered", func() bool { return answered.Load() == int64(len(changes)) })
	span, err := c.RegionByID(t.Context(), 1)
	must(t, err)
	if span.Bytes != size {
		t.Fatalf("the map has %d bytes, and the last valid size was %d; the verdicts were %v", span.Bytes, size, verdicts)
	}
}
