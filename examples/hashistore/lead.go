package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

const lookEvery, laggingAfter = 20 * time.Millisecond, 2 * time.Second

// answer is one that showed a peer to have all that was committed.
type answer struct {
	term, through uint64
	at            time.Time
}

// leader returns the store that leads the region, or 0 if none is heard.
func (g *group) leader() uint64 {
	r := g.raft.Load()
	// The library forgets a silent leader only when it campaigns.
	if r == nil || r.State() != raft.Leader && time.Since(r.LastContact()) > electionAfter {
		return 0
	}
	_, id := r.LeaderWithID()
	return storeOf(id)
}

// leads reports whether the store is the leader of a term.
func (g *group) leads(term uint64) bool {
	r := g.raft.Load()
	return r.CurrentTerm() == term && r.State() == raft.Leader && r.CurrentTerm() == term
}

// tellOfLead keeps the kit informed until the copy stops.
func (g *group) tellOfLead() {
	r, led := g.raft.Load(), uint64(0)
	for ticks := time.Tick(lookEvery); g.ctx.Err() == nil; <-ticks {
		_ = g.stopAt(g.campaignOnceCaughtUp())
		if _, c := g.find(g.id); c.Restored && g.leader() != 0 {
			g.update(func(c *copyRecord) bool { c.Restored = false; return true })
		}
		if led != 0 && !g.leads(led) {
			g.kit.Resign(g.id)
			led = 0
		}
		if term := r.CurrentTerm(); led == 0 && g.leads(term) && await(g.ctx, func() error { return r.Barrier(0).Error() }) == nil && g.leads(term) {
			led = term
		}
		if led != 0 && g.ctx.Err() == nil {
			_ = g.stopAt(g.kit.Lead(g.describe(led)))
		}
	}
	if led != 0 {
		g.kit.Resign(g.id)
	}
}

func (g *group) describe(term uint64) region.Region {
	_, c := g.find(g.id)
	r, roles := c.Region, &region.Roles{Learners: c.Region.Learners()}
	for _, peer := range slices.Concat(r.Peers, roles.Learners) {
		last, _ := g.answers.Load(peer)
		a, _ := last.(answer)
		// A learner may have been a peer a moment ago, and have answered then.
		former := slices.Contains(roles.Learners, peer) && a.through < r.Epoch.ConfVer
		if peer != g.ID && (a.term != term || former || time.Since(a.at) > laggingAfter) {
			roles.Lagging = append(roles.Lagging, peer)
		}
	}
	if r.Term, r.Roles = term, roles; roles.Empty() {
		r.Roles = nil
	}
	return r
}

// others returns the voters of the newest entry, but for this store.
func (g *group) others() (voters []uint64) {
	for _, peer := range g.raft.Load().GetConfiguration().Configuration().Servers {
		if peer.Suffrage == raft.Voter && storeOf(peer.ID) != g.ID {
			voters = append(voters, storeOf(peer.ID))
		}
	}
	return voters
}

// checkNoneIsAhead is the rule for the first election after a restore.
func (g *group) checkNoneIsAhead() error {
	own := g.standing()
	for _, peer := range slices.DeleteFunc(g.others(), g.kit.Absent) {
		if theirs, err := ask[standing](g, peer, "standing", nil); err != nil && !errors.Is(err, errNoCopy) {
			return err
		} else if theirs.Last.compare(own.Last) > 0 {
			return fmt.Errorf("store %d has more of the log", peer)
		}
	}
	return nil
}

func (g *group) obey(ctx context.Context, step storekit.Step) error {
	r, at := g.raft.Load(), step.Region.Epoch.ConfVer
	target, self := serverOf(step.Store), serverOf(g.ID)
	if _, c := g.find(g.id); c.Region.Epoch != step.Region.Epoch || !g.leads(step.Region.Term) {
		return client.ErrOutdated
	}
	// A change names the index of the peers that it follows, and is refused if they have changed.
	err := await(ctx, func() error {
		switch step.Kind {
		case storekit.AddLearner:
			return r.AddNonvoter(target.ID, target.Address, at, time.Second).Error()
		case storekit.Promote:
			return r.AddVoter(target.ID, target.Address, at, time.Second).Error()
		case storekit.Remove:
			return r.RemoveServer(serverOf(step.Leaving).ID, at, time.Second).Error()
		default:
			err := r.LeadershipTransferToServer(target.ID, target.Address).Error()
			// The other store may still get the word, so the step is not declined. An entry that changes nothing ends it.
			for tried := err != nil && !wasRefused(err); tried; time.Sleep(lookEvery) {
				err = nil
				tried = g.ctx.Err() == nil && g.leads(step.Region.Term) && wasRefused(r.AddVoter(self.ID, self.Address, at, time.Second).Error())
			}
			return err
		}
	})
	if wasRefused(err) {
		return storekit.ErrNotYet
	}
	// After any other error the peers have changed, or the store has stopped leading.
	return nil
}
