package independent

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/cli"
)

// fault breaks the cluster and mends it. It gets the members, the leader first.
type fault struct {
	name string
	// short includes it in the default run.
	short bool
	run   func(c *cluster, m []*replica)
}

// spare is how many members may fail.
func spare(m []*replica) int { return (len(m) - 1) / 2 }

// anyMinority may or may not include the leader.
func (c *cluster) anyMinority(m []*replica) []*replica { return m[c.rng.IntN(2):][:spare(m)] }

var replicaFaults = []fault{
	{"kill the leader", true, func(c *cluster, m []*replica) {
		c.kill(m[:spare(m)]...)
		c.progress()
		c.hold()
		c.start(m...)
	}},
	{"stop the leader", false, func(c *cluster, m []*replica) {
		m[0].Stop()
		c.progress()
		c.start(m[0])
	}},
	{"freeze the leader", true, func(c *cluster, m []*replica) {
		m[0].Pause()
		from := now()
		c.progress()
		c.t.Logf("writes went on after %v", now()-from)
		c.hold()
		m[0].Resume()
	}},
	{"lose the leader for about an election timeout", false, func(c *cluster, m []*replica) {
		for i := range 4 {
			mend := m[0].Resume
			if i%2 == 0 {
				m[0].Pause()
			} else {
				mend = c.isolate(m[:1], m[1:])
			}
			rest(c.ctx, time.Duration(200+c.rng.IntN(350))*time.Millisecond)
			mend()
			c.progress()
			m = c.settle()
		}
	}},
	{"freeze a follower", false, func(c *cluster, m []*replica) {
		m[1].Pause()
		c.progress()
		c.hold()
		m[1].Resume()
	}},
	{"isolate the leader", true, func(c *cluster, m []*replica) {
		defer c.isolate(m[:spare(m)], m[spare(m):])()
		c.progress()
		c.hold()
	}},
	{"deafen the leader", true, func(c *cluster, m []*replica) {
		defer c.network.heal()
		c.cutOneWay(m[1:], m[:1])
		c.hold()
		c.progress()
	}},
	{"mute the leader", false, func(c *cluster, m []*replica) {
		defer c.network.heal()
		c.cutOneWay(m[:1], m[1:])
		c.hold()
		c.progress()
	}},
	{"cut routes at random", false, func(c *cluster, m []*replica) {
		for range 4 {
			for range m {
				c.network.sever(route{oneOf(c.rng, m).id, oneOf(c.rng, m).id})
			}
			c.hold()
			c.network.heal()
		}
	}},
	{"wipe a minority", true, func(c *cluster, m []*replica) {
		c.wipe(c.anyMinority(m)...)
		c.hold()
		c.start(m...)
	}},
	{"roll a minority back", false, func(c *cluster, m []*replica) {
		few := c.anyMinority(m)
		c.copyDisks(few...)
		c.hold()
		c.progress()
		c.rollBack(few...)
		c.start(m...)
	}},
	{"damage a minority's files", false, func(c *cluster, m []*replica) {
		for range 3 {
			for _, r := range c.anyMinority(m) {
				c.damage(r)
			}
			c.start(m...)
			m = c.settle()
			c.progress()
		}
	}},
	{"kill all", true, func(c *cluster, m []*replica) {
		c.kill(m...)
		c.start(m...)
	}},
	{"kill all, with old disks", false, func(c *cluster, m []*replica) {
		few := c.anyMinority(m)
		c.copyDisks(few...)
		c.progress()
		c.kill(m...)
		c.rollBack(few...)
		c.start(few...)
		c.hold()
		c.start(m...)
	}},
	{"kill during recovery", false, func(c *cluster, m []*replica) {
		c.wipe(m[1])
		for range 6 {
			c.start(m...)
			rest(c.ctx, pace()<<c.rng.IntN(6))
			c.kill(oneOf(c.rng, m), oneOf(c.rng, m))
		}
		c.start(m...)
	}},
	{"a majority that forgot, by old disks", true, func(c *cluster, m []*replica) {
		c.copyDisks(m[1:][:spare(m)]...)
		forgetfulMajority(c, m, c.rollBack)
	}},
	{"a majority that forgot, by empty disks", false, func(c *cluster, m []*replica) { forgetfulMajority(c, m, c.wipe) }},
	{"transfer leadership", true, func(c *cluster, m []*replica) {
		for _, to := range m[1:] {
			// A leader rightly refuses a successor whose last sync was slow.
			c.await("the leadership is handed over", func() bool {
				err := c.client.TransferLeader(c.ctx, to.id)
				if err != nil {
					require.Regexp(c.t, "is not answering|is still catching up|another handover is under way", err.Error())
				}
				return err == nil
			})
			c.progress()
		}
	}},
	{"replace a member", true, func(c *cluster, m []*replica) {
		c.addMember(false)
		c.removeMember(m[c.rng.IntN(2)], func() {})
	}},
	{"roll back to before a replacement", false, func(c *cluster, m []*replica) {
		c.copyDisks(m[2])
		c.addMember(false)
		gone := m[c.rng.IntN(2)]
		// The old disk and the removed replica still agree on the earlier members.
		c.kill(gone)
		c.removeMember(gone, func() {
			c.rollBack(m[2])
			c.start(m...)
		})
	}},
	{"a learner through failures", false, func(c *cluster, m []*replica) {
		learner := c.addMember(true)
		heal := c.isolate(append(slices.Clone(m[:spare(m)]), learner), m[spare(m):])
		c.progress()
		c.hold()
		heal()
		c.kill(m...)
		c.wipe(learner)
		c.start(c.members()...)
		c.settle()
		c.removeMember(learner, func() {})
	}},
	{"kill the leader during an addition", false, func(c *cluster, m []*replica) {
		added := c.spawnReplica()
		// Whether the call was answered or not, repeating it must give the same ID.
		_ = c.tryAdding(m[0], added, time.Duration(1+c.rng.IntN(50))*time.Millisecond)
		c.kill(m[0])
		c.start(m[0])
		c.admit(added, false)
		c.settle()
		c.removeMember(added, func() {})
	}},
	{"an addition that never commits", false, abandonedAddition},
}

