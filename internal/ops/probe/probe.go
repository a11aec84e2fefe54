// Package probe asks every replica or feed server how it is. It needs no majority, so it is what to
// use when something is wrong. A probe is not a consistent read: each server speaks for itself.
package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// answerTimeout is how long a frozen replica can hold up a probe.
	answerTimeout = time.Second
	retryPause    = 20 * time.Millisecond
)

// Replica is one member, or an endpoint that is not known to be one.
type Replica struct {
	// ID is 0 for an endpoint that is no member.
	ID      uint64
	Address string
	Learner bool
	// Joining marks a learner that gets a vote once it has caught up.
	Joining bool
	// FoundAt is the endpoint at which a member answered, if that is not its Address.
	FoundAt string
	// Status is nil if the replica did not answer, and Err then says why.
	Status *quarryv1.StatusResponse
	Err    error
	// AnsweredAt is when Status arrived, which a frozen replica can make long before the probe ends.
	AnsweredAt time.Time
	// Took is how long that was after the question.
	Took time.Duration
}

// Leads reports whether the replica answers clients as their leader.
func (r Replica) Leads() bool {
	return r.Status.GetServing() && r.Status.GetLeader() == r.Status.GetId()
}

// Members returns the addresses of the members that the replica knows of.
func (r Replica) Members() (addresses []string) {
	for _, member := range r.Status.GetMembers() {
		addresses = append(addresses, member.GetAddress())
	}
	return addresses
}

// State says in a word or two what the replica is doing.
func (r Replica) State() string {
	switch {
	case errors.Is(r.Err, client.ErrWrongCluster):
		return "of another cluster"
	case r.Status == nil:
		return "unreachable"
	case !r.Status.GetServing():
		return r.Status.GetPhase()
	case r.Leads():
		return "leader"
	case r.Learner:
		return "learner"
	default:
		return "follower"
	}
}

// Trouble says why the replica does not serve, or which voters it cannot reach. It is empty if all is well.
func (r Replica) Trouble() string {
	if r.Err != nil {
		return explain(r.Err)
	}
	// One that has moved knows only its old address.
	old, reached := "vouch "+r.Address, "vouch "+cmp.Or(r.FoundAt, r.Address)
	return strings.NewReplacer(old+"`", reached+"`", old+" ", reached+" ").Replace(r.Status.GetReason())
}

// explain says why a server gave no answer, without gRPC's wrapping.
func explain(err error) string {
	_, cause, connected := strings.Cut(err.Error(), "reading server preface")
	switch {
	case connected && (strings.Contains(cause, "EOF") || strings.Contains(cause, "reset by peer")):
		return "it hung up at once, as a server with TLS does when --tls is missing or the certificate is not from its authority"
	case connected:
		return "its machine took the connection, but it did not answer in time"
	default:
		return grpcWrapping.ReplaceAllString(err.Error(), "$1")
	}
}

var grpcWrapping = regexp.MustCompile(`^.*connection error: desc = "(?:transport: )?(?:Error while dialing: )?(.*)"$`)

// Replicas is the result of a probe, members first and in order of ID.
type Replicas []Replica

// Take asks the endpoints, and then the other members that they name.
func Take(ctx context.Context, c *client.Client, endpoints []string) Replicas {
	asked := make(Replicas, len(endpoints))
	for i, endpoint := range endpoints {
		asked[i].Address = endpoint
	}
	asked.ask(ctx, c)
	newest := asked.Newest()
	asked.disown(newest.GetClusterId())
	var found Replicas
	for _, member := range newest.GetMembers() {
		replica := Replica{ID: member.GetId(), Address: member.GetAddress(), Learner: member.GetLearner(), Joining: member.GetJoining()}
		there := func(r Replica) bool { return r.Address == replica.Address && !isFellow(r.Status, replica.ID, newest) }
		i := slices.IndexFunc(asked, func(r Replica) bool { return r.Status != nil && there(r) || isMember(r.Status, member) })
		if i < 0 {
			i = slices.IndexFunc(asked, there)
		}
		if i >= 0 {
			replica.Status, replica.Err, replica.AnsweredAt, replica.Took = asked[i].Status, asked[i].Err, asked[i].AnsweredAt, asked[i].Took
			if asked[i].Address != replica.Address {
				replica.FoundAt = asked[i].Address
			}
			asked = slices.Delete(asked, i, i+1)
		}
		found = append(found, replica)
	}
	if len(found) == 0 {
		return asked
	}
	found.ask(ctx, c)
	found.disown(newest.GetClusterId())
	for i, r := range found {
		if isFellow(r.Status, r.ID, newest) {
			found[i].Status, found[i].Err = nil, fmt.Errorf("%w: replica %d answers at its address", client.ErrUnavailable, r.Status.GetId())
		}
	}
	slices.SortFunc(found, func(a, b Replica) int { return cmp.Compare(a.ID, b.ID) })
	return append(found, slices.DeleteFunc(asked, func(r Replica) bool { return errors.Is(r.Err, client.ErrUnavailable) })...)
}

