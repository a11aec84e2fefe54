package replica

import (
	"context"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

const (
	// clientRequests is how many of a connection's writes may await their answer, or the client's
	// reading it. Past that the connection is not read.
	clientRequests = 64
	// A gateway counts a request as answered a moment before its reservation here ends.
	gatewayRequests = 2 * framedserver.GatewayRequests
)

// answers returns the outbox, starting it with so much room on first use.
func (c *session) answers(ctx context.Context, room int) *framedserver.Outbox {
	if c.outbox == nil {
		c.outbox = framedserver.NewOutbox(ctx, c.conn, room)
	}
	return c.outbox
}

func (c *session) write(ctx context.Context, frame wire.Frame) {
	if c.answers(ctx, clientRequests).Reserve(ctx) != nil {
		return
	}
	var err error
	switch frame.Op {
	case wire.OpIDs:
		err = c.server.propose(state.AllocateIDs, frame.Body, c.outbox, frame.ID)
	case wire.OpTimestamps:
		err = c.server.propose(state.AllocateTimestamps, frame.Body, c.outbox, frame.ID)
	default:
		c.sender.Pause(ctx)
		err = c.server.proposeReports(&c.sender, frame.Body, c.outbox, frame.ID)
	}
	if err != nil {
		c.outbox.Reply(frame.ID, nil, err)
	}
}
