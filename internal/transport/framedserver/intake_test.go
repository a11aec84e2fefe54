package framedserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestLongBatchesWaitForRoomThatAStalledSenderLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intake, began := NewIntake(), time.Now()
		for range intakeBytes / region.MaxMessageBytes {
			hungUp := make(chan struct{})
			release, err := (&Sender{Intake: intake, HangUp: func() { close(hungUp) }}).Admit(t.Context(), region.MaxMessageBytes)
			require.NoError(t, err)
			go func() { <-hungUp; release() }()
		}
		waited := func(length int) time.Duration {
			release, err := (&Sender{Intake: intake}).Admit(t.Context(), length)
			require.NoError(t, err)
			release()
			return time.Since(began)
		}
		require.Zero(t, waited(LargeBytes))
		require.Equal(t, 18*time.Second, waited(LargeBytes+1))
	})
}

func TestAStoresRefusalsPauseAllItsSendersAndNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intake := NewIntake()
		pause := func(store uint64) time.Duration {
			s, began := &Sender{Intake: intake}, time.Now()
			s.Refused(store, 0)
			s.Pause(t.Context())
			return time.Since(began)
		}
		for range 1000 {
			(&Sender{Intake: intake}).Refused(1, region.MaxMessageBytes)
		}
		require.Equal(t, refusalPause, pause(2))
		require.Equal(t, longestPause, pause(1))
		require.Equal(t, refusalPause, pause(1))
	})
}
