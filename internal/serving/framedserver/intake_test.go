package framedserver

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

func TestLongBatchesWaitForRoomThatAStalledSenderLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intake, began := NewIntake(poll.Main), time.Now()
		for host := range allRoom / region.MaxMessageBytes {
			hungUp := make(chan struct{})
			release, err := (&Sender{From: fmt.Sprint(host, ":1"), Intake: intake, HangUp: func() { close(hungUp) }}).Admit(t.Context(), region.MaxMessageBytes)
			require.NoError(t, err)
			go func() { <-hungUp; release() }()
		}
		waited := func(length int) time.Duration {
			release, err := (&Sender{Intake: intake}).Admit(t.Context(), length)
			require.NoError(t, err)
			release()
			return time.Since(began)
		}
		require.Zero(t, waited(region.MaxMessageBytes/2))
		tooLongForSpare := make(chan time.Duration, 1)
		go func() {
			if release, err := (&Sender{From: "long:1", Intake: intake}).Admit(t.Context(), region.MaxMessageBytes/2+1); err == nil {
				release()
				tooLongForSpare <- time.Since(began)
			}
		}()
		synctest.Wait()
		for length := spareRoom / 2; length > LargeBytes; length /= 2 {
			release, err := (&Sender{From: fmt.Sprint(length, ":1"), Intake: intake, HangUp: func() {}}).Admit(t.Context(), length-LargeBytes/8)
			require.NoError(t, err)
			defer release()
		}
		release, err := (&Sender{From: "last:1", Intake: intake, HangUp: func() {}}).Admit(t.Context(), LargeBytes+1)
		require.NoError(t, err)
		defer release()
		require.Zero(t, waited(LargeBytes), "shorter batches have a room of their own")
		require.Equal(t, 18*time.Second, waited(LargeBytes+1))
		require.Equal(t, 18*time.Second, <-tooLongForSpare)
	})
}

func TestAStoresRefusalsPauseAllItsSendersAndNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intake := NewIntake(poll.Main)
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

func TestASlowLinkTakesOnlyItsShareOfTheRoom(t *testing.T) {
	type from struct {
		address string
		store   uint64
	}
	for name, c := range map[string]struct {
		slow  func(stream int) from
		other from
	}{
		"another connection": {func(int) from { return from{"a:1", 0} }, from{"a:2", 0}},
		"another host":       {func(i int) from { return from{fmt.Sprint("a:", i), 0} }, from{"b:1", 0}},
		"another store":      {func(i int) from { return from{fmt.Sprint("a:", i), 1} }, from{"a:999", 2}},
	} {
		for _, length := range []int{LargeBytes, 4 * LargeBytes} {
			synctest.Test(t, func(t *testing.T) {
				intake, began := NewIntake(poll.Main), time.Now()
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				send := func(f from, carry func()) {
					caller := security.Identity{Stores: security.Stores{First: f.store, Last: f.store}}
					if release, err := (&Sender{Caller: caller, From: f.address, Intake: intake, HangUp: func() {}}).Admit(ctx, length); err == nil {
						carry()
						release()
					}
				}
				var sending sync.WaitGroup
				for i := range 256 {
					sending.Go(func() { send(c.slow(i), func() { time.Sleep(time.Second) }) })
				}
				synctest.Wait()
				send(c.other, func() {})
				waited := time.Since(began)
				stop()
				sending.Wait()
				require.Zero(t, waited, name)
			})
		}
	}
}