func replicaFault(name string) fault {
	return replicaFaults[slices.IndexFunc(replicaFaults, func(f fault) bool { return f.name == name })]
}

// addsPerRound is how many members one round of replicaFaults adds.
const addsPerRound = 5

func (c *cluster) addMember(learner bool) *replica { return c.admit(c.spawnReplica(), learner) }

func (c *cluster) admit(added *replica, learner bool) *replica {
	c.setMembers(append(c.members(), added))
	id, err := c.client.AddMember(c.ctx, added.address, learner)
	require.NoError(c.t, err)
	require.Equal(c.t, added.id, id)
	c.await("the new member serves", func() bool { return c.status(added).GetServing() })
	return added
}

func (c *cluster) tryAdding(leader, added *replica, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(c.ctx, wait)
	defer cancel()
	return errorOf(leader.admin.AddMember(ctx, &quarryv1.AddMemberRequest{Address: added.address}))
}

// abandonedAddition leaves an addition in the log of a leader that is cut off and restarts. The rest
// give that ID to another process, so the first must never be told it.
func abandonedAddition(c *cluster, m []*replica) {
	abandoned := c.spawnReplica()
	c.lastID--
	c.network.divert(route{m[0].id, abandoned.id}, abandoned.Addr)
	c.network.sever(route{abandoned.id, m[0].id})
	heal := c.isolate(m[:1], m[1:])
	require.Error(c.t, c.tryAdding(m[0], abandoned, 150*time.Millisecond), "minority: a leader that was cut off added a member")
	c.kill(m[0])
	c.start(m[0])
	c.progress()
	c.hold()
	added := c.addMember(false)
	heal()
	c.settle()
	c.await("the abandoned replica answers", func() bool {
		status := c.status(abandoned)
		require.Zero(c.t, status.GetId(), "one ID: two processes have it")
		return status != nil
	})
	c.kill(abandoned)
	c.removeMember(added, func() {})
}

