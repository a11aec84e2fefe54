//go:build known

package cases

import "testing"

func TestBR7_RecoverRefusesAnOldFolderBesideItsEquallyOldMemberFile(t *testing.T) {
	recoverAnImage(t, true)
}
func TestBR7_Control(t *testing.T) { recoverAnImage(t, false) }

func recoverAnImage(t *testing.T, fileToo bool) {
	k := newCluster(t, 1)
	survivor := k.replicas[0]
	survivor.Stop()
	image := survivor.image()
	k.mustServe("after the copy", survivor.start())
	k.stopAtVersion2()
	survivor.revert(image, fileToo)
	if output, err := k.run("recover", survivor.folder, "--data", t.TempDir()); err == nil {
		t.Errorf("a log that lacks acknowledged writes was accepted: %s", output)
	}
}
