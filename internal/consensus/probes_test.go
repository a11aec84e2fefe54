package consensus

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
)

// answerCounter counts the writes that carry an answer to a probe.
type answerCounter struct {
	net.Conn
	answers *atomic.Int64
}

func (c answerCounter) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(`"Answer":true`)) {
		c.answers.Add(1)
	}
	return c.Conn.Write(b)
}

// An answer shows that the handshakes both ways allowed probes, and that one arrived and was understood.
func TestEveryVoterAnswersEveryOthersProbes(t *testing.T) {
	t.Parallel()
	c := cluster{newReplica(t), newReplica(t), newReplica(t)}
	answers := map[[2]string]*atomic.Int64{}
	for _, r := range c {
		for _, other := range c {
			answers[[2]string{r.address, other.address}] = new(atomic.Int64)
		}
		dial := r.config.Dial
		r.config.Dial = func(ctx context.Context, id uint64, address string) (net.Conn, error) {
			conn, err := dial(ctx, id, address)
			if err != nil {
				return nil, err
			}
			return answerCounter{conn, answers[[2]string{r.address, address}]}, nil
		}
	}
	for _, r := range c {
		r.start()
	}
	c.init()
	for way, count := range answers {
		eventually(t, func() bool { return way[0] == way[1] || count.Load() > 0 })
	}
}
