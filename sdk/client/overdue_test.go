package client_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// member answers probes at once, and size queries too unless it is mute or late. Member 1 leads.
// A ping that follows a report is only counted.
type member struct {
	mute, late   atomic.Bool
	sizes, pings atomic.Int64
}

func (m *member) serve(conn net.Conn, status []byte) {
	defer conn.Close()
	answers := map[wire.Op][]byte{wire.OpStatus: status, wire.OpSize: wire.AppendSize(nil, region.Size{})}
	reported, pings := false, int64(0)
	_, err := io.ReadFull(conn, make([]byte, len(wire.Protocol)))
	for reader := wire.NewFrameReader(conn); err == nil; {
		var frame wire.Frame
		if frame, err = reader.One(); frame.Op == wire.OpSize {
			if m.sizes.Add(1); m.late.Load() {
				time.Sleep(time.Millisecond)
			}
		}
		ping := frame.Op == wire.OpStatus && len(frame.Body) == 0
		if reported = reported || frame.Op == wire.OpReport; reported && ping {
			pings++
			m.pings.Store(pings)
			continue
		}
		if ping || frame.Op == wire.OpLookup || frame.Op == wire.OpSize && !m.mute.Load() {
			_, _ = conn.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, answers[frame.Op])) // The next read fails too.
		}
	}
}

func startMembers(t *testing.T) (*[3]member, *client.Client) {
	members, status := new([3]member), &quarryv1.StatusResponse{Leader: 1, ClusterId: 1, Serving: true}
	var listeners []net.Listener
	for i := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners, status.Members = append(listeners, listener), append(status.Members, &quarryv1.Member{Id: uint64(i + 1), Address: listener.Addr().String()})
	}
	for i, listener := range listeners {
		status.Id++
		own, _ := proto.Marshal(status)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go members[i].serve(conn, own)
			}
		}()
	}
	c, err := client.New(client.Config{Endpoints: []string{listeners[0].Addr().String()}, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return members, c
}

func TestAnOverdueReadIsAnsweredElsewhereAndLaterOnesGoThere(t *testing.T) {
	members, c := startMembers(t)
	for _, slow := range []*member{&members[1], &members[2]} {
		slow.mute.Store(true)
		for range 1000 { // which is more than may be copied
			require.NoError(t, <-askSizes(t, c, 1))
		}
		slow.mute.Store(false)
	}
}

func TestReadsThatAreAnsweredOnBothWaysEndOnceAndFewAreCopied(t *testing.T) {
	const rounds, calls = 30, 20
	members, c := startMembers(t)
	for i := range members {
		members[i].late.Store(true)
	}
	var ended atomic.Int64
	for round := range int64(rounds) {
		for range calls {
			c.SizeFunc(t.Context(), region.Range{}, func(_ region.Size, err error) {
				assert.NoError(t, err)
				ended.Add(1)
			})
		}
		require.Eventually(t, func() bool { return ended.Load() >= (round+1)*calls }, time.Minute, time.Millisecond)
	}
	require.EqualValues(t, rounds*calls, ended.Load())
	require.Less(t, members[1].sizes.Load()+members[2].sizes.Load(), int64(rounds*calls*3/2))
}

func TestAnOverdueReportIsFollowedByAPingBeforeItHasStalled(t *testing.T) {
	members, c := startMembers(t)
	reporter := c.NewReporter(client.ReporterConfig{})
	require.NoError(t, reporter.Heartbeat(&region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}, 0))
	require.Eventually(t, func() bool { return members[0].pings.Load() >= 2 }, 25*time.Second, time.Millisecond, "a stall alone causes one")
}
