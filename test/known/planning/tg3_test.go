//go:build known

package cases

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// newNode prepares an examples/node.
func (k *cluster) newNode() (put func(key string), restart, kill func()) {
	p, web := k.newProcess("node"), k.newAddress()
	put = func(key string) {
		eventually(k.t, "the node takes a write", func() bool {
			request, _ := http.NewRequestWithContext(k.ctx, "PUT", "http://"+web+"/keys/"+key, strings.NewReader("confirmed"))
			response, err := http.DefaultClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == 200
		})
	}
	restart = func() {
		p.kill()
		p.cmd = quarry(context.Background(), k.t, filepath.Join(filepath.Dir(os.Getenv("QUARRY_BIN")), "node"),
			"-id", "1", "-first", "-data", p.folder, "-listen", p.address, "-http", web, "-endpoints", k.endpointList())
		must(k.t, p.cmd.Start())
	}
	return put, restart, p.kill
}

// A backup is restored twice. Store 2 took a timestamp in between, and rounds its bound up by slack, as storenode of 94ca7c1 does by 10 s.
func exportsAfterTwoRestores(t *testing.T, slack time.Duration) {
	k := newCluster(t, 1)
	backup, p := filepath.Join(t.TempDir(), "b"), k.replicas[0]
	k.mustRun("backup", backup)
	restore := func() {
		p.kill()
		must(t, os.RemoveAll(p.folder))
		k.mustRun("restore", backup, "--data", p.folder, "--yes")
		p.start()
		k.found()
	}
	restore()
	used := k.now().Time()
	restore()
	eventually(t, "store 2 registers", func() bool {
		return k.connect().RegisterStore(k.ctx, client.Store{ID: 2, Address: k.newAddress(), HighestTimestamp: region.TimestampAt(used.Add(slack))}) == nil
	})
	k.startFeed()
	k.mustRun("subscription", "create", "audit")
	put, start, _ := k.newNode()
	start()
	put("apple")
	written := time.Now()
	time.Sleep(time.Until(used.Add(13 * time.Second)))
	if out, err := k.run("watch", "--name", "audit", "--until", "8s"); err == nil && !strings.Contains(out, "apple") {
		t.Errorf("--until 8s exits with 0, without a write that was confirmed %v ago:\n%s", time.Since(written), out)
	} else {
		t.Log(err, out)
	}
}

// K7.
func TestTG3_UntilLeavesOutNoWriteAfterAStoresBound(t *testing.T) {
	exportsAfterTwoRestores(t, 10*time.Second)
}
func TestTG3_Control(t *testing.T) { exportsAfterTwoRestores(t, 0) }
