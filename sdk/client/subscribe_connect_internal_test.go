package client

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
)

func TestFeedServersAreListedOnTheFirstConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	want := &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{{Address: "feed:1"}}}
	answers := map[wire.Op]proto.Message{wire.OpStatus: &quarryv1.StatusResponse{Id: 1, Leader: 1, ClusterId: 1, Serving: true}, wire.OpFeedServers: want}
	go func() {
		first, err := listener.Accept()
		if err != nil {
			return
		}
		defer first.Close()
		_, _ = io.ReadFull(first, make([]byte, len(wire.Protocol)))
		_ = wire.NewFrameReader(first).Each(func(frame wire.Frame) error {
			body, _ := proto.Marshal(answers[frame.Op])
			_, err := first.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, body))
			return err
		})
	}()
	c, err := New(Config{Endpoints: []string{listener.Addr().String()}, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	list, err := c.readFeedServers()
	require.NoError(t, err)
	require.True(t, proto.Equal(want, list), list)
}

func TestASlowListingComesOutOfSubscribesTimeout(t *testing.T) {
	const timeout = 10 * time.Second
	for _, listing := range []time.Duration{timeout * 9 / 10, 2 * timeout} {
		synctest.Test(t, func(t *testing.T) {
			c, began := &Client{config: Config{Timeout: timeout}, life: t.Context(), pool: new(pool)}, time.Now()
			c.feedServers.listing = make(chan struct{})
			time.AfterFunc(listing, func() { close(c.feedServers.listing) })
			_, err := c.Subscribe(t.Context(), SubscribeOptions{After: 1})
			require.ErrorIs(t, err, ErrUnavailable)
			require.InDelta(t, timeout, time.Since(began), float64(timeout/20))
		})
	}
}
