package independent

import (
	"slices"

	"github.com/stretchr/testify/require"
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
		c.progress()
		c.hold()
		m[0].Resume()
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
			require.NoError(c.t, c.client.TransferLeader(c.ctx, to.id))
			c.progress()
		}
	}},
	{"replace a member", true, func(c *cluster, m []*replica) {
		added, gone := c.spawnReplica(), c.rng.IntN(2)
		c.setMembers(append(slices.Clone(m), added))
		id, err := c.client.AddMember(c.ctx, added.Addr, false)
		require.NoError(c.t, err)
		require.Equal(c.t, added.id, id)
		c.settle()
		require.NoError(c.t, c.client.RemoveMember(c.ctx, m[gone].id))
		// The removed replica is still asked, and must not answer from its stale map.
		c.progress()
		c.hold()
		c.kill(m[gone])
		c.setMembers(slices.Delete(c.members(), gone, gone+1))
	}},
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
