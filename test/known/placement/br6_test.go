//go:build known

package cases

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
)

var buildSixth = sync.OnceValue(func() error { return buildRelease("528707f1", "sixth") })

// v0.5.0 has restored the cluster, and later given up a store that held nothing.
func TestBR6_ANodeServesAfterAnUpgradeThroughTheLastRelease(t *testing.T) {
	upgradeLongAfterARestore(t, "sixth/quarry", "quarry")
}

func TestBR6_Control(t *testing.T) { upgradeLongAfterARestore(t, "quarry") }

func upgradeLongAfterARestore(t *testing.T, releases ...string) {
	t.Parallel()
	must(t, buildFifth())
	must(t, buildSixth())
	k := newPlace(t).found(1, "fifth/quarry")
	replica, web := k.replicas[0], &http.Client{Timeout: 5 * time.Second}
	serves := func(node *process) bool {
		return within(patience, func() bool {
			request, err := http.NewRequestWithContext(k.ctx, http.MethodPut, "http://"+node.http+"/keys/x", strings.NewReader("kept"))
			must(t, err)
			response, err := web.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode < 300
		})
	}
	var nodes []*process
	for id := 1; id <= 3; id++ {
		node := k.newProcess(fmt.Sprint("store", id), "fifth/node")
		node.args = []string{fmt.Sprint("-id=", id), fmt.Sprint("-first=", id == 1), "-data", node.data, "-endpoints", replica.address, "-listen", node.address, "-http", node.http}
		nodes = append(nodes, node)
	}
	startNodes := func() {
		for _, node := range nodes {
			if !serves(node.start()) {
				t.Fatalf("set-up: %s does not serve: %s", node.name, node.log())
			}
		}
	}
	startNodes()
	k.mustRunAs("fifth/quarry", "backup", k.path("backup"))
	for _, p := range append(nodes, replica) {
		p.kill()
	}
	must(t, os.RemoveAll(replica.data))
	k.mustRunAs("fifth/quarry", "restore", k.path("backup"), "--data", replica.data, "--yes")
	k.mustRunAs("fifth/quarry", "init", replica.start().address)
	startNodes()
	// Each store accounts for its copies within a few reports.
	time.Sleep(5 * time.Second)
	nodes[2].kill()
	if !within(time.Minute, func() bool {
		time.Sleep(time.Second)
		_, err := k.runAs("fifth/quarry", "store", "remove", "3", "--give-up-keys")
		return err == nil
	}) {
		t.Fatal("set-up: store 3 cannot be given up")
	}
	for _, replica.binary = range releases {
		replica.kill()
		replica.start()
		serves(nodes[0]) // A write raises the cluster version.
	}
	nodes[0].kill()
	if nodes[0].binary = "node"; !serves(nodes[0].start()) {
		t.Error("an upgraded node serves nothing until the other is upgraded too")
	}
}
