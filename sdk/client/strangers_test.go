package client_test

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// takenAddress is a member of cluster 1, whose member 1 leads. Once it is taken, its new connections reach cluster 2.
type takenAddress struct {
	id      uint64
	address string
	taken   atomic.Bool
	// misled counts the requests that cluster 2 has carried out.
	misled atomic.Int64
}

func startTakenAddress(t *testing.T, id uint64) *takenAddress {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	a := &takenAddress{id: id, address: listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go a.serve(conn, a.taken.Load())
		}
	}()
	return a
}

func (a *takenAddress) serve(conn net.Conn, taken bool) {
	defer conn.Close()
	var own, wanted uint64 = 1, 0
	if taken {
		own = 2
	}
	status, _ := proto.Marshal(&quarryv1.StatusResponse{Id: a.id, Leader: 1, ClusterId: own, Serving: true})
	_, err := io.ReadFull(conn, make([]byte, len(wire.Protocol)))
	for reader := wire.NewFrameReader(conn); err == nil; {
		var frames []wire.Frame
		var out []byte
		frames, err = reader.Next()
		for _, frame := range frames {
			switch {
			case frame.Op == wire.OpHello:
				d := wire.Decode(frame.Body)
				wanted = d.Uint()
			case wanted != 0 && wanted != own:
				out = wire.AppendRefusal(out, frame.ID, refusal.WrongCluster.Because("this is cluster %d", own))
			case frame.Op == wire.OpStatus:
				out = wire.AppendFrame(out, frame.ID, wire.OpDone, status)
			default:
				if taken {
					a.misled.Add(1)
				}
				out = wire.AppendRefusal(out, frame.ID, refusal.NotFound.Because("member %d of cluster %d", a.id, own))
			}
		}
		_, _ = conn.Write(out) // The next read fails too.
	}
}

// awaitAnswer returns once the client's short reads get this answer.
func awaitAnswer(t *testing.T, c *client.Client, answer string) {
	require.Eventually(t, func() bool {
		_, err := c.Size(t.Context(), region.Range{})
		return refusal.From(err).Cause == answer
	}, time.Minute, time.Millisecond)
}

func TestNoConnectionIsAnsweredByAClusterThatTookTheAddress(t *testing.T) {
	for name, call := range map[string]func(*client.Client) error{
		"scan": func(c *client.Client) error {
			_, err := c.ScanPage(t.Context(), region.Range{}, region.Filter{}, 1)
			return err
		},
		"large lookup": func(c *client.Client) error {
			_, err := c.Lookup(t.Context(), slices.Repeat([]region.Query{{By: region.ByID, ID: 1}}, 200))
			return err
		},
		"second reporter": func(c *client.Client) error {
			answered := make(chan error, 1)
			defer c.NewReporter(client.ReporterConfig{}).Close()
			second := c.NewReporter(client.ReporterConfig{OnAnswers: func(some []client.Answer) { answered <- some[0].Err }})
			defer second.Close()
			require.NoError(t, second.Announce([]region.Report{{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}}, 0))
			return <-answered
		},
	} {
		only := startTakenAddress(t, 1)
		c, err := client.New(client.Config{Endpoints: []string{only.address}, Timeout: time.Minute})
		require.NoError(t, err)
		awaitAnswer(t, c, "member 1 of cluster 1")
		only.taken.Store(true)
		require.ErrorIs(t, call(c), client.ErrWrongCluster, name)
		require.Zero(t, only.misled.Load(), name)
		c.Close()
	}
}

func TestACallThatMeetsAnotherClusterGoesOnToItsOwn(t *testing.T) {
	leader, follower := startTakenAddress(t, 1), startTakenAddress(t, 2)
	c, err := client.New(client.Config{Endpoints: []string{leader.address, follower.address}, Timeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	awaitAnswer(t, c, "member 2 of cluster 1")
	follower.taken.Store(true)
	_, err = c.ScanPage(t.Context(), region.Range{}, region.Filter{}, 1)
	require.ErrorContains(t, err, "member 1 of cluster 1")
}
