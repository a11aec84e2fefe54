package subscribers

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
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

type timings struct{ deliveries, lags []time.Duration }

func (r *timings) Delivery(_ time.Time, wait time.Duration, _ int) {
	r.deliveries = append(r.deliveries, wait)
}
func (r *timings) Lag(_ time.Time, lag time.Duration) { r.lags = append(r.lags, lag) }

// bench is one subscriber to b..y with no connection, and the journal it is held against.
type bench struct {
	*subscriber
	journal *writetruth.Journal
	batches uint64
}

func newBench(t *testing.T) *bench {
	g := newGroup(Config{Epoch: epoch, Cohorts: []Cohort{{Ranges: []region.Range{{Start: []byte("b"), End: []byte("y")}}}}})
	g.stop = func() {}
	journal, err := writetruth.Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, journal.Close()) })
	g.subscribers[0].connectedMicros.Store(epoch.UnixMicro())
	return &bench{subscriber: g.subscribers[0], journal: journal}
}

func (b *bench) commit(word string, millis int) {
	b.batches++
	b.journal.Saving(b.batches, []region.Change{change(word)})
	b.journal.Saved(b.batches, at(millis))
}

// deliver takes changes and resolved timestamps, which are plain milliseconds.
func (b *bench) deliver(history string, millis int) {
	for word := range strings.FieldsSeq(history) {
		if resolved, err := strconv.Atoi(word); err == nil {
			b.stream.resolve(ts(resolved))
			b.resolved.Store(uint64(ts(resolved)))
		} else {
			b.check([]region.Change{change(word)}, at(millis).UnixMicro())
		}
	}
}

func (b *bench) judge(t *testing.T) (Result, timings) {
	var exported bytes.Buffer
	require.NoError(t, b.journal.Export(&exported))
	var recorded timings
	result, err := b.group.Check(t.Context(), []Journal{
		{Open: func(context.Context) (io.ReadCloser, error) { return io.NopCloser(&exported), nil }},
	}, &recorded)
	require.NoError(t, err)
	return result, recorded
}

func TestEachCheckerFailsOnItsBrokenHistory(t *testing.T) {
	type counts struct{ missing, outOfOrder, afterResolved uint64 }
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
		"resolved goes back":           {"b@1=x c@2=x 2 1 c@2=x b@3=y b@4 9", counts{afterResolved: 1}},
		"at the starting timestamp":    {"d@0=x b@1=x c@2=x b@3=y b@4 9", counts{afterResolved: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			for word := range strings.FieldsSeq("d@0=x a@1=x b@1=x c@2=x b@3=y b@4 y@5=x") {
				b.commit(word, 5)
			}
			b.deliver(test.history, 10)
			result, _ := b.judge(t)
			require.Equal(t, test.want, counts{result.Missing, result.OutOfOrder, result.AfterResolved})
			require.EqualValues(t, 4, result.Checked)
			require.Equal(t, test.want != counts{}, len(result.Examples) > 0)
		})
	}
}

func TestTimesRunFromCommitAndFromSafety(t *testing.T) {
	b := newBench(t)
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
	require.Equal(t, timings{[]time.Duration{30 * ms}, []time.Duration{30 * ms, 3940 * ms, 0, 70 * ms, 20 * ms}}, recorded)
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

func BenchmarkStream(b *testing.B) {
	s := stream{end: 1<<64 - 1}
	c := region.Change{Key: make([]byte, 32), Value: make([]byte, 100)}
	b.ReportAllocs()
	for b.Loop() {
		c.Timestamp++
		binary.BigEndian.PutUint64(c.Key, uint64(c.Timestamp))
		if s.take(&c); c.Timestamp%400 == 0 {
			s.resolve(c.Timestamp - 400)
		}
	}
}
