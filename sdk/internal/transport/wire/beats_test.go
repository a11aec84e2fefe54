package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestBeatsAreWhatAValidBatchDecodesTo(t *testing.T) {
	checkBeats(t, 0)
	checkBeats(t, 1<<30)
}

func checkBeats(t *testing.T, position uint64) {
	var e ReportEncoder
	add := func(id uint64) {
		e.Add(&region.Report{Short: true, Seen: position, Counter: 1 << 60, Region: region.Region{
			ID: id, Epoch: region.Epoch{Version: 2, ConfVer: 3}, Term: 5, Leader: 4, Bytes: 1 << 40, Keys: 700,
		}}, false)
	}
	taken := func(body []byte) bool {
		beats, leader, seen := AppendBeats(make([]Beat, 1), body, false)
		_, earlier, _ := AppendBeats(nil, body, true)
		require.Equal(t, leader != 0 && (&ReportBatch{NoSeen: true}).Decode(body) == nil, earlier != 0)
		if leader == 0 {
			require.Len(t, beats, 1)
			return false
		}
		var batch ReportBatch
		require.NoError(t, batch.Decode(body))
		require.Len(t, beats, 1+len(batch.Reports))
		require.NotContains(t, batch.Joined, true)
		for i, r := range batch.Reports {
			require.NoError(t, r.Validate())
			require.NoError(t, r.ValidateNumbers())
			require.True(t, r.Short && !r.Unmeasured && r.Roles == nil && r.Leader == leader && r.Seen == seen)
			require.Equal(t, Beat{r.ID, r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Counter, r.Bytes, r.Keys}, beats[1+i])
		}
		return true
	}
	add(1)
	add(2)
	require.True(t, taken(e.Buf))
	for i := range 8 * len(e.Buf) {
		flipped := bytes.Clone(e.Buf)
		flipped[i/8] ^= 1 << (i % 8)
		taken(flipped)
		taken(e.Buf[:i/8])
	}
	for range region.MaxBatch - 1 {
		add(3)
	}
	require.False(t, taken(e.Buf))
}
