//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

// buildHashistore builds that of a checkout. It is a module of its own.
func buildHashistore(t *testing.T, name, checkout string) string {
	return harness.Shared(t, name, func(binary string) *exec.Cmd {
		return exec.Command("go", "build", "-C", filepath.Join(checkout, "examples", "hashistore"), "-o", binary)
	})
}

func TestUpgradeOpensTheFoldersOfTheExamplesWhole(t *testing.T) {
	t.Parallel()
	for _, example := range []string{"node", "raftstore"} {
		t.Run(example, func(t *testing.T) {
			t.Parallel()
			upgradeFolders(t, lastRelease.program(t, "./examples/"+example), harness.BuildExample(t, example), example != "node")
		})
	}
	t.Run("hashistore", func(t *testing.T) {
		t.Parallel()
		old := buildHashistore(t, filepath.Join(lastRelease.commit, "bin", "hashistore"), lastRelease.source(t))
		upgradeFolders(t, old, buildHashistore(t, "hashistore", "../.."), true, "-log-entries=16")
	})
}

// upgradeFolders kills and upgrades the stores one by one. Each misses some writes, and must then have them all as the leader.
func upgradeFolders(t *testing.T, old, current string, replicated bool, flags ...string) {
	o, written := harness.StartOwners(t, old, 0), map[string]string{}
	lead := func(id uint64) {
		peers := []uint64{1, 2, 3}
		if !replicated {
			peers = []uint64{id}
		}
		o.Await("the move", func() bool {
			r := o.RegionOf("x")
			steps := client.MoveSteps(&r, peers, id)
			if len(steps) > 0 {
				_, _ = o.Client().AddOrder(t.Context(), client.Order{Region: r, Steps: steps})
			}
			return len(steps) == 0
		})
	}
	restart := func(id uint64, meanwhile func()) {
		o.Kill(id)
		meanwhile()
		o.StartNode(id, flags...)
	}
	write := func() {
		// These fill several of Pebble's logs, and have hashistore cut its own.
		for range 60 {
			key := fmt.Sprint("key", len(written))
			written[key] = strings.Repeat(key, 1000)
			o.Await("a write", func() bool {
				status, _ := o.Request(http.DefaultClient, http.MethodPut, o.Running()[0], "/keys/"+key, written[key])
				return status == http.StatusOK
			})
		}
		time.Sleep(2 * time.Second)
	}
	for id := uint64(1); id <= 3; id++ {
		restart(id, func() {})
	}
	for _, binary := range []string{old, current} {
		o.Binary = binary
		for id := uint64(1); id <= 3; id++ {
			lead(id)
			if replicated {
				restart(id, write)
			} else {
				write()
				restart(id, func() {})
			}
			lead(id)
			for key, value := range written {
				o.RequireValue(key, value)
			}
		}
	}
}
