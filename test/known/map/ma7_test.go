//go:build known

package cases

import (
	"math/rand/v2"
	"strings"
	"testing"

	pb "quarry.example/quarry/api/quarryv1"
)

// One store splits its region until its account holds 256 MiB, a quarter of its allowance, and merges it
// all back. It does that again and again, with keys of another length each time.
func TestMA7_AStoreWithinItsAllowanceCannotExhaustAReplicasMemory(t *testing.T) {
	splitAndMerge(t, true)
}

// The keys keep their length.
func TestMA7_Control(t *testing.T) { splitAndMerge(t, false) }

func splitAndMerge(t *testing.T, otherLengths bool) {
	const accountBytes, rounds = 256 * mib, 5
	k := newCluster(t, 1, false)
	replica, s := k.replicas[0], k.newStore(1)
	random, version, id := rand.NewChaCha8([32]byte{}), uint64(1), uint64(1)
	s.save(together(s.piece(1, "", "", version)))

	for round, length := 0, 16000; round < rounds && replica.residentMiB() < machineMiB+200; round++ {
		bounds := []string{""}
		for i := range accountBytes / (length + 128) {
			tail := make([]byte, length-4)
			_, _ = random.Read(tail)
			bounds = append(bounds, string([]byte{1, byte(i >> 16), byte(i >> 8), byte(i)})+string(tail))
		}
		bounds = append(bounds, "")
		// Each region goes from one bound to the next. A merge takes 16 at most, and the first pass is the split.
		for stride := 1; stride/16 < len(bounds)-1; stride *= 16 {
			version++
			var reports []*pb.Report
			for i := 0; i < len(bounds)-1; i += stride {
				id++
				reports = append(reports, together(s.piece(id, bounds[i], bounds[min(i+stride, len(bounds)-1)], version)))
				if len(reports)*length > mib || i+stride >= len(bounds)-1 {
					for _, answer := range s.send(reports...) {
						if strings.Contains(answer.GetCause(), "allowance") {
							t.Log("refused: ", answer.GetCause())
							return
						}
					}
					reports = nil
				}
			}
		}
		status, err := k.Status(k.ctx, replica.address)
		must(t, err)
		t.Logf("keys of %5d bytes: the map is back to %d region and %d gaps, and takes %d MiB; the replica has %d",
			length, status.GetRegions(), status.GetGaps(), status.GetMapMemoryBytes()/mib, replica.residentMiB())
		if otherLengths {
			length = length * 3 / 4
		}
	}
	if peak := replica.peakMiB(); peak > machineMiB {
		t.Errorf("a replica with one region took %d MiB, and its machine has %d", peak, machineMiB)
	}
}
