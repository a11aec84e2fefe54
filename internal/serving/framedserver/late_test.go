package framedserver

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/region"
)

func TestASlowSenderIsCutOffOnlyOnceItsRoomIsWanted(t *testing.T) {
	for _, waiter := range []string{"a:2", "c:1"} {
		synctest.Test(t, func(t *testing.T) {
			intake, cut := NewIntake(poll.Main), make(chan string, 2)
			admit := func(from string) (func(), error) {
				return (&Sender{From: from, Intake: intake, HangUp: func() { cut <- from }}).Admit(t.Context(), region.MaxMessageBytes)
			}
			for _, from := range []string{"a:1", "b:1"} {
				release, err := admit(from)
				require.NoError(t, err)
				defer release()
			}
			time.Sleep(time.Hour)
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

func TestSlowSendersOfOneHostTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intake := NewIntake(poll.Main)
		for _, from := range []string{"a:1", "a:2", "a:3"} {
			go func() {
				near, far := net.Pipe()
				sender := &Conn{conn: near, Sender: Sender{From: from, Intake: intake, HangUp: func() { t.Error(from, "was cut off") }}}
				if release, err := sender.Admit(t.Context(), 3<<20); err == nil {
					for range 100 {
						time.AfterFunc(8*time.Second, func() { _, _ = far.Write([]byte{0}) })
						_, _ = hearing{sender}.Read(make([]byte, 1))
					}
					release()
				}
			}()
		}
		time.Sleep(time.Hour)
	})
}
