package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/consensus/core"
)

const (
	// admissionTimeout covers the leader's two probes and its change of members.
	admissionTimeout = 30 * time.Second
	// joinPause is how long a newcomer waits before it asks again.
	joinPause = 250 * time.Millisecond
)

// Replacement has a replica whose folder is empty take the place of a member that is dead.
type Replacement struct {
	// Endpoints are addresses of members.
	Endpoints []string
	// Of is the member's ID, and Address where the others reach this replica.
	Of      uint64
	Address string
}

// newcomer is what such a replica tells the leader.
type newcomer struct {
	Replaces, Incarnation uint64
	Address               string
}

// hopelessError is a refusal that asking again would not end.
type hopelessError struct{ error }

// Join asks the leader for a member's place, until this replica belongs to a cluster or ctx ends. So it
// does nothing at later starts. It returns an error only if there is no point in asking again.
func (n *Node) Join(ctx context.Context, r Replacement) error {
	h := hello{Purpose: forJoining, Newcomer: &newcomer{Replaces: r.Of, Incarnation: n.Status().Incarnation, Address: r.Address}}
	n.joining.Store(true)
	var logged string
	for n.Phase() == WaitingForInit {
		err := n.askForPlace(ctx, r.Endpoints, h)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			n.config.Logger.Info("the leader has made this replica a member", "replaces", r.Of, "address", r.Address)
			return nil
		case errors.As(err, new(hopelessError)):
			return fmt.Errorf("this replica cannot replace member %d: %w", r.Of, err)
		case err.Error() != logged:
			logged = err.Error()
			n.config.Logger.Warn("waiting to replace a member", "replaces", r.Of, "because", err)
		}
		select {
		case <-time.After(joinPause):
		case <-ctx.Done():
		}
	}
	return nil
}

// askForPlace tries each endpoint, and any leader that those name.
func (n *Node) askForPlace(ctx context.Context, endpoints []string, h hello) error {
	var unreached, leaderless error
	for i, addresses := 0, slices.Clone(endpoints); i < len(addresses); i++ {
		address := addresses[i]
		r, err := n.probe(ctx, address)
		switch {
		case err != nil:
			unreached = cmp.Or(unreached, err)
		case r.Leader == address:
			c, r, err := n.connect(ctx, address, h, admissionTimeout)
			if err == nil {
				c.close()
			} else if r.Hopeless {
				err = hopelessError{errors.New(r.Refusal)}
			}
			return err
		case r.Leader != "" && !slices.Contains(addresses, r.Leader):
			addresses = append(addresses, r.Leader)
		case r.Leader == "" && r.Incarnation != h.Newcomer.Incarnation:
			leaderless = fmt.Errorf("%s names no leader: follow what `quarry status --endpoints %[1]s` says, or if it runs an earlier release, use `quarry member replace`", address)
		}
	}
	return cmp.Or(leaderless, unreached, errors.New("no other replica at those endpoints leads"))
}

func (n *Node) admitAndAudit(c *newcomer, caller Caller) error {
	if c == nil {
		return core.Refused("the hello names no newcomer")
	}
	err := n.admit(n.alive, c, caller)
	if caller.Audit != nil && (err == nil || errors.As(err, new(hopelessError))) {
		caller.Audit(fmt.Sprintf("replace:%d address:%q", c.Replaces, c.Address), err)
	}
	return err
}

// admit is the leader's side of Join. It has only the word of a replica's certificate, so it takes none but a dead member's place.
func (n *Node) admit(ctx context.Context, c *newcomer, caller Caller) error {
	if err := CheckAddress(c.Address); err != nil {
		return hopelessError{err}
	}
	if !caller.PassesFor(0, c.Address) {
		return hopelessError{fmt.Errorf("its certificate is not for the host of %s", c.Address)}
	}
	if _, _, isSelf := n.Leader(); !isSelf {
		return ErrNotLeader
	}
	r, err := n.probe(ctx, c.Address)
	if err != nil {
		return fmt.Errorf("the leader cannot reach it, so check --advertise: %w", err)
	}
	if r.Incarnation != c.Incarnation {
		return hopelessError{fmt.Errorf("another replica answers at %s: give its own address as --advertise", c.Address)}
	}
	var members core.Membership
	n.notify(func() { members = n.core.Membership() })
	if slices.ContainsFunc(members.Members, func(m core.Member) bool { return m.Address == c.Address }) {
		return nil // It is refilled as that member.
	}
	if err := cmp.Or(n.checkAddable(ctx, r, c.Address), members.CheckReplacing(c.Replaces)); err != nil {
		return hopelessError{err}
	}
	old, _ := members.Member(c.Replaces)
	if n.answers(ctx, old) {
		return hopelessError{fmt.Errorf("that member still answers at %s: check the ID, and stop it or use `quarry member replace %d %s`", old.Address, old.ID, c.Address)}
	}
	return n.command(ctx, func(done func(error)) { n.core.ReplaceMember(c.Replaces, c.Address, done) })
}

// answers probes a member by the way that its link takes.
func (n *Node) answers(ctx context.Context, m core.Member) bool {
	c, r, err := n.connect(ctx, m.Address, hello{Purpose: forProbe, Greeting: core.Greeting{To: m.ID}}, helloTimeout)
	if err != nil {
		return false
	}
	c.close()
	return r.Cluster == n.ClusterID() && r.ID == m.ID
}
