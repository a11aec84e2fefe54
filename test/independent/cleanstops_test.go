package independent

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// TestCleanStops is TestMap with the clean stops of "What restarts by itself" in docs/operations.md. Replicas must wait where
// that says so, and go on once vouched for. A copy of a disk that was stopped cleanly looks the same, and must undo no write.
func TestCleanStops(t *testing.T) {
	t.Parallel()
	for _, replicas := range clusterSizes() {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			m := &mapClients{cluster: startCluster(t, replicas, 0)}
			record := m.record(append(slices.Clone(cleanStopFaults), replicaFault("isolate the leader"), replicaFault("transfer leadership")))
			record.check().report(t)
			requireMapCoverage(t, record)
		})
	}
}

var cleanStopFaults = []fault{
	{"clean restarts beside a dead leader", true, func(c *cluster, m []*replica) { restartBesideDead(c, m[:spare(m)], m[spare(m):]) }},
	{"clean restarts beside dead followers", false, func(c *cluster, m []*replica) { restartBesideDead(c, m[spare(m)+1:], m[:spare(m)+1]) }},
	{"all stop cleanly, and one stays away", true, func(c *cluster, m []*replica) {
		c.rng.Shuffle(len(m), func(i, j int) { m[i], m[j] = m[j], m[i] })
		for _, r := range m {
			r.Stop()
		}
		c.start(m[1:]...)
		c.vouchFor(m[1:][:spare(m)+1]...)
		c.progress()
		c.hold()
		c.start(m...)
	}},
	{"stopped copies meet those who were cut off", true, func(c *cluster, m []*replica) {
		stoppedCopiesReturn(c, m, c.isolate(m[spare(m)+1:], m[:spare(m)+1]))
	}},
	{"stopped copies meet those who had stopped", true, func(c *cluster, m []*replica) {
		for _, r := range m[spare(m)+1:] {
			r.Stop()
		}
		stoppedCopiesReturn(c, m, func() {})
	}},
	{"stopped copies meet those who had crashed", false, func(c *cluster, m []*replica) {
		c.kill(m[spare(m)+1:]...)
		stoppedCopiesReturn(c, m, func() {})
	}},
	{"stopped copies meet those who saw the stops", true, stoppedCopiesMeetOnlookers},
	{"stops, crashes and stopped copies at random", false, stopsAtRandom},
}

// restartBesideDead requires one vouch to end the wait after each clean restart of one of a bare majority.
func restartBesideDead(c *cluster, dead, living []*replica) {
	c.kill(dead...)
	for range 3 {
		c.progress()
		r := oneOf(c.rng, living)
		r.Stop()
		c.start(r)
		c.vouchFor(r)
	}
	c.progress()
	c.start(dead...)
}

func (c *cluster) awaitServing(r *replica) {
	c.t.Helper()
	c.await(r.Name+" serves after its restart", func() bool { return c.status(r).GetServing() })
}

// vouchFor requires each of some sound replicas to wait for the operator, and all of them to serve after one vouch each.
func (c *cluster) vouchFor(waiting ...*replica) {
	c.t.Helper()
	for _, r := range waiting {
		c.await(r.Name+" asks to be vouched for", func() bool { return strings.Contains(c.status(r).GetReason(), "member vouch") })
		_, err := r.admin.Vouch(c.ctx, &quarryv1.VouchRequest{})
		require.NoError(c.t, err)
	}
	for _, r := range waiting {
		c.awaitServing(r)
	}
}

// stopAndCopy keeps a copy of a replica's disk as a clean stop leaves it, for rollBack.
func (c *cluster) stopAndCopy(r *replica) {
	r.Stop()
	require.NoError(c.t, os.RemoveAll(r.DataDir+".old"))
	require.NoError(c.t, os.CopyFS(r.DataDir+".old", os.DirFS(r.DataDir)))
}

// stoppedCopiesReturn has a bare majority restart cleanly and save writes, of which the rest, who are away, hear
// nothing. All but one of it then go back to the disks of their stops, that one dies, and the rest return.
func stoppedCopiesReturn(c *cluster, m []*replica, mend func()) {
	for _, r := range m[1:][:spare(m)] {
		c.progress()
		c.stopAndCopy(r)
		c.start(r)
		c.vouchFor(r)
	}
	forgetAllButOne(c, m, mend)
}

// stoppedCopiesMeetOnlookers leaves only those who will miss the writes to see the stops. They do see the restarts.
func stoppedCopiesMeetOnlookers(c *cluster, m []*replica) {
	saving, behind := m[:spare(m)+1], m[spare(m)+1:]
	for _, r := range saving[1:] {
		c.cutOneWay([]*replica{r}, saving)
		c.cutOneWay(saving, []*replica{r})
		c.stopAndCopy(r)
		c.network.heal()
		c.start(r)
		c.settle()
	}
	forgetAllButOne(c, m, c.isolate(behind, saving))
}

// forgetAllButOne has the first bare majority save writes. Its first then dies, and its others get their copies.
func forgetAllButOne(c *cluster, m []*replica, mend func()) {
	c.hold()
	c.progress()
	c.kill(m[0])
	c.rollBack(m[1:][:spare(m)]...)
	mend()
	// What the cut held back of the dead one's messages would bring the others up to date.
	defer c.network.heal()
	c.cutOneWay(m[:1], m[1:])
	c.start(m[1:]...)
	rest(c.ctx, 2*time.Second)
	c.start(m[0])
}

// stopsAtRandom requires no service until all are back. Only one minority ever gets old disks.
func stopsAtRandom(c *cluster, m []*replica) {
	few, copied := c.anyMinority(m), map[*replica]bool{}
	for range 8 * len(m) {
		switch r, step := oneOf(c.rng, m), c.rng.IntN(8); {
		case step < 3 && copied[r]:
			c.rollBack(r)
			c.start(r)
			copied[r] = false
		case step < 3 && slices.Contains(few, r):
			c.stopAndCopy(r)
			c.start(r)
			copied[r] = true
		case step < 4:
			r.Stop()
		case step == 4:
			c.kill(r)
		default:
			c.start(r, oneOf(c.rng, m))
		}
		rest(c.ctx, time.Duration(c.rng.IntN(500))*time.Millisecond)
	}
	c.start(m...)
}
