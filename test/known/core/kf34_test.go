//go:build known

package cases

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
)

// Every third write comes as late as one whose packet was lost. On a busy machine that can pass for silence, which does move a watch.
func TestKF34_SometimesAWatchStaysOnAFollowerThatLosesPackets(t *testing.T) {
	watchOverLink(t, 200*time.Millisecond)
}

func TestKF34_Control(t *testing.T) { watchOverLink(t, time.Hour) }

func watchOverLink(t *testing.T, late time.Duration) {
	k := newCluster(t, 3)
	k.lead(1)
	// watched is the follower that last had a gRPC connection, and lossy the one whose link is bad.
	var watched, lossy atomic.Pointer[replica]
	relay := func(near net.Conn, r *replica) {
		defer near.Close()
		far, err := new(net.Dialer).DialContext(t.Context(), "tcp", r.address)
		if err != nil {
			return
		}
		defer far.Close()
		var protocol bytes.Buffer
		if _, err = io.CopyN(io.MultiWriter(far, &protocol), near, 4); protocol.String() == "PRI " {
			watched.Store(r)
		}
		go func() { _, _ = io.Copy(far, near) }()
		for buf, writes := make([]byte, 4096), 0; err == nil; writes++ {
			var n int
			if n, err = far.Read(buf); lossy.Load() == r && (writes%3 == 0 || late > time.Second) {
				wake.Sleep(t.Context(), late)
			}
			_, _ = near.Write(buf[:n])
		}
	}
	var fronts []*replica
	for _, r := range k.replicas[1:] {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", k.newAddress())
		require.NoError(t, err)
		defer listener.Close()
		fronts = append(fronts, &replica{address: listener.Addr().String()})
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go relay(conn, r)
			}
		}()
	}
	c := k.connect(fronts...)
	var updates atomic.Int64
	go func() {
		_ = c.WatchMap(t.Context(), client.MapWatch{}, func(client.MapUpdate) error { updates.Add(1); return nil })
	}()
	eventually(t, "the watch has begun", func() bool { return updates.Load() > 0 })
	lossy.Store(watched.Load())
	eventually(t, "the watch has moved", func() bool { return watched.Load() != lossy.Load() })
}
