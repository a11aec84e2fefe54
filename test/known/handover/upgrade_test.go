//go:build known

package cases

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// needOld builds the programs of 94ca7c1, unless $OLD_BINS has them.
var needOld = sync.OnceValue(func() error {
	if os.Getenv("OLD_BINS") != "" {
		return nil
	}
	dir := filepath.Join(os.Getenv("QUARRY_BINS"), "old")
	build := exec.Command("sh", "-ec", `mkdir -p "$1"; git -C ../../.. archive 94ca7c1 | tar -x -C "$1"; cd "$1"; env -u GOWORK go build -buildvcs=false -o bin/ ./cmd/quarry ./examples/node`, "sh", dir)
	if err := build.Run(); err != nil {
		return err
	}
	return os.Setenv("OLD_BINS", dir+"/bin")
})

func oldReplicas(t *testing.T, oldNodes bool) {
	must(t, needOld())
	k := newCluster(t, 1, func(k *cluster, _ *process) {
		k.old = func(program string, _ []string) bool { return program == "quarry" || oldNodes }
	})
	k.startNode(1, "-first").put("a", "confirmed")
	k.startNode(2)
	way := k.linkTo(2)
	way.losesParcels.Store(true)
	k.mustRun("order", "move", k.id("a"), "1", "2", "--no-wait")
	k.eventually("the region is on its way", func() bool { return way.lost.Load() > 0 })
	k.nodes[2].kill()
	k.awaitDown(2)
	k.mustRun("store", "remove", "2")
	k.eventually("the key is served again", func() bool { _, body := k.nodes[1].get("a"); return body == "confirmed" })
}

func TestTF5_ANewNodeOnOldReplicasTakesItsRegionBack(t *testing.T) { oldReplicas(t, false) }
func TestTF5_Control(t *testing.T)                                 { oldReplicas(t, true) }
