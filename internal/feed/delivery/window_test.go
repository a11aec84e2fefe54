package delivery

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sharedLink carries bytes in order of arrival, from senders whose TCP never leaves slow start. Each is acknowledged a round trip later.
type sharedLink struct {
	bytesPerSecond int
	roundTrip      time.Duration
	// late returns what a write's acknowledgement takes besides.
	late func() time.Duration

	mu     sync.Mutex
	freeAt time.Time
}

// flight is one write.
type flight struct {
	bytes           int
	sentAt, ackedAt time.Time
}

// send writes in rounds until a time. It returns the bytes that were acknowledged, and the longest that a write waited after the first two seconds.
func (l *sharedLink) send(roundBytes int, round time.Duration, until time.Time) (acked int, longest time.Duration) {
	var flights []flight
	began, smoothed := time.Now(), l.roundTrip
	w := window{path: func() (path pathState) {
		for ; len(flights) > 0 && !flights[0].ackedAt.After(time.Now()); flights = flights[1:] {
			acked += flights[0].bytes
			smoothed += (flights[0].ackedAt.Sub(flights[0].sentAt) - smoothed) / 2
		}
		for _, f := range flights {
			path.unacked += f.bytes
		}
		path.shortest, path.queued, path.packet = l.roundTrip, smoothed-l.roundTrip, 1500
		path.acked = uint64(acked)
		return path
	}}
	for time.Now().Before(until) {
		due := time.Now()
		for left := roundBytes; left > 0; {
			n := w.take(left)
			for w.path().unacked > acked {
				time.Sleep(time.Until(flights[0].ackedAt))
			}
			l.mu.Lock()
			l.freeAt = slices.MaxFunc([]time.Time{l.freeAt, time.Now()}, time.Time.Compare).Add(time.Duration(n) * time.Second / time.Duration(l.bytesPerSecond))
			flights = append(flights, flight{n, time.Now(), l.freeAt.Add(l.roundTrip + l.late())})
			l.mu.Unlock()
			left -= n
		}
		if due.Sub(began) > 2*time.Second {
			longest = max(longest, flights[len(flights)-1].ackedAt.Sub(due))
		}
		time.Sleep(round)
	}
	return acked, longest
}

func TestThoseWhoFillALinkKeepItBusyAndItsQueueShort(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			link := &sharedLink{bytesPerSecond: 12 << 20, roundTrip: roundTrip, late: func() time.Duration { return 0 }}
			until, acked := time.Now().Add(10*time.Second), make([]int, 15)
			var wide sync.WaitGroup
			for i := range acked {
				wide.Go(func() { acked[i], _ = link.send(framedBytes, 2*time.Millisecond+time.Duration(i), until) })
			}
			_, narrow := link.send(2<<10, 15*time.Millisecond, until)
			wide.Wait()
			require.Less(t, narrow, roundTrip+4*queueTarget)
			require.Greater(t, slices.Min(acked), 10*link.bytesPerSecond/len(acked)*3/4)
		})
	}
}

func TestJitterOnAnEmptyLinkHoldsNobodyBackForLong(t *testing.T) {
	for name, c := range map[string]struct {
		late       []time.Duration
		roundBytes int
	}{
		"40 MB/s with the odd long delay":         {append(slices.Repeat([]time.Duration{12 * time.Millisecond}, 99), 60*time.Millisecond), 600_000},
		"130 KB/s while every round trip is long": {[]time.Duration{40 * time.Millisecond, 100 * time.Millisecond}, 2000},
	} {
		synctest.Test(t, func(t *testing.T) {
			const round = 15 * time.Millisecond
			writes := 0
			link := &sharedLink{bytesPerSecond: 1 << 30, roundTrip: 2 * time.Millisecond, late: func() time.Duration {
				writes++
				return c.late[writes%len(c.late)]
			}}
			acked, _ := link.send(c.roundBytes, round, time.Now().Add(1000*round))
			require.Greater(t, acked, 900*c.roundBytes, name)
		})
	}
}
