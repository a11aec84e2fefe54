package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func TestWhatAnEarlierVersionForgotIsAskedForAfterAnUpgrade(t *testing.T) {
	for _, restored := range []bool{false, true} {
		l := newLogAt(t, Version4)
		l.announce(region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}}})
		if restored {
			l.feeds.RestoredAt = counters.TimestampAt(l.now)
		}
		l.version = Version5
		l.serve(time.Second)
		span := l.spanAt(nil)
		require.True(t, l.listed(2).GetUnaccounted())
		require.Equal(t, restored, span.Unconfirmed())
		l.answer(2)
		require.False(t, l.listed(2).GetUnaccounted())
	}
}
