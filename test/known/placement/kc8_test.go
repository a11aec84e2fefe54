//go:build known

package cases

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// buildFifth adds the programs of v0.5.0 to the others, as fifth/quarry and fifth/node.
var buildFifth = sync.OnceValue(func() error { return buildRelease("30a1359", "fifth") })

func buildRelease(commit, name string) error {
	const script = `mkdir -p "$0/source" && git -C ../../.. archive "$1" | tar -x -C "$0/source" &&
		go build -C "$0/source" -buildvcs=false -trimpath -o "$0/" ./cmd/quarry ./examples/node`
	cmd := exec.Command("sh", "-c", script, filepath.Join(os.Getenv("QUARRY_BINS"), name), commit)
	cmd.Stderr = os.Stderr
	return cmd.Run()
}

// A node is upgraded on a copy of its folder that is a second old.
func TestKC8_AnUpgradedNodeServesNoRecentCopy(t *testing.T) { upgradeNode(t, true) }

func TestKC8_Control(t *testing.T) { upgradeNode(t, false) }

func upgradeNode(t *testing.T, onCopy bool) {
	must(t, buildFifth())
	k := newCluster(t, 1)
	node := k.newProcess("store", "fifth/node")
	node.args = []string{"-id=1", "-first", "-data", node.data, "-endpoints", k.endpoints()[0], "-listen", node.address, "-http", node.http}
	call := func(method, value string) (answer string) {
		eventually(t, "the node serves", func() bool {
			request, err := http.NewRequestWithContext(k.ctx, method, "http://"+node.http+"/keys/x", strings.NewReader(value))
			must(t, err)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			answer = string(body)
			return err == nil && response.StatusCode < 300
		})
		return answer
	}
	node.start()
	call(http.MethodPut, "old")
	node.kill()
	must(t, os.CopyFS(k.path("copy"), os.DirFS(node.data)))
	node.start()
	call(http.MethodPut, "new")
	if node.kill(); onCopy {
		node.args = append(node.args, "-data", k.path("copy"))
	}
	node.binary = "node"
	node.start()
	if value := call(http.MethodGet, ""); value != "new" {
		t.Errorf("x is %q, and \"new\" was confirmed", value)
	}
}
