package state

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/feed/shard"
)

// assign gives server i the keys from starts[i].
func (l *log) assign(starts ...string) error {
	plan := &quarryv1.FeedShards{Generation: l.FeedDirectory().GetShards().GetGeneration()}
	for i, start := range starts {
		keys := &quarryv1.KeyRange{Start: []byte(start), End: []byte(append(starts[1:len(starts):len(starts)], "")[i])}
		plan.Shards = append(plan.Shards, &quarryv1.FeedShard{Range: keys, Server: fmt.Sprint("f:", i+1)})
	}
	return l.message(AssignFeedShards, plan)
}

// renew says that server f:1 has captured everything until now, but for those of lagging that are not given up.
func (l *log) renew(lagging ...*quarryv1.LaggingRange) (now uint64) {
	now = l.allocate(AllocateTimestamps, 1)
	progress := &quarryv1.CaptureProgress{ResumeAfter: now, Captured: now}
	givenUp := l.renewLease("f:1", nil).GetGivenUp()
	for _, held := range lagging {
		if held.GetCaptured() >= givenUp {
			progress.Lagging = append(progress.Lagging, held)
		}
	}
	shard.Bound(progress)
	l.renewLease("f:1", progress)
	return now
}

func (l *log) renewLease(address string, progress *quarryv1.CaptureProgress) *quarryv1.RenewFeedLeaseResponse {
	payload, err := proto.Marshal(&quarryv1.RenewFeedLeaseRequest{Address: address, Generation: l.FeedDirectory().GetShards().GetGeneration(), Progress: progress})
	require.NoError(l, err)
	result, response := l.command(RenewFeedLease, payload), new(quarryv1.RenewFeedLeaseResponse)
	require.NoError(l, errors.Join(result.Err, proto.Unmarshal(result.Body, response)))
	return response
}

func (l *log) capture(seconds int, lagging ...*quarryv1.LaggingRange) (retention uint64) {
	for range seconds {
		l.renew(lagging...)
		retention = l.serve(time.Second)
	}
	return retention
}

func lag(start, end string, captured uint64) *quarryv1.LaggingRange {
	return &quarryv1.LaggingRange{Range: &quarryv1.KeyRange{Start: []byte(start), End: []byte(end)}, Captured: captured}
}

func newShardedLog(t *testing.T) *log {
	l := newLog(t)
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: 10_000, MaxWaitMillis: proto.Int64(100_000)}))
	require.NoError(t, l.assign(""))
	l.capture(20)
	return l
}

func TestRetentionWaitsForCaptureAndThenAWindowMore(t *testing.T) {
	l := newShardedLog(t)
	held := l.renew()
	l.capture(40, lag("a", "b", held))
	l.now += 25 * 60 * 60_000
	l.reload()
	require.Less(t, l.capture(40, lag("a", "b", held)), held)
	require.Less(t, l.capture(9), held, "subscribers get a window to catch up in")
	require.Greater(t, l.capture(3), held)
}

func TestTheWindowStartsAgainIfSubscribersMustWaitOnceMore(t *testing.T) {
	for name, wait := range map[string]func(l *log, stood uint64) (retention uint64){
		"for a feed server": func(l *log, _ uint64) uint64 { return l.serve(30 * time.Second) },
		"for history":       func(l *log, stood uint64) uint64 { return l.capture(30, lag("a", "b", stood)) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newShardedLog(t)
			stood := l.renew()
			l.serve(30 * time.Second)
			l.capture(5)
			require.Less(t, wait(l, stood), stood)
			l.reload()
			require.Less(t, l.capture(9), stood)
			require.Greater(t, l.capture(3), stood)
		})
	}
}

func TestRetentionGivesUpOnOneRangeAtATime(t *testing.T) {
	l := newShardedLog(t)
	first := lag("a", "b", l.renew())
	l.capture(50, first)
	second := lag("c", "d", l.renew(first))
	require.Less(t, l.capture(55, first, second), first.GetCaptured())
	point := l.capture(10, first, second)
	require.Greater(t, point, first.GetCaptured())
	require.Less(t, point, second.GetCaptured())
	l.capture(35, first, second)
	now := l.renew(first, second)
	require.Greater(t, l.capture(15, first, second), now)
}

// The first store has more ranges than progress lists, so it hides the second until it is given up.
func TestASecondOutageGetsItsWholeWait(t *testing.T) {
	for name, serversLive := range map[string]bool{"feed servers report": true, "feed servers die": false} {
		t.Run(name, func(t *testing.T) {
			l := newShardedLog(t)
			var lagging []*quarryv1.LaggingRange
			for i, first := 0, l.renew(); i < 2*shard.MaxLagging; i++ {
				lagging = append(lagging, lag(fmt.Sprint("a", i), fmt.Sprint("a", i, "z"), first))
			}
			l.capture(50, lagging...)
			second := l.renew(lagging...)
			lagging = append(lagging, lag("b", "c", second))
			l.capture(10, lagging...)
			pass := func(seconds int) uint64 { return l.serve(time.Duration(seconds) * time.Second) }
			if serversLive {
				pass = func(seconds int) uint64 { return l.capture(seconds, lagging...) }
			}
			require.Less(t, pass(99), second)
			require.Greater(t, pass(3), second)
		})
	}
}

