package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
)

// mute is a Network whose streams and probes give nothing, but for the answer to a request for a pass.
type mute struct {
	rivals int
	pass   Probe
}

func (m *mute) Open(string, *quarryv1.SubscribeRequest) Stream { return m }
func (*mute) Refresh(bool)                                     {}
func (*mute) Read() (feedwire.Message, bool)                   { return feedwire.Message{}, false }
func (*mute) State() (bool, error)                             { return true, nil }
func (*mute) Answer() (region.Timestamp, time.Time, error)     { return 0, time.Time{}, nil }
func (*mute) Close()                                           {}

func (m *mute) Probe(_ string, request *quarryv1.SubscribeRequest) Probe {
	if request.GetAsksPass() {
		return m.pass
	}
	m.rivals++
	return m
}

type answer struct {
	*mute
	resolved region.Timestamp
	err      error
}

func (a answer) Answer() (region.Timestamp, time.Time, error) { return a.resolved, time.Time{}, a.err }

func TestNoRivalIsDialledWhileTheServerRefusesAPass(t *testing.T) {
	for pass, races := range map[answer]bool{{resolved: 1}: true, {err: ErrNoPass}: false, {}: true} {
		d, network, now := new(Directory), &mute{pass: pass}, time.Now()
		d.Update(listing(1, true, "", "b", "c", "d", ""))
		f := New(Config{Directory: d, Network: network}, now)
		for range 200 {
			now = now.Add(reviewEvery)
			f.review(now)
		}
		require.Equal(t, races, network.rivals > 0)
	}
}
