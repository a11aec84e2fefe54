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
