package framedserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestASlowSenderIsCutOffOnlyOnceItsRoomIsWanted(t *testing.T) {
	for _, waiter := range []string{"a:2", "c:1"} {
		synctest.Test(t, func(t *testing.T) {
			intake, cut := NewIntake(), make(chan string, 2)
			admit := func(from string) (func(), error) {
				return (&Sender{From: from, Intake: intake, HangUp: func() { cut <- from }}).Admit(t.Context(), region.MaxMessageBytes)
			}
			for _, from := range []string{"a:1", "b:1"} {
				release, err := admit(from)
				require.NoError(t, err)
				defer release()
			}
			time.Sleep(time.Minute)
			require.Empty(t, cut)
			go func() {
				if release, err := admit(waiter); err == nil {
					release()
				}
			}()
			time.Sleep(100 * time.Millisecond)
			require.NotEmpty(t, cut)
		})
	}
}
