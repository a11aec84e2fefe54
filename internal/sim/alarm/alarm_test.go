package alarm

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitsUntilTheTimeHasCome(t *testing.T) {
	a, err := New()
	require.NoError(t, err)
	defer a.Close()
	for _, ahead := range []time.Duration{-time.Hour, 0, 300 * time.Microsecond} {
		due := time.Now().Add(ahead)
		require.True(t, a.WaitUntil(due))
		require.False(t, time.Now().Before(due))
	}
}

func TestCloseEndsTheWait(t *testing.T) {
	a, err := New()
	require.NoError(t, err)
	go a.Close()
	require.False(t, a.WaitUntil(time.Now().Add(time.Hour)))
	require.False(t, a.WaitUntil(time.Now()))
}

// The timer is never read, so one wait's expiry must not end the next, nor hide its end.
func TestWaitsInARow(t *testing.T) {
	a, err := New()
	require.NoError(t, err)
	defer a.Close()
	for i := range 2000 {
		due := time.Now().Add(time.Duration(i%50-10) * time.Microsecond)
		require.True(t, a.WaitUntil(due))
		require.False(t, time.Now().Before(due))
	}
}

func TestAJobYieldsOnlyAfterAStint(t *testing.T) {
	a, err := New()
	require.NoError(t, err)
	defer a.Close()
	defer func() { rests.alarm = nil }()
	defer yielded.Store(0)
	yields := func(ago time.Duration) bool {
		last := int64(time.Since(epoch) - ago)
		yielded.Store(last)
		for i := range itemsPerLook {
			Yield(i)
		}
		return yielded.Load() != last
	}
	for _, rests.alarm = range []*Alarm{nil, a} {
		require.True(t, yields(stint))
		require.False(t, yields(-time.Hour))
	}
}

func BenchmarkLateness(b *testing.B) {
	a, err := New()
	require.NoError(b, err)
	defer a.Close()
	for name, wait := range map[string]func(time.Time){
		"alarm": func(due time.Time) { a.WaitUntil(due) },
		"sleep": func(due time.Time) { time.Sleep(time.Until(due)) },
	} {
		b.Run(name, func(b *testing.B) {
			var late []time.Duration
			for b.Loop() {
				due := time.Now().Add(300 * time.Microsecond)
				wait(due)
				late = append(late, time.Since(due))
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs")
		})
	}
}
