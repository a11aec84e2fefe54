package merge

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// severed is a Network in which nobody reaches some servers.
type severed struct {
	mute
	unreached           []string
	gatherings, rescues int
}

func (s *severed) Open(server string, request *quarryv1.SubscribeRequest) Stream {
	switch {
	case slices.Contains(s.unreached, server):
		return failed{err: errNoServer}
	case request.GetMerges():
		s.gatherings++
		return failed{err: ErrElsewhere}
	case !request.GetDirect():
		s.rescues++
	}
	return &s.mute
}

type failed struct {
	*mute
	err error
}

func (f failed) State() (bool, error) { return false, f.err }

func TestAFeedOfManyPiecesStaysApartWhileAShardHasNoServer(t *testing.T) {
	list := &quarryv1.ListFeedServersResponse{Shards: &quarryv1.FeedShards{Generation: 1}}
	var start []byte
	for name := byte('A'); name <= 'Z'; name++ {
		keys := &quarryv1.KeyRange{Start: start}
		if name < 'Z' {
			keys.End = []byte{name}
		}
		list.Servers = append(list.Servers, &quarryv1.FeedServer{Address: string(name), Leased: true, CaughtUp: true})
		list.Shards.Shards, start = append(list.Shards.Shards, &quarryv1.FeedShard{Range: keys, Server: string(name)}), keys.GetEnd()
	}
	d, now := new(Directory), time.Now()
	d.Update(list)
	network := &severed{mute: mute{pass: answer{err: ErrNoPass}}, unreached: Capturers(list.GetShards(), 5)}
	f := New(Config{Directory: d, Network: network}, now)
	for range 3 * dryAfter / shortestPause {
		now = now.Add(shortestPause)
		_, _, err := f.Read(now)
		require.NoError(t, err)
	}
	require.Equal(t, 1, network.gatherings)
	require.Equal(t, 1, network.rescues)
}
