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

// refill gives an emptied replica a disk that takes no file over so many bytes.
func refill(t *testing.T, fileBytes int) {
	c := withSnapshot(t).replicas[2]
	c.stop()
	c.wipe()
	c.wrap = []string{"prlimit", fmt.Sprint("--fsize=", fileBytes)}
	c.start()
	said := func() bool {
		return strings.Contains(c.logTail(1000)+c.status().GetReason(), "file too large")
	}
	if !within(patience, func() bool { return c.status().GetServing() || said() }) {
		t.Errorf("its disk takes no snapshot, and it neither exits with the cause nor gives it: %s", c.describe())
	}
}

func TestCO8_AReplicaWhoseDiskCannotTakeTheSnapshotSaysSo(t *testing.T) { refill(t, 20<<20) }

func TestCO8_Control(t *testing.T) { refill(t, 200<<20) }
