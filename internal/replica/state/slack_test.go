package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

func TestRestoresOfOneBackupRiseThoughAStoreRoundsUpItsBound(t *testing.T) {
	for _, slack := range []time.Duration{0, 5 * time.Second, 50 * time.Second, maxSlack} {
		l := newLog(t)
		backup := l.snapshot()
		for range 5 {
			used := region.Timestamp(l.allocate(AllocateTimestamps, 1))
			l = refounded(t, backup, Floors{}, l.now+1000)
			require.Greater(t, region.Timestamp(l.allocate(AllocateTimestamps, 1)), used, "with a slack of %v", slack)

			request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, HighestTimestamp: uint64(later(used, slack))}
			restored := l.now
			for err := l.message(RegisterStore, request); err != nil; err = l.message(RegisterStore, request) {
				require.ErrorIs(t, err, refusal.Unavailable)
				require.Less(t, l.now-restored, slack.Milliseconds())
				l.now += 1000
			}
			require.Greater(t, l.allocate(AllocateTimestamps, 1), request.GetHighestTimestamp())
		}
	}
}