// disown keeps the replicas of another cluster from being taken for members of this one.
func (rs Replicas) disown(cluster uint64) {
	for i, r := range rs {
		if other := r.Status.GetClusterId(); other != 0 && other != cluster {
			rs[i].Status, rs[i].Err = nil, refusal.WrongCluster.Because("it belongs to cluster %d, not %d", other, cluster)
		}
	}
}

// ask fills in the replicas that have not been asked yet.
func (rs Replicas) ask(ctx context.Context, c *client.Client) {
	ctx, cancel := WithPatience(ctx, answerTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for i := range rs {
		if r := &rs[i]; r.Status == nil && r.Err == nil {
			asking.Go(func() {
				asked := time.Now()
				r.Status, r.Err = c.Status(ctx, r.Address)
				r.AnsweredAt, r.Took = time.Now(), time.Since(asked)
			})
		}
	}
	asking.Wait()
}

// Until takes probes until one is good, and returns it. If ctx ends first, the error says what was
// wrong with the replicas.
func Until(ctx context.Context, c *client.Client, endpoints []string, good func(Replicas) bool) (Replicas, error) {
	for {
		// A probe cut short by ctx would blame the deadline, and hide the cause.
		found := Take(context.WithoutCancel(ctx), c, endpoints)
		if good(found) {
			return found, nil
		}
		select {
		case <-ctx.Done():
			return found, fmt.Errorf("%w%s", context.Cause(ctx), found.troubles())
		case <-time.After(retryPause):
		}
	}
}

func (rs Replicas) troubles() string {
	var lines strings.Builder
	for _, r := range rs {
		if !r.Status.GetServing() || r.Trouble() != "" {
			fmt.Fprintf(&lines, "\n  %s is %s: %s", r.Address, r.State(), r.Trouble())
		}
	}
	return lines.String()
}

// Newest returns the status of the replica that is furthest on, or nil if none answered.
func (rs Replicas) Newest() (newest *quarryv1.StatusResponse) {
	for _, r := range rs {
		s := r.Status
		if newest == nil || cmp.Or(cmp.Compare(s.GetApplied(), newest.GetApplied()), cmp.Compare(s.GetClusterId(), newest.GetClusterId())) > 0 {
			newest = s
		}
	}
	return newest
}

// Leader returns the replica that leads in the highest term.
func (rs Replicas) Leader() (leader Replica, found bool) {
	for _, r := range rs {
		if r.ID != 0 && r.Leads() && r.Status.GetTerm() >= leader.Status.GetTerm() {
			leader, found = r, true
		}
	}
	return leader, found
}

// Member returns the member with the given ID.
func (rs Replicas) Member(id uint64) (member Replica, found bool) {
	if i := slices.IndexFunc(rs, func(r Replica) bool { return r.ID == id }); id != 0 && i >= 0 {
		return rs[i], true
	}
	return Replica{}, false
}

// IDAt returns the ID of the member at address, or 0.
func (rs Replicas) IDAt(address string) uint64 {
	if i := slices.IndexFunc(rs, func(r Replica) bool { return r.Address == address }); i >= 0 {
		return rs[i].ID
	}
	return 0
}

// SlowestServing is the longest that a replica which serves took to say so. That includes a read, so it follows the network.
func (rs Replicas) SlowestServing() (took time.Duration) {
	for _, r := range rs {
		if r.Status.GetServing() {
			took = max(took, r.Took)
		}
	}
	return took
}

// Answered reports whether every replica answered.
func (rs Replicas) Answered() bool {
	return !slices.ContainsFunc(rs, func(r Replica) bool { return errors.Is(r.Err, client.ErrUnavailable) })
}

// Healthy reports whether there is a leader, and every member answers lookups and size queries
// and reaches every voter. Any one replica can then be restarted.
func (rs Replicas) Healthy() bool {
	_, led := rs.Leader()
	return led && !slices.ContainsFunc(rs, func(r Replica) bool {
		return r.ID != 0 && (!r.Status.GetServing() || !r.Status.GetIndexReady() || r.Status.GetStuck() || len(r.Status.GetUnreachable()) > 0)
	})
}

// isMember reports whether a replica takes itself for member. One whose addition an earlier release's
// forced recovery lost may have the same ID, but for another address.
func isMember(status *quarryv1.StatusResponse, member *quarryv1.Member) bool {
	elsewhere := func(m *quarryv1.Member) bool {
		return m.GetId() == member.GetId() && m.GetAddress() != member.GetAddress()
	}
	return status.GetId() == member.GetId() && !slices.ContainsFunc(status.GetMembers(), elsewhere)
}

// isFellow says whether a status is that of another member than the one with this ID.
func isFellow(status *quarryv1.StatusResponse, id uint64, newest *quarryv1.StatusResponse) bool {
	return status.GetId() != id && slices.ContainsFunc(newest.GetMembers(), func(m *quarryv1.Member) bool { return isMember(status, m) })
}
