package framedserver

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/region"
)

func TestAnyNumberOfSlowHostsLeaveRoomForAShorterBatch(t *testing.T) {
	for _, length := range []int{300 << 10, LargeBytes, 4 << 20, region.MaxMessageBytes} {
		synctest.Test(t, func(t *testing.T) {
			intake := NewIntake(poll.Main)
			ctx, stop := context.WithTimeout(t.Context(), time.Second)
			defer stop()
			admit := func(host, length int) (func(), error) {
				return (&Sender{From: fmt.Sprint(host, ":1"), Intake: intake, HangUp: func() {}}).Admit(ctx, length)
			}
			var held atomic.Int64
			for host := range 500 {
				go func() {
					if release, err := admit(host, length); err == nil {
						held.Add(int64(length))
						<-ctx.Done()
						release()
					}
				}()
			}
			synctest.Wait()
			require.LessOrEqual(t, held.Load(), int64(48<<20))
			began := time.Now()
			release, err := admit(-1, length/2)
			require.NoError(t, err)
			release()
			require.Zero(t, time.Since(began))
		})
	}
}
