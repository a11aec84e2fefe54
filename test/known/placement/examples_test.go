//go:build known

package cases

import (
	"fmt"
	"strings"

	"quarry.example/quarry/client"
)

// startExamples runs stores of an example program. The first has the only region.
func (k *cluster) startExamples(c *client.Client, binary string, count int) (stores []*process) {
	for id := 1; id <= count; id++ {
		p := k.newProcess(fmt.Sprint("store", id), binary)
		p.args = []string{"-id", fmt.Sprint(id), "-data", p.data, "-listen", p.address, "-http", p.http, "-endpoints", strings.Join(k.endpoints(), ","), "-first"}
		stores = append(stores, p.start())
		k.awaitOrderTakers(c, id)
		k.awaitRegions(c, 1)
	}
	return stores
}

func (k *cluster) startPlanner(name string, flags ...string) *process {
	p := k.newProcess(name, "quarry")
	p.args = append([]string{"rebalance", "--apply", "--keep-running", "--endpoints", strings.Join(k.endpoints(), ",")}, flags...)
	return p.start()
}
