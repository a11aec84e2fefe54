//go:build known

package cases

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/test/harness"
)

func TestPN8_ACordonWaitsBehindOneLateLinkOfSeveral(t *testing.T) { cordonBeside(t, true) }
func TestPN8_Control(t *testing.T)                                { cordonBeside(t, false) }

// cordonBeside has a leader that gives no reports_after, and whose heartbeats of region 1 were all sent before the cordon.
// With a prompt link, a new one of region 2 arrives right after each.
func cordonBeside(t *testing.T, promptLink bool) {
	c := harness.StartCluster(t, harness.Alone)
	for id := range uint64(3) {
		c.Registered(client.Store{ID: id + 1, Address: "127.0.0.1:1"})
	}
	conn, err := dial.GRPC(c.Replicas[0].Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	stream, err := quarryv1.NewMapServiceClient(conn).Report(t.Context())
	require.NoError(t, err)
	report := func(id uint64, keys *quarryv1.KeyRange, seen uint64) (position uint64) {
		r := &quarryv1.Region{Id: id, Range: keys, Epoch: &quarryv1.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1, 2, 3}}
		_ = stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{{Region: r, Seen: seen}}}}})
		answer, _ := stream.Recv()
		return answer.GetPosition()
	}
	defer harness.InBackground(t, 200*time.Millisecond, func(context.Context) {
		position := report(1, &quarryv1.KeyRange{End: []byte("m")}, 1)
		report(2, &quarryv1.KeyRange{Start: []byte("m")}, map[bool]uint64{true: position, false: 1}[promptLink])
	})()
	wait := map[bool]time.Duration{true: harness.Patience / 2, false: 5 * time.Second}[promptLink]
	code, said, _ := harness.Run(t, c.Aimed("store", "cordon", "3", "--trust-map", "--wait", wait.String())...)
	require.NotZero(t, code, said)
}
