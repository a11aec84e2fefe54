package feedsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storestep"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// FuzzScan gives a store any request. Whatever it answers must be well formed.
func FuzzScan(f *testing.F) {
	for purpose := range storewire.Contents + 1 {
		asked := storewire.Asked{Keys: region.Range{Start: []byte("a"), End: []byte("c")}, Purpose: purpose}
		f.Add(storewire.AppendScan(nil, &storewire.Scan{Ranges: []storewire.Asked{asked}, Through: 30}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		s := newScene(t)
		s.put(leftKey)
		s.put(leftKey)
		s.tick()
		var request storewire.Scan
		if request.Decode(encoded) != nil {
			return
		}
		answer, err := storestep.Scan(t.Context(), s.a.store, &request, s.overdue)
		require.NoError(t, err)
		require.NoError(t, answer.Decode(storewire.AppendAnswer(nil, answer), &request))
	})
}
