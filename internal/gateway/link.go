package gateway

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

const (
	// writeGap is the longest that a request waits for others to share its packet.
	writeGap = time.Millisecond
	// linkBytes is how much of small requests, or of large ones, a replica may leave unanswered
	// before more are refused.
	linkBytes = 16 << 20
)

// link is the one connection to a replica that all clients share.
type link struct {
	conn *framed.Conn
	// requests and bytes count what the replica has not answered.
	requests atomic.Int64
	bytes    framedserver.Backlog
}

// forward sends a request, whose answer goes to the replier, unless the replica owes too much.
func (l *link) forward(frame wire.Frame, to framedserver.Replier) error {
	r := &request{link: l, to: to, id: frame.ID, bytes: len(frame.Body)}
	requests, bytes := l.requests.Add(1), l.bytes.Of(r.bytes).Add(int64(r.bytes))
	if r.bytes > framedserver.LargeBytes {
		// One can be as long as the limit, and would otherwise need the link to itself.
		bytes -= int64(r.bytes) - 1
	}
	if requests > framedserver.GatewayRequests || bytes > linkBytes {
		r.release()
		return refusal.Overloaded.Because("%s has yet to answer %d requests or %d MiB from this gateway", l.conn.Target, framedserver.GatewayRequests, linkBytes>>20)
	}
	l.conn.Send(frame.Op, frame.Body, r)
	return nil
}

// request is a client's request on its way.
type request struct {
	link  *link
	to    framedserver.Replier
	id    uint32
	bytes int
}

func (r *request) release() {
	r.link.requests.Add(-1)
	r.link.bytes.Of(r.bytes).Add(int64(-r.bytes))
}

func (r *request) Answered(_ *framed.Conn, body []byte, err error) {
	r.release()
	r.to.Reply(r.id, body, err)
}

// announce tells the replica where clients reach this gateway, and returns its status. It travels
// with the clients' requests, so a replica lists only the gateways that can carry them.
func (l *link) announce(address string) (*quarryv1.StatusResponse, error) {
	body, err := l.conn.Call(wire.OpGateway, []byte(address))
	if err != nil {
		return nil, err
	}
	status := new(quarryv1.StatusResponse)
	return status, proto.Unmarshal(body, status)
}
