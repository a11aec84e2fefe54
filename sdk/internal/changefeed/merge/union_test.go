package merge

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// flakyServers have all the changes, in commit order. Their streams come in bursts, cut changes into parts, and break anywhere.
type flakyServers struct {
	rng     *rand.Rand
	changes []region.Change
}

type flakyStream struct {
	*flakyServers
	left []feedwire.Message
	err  error
}

func (s *flakyStream) Read() (m feedwire.Message, some bool) {
	if s.rng.IntN(60) == 0 {
		s.left, s.err = nil, refusal.Unavailable.Because("broken")
	}
	if some = len(s.left) > 0 && s.rng.IntN(3) > 0; some {
		m, s.left = s.left[0], s.left[1:]
	}
	return m, some
}

func (s *flakyStream) State() (bool, error)                       { return true, s.err }
func (*flakyStream) Answer() (region.Timestamp, time.Time, error) { return 0, time.Time{}, nil }
func (*flakyStream) Close()                                       {}

func (n *flakyServers) Probe(string, *quarryv1.SubscribeRequest) Probe { return new(flakyStream) }
func (*flakyServers) Refresh(bool)                                     {}

// contents returns each key's last change, for the keys that are wanted.
func (n *flakyServers) contents(at region.Timestamp, wanted func([]byte) bool) []region.Change {
	all := slices.DeleteFunc(slices.Clone(n.changes[:at]), func(c region.Change) bool { return !wanted(c.Key) })
	slices.Reverse(all)
	slices.SortStableFunc(all, func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(all, func(a, b region.Change) bool { return bytes.Equal(a.Key, b.Key) })
}

func (n *flakyServers) Open(_ string, request *quarryv1.SubscribeRequest) Stream {
	s, keys, after := &flakyStream{flakyServers: n}, wire.RangeFromProto(request.GetRange()), region.Timestamp(request.GetAfter())
	send := func(c region.Change) {
		encoded := feedwire.AppendChange(nil, &c)
		for n.rng.IntN(3) == 0 && len(encoded) > 20 {
			s.left, encoded = append(s.left, feedwire.Message{Changes: encoded[:15], Part: true}), encoded[15:]
		}
		s.left = append(s.left, feedwire.Message{Changes: encoded})
	}
	if question := previous.Question(request.GetPreviousOf()); question != nil {
		for _, c := range question.Past(region.Change{Key: request.GetContentsFrom()}).All() {
			send(n.changes[c.Timestamp-1])
		}
		s.left = append(s.left, feedwire.Message{Resolved: max(after, question.Newest())})
		return s
	} else if request.GetContents() {
		for _, c := range n.contents(after, func(key []byte) bool { return keys.Contains(key) && bytes.Compare(key, request.GetContentsFrom()) >= 0 }) {
			send(c)
		}
		s.left = append(s.left, feedwire.Message{Resolved: after})
	}
	for _, c := range n.changes[after:] {
		if keys.Contains(c.Key) {
			send(c)
		}
		if c.Timestamp%5 == 0 {
			s.left = append(s.left, feedwire.Message{Resolved: c.Timestamp})
		}
	}
	return s
}

const flakyAfter, flakyEnd = 30, 100

// followFlaky calls take with each batch, until that returns true.
func followFlaky(t *testing.T, n *flakyServers, ranges []region.Range, config Config, take func([]region.Change, region.Timestamp) bool) {
	list := &quarryv1.ListFeedServersResponse{Shards: &quarryv1.FeedShards{Generation: 1}}
	borders := [][]byte{nil, {2}, {4, 0}, {7}, nil}
	for i, start := range borders[:4] {
		list.Servers = append(list.Servers, &quarryv1.FeedServer{Address: fmt.Sprint(i), Leased: true, CaughtUp: true})
		list.Shards.Shards = append(list.Shards.Shards, &quarryv1.FeedShard{Server: fmt.Sprint(i), Range: &quarryv1.KeyRange{Start: start, End: borders[i+1]}})
	}
	config.After, config.Contents, config.Directory, config.Network, config.Seed = flakyAfter, true, new(Directory), n, n.rng.Uint64()
	config.Directory.Update(list)
	var parts feedwire.Parts
	now := time.Now()
	for feed, steps := Follow(ranges, config, now), 0; ; steps++ {
		require.Less(t, steps, 100_000, "the feed is stuck")
		m, some, err := feed.Read(now)
		if errors.Is(err, ErrTorn) {
			parts = feedwire.Parts{}
			continue
		}
		require.NoError(t, err)
		if now = now.Add(time.Millisecond); !some {
			now = now.Add(min(max(feed.Due().Sub(now), 0), 20*time.Millisecond))
			continue
		}
		changes, err := feedwire.ReadChanges(nil, parts.Join(m.Changes, m.Part))
		if require.NoError(t, err); take(changes, m.Resolved) {
			return
		}
	}
}

func newFlakyServers(seed uint64) (n *flakyServers, ranges []region.Range, wanted func([]byte) bool) {
	n = &flakyServers{rng: rand.New(rand.NewPCG(seed, 80))}
	for ts := range region.Timestamp(flakyEnd) {
		n.changes = append(n.changes, region.Change{Key: []byte{byte(n.rng.IntN(10))}, Value: bytes.Repeat([]byte{byte(ts)}, 1+n.rng.IntN(40)), Timestamp: ts + 1})
	}
	ranges = [][]region.Range{{{}}, {{End: []byte{3}}, {Start: []byte{4}, End: []byte{4, 0}}, {Start: []byte{6}}}}[seed%2]
	return n, ranges, func(key []byte) bool {
		return slices.ContainsFunc(ranges, func(r region.Range) bool { return r.Contains(key) })
	}
}

func TestSeveralRangesMakeOneFeedWhateverBreaks(t *testing.T) {
	for seed := range uint64(300) {
		n, ranges, wanted := newFlakyServers(seed)
		var contents []region.Change
		var resolved region.Timestamp
		got := map[region.Timestamp]region.Change{}
		followFlaky(t, n, ranges, Config{ResolvedEvery: time.Duration(seed%3) * 300 * time.Millisecond}, func(changes []region.Change, through region.Timestamp) bool {
			if resolved == 0 {
				contents, changes = append(contents, changes...), nil
			}
			for _, c := range changes {
				require.Greater(t, c.Timestamp, resolved, "seed %d", seed)
				got[c.Timestamp] = c
			}
			require.True(t, through == 0 || through > resolved && (resolved != 0 || through == flakyAfter), "seed %d", seed)
			resolved = max(resolved, through)
			for _, c := range n.changes[flakyAfter:max(resolved, flakyAfter)] {
				require.Equal(t, wanted(c.Key), bytes.Equal(c.Value, got[c.Timestamp].Value), "seed %d", seed)
			}
			return resolved == flakyEnd
		})
		require.Equal(t, n.contents(flakyAfter, wanted), contents, "seed %d", seed)
	}
}

func TestEachChangeIsAnsweredOnceWhateverBreaks(t *testing.T) {
	for seed := range uint64(300) {
		n, ranges, wanted := newFlakyServers(seed)
		var waiting previous.Waiting
		asked := slices.DeleteFunc(slices.Clone(n.changes[flakyAfter:]), func(c region.Change) bool { return !wanted(c.Key) || c.Key[0] == byte(seed%10) })
		waiting.Add(slices.Concat(asked, asked[:3])...)
		question, _ := waiting.Ask(previous.MostChanges)
		answered := 0
		followFlaky(t, n, ranges, Config{PreviousOf: question}, func(answers []region.Change, _ region.Timestamp) bool {
			changes, err := waiting.Answer(answers)
			require.NoError(t, err, "seed %d", seed)
			for _, c := range changes {
				require.Equal(t, c.Value, c.Before.Value, "these servers answer with the change itself")
			}
			answered += len(changes)
			return waiting.Answered()
		})
		require.Len(t, asked, answered)
	}
}
