package simulation

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// FuzzRequests feeds a session any bytes. Whatever it answers must be well formed.
func FuzzRequests(f *testing.F) {
	for _, op := range []wire.Op{storewire.List, storewire.Attach, storewire.History, storewire.Contents, storewire.Ping} {
		follow := storewire.Append(nil, &storewire.Message{Op: storewire.Follow})
		f.Add(storewire.Append(follow, &storewire.Message{Op: op, Keys: region.Range{Start: []byte("a"), End: []byte("c")}, Timestamp: 30}))
	}
	f.Fuzz(func(t *testing.T, requests []byte) {
		s := newScene(t)
		s.put(leftKey)
		s.tick()
		l := s.feed.links[0]
		frames, _ := wire.NewFrameReader(bytes.NewReader(requests)).Next()
		for _, frame := range frames {
			var request storewire.Message
			if request.Decode(frame) != nil || l.session.Handle(&request) != nil {
				break
			}
		}
		require.NoError(t, l.session.Flush())
	})
}
