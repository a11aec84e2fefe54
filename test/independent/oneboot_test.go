package independent

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// TestOneBoot is TestMap on machines that are never rebooted, so that replicas find their memos.
// Crashes beside a dead minority must need one vouch each, and a folder that is put back must undo no write.
func TestOneBoot(t *testing.T) {
	t.Parallel()
	for _, replicas := range clusterSizes() {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			m := &mapClients{cluster: startCluster(t, replicas, 0)}
			for _, r := range m.members() {
				r.KeepMemory(true)
			}
			faults := slices.Concat(cleanStopFaults, oneBootFaults)
			for i, f := range cleanStopFaults {
				faults[i].short = f.short && strings.HasPrefix(f.name, "stopped copies")
			}
			record := m.record(append(faults, replicaFault("isolate the leader"), replicaFault("transfer leadership")))
			record.check().report(t)
			requireMapCoverage(t, record)
		})
	}
}

var oneBootFaults = []fault{
	{"crashes beside a dead minority", true, func(c *cluster, m []*replica) {
		c.rng.Shuffle(len(m), func(i, j int) { m[i], m[j] = m[j], m[i] })
		c.kill(m[:spare(m)]...)
		living := m[spare(m):]
		for crashing := range living {
			c.progress()
			c.kill(living[:crashing+1]...)
			c.start(living...)
			c.vouchFor(living[:crashing+1]...)
			for _, r := range living {
				c.awaitServing(r)
			}
		}
		c.progress()
		c.start(m...)
	}},
	{"copies from a crash meet those who were cut off", true, func(c *cluster, m []*replica) {
		c.copyDisks(m[1:][:spare(m)]...)
		forgetAllButOne(c, m, c.isolate(m[spare(m)+1:], m[:spare(m)+1]))
	}},
}
