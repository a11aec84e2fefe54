package abusers

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestOnlyAStoreThatSplitsJoinsItsReports(t *testing.T) {
	encode := func(kind, protocol string) []byte {
		a := &abuser{entry: &entry{Abuser: &workload.Abuser{Kind: kind, Protocol: protocol}}, store: &sickStore{id: 1, firstRegion: 1, version: 1}}
		return a.encode([]region.Report{a.report(0, region.Range{End: []byte("m")}), a.report(1, region.Range{Start: []byte("m")})})
	}
	for kind, pieces := range map[string][]int{workload.Split: {2}, workload.Evict: {1, 1}} {
		var batch wire.ReportBatch
		require.NoError(t, batch.Decode(encode(kind, workload.ProtocolFramed)))
		require.Equal(t, []bool{false, kind == workload.Split}, batch.Joined)

		var request quarryv1.ReportRequest
		require.NoError(t, proto.Unmarshal(encode(kind, workload.ProtocolGRPC), &request))
		var sent []int
		for _, report := range request.GetReports() {
			sent = append(sent, len(report.GetPieces()))
		}
		require.Equal(t, pieces, sent)
	}
}
