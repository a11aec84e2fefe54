package client_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
)

// metered returns the report of 10 seconds in which serve ran.
func metered(m *client.Meter, serve func()) *quarryv1.LoadReport {
	m.Report()
	ended := time.After(10 * time.Second)
	serve()
	<-ended
	return m.Report()
}

func TestAMeterFindsHotRegionsAndKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m client.Meter
		// So few requests are all kept.
		report := metered(&m, func() {
			var key []byte
			for i := range 800 {
				key = fmt.Appendf(key[:0], "a%03d", i)
				m.Read(1, key, 0)
			}
			for i := range uint64(100) {
				m.Write(2, []byte("star"), 4096)
				m.Write(3+i, fmt.Append(nil, "t", i), 0)
			}
		})
		require.InDelta(t, 110, report.GetRates().GetLoad(), 1e-6)
		require.InDelta(t, 80, report.GetRates().GetReads(), 1e-6)
		require.InDelta(t, 40960, report.GetRates().GetWrittenBytes(), 1e-6)
		require.Len(t, report.GetRegions(), 2)
		require.Len(t, report.GetWarm().GetIds(), 100)
		wide, narrow := report.GetRegions()[0], report.GetRegions()[1]
		require.Equal(t, "a100 a200 a300 a400 a500 a600 a700", string(bytes.Join(wide.GetSplitKeys(), []byte(" "))))
		require.Zero(t, wide.GetHotKeyLoad())
		require.Equal(t, "star", string(narrow.GetHotKey()))
		require.Empty(t, narrow.GetSplitKeys())
		require.Len(t, report.GetSamples(), wire.MaxLoadItems)
		require.Nil(t, m.Report(), "no time has passed")
	})
}

func TestAMeterSamplesAHeavyLoadWithinItsBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m client.Meter
		report := metered(&m, func() {
			var serving sync.WaitGroup
			for range 4 {
				serving.Go(func() {
					for i := range uint64(50_000) {
						m.Write(i%100, []byte{byte(i % 100), byte(i >> 8)}, 0)
					}
				})
			}
			serving.Wait()
		})
		// That is eight standard deviations.
		require.InEpsilon(t, 20_000, report.GetRates().GetWrites(), 0.25)
		require.Len(t, report.GetRegions(), wire.MaxLoadItems)

		report = metered(&m, func() {
			for i := range 60 {
				m.Read(1, append(make([]byte, 16_000), byte(i)), 0)
			}
		})
		require.InDelta(t, 6, report.GetRates().GetLoad(), 1e-6)
		require.NotEmpty(t, report.GetRegions()[0].GetSplitKeys())
		require.Less(t, proto.Size(report), wire.MaxLoadBytes)
	})
}

func TestAStoreIsSlowWhileMostSavesAreOrOneHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m client.Meter
		slowAfter := func(saves ...time.Duration) bool {
			return metered(&m, func() {
				for _, takes := range saves {
					done := m.Saving()
					time.Sleep(takes)
					done()
				}
			}).GetSlow()
		}
		require.False(t, slowAfter(3*time.Second, time.Millisecond, time.Millisecond))
		require.True(t, slowAfter(time.Second, time.Second, time.Millisecond))
		require.False(t, slowAfter())
		m.Saving()
		require.True(t, slowAfter())
	})
}

func BenchmarkMeter(b *testing.B) {
	var m client.Meter
	b.RunParallel(func(pb *testing.PB) {
		for key := make([]byte, 24); pb.Next(); {
			m.Write(1, key, 100)
		}
	})
}
