package wire_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func randomRequest(random *rand.Rand) []byte {
	number := func() uint64 { return random.Uint64() >> random.IntN(70) }
	request := new(quarryv1.ReportRequest)
	for range random.IntN(4) {
		report := new(quarryv1.Report)
		for range random.IntN(3) {
			report.Pieces = append(report.Pieces, &quarryv1.RegionReport{
				Region: &quarryv1.Region{
					Id: number(), Range: &quarryv1.KeyRange{Start: []byte("abc")[:random.IntN(4)], End: []byte("xyz")[:random.IntN(4)]},
					Epoch: &quarryv1.Epoch{Version: number(), ConfVer: number()}, Leader: number(), Term: number(),
					Peers: []uint64{number(), number()}[:random.IntN(3)], Bytes: number(), Keys: number(), HeardMillis: 7,
					Learners: []uint64{number(), number()}[:random.IntN(3)], Lagging: []uint64{number(), number()}[:random.IntN(3)],
				},
				Counter: number(), Seen: number(), Unmeasured: random.IntN(2) == 0, Short: random.IntN(2) == 0,
			})
		}
		request.Reports = append(request.Reports, report)
	}
	message, _ := proto.Marshal(request)
	return message
}

// Damaged messages bring unknown, repeated and mistyped fields.
func TestTranscodingAgreesWithTheGeneratedCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	accepted, refused := 0, 0
	for range 20_000 {
		message := randomRequest(random)
		if len(message) > 0 && random.IntN(4) > 0 {
			message[random.IntN(len(message))] = byte(random.IntN(70))
		}
		got, pieces, err := wire.TranscodeReports(nil, message)
		var request quarryv1.ReportRequest
		if proto.Unmarshal(message, &request) != nil {
			if err != nil {
				refused++
			}
			continue
		}
		var want wire.ReportEncoder
		for _, report := range request.GetReports() {
			for i, p := range report.GetPieces() {
				r := region.Report{Region: wire.RegionFromProto(p.GetRegion()), Counter: p.GetCounter(), Seen: p.GetSeen(), Unmeasured: p.GetUnmeasured(), Short: p.GetShort()}
				r.Peers = r.Peers[:min(len(r.Peers), region.MaxPeers+1)]
				want.Add(&r, i > 0)
				pieces--
			}
		}
		require.NoError(t, err)
		require.Zero(t, pieces)
		require.Equal(t, want.Buf, got)
		accepted++
	}
	require.Greater(t, accepted, 5000)
	require.Greater(t, accepted+refused, 19_900)
}

func TestTranscodingAllocatesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	message, batch := append(randomRequest(random), randomRequest(random)...), make([]byte, 0, 4096)
	require.Zero(t, testing.AllocsPerRun(10, func() { batch, _, _ = wire.TranscodeReports(batch[:0], message) }))
	require.NotEmpty(t, batch)
}
