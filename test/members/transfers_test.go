package members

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

	"quarry.example/quarry/server/test/harness"
)

// reroute has other stores reach one through pass, which is given each request's first line. The connection ends when pass returns.
func reroute(o *harness.Owners, store uint64, pass func(request string, to io.Writer, from io.Reader)) {
	listener, err := new(net.ListenConfig).Listen(o.T.Context(), "tcp", o.Host+":0")
	require.NoError(o.T, err)
	o.T.Cleanup(func() { _ = listener.Close() })
	carry := func(in net.Conn) {
		defer in.Close()
		from := bufio.NewReader(in)
		request, _ := from.ReadString('\n')
		out, err := new(net.Dialer).DialContext(o.T.Context(), "tcp", o.Address(store, 0))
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
	require.NoError(o.T, o.Client().SetStoreLabels(o.T.Context(), store, map[string]string{"http": listener.Addr().String()}))
}

func TestARegionArrivesThoughNoConnectionCarriesAllOfIt(t *testing.T) {
	t.Parallel()
	o := harness.StartOwners(t, harness.BuildExample(t, "node"), 0)
	var value strings.Builder
	for i := range 20_000 {
		fmt.Fprint(&value, i)
	}
	o.Put(value.String())
	reroute(o, 2, func(_ string, to io.Writer, from io.Reader) { _, _ = io.CopyN(to, from, int64(value.Len()/3)) })
	o.Move("x", 2, "--no-wait")
	o.Await("the region to arrive", func() bool { return o.RegionOf("x").Leader == 2 })
	o.RequireValue("x", value.String())
}

func TestASnapshotWhoseConnectionGoesSilentIsSentAgain(t *testing.T) {
	t.Parallel()
	o := harness.StartOwners(t, harness.BuildExample(t, "raftstore"), 0)
	var silenced atomic.Bool
	reroute(o, 2, func(request string, to io.Writer, from io.Reader) {
		if strings.Contains(request, "/snapshot ") && !silenced.Swap(true) {
			to = io.Discard
		}
		_, _ = io.Copy(to, from)
	})
	o.Move("x", 2, "--no-wait")
	o.Await("the copy to arrive", func() bool { return new(o.RegionOf("x")).CaughtUp(2) })
	require.True(t, silenced.Load())
}

func TestANodeStopsWhileARegionIsArriving(t *testing.T) {
	t.Parallel()
	o := harness.StartOwners(t, harness.BuildExample(t, "node"), 0)
	node := harness.Command(t, "", o.Binary, o.NodeFlags(4, t.TempDir(), nil)...)
	harness.Follow(t, node)("serves")
	giver, err := new(net.Dialer).DialContext(t.Context(), "tcp", o.Address(4, 0))
	require.NoError(t, err)
	defer giver.Close()
	fmt.Fprint(giver, "POST /stores/4 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000000000\r\nExpect: 100-continue\r\n\r\n")
	_, err = giver.Read(make([]byte, 1))
	require.NoError(t, err)
	harness.InBackground(t, 100*time.Millisecond, func(context.Context) { fmt.Fprint(giver, " ") })
	require.NoError(t, node.Process.Signal(syscall.SIGTERM))
	defer harness.KillLater(node).Stop()
	_ = node.Wait()
	require.True(t, node.ProcessState.Exited(), "it had to be killed")
}
