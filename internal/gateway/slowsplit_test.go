package gateway_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// slowReader gives about 8 MiB a second.
type slowReader struct{ io.Reader }

func (r slowReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	time.Sleep(time.Duration(n) * time.Second / (8 << 20))
	return n, err
}

func TestALongSplitStaysWithAGatewayThatIsStillReceivingIt(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	link, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer link.Close()
	server, _ := start(t, cluster, link.Addr().String())
	go func() {
		for near, err := link.Accept(); err == nil; near, err = link.Accept() {
			if far, err := net.Dial("tcp", server.Address()); err == nil {
				go func() { _, _ = io.Copy(far, slowReader{near}); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}()
	c := cluster.Client()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	verdicts := make(chan region.Verdict, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdicts <- answers[0].Verdict }})
	defer reporter.Close()
	key := func(i int) []byte { return fmt.Appendf(nil, "%05d%s", i, strings.Repeat("k", 2<<10)) }
	pieces := make([]region.Report, 3000)
	for i := range pieces {
		pieces[i].Region = region.Region{ID: uint64(i + 1), Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 2}, Leader: 1, Term: 1, Peers: []uint64{1}}
	}
	announce := func(pieces []region.Report) {
		require.NoError(t, reporter.Announce(pieces, 0))
		require.Equal(t, region.Saved, <-verdicts)
	}
	// On a busy machine the client may leave the gateway just before the split, so it has several tries.
	for try := 0; ; try++ {
		require.Less(t, try, 4)
		carries(t, server, func() {
			pieces[0].Counter++
			announce(pieces[:1])
		})
		for i := range pieces {
			pieces[i].Epoch.Version++
		}
		// The gateway counts a request once it has all of it.
		before := server.Stats().Requests
		if announce(pieces); server.Stats().Requests > before {
			return
		}
	}
}
