package consensus

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk"
)

const (
	// healthTimeout is how long a health check waits for its read. A survey waits a second for the answer.
	healthTimeout = 500 * time.Millisecond
	// stalledWrite is how long a write of the log may take on a healthy replica.
	stalledWrite = time.Second
)

// Health says whether a replica is of use now, to clients and to the majority.
type Health struct {
	// Serving says that it completed a linearizable read during the check, and that its disk answers.
	Serving bool
	// State is its Phase, or else "cut off", "behind" or "stalled".
	State string
	// Reason says what is wrong. It is empty only if the replica serves and Unreachable is empty.
	Reason string
	// Unreachable are the voters to which it has no connection. It may serve without
	// them, but then may not survive the loss of its leader.
	Unreachable []uint64
}

// CheckHealth tries a read, so that its verdict rests on no answer from before the call.
func (n *Node) CheckHealth(ctx context.Context) Health {
	health, answered := unlessCoreHangs(n, func() Health { return n.checkHealth(ctx) })
	if !answered {
		return Health{State: "stalled", Reason: eventHangs}
	}
	return health
}

func (n *Node) checkHealth(ctx context.Context) Health {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	before := n.Status()
	_, readErr := n.Barrier(ctx)
	cramped := before.RoomNeeded > 0 && !n.hasRoomFor(before.RoomNeeded)

	n.mu.Lock()
	defer n.mu.Unlock()
	status := n.core.Status()
	// Where a read takes longer than the check, those that began earlier and ended during it count in its place.
	onlyDistant := errors.Is(readErr, context.DeadlineExceeded) && status.ReadsFlow && status.Applied >= before.ReadIndex
	health := diagnose(status, readErr == nil || onlyDistant)
	var reasons []string
	if health.Reason != "" {
		reasons = append(reasons, health.Reason)
	}
	if n.files.hangs() {
		reasons = append(reasons, snapshotHangs)
	}
	if cramped {
		reasons = append(reasons, fmt.Sprintf("its disk has no room for a snapshot, without which it will stop: see that %d MiB are free", before.RoomNeeded>>20+1))
	}
	if status.MemberFileTrouble != nil {
		reasons = append(reasons, status.MemberFileTrouble.Error())
	}
	for _, m := range status.Members {
		if l := n.links[m.ID]; l != nil && l.failure != nil && !m.Learner && status.Phase != Removed {
			health.Unreachable = append(health.Unreachable, m.ID)
			reasons = append(reasons, fmt.Sprintf("it cannot reach replica %d at %s (%v)", m.ID, m.Address, l.failure))
		}
	}
	health.Reason = strings.Join(reasons, "; ")
	return health
}

func (n *Node) hasRoomFor(bytes int64) bool {
	free, err := disk.Free(n.config.Dir)
	return err == nil && free >= bytes
}

func diagnose(s Status, canRead bool) Health {
	writing := time.Duration(s.WriteTicks) * core.TickInterval
	switch {
	case s.Phase != Serving:
		return Health{State: s.Phase.String(), Reason: s.Reason}
	case writing >= stalledWrite:
		return Health{State: "stalled", Reason: fmt.Sprintf("its disk has not finished a write in %v", writing)}
	case canRead:
		return Health{Serving: true, State: s.Phase.String()}
	case s.Reason != "":
		return Health{State: "cut off", Reason: s.Reason}
	case s.Applied < s.ReadIndex:
		return Health{State: "behind", Reason: fmt.Sprintf("it has applied the log up to %d, and reads need %d", s.Applied, s.ReadIndex)}
	default:
		return Health{State: "cut off", Reason: fmt.Sprintf("no leader with a majority confirmed a read within %v", healthTimeout)}
	}
}
