package subscribers

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/server/internal/sim/writetruth"
)

// The epoch is ahead of the clock, since a journal never dates a commit before its own recording.
var epoch = time.Now().Add(time.Hour).Truncate(time.Second)

func at(millis int) time.Time { return epoch.Add(time.Duration(millis) * time.Millisecond) }

func ts(millis int) region.Timestamp { return region.TimestampAt(at(millis)) }

// change reads "key@millis=value", or "key@millis" for a delete.
func change(word string) region.Change {
	key, rest, _ := strings.Cut(word, "@")
	millis, value, isPut := strings.Cut(rest, "=")
	n, _ := strconv.Atoi(millis)
	return region.Change{Key: []byte(key), Value: []byte(value), Deleted: !isPut, Timestamp: ts(n)}
}

type timings struct{ deliveries, lags, behind []time.Duration }

func (r *timings) Delivery(_ int, _ time.Time, wait time.Duration, _ int) {
	r.deliveries = append(r.deliveries, wait)
}
func (r *timings) Lag(_ int, _ time.Time, lag time.Duration) { r.lags = append(r.lags, lag) }
func (r *timings) Convergence(_ int, _ bool, _ time.Time, behind time.Duration) {
	r.behind = append(r.behind, behind)
}

// bench is one subscriber to b..y with no connection, and the journal it is held against.
type bench struct {
	*subscriber
	journal *writetruth.Journal
	batches uint64
}

func newBench(t *testing.T, cohort workload.Cohort) *bench {
	cohort.PerConnection = 1
	g := newGroup(Config{Epoch: epoch, Cohorts: []Cohort{{Cohort: cohort, Ranges: []region.Range{{Start: []byte("b"), End: []byte("y")}}}}})
	g.stop = func() {}
	journal, err := writetruth.Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, journal.Close()) })
	g.subscribers[0].connectedMicros.Store(epoch.UnixMicro())
	g.subscribers[0].readingMicros.Store(epoch.UnixMicro())
	return &bench{subscriber: g.subscribers[0], journal: journal}
}

func (b *bench) commit(word string, millis int) {
	b.batches++
	b.journal.Saving(b.batches, 1, func(int) region.Change { return change(word) })
	b.journal.Saved(b.batches, at(millis))
}

// deliver takes changes and resolved timestamps, which are plain milliseconds.
func (b *bench) deliver(history string, millis int) {
	for word := range strings.FieldsSeq(history) {
		if resolved, err := strconv.Atoi(word); err == nil {
			b.resolve(ts(resolved))
		} else {
			b.check([]region.Change{change(word)}, at(millis).UnixMicro())
		}
	}
}

func (b *bench) judge(t *testing.T) (Result, timings) {
	var exported bytes.Buffer
	var recorded timings
	result, err := b.group.Check(t.Context(), []Journal{
		{Open: func(_ context.Context, keys region.Range) (io.ReadCloser, error) {
			return io.NopCloser(&exported), b.journal.Export(&exported, keys)
		}},
	}, &recorded)
	require.NoError(t, err)
	return result, recorded
}

func TestEachCheckerFailsOnItsBrokenHistory(t *testing.T) {
	type counts struct{ missing, outOfOrder, afterResolved, resolvedBack uint64 }
	for name, test := range map[string]struct {
		history string
		want    counts
	}{
		"right":                        {"b@1=x c@2=x 2 b@3=y b@4 9", counts{}},
		"keys in any order":            {"b@1=x b@3=y b@4 c@2=x 9", counts{}},
		"repeats before resolving":     {"b@1=x b@3=y b@1=x c@2=x b@3=y b@4 9", counts{}},
		"a change lost":                {"b@1=x b@3=y b@4 9", counts{missing: 1}},
		"all lost":                     {"9", counts{missing: 4}},
		"a repeat in a lost one's way": {"b@1=x b@1=x b@3=y b@4 9", counts{missing: 1}},
		"a wrong value":                {"b@1=x c@2=z b@3=y b@4 9", counts{missing: 1}},
		"values swapped":               {"b@1=y c@2=x b@3=x b@4 9", counts{missing: 1}},
		"a delete as an empty put":     {"b@1=x c@2=x b@3=y b@4= 9", counts{missing: 1}},
		"a key outside the range":      {"b@1=x c@2=x b@3=y b@4 y@5=x 9", counts{missing: 1}},
		"one key out of order":         {"b@3=y b@1=x c@2=x b@4 9", counts{outOfOrder: 1}},
		"a repeat that differs":        {"b@1=x b@1=z c@2=x b@3=y b@4 9", counts{outOfOrder: 1}},
		"a repeat after resolving":     {"b@1=x c@2=x 2 c@2=x b@3=y b@4 9", counts{afterResolved: 1}},
		"resolved too early":           {"b@1=x 2 c@2=x b@3=y b@4 9", counts{missing: 1, afterResolved: 1}},
		"resolved goes back":           {"b@1=x c@2=x 2 1 b@3=y b@4 9", counts{resolvedBack: 1}},
		"a repeat once it has":         {"b@1=x c@2=x 2 1 c@2=x b@3=y b@4 9", counts{afterResolved: 1, resolvedBack: 1}},
		"at the starting timestamp":    {"d@0=x b@1=x c@2=x b@3=y b@4 9", counts{afterResolved: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, workload.Cohort{})
			for word := range strings.FieldsSeq("d@0=x a@1=x b@1=x c@2=x b@3=y b@4 y@5=x") {
				b.commit(word, 5)
			}
			b.deliver(test.history, 10)
			result, _ := b.judge(t)
			require.Equal(t, test.want, counts{result.Missing, result.OutOfOrder, result.AfterResolved, result.ResolvedBack})
			require.EqualValues(t, 4, result.Checked)
			require.Equal(t, test.want != counts{}, len(result.Examples) > 0)
		})
	}
}

