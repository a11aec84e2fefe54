//go:build known

package cases

import (
	"os"
	"testing"
	"time"
)

// keepFolder saves a copy of a node's folder, for putBack.
func (p *process) keepFolder() {
	p.kill()
	must(p.k.t, os.CopyFS(p.folder+"-old", os.DirFS(p.folder)))
	p.start()
	time.Sleep(2 * time.Second)
}

func (p *process) putBack() {
	p.kill()
	must(p.k.t, os.RemoveAll(p.folder))
	must(p.k.t, os.Rename(p.folder+"-old", p.folder))
	p.start()
}

// restore stops everything, and founds a cluster on a backup.
func (k *cluster) restore(backup string) {
	for _, p := range k.replicas {
		p.kill()
	}
	for _, p := range k.nodes {
		p.kill()
	}
	k.Close()
	p := k.server("meta")
	k.mustRun("restore", backup, "--data", p.folder, "--yes")
	k.replicas = []*process{p.start()}
	k.found()
}

// The keys go from store 1 by 2 to 3 after the backup. After the restore 3 is given up, and an old folder of 1 serves them.
func twoOldFolders(t *testing.T, secondStarts bool) {
	k := newCluster(t, 1)
	first := k.startNode(1, "-first")
	first.put("x", "old")
	second, owner := k.startNode(2), k.startNode(3)
	first.keepFolder()
	k.mustRun("backup", k.dir+"/backup")
	k.mustRun("order", "move", k.id("x"), "1", "2")
	second.keepFolder()
	k.mustRun("order", "move", k.id("x"), "2", "3")
	owner.put("x", "lost")
	first.putBack()
	time.Sleep(3 * time.Second)
	k.restore(k.dir + "/backup")
	first.start()
	second.start()
	k.awaitDown(3)
	k.mustRun("store", "remove", "3", "--give-up-keys")
	first.put("x", "confirmed")
	if secondStarts {
		second.putBack()
	}
	time.Sleep(5 * time.Second)
	var body string
	if !within(10*time.Second, func() bool { _, body = first.get("x"); return body == "confirmed" }) {
		t.Errorf("x is %q", body)
	}
}

func TestTX3_ASecondOldFolderHidesNoConfirmedWrite(t *testing.T) { twoOldFolders(t, true) }
func TestTX3_Control(t *testing.T)                               { twoOldFolders(t, false) }
