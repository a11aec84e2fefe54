//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"
)

// refilledWithoutSnapshot empties a follower's disk after the leader's snapshot file has been spoilt.
func refilledWithoutSnapshot(t *testing.T, spoil func(path string) error) {
	k := newCluster(t, 3)
	k.mustRun("status", "--wait", "10s")
	leader := k.replicas[0].status().GetLeader()
	files, _ := filepath.Glob(filepath.Join(k.replicas[leader-1].data, "snapshot-*"))
	if len(files) == 0 {
		t.Fatal("the leader has no snapshot")
	}
	for _, file := range files {
		must(t, spoil(file))
	}
	follower := k.replicas[leader%3]
	follower.kill()
	must(t, os.RemoveAll(follower.data))
	follower.start()
	if !within(patience, func() bool { return serve(follower) }) {
		t.Errorf("the emptied replica is not refilled:\n%s\nThe leader's log ends: %s", k.mustRun("status"), lastLine(k.replicas[leader-1].log()))
	}
}

func TestLE15_ALeaderWhoseSnapshotIsMissingStillRefillsOthers(t *testing.T) {
	refilledWithoutSnapshot(t, os.Remove)
}

// The file is there, and fails its checksum.
func TestLE15_Control(t *testing.T) {
	refilledWithoutSnapshot(t, func(path string) error { return os.Truncate(path, 40) })
}
