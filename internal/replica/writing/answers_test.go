package writing

import (
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

func TestAStreamsAnswersShareAWriteUpToTheFirstThatIsMissing(t *testing.T) {
	r := &reportStream{wake: wake.NewSignal()}
	answer := func(requests ...uint32) (positions []uint64, _ error) {
		for _, id := range requests {
			r.slots[id].pieces, r.slots[id].weight = 1, 1
			r.Reply(framedserver.Ticket{ID: id}, wire.AppendUints(nil, 100+uint64(id)), nil)
		}
		var response quarryv1.ReportResponse
		encoded, weight, ended := r.nextAnswers()
		for len(encoded) > 0 {
			end := 5 + binary.BigEndian.Uint32(encoded[1:])
			require.NoError(t, proto.Unmarshal(encoded[5:end], &response))
			positions, encoded = append(positions, response.GetPosition()), encoded[end:]
		}
		require.Len(t, positions, weight)
		return positions, ended
	}
	r.Reply(framedserver.Ticket{ID: 4}, nil, io.EOF)
	positions, ended := answer(3, 1, 0)
	require.NoError(t, ended)
	require.Equal(t, []uint64{100, 101}, positions)
	positions, ended = answer(2)
	require.ErrorIs(t, ended, io.EOF)
	require.Equal(t, []uint64{102, 103}, positions)
}
