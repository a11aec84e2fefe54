//go:build known

package cases

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"quarry.example/quarry/region"
)

// withSnapshot returns an idle cluster whose leader, member 2, fills an empty replica from a snapshot of 24 MB.
func withSnapshot(t *testing.T) *cluster {
	k := newCluster(t, 3)
	k.lead(1)
	var reports []region.Report
	for i := range 3000 {
		reports = append(reports, report(uint64(i+1), fmt.Sprintf("%05d%s", i, strings.Repeat("k", 8000)), 1))
	}
	k.save(k.connect(), reports...)
	// A backup makes a replica write a snapshot, and a follower then drops its log.
	for _, id := range []int{2, 1} {
		must(t, k.connect(k.replicas[id-1]).Backup(t.Context(), io.Discard))
		k.lead(2)
	}
	return k
}
