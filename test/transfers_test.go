package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// reroute has other stores reach one through pass, which is given each request's first line. The connection ends when pass returns.
func (o *owners) reroute(store uint64, pass func(request string, to io.Writer, from io.Reader)) {
	listener, err := new(net.ListenConfig).Listen(o.t.Context(), "tcp", o.host+":0")
	require.NoError(o.t, err)
	o.t.Cleanup(func() { _ = listener.Close() })
	carry := func(in net.Conn) {
		defer in.Close()
		from := bufio.NewReader(in)
		request, _ := from.ReadString('\n')
		out, err := new(net.Dialer).DialContext(o.t.Context(), "tcp", o.address(store, 0))
		if err != nil {
			return
		}
		defer out.Close()
		go func() { _, _ = io.Copy(in, out) }()
		pass(request, out, io.MultiReader(strings.NewReader(request), from))
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go carry(in)
		}
	}()
	require.NoError(o.t, o.client().SetStoreLabels(o.t.Context(), store, map[string]string{"http": listener.Addr().String()}))
}

func TestARegionArrivesThoughNoConnectionCarriesAllOfIt(t *testing.T) {
	t.Parallel()
	o := startOwners(t, buildExample(t, "node"), 0)
	var value strings.Builder
	for i := range 20_000 {
		fmt.Fprint(&value, i)
	}
	o.put(value.String())
	o.reroute(2, func(_ string, to io.Writer, from io.Reader) { _, _ = io.CopyN(to, from, int64(value.Len()/3)) })
	o.move("x", 2, "--no-wait")
	o.await("the region to arrive", func() bool { return o.regionOf("x").Leader == 2 })
	o.requireValue("x", value.String())
}

func TestASnapshotWhoseConnectionGoesSilentIsSentAgain(t *testing.T) {
	t.Parallel()
	o := startOwners(t, buildExample(t, "raftstore"), 0)
	var silenced atomic.Bool
	o.reroute(2, func(request string, to io.Writer, from io.Reader) {
		if strings.Contains(request, "/snapshot ") && !silenced.Swap(true) {
			to = io.Discard
		}
		_, _ = io.Copy(to, from)
	})
	o.move("x", 2, "--no-wait")
	o.await("the copy to arrive", func() bool { return new(o.regionOf("x")).CaughtUp(2) })
	require.True(t, silenced.Load())
}

func TestANodeStopsWhileARegionIsArriving(t *testing.T) {
	t.Parallel()
	o := startOwners(t, buildExample(t, "node"), 0)
	node := command(t, "", o.binary, o.nodeFlags(4, t.TempDir(), nil)...)
	follow(t, node)("serves")
	giver, err := new(net.Dialer).DialContext(t.Context(), "tcp", o.address(4, 0))
	require.NoError(t, err)
	defer giver.Close()
	fmt.Fprint(giver, "POST /stores/4 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000000000\r\nExpect: 100-continue\r\n\r\n")
	_, err = giver.Read(make([]byte, 1))
	require.NoError(t, err)
	inBackground(t, 100*time.Millisecond, func(context.Context) { fmt.Fprint(giver, " ") })
	require.NoError(t, node.Process.Signal(syscall.SIGTERM))
	defer killLater(node).Stop()
	_ = node.Wait()
	require.True(t, node.ProcessState.Exited(), "it had to be killed")
}
