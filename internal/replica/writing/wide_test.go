package writing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Both kinds of report are outdated by the map's last region, but one must search the map to find that.
func TestReportsThatSearchTheMapGetFewerTurnsAndLessOfTheLog(t *testing.T) {
	flood := func(start string, count int) (answered, mostInLog int) {
		synctest.Test(t, func(t *testing.T) {
			a := newApplier(t)
			var last, message wire.ReportEncoder
			last.Add(&region.Report{Seen: 1, Region: region.Region{ID: 800_000, Range: region.Range{Start: []byte("z")}, Epoch: region.Epoch{Version: 9}, Leader: 3, Peers: []uint64{3}}}, false)
			a.report(splitOf(3, 1, 5000, 0))
			a.report(last.Buf)
			a.finish()
			for id := range uint64(count) {
				message.Add(&region.Report{Seen: 1, Region: region.Region{ID: 700_000 + id, Range: region.Range{Start: []byte(start)}, Epoch: region.Epoch{Version: 5}, Leader: 1, Peers: []uint64{1}}}, false)
			}
			for end := time.Now().Add(200 * time.Millisecond); time.Now().Before(end); answered += count {
				a.report(splitOf(2, 900_000, 1, 0))
				f := a.report(message.Buf)
				for more := true; more; more = a.heavy.queue.Store(1, time.Now()).Bytes() > 0 {
					batches, bytes := takeAll(a.proposals)
					if answered > 0 {
						mostInLog = max(mostInLog, bytes)
					}
					for _, b := range batches {
						a.position++
						require.NoError(t, a.Apply(a.position, b.entry, b))
						synctest.Wait()
					}
					time.Sleep(time.Millisecond)
				}
				a.finish()
				require.Len(t, a.unsaved(f, count), count)
				if count > 1000 {
					time.Sleep(150 * time.Millisecond)
				}
			}
		})
		return answered, mostInLog
	}
	const short, long = 100, 4000
	narrow, _ := flood("z", short)
	wide, _ := flood("", short)
	require.Less(t, 2*wide, narrow)
	_, narrowInLog := flood("z", long)
	_, wideInLog := flood("", long)
	require.Positive(t, wideInLog)
	require.Less(t, 2*wideInLog, narrowInLog, "even after a pause")
}
