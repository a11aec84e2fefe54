package restores

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// leftOnTheWay returns the message in which a store announced r, and which the network still held when that store was stopped.
func leftOnTheWay(t *testing.T, replica string, r region.Report) []byte {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	held := make(chan []byte)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go holdReports(t, conn, replica, held)
		}
	}()
	store, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, OnlyEndpoints: true, Timeout: harness.Patience})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.AllocateIDs(t.Context(), 1)
	require.NoError(t, err)
	reporter := store.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	require.NoError(t, reporter.Announce([]region.Report{r}, 0))
	select {
	case message := <-held:
		return message
	case <-time.After(harness.Patience):
		t.Fatal("the report was not sent")
		return nil
	}
}

// holdReports passes everything else on.
func holdReports(t *testing.T, from net.Conn, replica string, held chan<- []byte) {
	defer from.Close()
	to, err := new(net.Dialer).DialContext(t.Context(), "tcp", replica)
	if err != nil {
		return
	}
	defer to.Close()
	go func() { _, _ = io.Copy(from, to) }()
	_, _ = io.CopyN(to, from, int64(len(wire.Protocol)))
	_ = wire.NewFrameReader(from).Each(func(f wire.Frame) error {
		if f.Op != wire.OpReport {
			_, err := to.Write(wire.AppendFrame(nil, f.ID, f.Op, f.Body))
			return err
		}
		select {
		case held <- bytes.Clone(f.Body):
		case <-t.Context().Done():
		}
		return nil
	})
}

func TestWhatAStoppedStoreLeftOnTheWayDoesNotUndoAReset(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	at := func(id, version uint64) region.Region {
		r := harness.RegionOf(id, "a", "b", 1, 10)
		r.Epoch.Version = version
		return r
	}
	replica, owner, replaced, taken := c.AwaitLeader().Addr, at(1, 3), at(2, 50), at(3, 51)
	harness.Announce(t, c.Client, owner, replaced, taken)
	conn := framed.Dial(t.Context(), framed.Target{Address: replica}, framed.Options{})
	require.Eventually(t, func() bool {
		var status quarryv1.StatusResponse
		body, err := conn.Call(wire.OpStatus, nil)
		return err == nil && proto.Unmarshal(body, &status) == nil && status.GetClusterVersion() >= uint32(state.OldestLive)
	}, harness.Patience, time.Millisecond, "a new cluster has a version from its first write on")
	late := map[string][]byte{
		"an older epoch":          leftOnTheWay(t, replica, region.Report{Region: at(1, 2), Counter: 1}),
		"a replaced wrong report": leftOnTheWay(t, replica, region.Report{Region: replaced, Counter: 1}),
		"a later wrong report":    leftOnTheWay(t, replica, region.Report{Region: taken, Counter: 2}),
	}
	c.Quarry("reset-range", "--prefix", "a", "--yes")

	for round := range 3 {
		for name, message := range late {
			_, err := framed.Dial(t.Context(), framed.Target{Address: replica}, framed.Options{}).Call(wire.OpReport, message)
			require.NoError(t, err)
			span, err := c.Client.Locate(t.Context(), []byte("a"))
			require.NoError(t, err)
			require.Equal(t, min(uint64(round), 1)*owner.Epoch.Version, span.Epoch.Version, "%s, after %d of the owner's", name, round)
		}
		harness.Announce(t, c.Client, owner)
	}
}

func TestASplitThatIsAskedForAgainIsSavedInOneStep(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	harness.Announce(t, c.Client, harness.RegionOf(1, "a", "d", 1, 10))
	c.Quarry("reset-range", "--prefix", "c", "--yes")

	var pieces []region.Report
	for i := range rune(3) {
		piece := harness.RegionOf(uint64(1+i), string('a'+i), string('b'+i), 1, 10)
		piece.Epoch.Version++
		pieces = append(pieces, region.Report{Region: piece, Counter: 2})
	}
	answered := make(chan []client.Answer, len(pieces))
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { answered <- slices.Clone(answers) }})
	defer reporter.Close()
	require.NoError(t, reporter.Announce(pieces, 0))
	answers := <-answered
	require.Len(t, answers, len(pieces))
	for _, answer := range answers {
		require.Equal(t, region.Saved, answer.Verdict, answer.Err)
	}
}
