package stage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitsMakeAStageSlowAndOnlyWorkMakesItBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		first := time.Now().Unix()
		m.Record(30*time.Millisecond, time.Millisecond)
		m.Record(0, 2*time.Millisecond)
		time.Sleep(2 * time.Second)
		m.Record(0, 5*time.Millisecond)
		busy, recent := m.Read()
		require.Equal(t, 8*time.Millisecond, busy)
		require.Equal(t, []Second{{first, 3 * time.Millisecond, 31 * time.Millisecond}, {first + 2, 5 * time.Millisecond, 5 * time.Millisecond}}, recent)

		time.Sleep(History * time.Second)
		m.Record(0, time.Millisecond)
		busy, recent = m.Read()
		require.Equal(t, 9*time.Millisecond, busy)
		require.Equal(t, []Second{{first + 2 + History, time.Millisecond, time.Millisecond}}, recent)
	})
}
