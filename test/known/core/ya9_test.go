//go:build known

package cases

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// It is a race: the first leader's links must mend before it finds that it is slow as a follower too.
func TestYA9_SometimesASecondSlowLeaderStays(t *testing.T) {
	t.Parallel()
	handsOver := slowLeaders(t)
	if !handsOver(4 * patience) {
		t.Log("the first slow leader had no successor")
		return
	}
	if !handsOver(5 * patience) {
		t.Fatal("the second slow leader still leads")
	}
}

// While the machine is busy no voter is fit to succeed, so this outlasts the other cases, and the ten minutes too.
func TestYA9_Control(t *testing.T) {
	t.Parallel()
	if !slowLeaders(t)(15 * time.Minute) {
		t.Fatal("the slow leader still leads")
	}
}

// slowLeaders starts a cluster. handsOver slows the links of its present leader, until another leads.
func slowLeaders(t *testing.T) (handsOver func(limit time.Duration) bool) {
	k := emptyCluster(t)
	for range 3 {
		k.newReplica()
	}
	var slow atomic.Uint64
	for from, r := range k.replicas {
		for to, peer := range k.replicas {
			if from != to {
				via := k.slowLink(peer.address, func() bool { return slow.Load() == uint64(from+1) || slow.Load() == uint64(to+1) })
				r.flags = append(r.flags, fmt.Sprintf("--peer-via=%d=%s", to+1, via))
			}
		}
		r.start()
	}
	k.found()
	leader := func() uint64 { return k.replicas[0].status().GetLeader() }
	return func(limit time.Duration) bool {
		eventually(t, "there is a leader", func() bool { slow.Store(leader()); return slow.Load() != 0 })
		defer slow.Store(0)
		return harness.Within(limit, func() bool { now := leader(); return now != 0 && now != slow.Load() })
	}
}

// slowLink returns the address of a proxy that delays what is sent to target while it is slow.
func (k *cluster) slowLink(target string, slow func() bool) string {
	listener, err := new(net.ListenConfig).Listen(k.t.Context(), "tcp", k.newAddress())
	require.NoError(k.t, err)
	k.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go func() {
				defer in.Close()
				if out, err := new(net.Dialer).DialContext(k.t.Context(), "tcp", target); err == nil {
					go copyLate(out, in, slow)
					_, _ = io.Copy(in, out)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func copyLate(to, from net.Conn, slow func() bool) {
	writes := make(chan func(), 4096)
	defer close(writes)
	go func() {
		defer to.Close()
		for write := range writes {
			write()
		}
	}()
	for {
		piece := make([]byte, 4<<10)
		n, err := from.Read(piece)
		if err != nil {
			return
		}
		due := time.Now()
		if slow() {
			due = due.Add(80 * time.Millisecond)
		}
		writes <- func() { time.Sleep(time.Until(due)); _, _ = to.Write(piece[:n]) }
	}
}