func TestAWrongOrMissingPreviousValueIsCounted(t *testing.T) {
	none, empty, x := &region.Before{}, &region.Before{Existed: true}, &region.Before{Existed: true, Value: []byte("x")}
	right := map[string]*region.Before{"d@1=y": x, "b@1=x": none, "b@3=": x, "b@4": empty, "b@5=y": none}
	for word, before := range right {
		for _, given := range []*region.Before{none, empty, x, nil} {
			b := newBench(t, workload.Cohort{Previous: true})
			for word := range strings.FieldsSeq("b@5=y d@0=x d@1=y b@1=x b@3= b@4") {
				b.commit(word, 5)
			}
			delivered := change(word)
			delivered.Before = given
			b.check([]region.Change{delivered}, 0)
			result, _ := b.judge(t)
			require.EqualValues(t, 1, result.CheckedPrevious)
			require.Equal(t, given != before, result.WrongPrevious == 1, "%s after %v", word, given)
		}
	}
}

func TestTimesRunFromCommitAndFromSafety(t *testing.T) {
	b := newBench(t, workload.Cohort{})
	sample := func(resolved region.Timestamp, millis int) {
		b.resolved.Store(uint64(resolved))
		b.group.sampleLag(0, at(millis).UnixMicro())
	}
	b.commit("c@100=held", 5000)
	b.commit("z@10=held outside the range", 9000)
	b.deliver("c@100=held", 5030)
	b.journal.Leaderless(region.Range{Start: []byte("a"), End: []byte("c")}, at(6000))
	b.journal.Led(region.Range{Start: []byte("a"), End: []byte("c")}, at(7000))
	sample(ts(50), 80)      // nothing holds it
	sample(ts(60), 4000)    // it could have gone on to just before the held write
	sample(ts(100)-1, 4000) // held, and as far on as it can be
	sample(ts(101), 5070)   // free since the commit
	sample(ts(6500), 7020)  // free since the region got a leader

	_, recorded := b.judge(t)
	const ms = time.Millisecond
	require.Equal(t, []time.Duration{30 * ms}, recorded.deliveries)
	require.Equal(t, []time.Duration{30 * ms, 3940 * ms, 0, 70 * ms, 20 * ms}, recorded.lags)
}

func TestConvergenceRunsFromTheEndOfTheRangesOwnTrouble(t *testing.T) {
	b := newBench(t, workload.Cohort{})
	b.group.config.Outages = [][2]workload.Seconds{{20, 22}}
	b.commit("c@1000=held", 5000)
	b.commit("z@10=held outside the range", 30_000)
	b.journal.Leaderless(region.Range{Start: []byte("a"), End: []byte("c")}, at(10_000))
	b.journal.Led(region.Range{Start: []byte("a"), End: []byte("c")}, at(12_000))
	for i, seconds := range []int{3, 9, 11, 15, 21, 29} {
		b.resolved.Store(uint64(ts(i)))
		b.group.sampleLag(0, at(1000*seconds).UnixMicro())
	}
	_, recorded := b.judge(t)
	require.Equal(t, []time.Duration{0, 4 * time.Second, 0, 3 * time.Second, 0, 7 * time.Second}, recorded.behind)
}

func TestWritesThatASubscriberHasNotReachedDoNotExcuseIt(t *testing.T) {
	b := newBench(t, workload.Cohort{Rewind: 60})
	for millis := 0; millis < 30_000; millis += 150 {
		b.commit("c@"+strconv.Itoa(millis)+"=held", millis+200)
	}
	for _, resolved := range []int{-50_000, 29_000} {
		b.resolved.Store(uint64(ts(resolved)))
		b.group.sampleLag(0, at(29_100).UnixMicro())
	}
	_, recorded := b.judge(t)
	require.Equal(t, []time.Duration{29_100 * time.Millisecond, 0}, recorded.behind)
}

