package sink

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (t *topic) dial(ctx context.Context, network, address string) (net.Conn, error) {
	plain := &net.Dialer{Timeout: usualPatience}
	dial := plain.DialContext
	if t.secure != nil {
		dial = (&tls.Dialer{NetDialer: plain, Config: t.secure}).DialContext
	}
	conn, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &patientConn{Conn: conn}, nil
}

// patientConn counts the time for an answer from its last bytes, since one record can be too long for any limit on a slow link.
type patientConn struct {
	net.Conn
	mu       sync.Mutex
	patience time.Duration
}

func (c *patientConn) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.patience = time.Until(deadline)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *patientConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.patience > 0 {
		err = c.Conn.SetReadDeadline(time.Now().Add(c.patience))
	}
	return n, err
}

// connection passes only the records that its producer's proof covers. The client has no way to keep it from sending them
// again by itself, over a new connection or to a new leader.
type connection struct {
	net.Conn
	producer *producer
	// dial is its number among the producer's.
	dial   int64
	broker int32
}

func (p *producer) dialer(to *topic) kgo.Opt {
	return kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := to.dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &connection{Conn: conn, producer: p, dial: p.dials.Add(1)}, nil
	})
}

func (*producer) OnBrokerConnect(broker kgo.BrokerMetadata, _ time.Duration, conn net.Conn, err error) {
	if err == nil {
		conn.(*connection).broker = broker.NodeID
	}
}

// Write is given one whole request.
func (c *connection) Write(whole []byte) (int, error) {
	request, err := readProduce(whole)
	if request == nil {
		return c.Conn.Write(whole)
	}
	if err = cmp.Or(err, c.producer.proof.Load().covers(request, c)); err != nil {
		c.producer.dealing.Load().fail(err)
		return 0, err
	}
	return c.Conn.Write(whole)
}

// readProduce returns nil for any other kind of request.
func readProduce(whole []byte) (*kmsg.ProduceRequest, error) {
	from := kbin.Reader{Src: whole}
	from.Int32() // The length.
	if key := from.Int16(); key != kmsg.Produce.Int16() || !from.Ok() {
		return nil, nil
	}
	request := &kmsg.ProduceRequest{Version: from.Int16()}
	from.Int32()          // The request's number.
	from.NullableString() // The client's name.
	if request.IsFlexible() {
		kmsg.SkipTags(&from)
	}
	return request, request.ReadFrom(from.Src)
}
