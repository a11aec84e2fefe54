package sink

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (t *topic) dial(ctx context.Context, network, address string) (net.Conn, error) {
	plain := &net.Dialer{Timeout: usualPatience}
	if t.secure == nil {
		return plain.DialContext(ctx, network, address)
	}
	return (&tls.Dialer{NetDialer: plain, Config: t.secure}).DialContext(ctx, network, address)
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
