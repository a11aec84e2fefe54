package dial

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// answer is a name server's. The zero one is a timeout.
type answer struct {
	addresses []netip.Addr
	noHost    bool
}

// slowNames has each lookup wait for an answer from the test.
func slowNames(t *testing.T) (*names, chan answer) {
	answers := make(chan answer)
	return &names{hosts: map[string]*lookup{}, resolve: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		select {
		case a := <-answers:
			if a.addresses == nil {
				return nil, &net.DNSError{IsNotFound: a.noHost, IsTimeout: !a.noHost}
			}
			return a.addresses, nil
		case <-ctx.Done():
		case <-t.Context().Done():
		}
		return nil, context.Canceled
	}}, answers
}

func TestALookupOutlastsItsDialAndServesTheNext(t *testing.T) {
	t.Parallel()
	n, answers := slowNames(t)
	give := func(a answer) {
		l := n.hosts["host"]
		select {
		case answers <- a:
			<-l.done
		case <-l.done:
			require.FailNow(t, "the lookup ended with its dial")
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := n.find(ended, "host")
	require.ErrorIs(t, err, context.Canceled)

	old, moved := []netip.Addr{netip.MustParseAddr("127.0.0.1")}, []netip.Addr{netip.MustParseAddr("127.0.0.2")}
	for _, step := range []struct {
		answer
		want []netip.Addr
	}{{answer{addresses: old}, old}, {answer{}, old}, {answer{addresses: moved}, moved}, {answer{noHost: true}, nil}} {
		give(step.answer)
		ctx := t.Context()
		if step.want == nil {
			require.Empty(t, n.join("host").earlier)
			ctx = ended
		}
		found, _ := n.find(ctx, "host")
		require.Equal(t, step.want, found)
	}
}

func TestANameIsDialledAtEachOfItsAddresses(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	n, answers := slowNames(t)
	go func() {
		answers <- answer{addresses: []netip.Addr{netip.MustParseAddr("::1"), netip.MustParseAddr("::ffff:127.0.0.1")}}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn, err := n.dial(ctx, net.JoinHostPort("host", port))
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
