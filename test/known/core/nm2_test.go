//go:build known

package cases

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

// A wrong report had the next term and a high counter. The reset mends that, and then its store truly wins that term.
// Its reports have a counter and no position, like those of v0.6.0.
func TestNM2_ALeaderWithNoPositionGetsInAfterAReset(t *testing.T) { electedAfterReset(t, 1_000_000) }

func TestNM2_Control(t *testing.T) { electedAfterReset(t, 1) }

func electedAfterReset(t *testing.T, wrongCounter uint64) {
	k := newCluster(t, 1)
	c := k.connect()
	must(t, c.RegisterStore(t.Context(), client.Store{ID: 2, Address: k.newAddress()}))
	conn, err := grpc.NewClient(k.endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	must(t, err)
	defer conn.Close()
	stream, err := quarryv1.NewMapServiceClient(conn).Report(t.Context())
	must(t, err)
	leads := func(store, term, counter uint64) bool {
		must(t, stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{{Counter: counter, Region: &quarryv1.Region{
			Id: 1, Range: &quarryv1.KeyRange{Start: []byte("a"), End: []byte("b")}, Epoch: &quarryv1.Epoch{Version: 1}, Leader: store, Term: term, Peers: []uint64{1, 2},
		}}}}}}))
		_, err := stream.Recv()
		must(t, err)
		span, err := c.Locate(t.Context(), []byte("a"))
		must(t, err)
		return span.Leader == store
	}
	leads(1, 1, 1)
	leads(2, 2, wrongCounter)
	k.mustRun("reset-range", "--prefix=a", "--yes")
	if !leads(1, 1, 2) || !leads(1, 1, 3) {
		t.Fatal("the owner has not returned")
	}
	for counter := range uint64(45) {
		if leads(2, 2, 1+counter) {
			return
		}
		time.Sleep(time.Second)
	}
	status, _ := k.run("status")
	t.Errorf("after 45 reports in 45 s, lookups still name the last leader, which has been silent for as long\n%s", status)
}
