package consensus

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"sync"
	"time"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk"
)

const (
	// clockGrain is the least change of a lead that is noted, so that clocks which stay as they are cost no write.
	clockGrain = 2 * time.Second
	// unsetClock is an error past which a clock is taken never to have been set. It must be longer than a pause
	// of a machine, or timestamps can go back. A smaller error can start them ahead by as much, which is safe.
	unsetClock = 30 * 24 * time.Hour
)

// clocks keeps how far each other member's clock was ahead of this one's when it was last heard. Any of
// them may lead unseen, and whoever goes on without it must start above the timestamps that it gave.
type clocks struct {
	mu      sync.Mutex
	leads   map[uint64]time.Duration
	changed wake.Signal
	// read is a reading of the own clock, against which the leads hold.
	read time.Time
	// stepped is the own clock's last step.
	stepped time.Duration
	// paused has, by member, the steps forward since it was heard that have been taken for pauses.
	paused map[uint64]time.Duration
	// loaded has the leads that an earlier run saved, of members that have not been heard since.
	loaded map[uint64]time.Duration
}

type clocksHeader struct{ Leads map[uint64]time.Duration }

// loadClocks returns what is usable even with an error.
func loadClocks(folder disk.Folder) (*clocks, error) {
	c := &clocks{leads: map[uint64]time.Duration{}, paused: map[uint64]time.Duration{}, changed: wake.NewSignal(), read: time.Now()}
	var saved clocksHeader
	_, err := blockfile.Check(folder, core.ClocksFile, &saved)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	maps.Copy(c.leads, saved.Leads)
	c.loaded = saved.Leads
	return c, nil
}

// followOwn allows for steps of the own clock, since a member that has gone is not measured again. The caller holds mu.
func (c *clocks) followOwn() {
	now := time.Now()
	if step := now.Round(0).Sub(c.read) - now.Sub(c.read); step.Abs() >= clockGrain {
		c.read = now
		c.stepOwn(step)
	}
}

// stepOwn errs upwards. A pause of the whole machine looks like a step forward, and changes no lead. So such a step
// counts only once it shows as an error: it undoes the last step or is undone by the next, or the clock was unset.
func (c *clocks) stepOwn(step time.Duration) {
	undoes := (step + c.stepped).Abs() < clockGrain
	c.stepped = step
	earlier := c.earlierError(step)
	for member, lead := range c.leads {
		_, loaded := c.loaded[member]
		switch paused := c.paused[member]; {
		// A saved lead that is nearer to nothing than to the step was measured while the clock was right.
		case step > 0 && !undoes && (min(step, lead) <= unsetClock || loaded && lead < step/2):
			c.paused[member] += step
			continue
		case step > 0 && !undoes && loaded:
			lead += step - earlier
		case step < 0 && (undoes || min(-step, paused) > unsetClock):
			c.paused[member] -= min(-step, paused)
			lead -= min(-step, paused)
		}
		c.leads[member] = lead - step
		c.changed.Raise()
	}
}

// earlierError returns how much of a step that sets the own clock comes off the loaded leads. A machine that boots at
// the same date each time was less far behind when it saved them. So the slowest member is taken to have been right.
func (c *clocks) earlierError(step time.Duration) time.Duration {
	least := step
	for member := range c.loaded {
		if lead := c.leads[member]; lead > max(unsetClock, step-unsetClock) {
			least = min(least, lead)
		}
	}
	return least
}

func (c *clocks) note(member uint64, lead time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.followOwn()
	delete(c.paused, member)
	delete(c.loaded, member)
	// One that agrees is kept too, for when the own clock steps.
	known, kept := c.leads[member]
	if (lead - known).Abs() >= clockGrain {
		known, kept = lead.Round(clockGrain), false
	}
	if c.leads[member] = known; !kept {
		c.changed.Raise()
	}
}

// lowers reports whether note would.
func (c *clocks) lowers(member uint64, lead time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.followOwn()
	known, kept := c.leads[member]
	return kept && known-lead >= clockGrain
}

func (c *clocks) forget(member uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, kept := c.leads[member]; kept {
		c.changed.Raise()
	}
	delete(c.leads, member)
	delete(c.paused, member)
}

func (c *clocks) furthest() (lead time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.followOwn()
	for _, each := range c.leads {
		lead = max(lead, each)
	}
	return lead
}

func (c *clocks) save(folder disk.Folder) error {
	c.mu.Lock()
	header := clocksHeader{maps.Clone(c.leads)}
	c.mu.Unlock()
	_, err := blockfile.Save(folder, core.ClocksFile, disk.Unpaced, func(w io.Writer) error { return blockfile.Write(w, header, nil) })
	return err
}

// hearClock lowers a lead only after a read barrier that followed a ping which was low too. Until then the state may
// lack timestamps that the member gave by its earlier clock, or that a lost machine gave under its ID.
func (n *Node) hearClock(c *peerConn, member uint64, lead time.Duration) {
	switch {
	case !n.clocks.lowers(member, lead) || c.catchUp != nil && c.catchUp.Passed():
		c.catchUp = nil
		n.clocks.note(member, lead)
	case c.catchUp == nil || c.catchUp.failed():
		c.catchUp = n.NextReadBatch()
	}
}

// runClocks saves each change, off the path of pings.
func (n *Node) runClocks() {
	for tick := time.Tick(clockGrain); ; {
		select {
		case <-tick:
			n.clocks.furthest() // It notices a step of the own clock.
			continue
		case <-n.clocks.changed:
		case <-n.alive.Done():
			if len(n.clocks.changed) == 0 {
				return
			}
			continue
		}
		if lead := n.clocks.furthest(); lead > 0 {
			n.config.Logger.Warn("another replica's clock is ahead of this one's", "ahead", lead.Round(time.Second))
		}
		if err := n.clocks.save(n.folder); err != nil {
			n.notify(func() { n.core.Stop(err) })
		}
	}
}

// ClockLead returns how far the fastest other member's clock was ahead of this one's when it was last
// heard, which may be before a restart. It does not take the Node's lock.
func (n *Node) ClockLead() time.Duration { return n.clocks.furthest() }

// FolderClockLead is ClockLead for a stopped replica's data folder.
func FolderClockLead(dir string) (time.Duration, error) {
	folder, err := disk.LockForReading(dir)
	if err != nil {
		return 0, err
	}
	c, err := loadClocks(folder)
	return c.furthest(), errors.Join(err, folder.Unlock())
}
