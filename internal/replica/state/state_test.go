package state

import (
	"bufio"
	"bytes"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// log applies one command an entry, at a time that the test sets.
type log struct {
	testing.TB
	*Machine
	position uint64
	now      int64
	// version is what entries are stamped with.
	version Version
}

func newLog(tb testing.TB) *log { return newLogAt(tb, Newest) }

func newLogAt(tb testing.TB, version Version) *log {
	l := &log{TB: tb, Machine: New(slog.New(slog.DiscardHandler)), now: 1_800_000_000_000, version: version}
	tb.Cleanup(l.Map.Close)
	for id := range uint64(3) {
		require.NoError(tb, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id + 1, Address: "s:1"}}))
	}
	return l
}

func (l *log) command(kind Kind, payload []byte) Result {
	entry := AppendCommand(nil, kind, payload)
	Stamp(entry, l.version, l.now)
	l.position++
	results, err := l.Apply(l.position, entry, true)
	require.NoError(l, err)
	return results[0]
}

func (l *log) message(kind Kind, request proto.Message) error {
	payload, err := proto.Marshal(request)
	require.NoError(l, err)
	return l.command(kind, payload).Err
}

func (l *log) allocate(kind Kind, count uint64) uint64 {
	result := l.command(kind, wire.AppendUints(nil, count))
	require.NoError(l, result.Err)
	return new(wire.Decode(result.Body)).Uint()
}

func (l *log) subscribe(name string, checkpoint uint64, ttl time.Duration) error {
	return l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{
		Subscription: &quarryv1.Subscription{Name: name, Checkpoint: checkpoint, TtlMillis: ttl.Milliseconds()},
	})
}

// pass moves the clock, applies an entry, and returns the retention point.
func (l *log) pass(d time.Duration) uint64 {
	if l.version >= Version2 && d > 0 {
		l.serve(d)
	} else {
		l.now += d.Milliseconds()
	}
	l.allocate(AllocateIDs, 1)
	point, _ := l.Retention()
	return uint64(point)
}

func (l *log) snapshot() []byte {
	var buf bytes.Buffer
	s := l.Snapshot()
	defer s.Close()
	_, err := s.WriteTo(&buf)
	require.NoError(l, err)
	return buf.Bytes()
}

func report(id uint64, start, end string, change ...func(*region.Report)) region.Report {
	r := region.Report{Region: region.Region{
		ID: id, Range: region.Range{Start: []byte(start), End: []byte(end)}, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1, 2}, Bytes: 10,
	}}
	for _, c := range change {
		c(&r)
	}
	return r
}

func encode(groups ...[]region.Report) (body []byte, count int) {
	var encoder wire.ReportEncoder
	for _, pieces := range groups {
		for i := range pieces {
			encoder.Add(&pieces[i], i > 0)
			count++
		}
	}
	return encoder.Buf, count
}

func TestBadReportsAreNamedAndSpareTheGoodOnes(t *testing.T) {
	for cause, bad := range map[string][]region.Report{
		"reversed":                     {report(9, "n", "m")},
		"empty":                        {report(9, "m", "m")},
		"region ID 0":                  {report(0, "m", "n")},
		"store 7 is not registered":    {report(9, "m", "n", func(r *region.Report) { r.Peers = []uint64{1, 7} })},
		"store 8 is not registered":    {report(9, "m", "n", func(r *region.Report) { r.Leader, r.Short = 8, true })},
		"not among the peers":          {report(9, "m", "n", func(r *region.Report) { r.Leader = 3 })},
		"do not tile":                  {report(9, "m", "n"), report(10, "o", "p")},
		"used twice":                   {report(9, "m", "n"), report(9, "n", "p")},
		"for one region":               {report(9, "m", "n", func(r *region.Report) { r.Bytes = math.MaxUint64 })},
		"version 18446744073709551615": {report(9, "", "", func(r *region.Report) { r.Epoch.Version = math.MaxUint64 })},
		"conf_ver 4611686018427387904": {report(9, "m", "n", func(r *region.Report) { r.Epoch.ConfVer = 1 << 62 })},
		"term 9223372036854775807":     {report(9, "m", "n", func(r *region.Report) { r.Term = math.MaxInt64 })},
		"counter 9223372036854775807":  {report(9, "m", "n", func(r *region.Report) { r.Counter = math.MaxInt64 })},
		"too far ahead":                {report(9, "", "", func(r *region.Report) { r.Epoch.Version = 1 << 32 })},
		"past the limit of 16384":      {report(9, "m", "m"+string(make([]byte, region.MaxKeyBytes)))},
	} {
		t.Run(cause, func(t *testing.T) {
			l := newLog(t)
			body, count := encode([]region.Report{report(1, "a", "b")}, bad, []region.Report{report(2, "x", "y"), report(3, "y", "z")})
			position, exceptions, err := wire.DecodeVerdicts(l.command(Reports, body).Body, count)
			require.NoError(t, err)
			require.Equal(t, l.position, position)
			require.Len(t, exceptions, len(bad))
			for i, e := range exceptions {
				require.Equal(t, 1+i, e.Index)
				require.Equal(t, region.Invalid, e.Verdict)
				require.Contains(t, e.Cause, cause)
			}
			require.EqualValues(t, 3, l.Map.Stats().Regions)
			require.EqualValues(t, 30, l.Map.Stats().Bytes)
		})
	}
}