func TestRetentionKeepsItsTimesWhileTimestampsAreAheadOfTheClock(t *testing.T) {
	l := newShardedLog(t)
	l.now += 25 * 60 * 60_000
	l.capture(20)
	l.now -= 25 * 60 * 60_000
	l.capture(20)
	captured := l.renew()
	require.Less(t, l.capture(10), captured)
	require.Greater(t, l.capture(5), captured)

	held := l.renew()
	require.Less(t, l.capture(109, lag("a", "b", held)), held)
	require.Greater(t, l.capture(4, lag("a", "b", held)), held)
}

func TestShardsOutliveTheirServersUntilTheCap(t *testing.T) {
	l := newShardedLog(t)
	last := l.renew()
	l.now += 25 * 60 * 60_000
	l.serve(3 * time.Second)
	require.True(t, l.FeedDirectory().GetServers()[0].GetLeased())
	l.serve(time.Second)
	require.False(t, l.FeedDirectory().GetServers()[0].GetLeased())
	require.Less(t, l.serve(90*time.Second), last)
	require.Len(t, l.FeedDirectory().GetShards().GetShards(), 1)
	require.Greater(t, l.serve(20*time.Second), last)
	require.Empty(t, l.FeedDirectory().GetShards().GetShards())
}

func TestEachRangeKeepsItsProgressWhenShardsMove(t *testing.T) {
	l := newShardedLog(t)
	now, stale := l.renew(lag("a", "b", 5), lag("l", "n", 7)), l.FeedDirectory().GetShards().GetGeneration()
	require.NoError(t, l.assign("", "m"))
	require.NoError(t, l.message(RenewFeedLease, &quarryv1.RenewFeedLeaseRequest{Address: "f:1", Generation: stale, Progress: new(quarryv1.CaptureProgress)}))
	require.ErrorIs(t, l.message(AssignFeedShards, &quarryv1.FeedShards{Generation: stale}), refusal.Fenced)
	l.reload()
	for i, want := range [][]*quarryv1.LaggingRange{{lag("a", "b", 5), lag("l", "m", 7)}, {lag("m", "n", 7)}} {
		got := l.renewLease(fmt.Sprint("f:", i+1), nil).GetShard().GetProgress()
		require.True(t, proto.Equal(&quarryv1.CaptureProgress{ResumeAfter: now, Captured: now, Lagging: want}, got), got)
	}
}

func TestTheShardTableIsBounded(t *testing.T) {
	l := newShardedLog(t)
	progress := &quarryv1.CaptureProgress{ResumeAfter: 1000, Captured: 1000}
	for i := range 3 * shard.MaxLagging {
		progress.Lagging = append(progress.Lagging, lag(fmt.Sprint(i), fmt.Sprint(i, "z"), uint64(500-i)))
	}
	request := &quarryv1.RenewFeedLeaseRequest{Address: "f:1", Progress: progress}
	require.ErrorIs(t, l.message(RenewFeedLease, request), refusal.Invalid)
	shard.Bound(progress)
	require.NoError(t, l.message(RenewFeedLease, request))
	require.Equal(t, progress.GetLagging()[shard.MaxLagging-1].GetCaptured()+1, progress.GetCaptured())

	for _, starts := range [][]string{{}, {"a"}, {"", "b", "a"}, {"", ""}} {
		require.ErrorIs(t, l.assign(starts...), refusal.Invalid)
	}
}

// BenchmarkHeaviestShardCommands gives the apply time of each command on a table at its limits.
func BenchmarkHeaviestShardCommands(b *testing.B) {
	l, starts := newLog(b), []string{""}
	for i := 1; i < shard.MaxShards; i++ {
		starts = append(starts, fmt.Sprintf("%02d", i))
	}
	require.NoError(b, l.assign(starts...))
	var renewal []byte
	for i := range shard.MaxShards {
		progress := new(quarryv1.CaptureProgress)
		for j := range shard.MaxLagging {
			key := fmt.Sprintf("%02d/%0250d", i, j)
			progress.Lagging = append(progress.Lagging, lag(key, key+"z", uint64(j+1)))
		}
		renewal, _ = proto.Marshal(&quarryv1.RenewFeedLeaseRequest{Address: fmt.Sprint("f:", i+1), Generation: 1, Progress: progress})
		require.NoError(b, l.command(RenewFeedLease, renewal).Err)
	}
	for name, apply := range map[string]func(){
		"renew": func() { l.command(RenewFeedLease, renewal) }, "tick": func() { l.command(Tick, nil) }, "assign": func() { _ = l.assign(starts...) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				apply()
			}
		})
	}
}