// removeMember goes on asking the removed replica for a while, since it must not answer from its stale map.
func (c *cluster) removeMember(gone *replica, then func()) {
	require.NoError(c.t, c.client.RemoveMember(c.ctx, gone.id))
	then()
	c.progress()
	c.hold()
	c.kill(gone)
	c.setMembers(slices.DeleteFunc(c.members(), func(r *replica) bool { return r == gone }))
}

// damage kills a replica, and then removes, cuts short or flips a bit in one of its files.
func (c *cluster) damage(r *replica) {
	c.kill(r)
	entries, err := os.ReadDir(r.DataDir)
	require.NoError(c.t, err)
	// Two draws are made whatever the files are, so that the rest of the schedule stays the same.
	rng := rand.New(rand.NewPCG(c.rng.Uint64(), c.rng.Uint64()))
	path := filepath.Join(r.DataDir, oneOf(rng, entries).Name())
	data, err := os.ReadFile(path)
	require.NoError(c.t, err)
	used := len(bytes.TrimRight(data, "\x00"))
	at, how := rng.IntN(max(used, 1))>>oneOf(rng, []int{0, 0, 10, 20}), oneOf(rng, []string{"remove", "cut", "flip", "flip"})
	c.t.Logf("%s %s, at byte %d of %d", how, path, at, used)
	switch {
	case how == "remove" || used == 0:
		require.NoError(c.t, os.Remove(path))
	case how == "cut":
		require.NoError(c.t, os.Truncate(path, int64(at)))
	default:
		data[at] ^= 1 << rng.IntN(8)
		require.NoError(c.t, os.WriteFile(path, data, 0o600))
	}
	if filepath.Base(path) == "identity" {
		// The documents say that the replica must then refuse to start, and say what to do.
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		defer cancel()
		var output bytes.Buffer
		require.Equal(c.t, 1, cli.Run(ctx, []string{"meta", "--data", r.DataDir, "--listen", r.Addr}, &output, &output))
		require.Contains(c.t, output.String(), "empty the folder")
		c.wipe(r)
	}
}

// forgetfulMajority has a bare majority save writes, and all of it but one lose them. That one is
// then cut off, which leaves a majority that knows nothing of the writes, and must not serve.
func forgetfulMajority(c *cluster, m []*replica, lose func(...*replica)) {
	saving, behind := m[:spare(m)+1], m[spare(m)+1:]
	heal := c.isolate(behind, saving)
	c.hold()
	c.progress()
	c.kill(m...)
	lose(saving[1:]...)
	heal()
	defer c.isolate(m[:1], m[1:])()
	c.start(m...)
	for range 3 {
		c.hold()
	}
}

// isolateAfterCalm cuts the leader off once the election timeout has had time to fall to its least.
// A successor can then be elected before the leader steps down. Other faults come too often for that.
func (c *cluster) isolateAfterCalm() {
	rest(c.ctx, 8*time.Second)
	m := c.settle()
	defer c.isolate(m[:1], m[1:])()
	from := now()
	c.await("another replica leads", func() bool {
		return slices.ContainsFunc(m[1:], func(r *replica) bool { return c.status(r).GetLeader() == r.id })
	})
	c.t.Logf("after calm, a successor led in %v; two leaders at once: %t", now()-from, c.status(m[0]).GetLeader() == m[0].id)
	c.progress()
	c.hold()
}

// suffer goes through the faults in a random order, and requires a full recovery after each.
func (c *cluster) suffer(faults []fault) {
	count := 0
	for range max(*rounds, 1) {
		for _, i := range c.rng.Perm(len(faults)) {
			if f := faults[i]; f.short || long() {
				members := c.settle()
				c.progress()
				c.t.Logf("%8.3f s: %s (replica %d leads)", now().Seconds(), f.name, members[0].id)
				f.run(c, members)
				count++
			}
		}
	}
	c.settle()
	c.progress()
	c.t.Logf("faults: %d", count)
}