func TestTimestampsRiseWhateverTheClockDoes(t *testing.T) {
	l := newLog(t)
	var next uint64
	for _, jump := range []time.Duration{0, 0, time.Second, -time.Hour, 0, 48 * time.Hour, -100 * 365 * 24 * time.Hour} {
		l.now += jump.Milliseconds()
		first := l.allocate(AllocateTimestamps, region.MaxTimestamps)
		require.GreaterOrEqual(t, first, next)
		require.GreaterOrEqual(t, region.Timestamp(first).Time().UnixMilli(), l.now)
		next = first + region.MaxTimestamps
	}
}

// Two saves may reach the log in either order. Neither the checkpoint nor the retention point may
// fall.
func TestRacingCheckpointsKeepTheHigher(t *testing.T) {
	for _, order := range [][]uint64{{10, 7}, {7, 10}} {
		l := newLog(t)
		base := l.allocate(AllocateTimestamps, 20)
		require.NoError(t, l.subscribe("s", base+5, 0))
		for _, step := range order {
			require.NoError(t, l.save(saving{token: l.token(), checkpoint: base + step}))
		}
		page, _ := l.Subscriptions("", 1, l.now)
		require.Equal(t, base+10, page[0].GetCheckpoint())
		require.Equal(t, base+10, l.pass(time.Hour))
	}
}

func TestSubscriptionHoldsRetentionUntilItExpires(t *testing.T) {
	for _, version := range []Version{Version1, Version2} {
		holdsRetentionUntilItExpires(t, newLogAt(t, version))
	}
}

func holdsRetentionUntilItExpires(t *testing.T, l *log) {
	start := l.allocate(AllocateTimestamps, 1)
	require.NoError(t, l.subscribe("s", start, 2*time.Hour))
	require.Equal(t, start, l.pass(time.Hour))
	released := l.pass(2 * time.Hour)
	require.Greater(t, released, start)
	page, _ := l.Subscriptions("", 1, l.now)
	require.Empty(t, page)
	require.ErrorIs(t, l.subscribe("s", start, 0), refusal.Expired)
	require.ErrorIs(t, l.subscribe("s", math.MaxInt64, 0), refusal.Invalid)
	require.Equal(t, released, l.pass(-24*time.Hour))
	require.Greater(t, l.allocate(AllocateTimestamps, 1), released)
}

func filledLog(tb testing.TB) *log {
	l := newLog(tb)
	body, _ := encode([]region.Report{report(1, "a", "b"), report(2, "b", "")})
	l.command(Reports, body)
	l.allocate(AllocateIDs, 50)
	require.NoError(tb, l.subscribe("s", 0, 0))
	require.NoError(tb, l.message(RegisterFeedServer, &quarryv1.RegisterFeedServerRequest{Address: "f:1"}))
	return l
}

func TestRestoredStateGoesOnAlike(t *testing.T) {
	original, restored := filledLog(t), newLog(t)
	require.NoError(t, restored.Restore(original.position, bufio.NewReader(bytes.NewReader(original.snapshot()))))
	restored.position = original.position
	require.Len(t, restored.FeedServers(), 1)
	for _, l := range []*log{original, restored} {
		l.pass(time.Minute)
		require.EqualValues(t, 54, l.allocate(AllocateIDs, 1))
		require.Empty(t, l.FeedServers())
	}
	require.Equal(t, original.snapshot(), restored.snapshot())
}

func TestNewerFormatsAreRefused(t *testing.T) {
	l := newLog(t)
	entry := AppendCommand(nil, 99, nil)
	Stamp(entry, Newest, l.now)
	_, err := l.Apply(10, entry, false)
	require.ErrorContains(t, err, "does not know")
	Stamp(entry, 77, l.now)
	_, err = l.Apply(11, entry, false)
	require.ErrorContains(t, err, "format 77")
	require.ErrorContains(t, l.Restore(1, bufio.NewReader(bytes.NewReader([]byte{77}))), "format 77")
}

func TestTheClusterVersionOnlyRisesAndIsTheSnapshotsFormat(t *testing.T) {
	l := newLogAt(t, Version1)
	require.EqualValues(t, Version1, l.snapshot()[0])
	for _, l.version = range []Version{Version2, Version1} {
		l.pass(time.Second)
		require.Equal(t, Version2, l.Version())
	}
	restored := newLogAt(t, Version1)
	require.NoError(t, restored.Restore(l.position, bufio.NewReader(bytes.NewReader(l.snapshot()))))
	require.Equal(t, Version2, restored.Version())
}

func FuzzEntry(f *testing.F) {
	body, _ := encode([]region.Report{report(1, "a", "b"), report(2, "b", "")})
	sample := AppendCommand(AppendCommand(nil, Reports, body), AllocateIDs, []byte{3})
	Stamp(sample, Newest, 1)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, entry []byte) {
		leader, follower := newLog(t), newLog(t)
		_, leaderErr := leader.Apply(10, entry, true)
		_, followerErr := follower.Apply(10, entry, false)
		require.Equal(t, leaderErr, followerErr)
		require.Equal(t, leader.snapshot(), follower.snapshot())
	})
}

func FuzzSnapshot(f *testing.F) {
	f.Add(filledLog(f).snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if l := newLog(t); l.Restore(1, bufio.NewReader(bytes.NewReader(snapshot))) == nil {
			require.NoError(t, newLog(t).Restore(1, bufio.NewReader(bytes.NewReader(l.snapshot()))))
		}
	})
}
