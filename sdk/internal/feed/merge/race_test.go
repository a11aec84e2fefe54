package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
)

// mute is a Network whose streams and probes give nothing.
type mute struct{ probes int }

func (m *mute) Open(string, *quarryv1.SubscribeRequest) Stream { return m }
func (*mute) Refresh(bool)                                     {}
func (*mute) Read() (feedwire.Message, bool)                   { return feedwire.Message{}, false }
func (*mute) State() (bool, error)                             { return true, nil }
func (*mute) Answer() (region.Timestamp, time.Time, error)     { return 0, time.Time{}, nil }
func (*mute) Close()                                           {}

func (m *mute) Probe(string, *quarryv1.SubscribeRequest) Probe {
	m.probes++
	return m
}

func TestNoRivalIsDialledWhileEveryServerIsLate(t *testing.T) {
	for lags, probes := range map[[2]time.Duration]bool{{0, 3 * time.Second}: true, {time.Second, 3 * time.Second}: false, {time.Second, time.Minute}: true} {
		d, network, now := new(Directory), new(mute), time.Now()
		d.Update(listing(1, true, "", "b", "c", "d", ""))
		f := New(Config{Directory: d, Network: network, Unserved: func(region.Range) {}}, now)
		for range 50 {
			now = now.Add(reviewEvery)
			for i, lag := range lags {
				f.pieces[i].resolved, f.pieces[i].resolvedAt = region.TimestampAt(now.Add(-lag)), now
			}
			f.review(now)
		}
		require.Equal(t, probes, network.probes > 0)
	}
}
