package framedserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

type keptReply struct {
	Replier
	body []byte
}

func (k *keptReply) Reply(_ Ticket, body []byte, _ error) { k.body = body }

// The message reports each of its regions, and then each again.
func TestALongMessageEndsBeforeAReportThatCouldOvertakeAnother(t *testing.T) {
	const regions = 1000
	for unmeasured, logged := range map[bool]int{true: regions, false: 2 * regions} {
		var encoder wire.ReportEncoder
		for i := range 2 * regions {
			keys := region.Range{Start: fmt.Appendf(nil, "%04d", i%regions), End: fmt.Appendf(nil, "%04d", i%regions+1)}
			r := region.Report{Counter: uint64(i + 1), Seen: 1, Unmeasured: unmeasured && i >= regions}
			r.Region = region.Region{ID: uint64(i%regions + 1), Range: keys, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}
			encoder.Add(&r, false)
		}
		reply, count := new(keptReply), 0
		message := Reports{Payload: encoder.Buf, To: reply}
		message.Count, message.Full = 2*regions, 2*regions
		for _, slice := range message.Slices(ChainedParts) {
			count += slice.Count
			slice.To.Reply(Ticket{}, wire.AppendUints(nil, 7), nil)
		}
		require.Equal(t, logged, count)
		position, again, err := wire.DecodeVerdicts(reply.body, 2*regions)
		require.NoError(t, err)
		require.EqualValues(t, 7, position)
		require.Len(t, again, 2*regions-logged)
		for i, e := range again {
			require.Equal(t, wire.Exception{Index: logged + i, Verdict: region.SendInFull}, e)
		}
	}
}
