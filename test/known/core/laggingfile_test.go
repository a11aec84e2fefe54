//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// In these cases no member file is put back, but none can be written from the copy until the crash. The controls are in copies_test.go.

// putBackBesideLaggingFiles returns three stopped replicas. Version 2 was saved by all but the last, and is lost from the folders that are put back.
func putBackBesideLaggingFiles(t *testing.T, putBack ...int) *cluster {
	k, files := emptyCluster(t), t.TempDir()
	for _, name := range []string{"1", "2", "3"} {
		r := k.newReplica()
		r.flags = []string{"--member-file", filepath.Join(files, name), "--memo-dir", "off"} // Each start is as after a reboot.
		r.start()
	}
	k.found()
	k.saveVersion(1)
	k.replicas[2].Kill()
	away := filepath.Join(t.TempDir(), "away")
	require.NoError(t, os.Rename(files, away))
	images := map[*replica]string{}
	for _, i := range putBack {
		r := k.replicas[i]
		r.Pause()
		images[r] = r.image()
		r.Resume()
	}
	k.saveVersion(2)
	for _, r := range k.replicas {
		r.Kill()
	}
	require.NoError(t, os.Rename(away, files))
	for r, image := range images {
		r.revert(image, false)
	}
	return k
}

func TestKC5_AFalseVouchBesideAMemberFileThatLaggedLosesNothing(t *testing.T) {
	k := putBackBesideLaggingFiles(t, 1)
	for _, r := range k.replicas[1:] {
		r.start()
	}
	for _, r := range k.replicas[1:] {
		eventually(t, "it answers", func() bool { return r.status() != nil })
		_, _ = k.run("member", "vouch", r.address) // One should be refused.
	}
	k.replicas[1].wantVersion2OrNothing(true)
}

func TestKC6_AMajorityOfOldFoldersBesideMemberFilesThatLaggedIsRefused(t *testing.T) {
	k := putBackBesideLaggingFiles(t, 0, 1)
	for _, r := range k.replicas {
		r.start()
	}
	k.replicas[0].wantVersion2OrNothing(true)
}
