//go:build known

package cases

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// addPeerByHand writes a value, adds a peer, and looks for the value in that peer's folder.
func addPeerByHand(t *testing.T, binary string, mayRefuse bool) {
	const value = "only-this-value"
	k := newCluster(t, 1)
	c := k.connect()
	stores := k.startExamples(c, binary, 2)
	eventually(t, "a write", func() bool {
		request, err := http.NewRequestWithContext(k.ctx, http.MethodPut, "http://"+stores[0].http+"/keys/a", strings.NewReader(value))
		must(t, err)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode/100 == 2
	})
	if output, err := k.run("order", "add-peer", fmt.Sprint(k.at(c, "a").ID), "2"); err != nil {
		if mayRefuse && strings.Contains(output, "one copy") {
			return
		}
		t.Fatalf("%v\n%s", err, output)
	}
	if !within(patience, func() (found bool) {
		_ = filepath.WalkDir(stores[1].data, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path)
			found = found || strings.Contains(string(data), value)
			return nil
		})
		return found
	}) {
		t.Fatalf("the order is done, and store 2 has no copy\n%s", k.mustRun("stores"))
	}
}

func TestVR1_APeerThatWasAddedByHandHasACopy(t *testing.T) { addPeerByHand(t, "node", true) }
func TestVR1_Control(t *testing.T)                         { addPeerByHand(t, "raftstore", false) }