func TestAGapIsCountedApartFromWhatIsStillToCome(t *testing.T) {
	for history, want := range map[string][2]uint64{
		"":                    {4, 0},
		"b@1=x c@2=x 2":       {2, 0},
		"b@1=x c@2=x e@4=x 2": {1, 0},
		"b@1=x e@4=x 2":       {2, 1},
		"b@1=x c@2=y 2":       {2, 1},
		"b@1=x c@2=x e@4=x 9": {1, 1},
	} {
		b := newBench(t, workload.Cohort{})
		for word := range strings.FieldsSeq("b@1=x c@2=x d@3=x e@4=x") {
			b.commit(word, 5)
		}
		b.deliver(history, 10)
		result, _ := b.judge(t)
		require.Equal(t, want, [2]uint64{result.Missing, result.Skipped}, history)
	}
}

func TestContentsAreHeldAgainstTheWritesBeforeTheStart(t *testing.T) {
	for history, wrong := range map[string]uint64{
		"b@2=y e@1=x 5 b@6=z 9":       0,
		"e@1=x b@2=y 5 b@6=z 9":       1,
		"b@2=y 5 b@6=z 9":             1,
		"b@1=x e@1=x 5 b@6=z 9":       1,
		"b@2=y b@2=y e@1=x 5 b@6=z 9": 1,
		"b@2=y c@1=x e@1=x 5 b@6=z 9": 1,
		"b@2=y c@3 e@1=x 5 b@6=z 9":   1,
	} {
		b := newBench(t, workload.Cohort{Contents: true, Where: workload.Where{From: 0.005}})
		for word := range strings.FieldsSeq("a@1=x b@2=y b@1=x c@1=x c@3 e@1=x b@6=z") {
			b.commit(word, 7)
		}
		b.deliver(history, 10)
		result, _ := b.judge(t)
		result.Examples = nil
		require.Equal(t, Result{Checked: 1, CheckedContents: 2, WrongContents: wrong}, result, history)
	}
}

func TestAnExpiredSubscriberIsOwedAllUpToItsResolvedTimestamp(t *testing.T) {
	for _, test := range []struct {
		history   string
		mayExpire bool
		missing   uint64
	}{{"b@1=x d@4=x 2", true, 0}, {"d@4=x 2", true, 1}, {"b@1=x c@3=x d@4=x 9", false, 1}} {
		b := newBench(t, workload.Cohort{MayExpire: test.mayExpire})
		for word := range strings.FieldsSeq("b@1=x c@3=x d@4=x") {
			b.commit(word, 5)
		}
		b.deliver(test.history, 10)
		b.fail(t.Context(), refusal.Expired.Because("too late"))
		result, _ := b.judge(t)
		require.Equal(t, test.missing, result.Missing, test.history)
	}
}

func TestASubscriberThatNeverResolvesIsUndrained(t *testing.T) {
	b := newBench(t, workload.Cohort{})
	b.group.startDrain = func() {}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, b.group.Drain(ctx, ts(1)))
	result, _ := b.judge(t)
	require.EqualValues(t, 1, result.Undrained)
}

func TestRecentAgainstAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var r recent
	newest := map[uint64]region.Timestamp{}
	var resolved region.Timestamp
	for now := region.Timestamp(1); now < 200_000; now++ {
		// The resolved timestamp is held now and then, so that the ring grows and shrinks.
		if now%10 == 0 && now%50_000 > 20_000 {
			resolved = now - 10
			r.forget(resolved)
		}
		key := rng.Uint64N(500) * 0x9e3779b97f4a7c15
		if want := newest[key]; want > resolved {
			require.Equal(t, want, r.notBefore(key, want).timestamp)
			require.NotNil(t, r.notBefore(key, resolved+1))
		}
		require.Nil(t, r.notBefore(key, max(newest[key], resolved)+1))
		r.add(key, now, 0)
		newest[key] = now
	}
	require.Less(t, len(r.ring), 4096)
}

func BenchmarkSubscriber(b *testing.B) {
	for _, unresolved := range []region.Timestamp{400, 1_000_000} {
		b.Run(fmt.Sprint(unresolved, " unresolved"), func(b *testing.B) {
			s := subscriber{cohort: new(Cohort), stream: stream{end: 1<<64 - 1}, untilSample: math.MaxInt}
			changes, now := make([]region.Change, 200), region.Timestamp(0)
			for i := range changes {
				changes[i] = region.Change{Key: make([]byte, 32), Value: make([]byte, 100)}
			}
			for b.Loop() {
				for i := range changes {
					now++
					changes[i].Timestamp = now
					binary.BigEndian.PutUint64(changes[i].Key, uint64(now))
				}
				s.check(changes, 0)
				s.resolve(max(now, unresolved) - unresolved)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(now), "ns/change")
		})
	}
}

func TestAWriteThatHasYetToBeginExcusesNobody(t *testing.T) {
	b := newBench(t, workload.Cohort{})
	b.commit("c@1900=held", 5000)
	b.resolved.Store(uint64(ts(1000)))
	b.group.sampleLag(0, at(1800).UnixMicro())
	_, recorded := b.judge(t)
	require.Equal(t, []time.Duration{800 * time.Millisecond}, recorded.behind)
}
