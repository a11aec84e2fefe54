package framedserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/poll"
)

func TestARetryWaitsForItsDeadConnectionOnlyUntilThatCountsAsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intake, began, hungUp := NewIntake(poll.Main), time.Now(), make(chan struct{})
		releaseDead, err := (&Sender{From: "a:1", Intake: intake, HangUp: func() { close(hungUp) }}).Admit(t.Context(), 5<<20)
		require.NoError(t, err)
		go func() { <-hungUp; releaseDead() }()
		release, err := (&Sender{From: "a:2", Intake: intake}).Admit(t.Context(), 5<<20)
		require.NoError(t, err)
		release()
		require.Equal(t, framed.DeadAfter, time.Since(began))
	})
}
