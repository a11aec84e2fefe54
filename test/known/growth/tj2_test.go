//go:build known

package cases

import (
	"math/rand/v2"
	"testing"

	pb "quarry.example/quarry/api/quarryv1"
)

// B10, and guarantees.md: what a report merges away is taken off the account. A store splits its region in
// 2,000, which is a sixteenth of its allowance, and merges them back in one report. It does that 40 times.
func TestTJ2_AWideMergeIsRefunded(t *testing.T) { refunds(t, 2000) }

// It merges back 4 at a time.
func TestTJ2_Control(t *testing.T) { refunds(t, 4) }

func refunds(t *testing.T, width int) {
	k := newCluster(t, 1, false)
	s := k.newStore(1)
	random, version, id := rand.NewChaCha8([32]byte{}), uint64(1), uint64(0)
	bounds := []string{""}
	for i := range 1999 {
		tail := make([]byte, 16000)
		_, _ = random.Read(tail)
		bounds = append(bounds, string([]byte{byte(i >> 8), byte(i)})+string(tail))
	}
	bounds = append(bounds, "")
	for round := range 40 {
		for stride := 1; stride/width < 2000; stride *= width {
			version++
			var reports []*pb.Report
			for i := 0; i < 2000; i += stride {
				id++
				if reports = append(reports, together(s.piece(id, bounds[i], bounds[min(i+stride, 2000)], version))); len(reports) == 25 || i+stride >= 2000 {
					for _, answer := range s.send(reports...) {
						if answer.GetVerdict() != pb.Verdict_VERDICT_SAVED {
							t.Fatalf("in round %d, with under 2,000 regions: %s", round, answer.GetCause())
						}
					}
					reports = nil
				}
			}
		}
	}
}
