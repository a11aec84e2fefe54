package feedsim

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

var serverNames = []string{"A", "B", "C", "D", "E"}

// audience is subscribers that run the real merging, over model servers whose shards move, and which fail or stand still.
// Those give what the world's frontiers have. It has chances and a clock of its own, and changes nothing in the world.
type audience struct {
	*world
	rng       *rand.Rand
	now       time.Time
	directory merge.Directory
	// table is the true one, which the directory hears of late.
	table *quarryv1.FeedShards
	// stuck is a server that stands still, and behind one that is a second late.
	stuck, behind string
	// apart says that no server reaches another.
	apart       bool
	subscribers []*subscriber
	streams     []*modelStream
}

func newAudience(w *world, seed uint64) *audience {
	// Half of these clocks are behind the timestamps.
	a := &audience{world: w, rng: rand.New(rand.NewPCG(seed, 2)), now: time.UnixMilli(0).Add(-time.Duration(seed%2) * time.Hour)}
	a.moveShards()
	a.list(true)
	for range 3 {
		a.subscribers = append(a.subscribers, a.subscribe())
	}
	return a
}

// newCalmAudience is one whose stores are well, so that only the servers can make a subscriber late.
func newCalmAudience(t *testing.T, seed uint64) *audience {
	w := newWorld(t, 1)
	w.pace = region.TimestampAt(time.UnixMilli(20))
	w.addFeed()
	return newAudience(w, seed)
}

func (a *audience) write() {
	a.put(a.rng.IntN(len(allKeys)))
	a.now = a.clock.Time()
}

// runOnTime is for the moves that only subscribers which are up to date make. Those join pieces.
func runOnTime(t *testing.T, seed uint64) {
	a := newCalmAudience(t, seed)
	for range 6 {
		a.moveShards()
		a.list(true)
		a.cruise(2 * time.Second)
	}
	a.settle()
	a.leave()
}

// cruise goes on without faults.
func (a *audience) cruise(d time.Duration) {
	for end := a.clock.Time().Add(d); a.clock.Time().Before(end); {
		a.write()
		for _, s := range a.streams {
			for range 8 * a.rng.IntN(2) {
				s.step()
			}
		}
		for _, s := range a.subscribers {
			for s.read() {
			}
		}
	}
}

func TestSubscribersLeaveAServerThatStandsStillAndComeBack(t *testing.T) {
	for seed := range uint64(10) {
		a := newCalmAudience(t, seed)
		servers := func() (inUse []string) {
			for _, s := range a.streams {
				if !s.request.GetProbe() {
					inUse = append(inUse, s.server)
				}
			}
			return inUse
		}
		a.cruise(10 * time.Second)
		before := servers()
		a.stuck = before[0]
		a.cruise(3 * time.Second)
		require.NotContains(t, servers(), a.stuck)
		a.cruise(40 * time.Second)
		require.NotContains(t, servers(), a.stuck)
		a.stuck = ""
		a.cruise(20 * time.Second)
		require.ElementsMatch(t, before, servers())
	}
}

func TestSubscribersReturnAtOnceIfTheOtherServerFallsBehind(t *testing.T) {
	a := newCalmAudience(t, 0)
	for len(a.table.GetShards()) != 2 {
		a.moveShards()
	}
	a.list(true)
	for _, shard := range slices.Repeat(a.table.GetShards(), 2) {
		a.behind = shard.GetServer()
		a.cruise(4 * time.Second)
		require.False(t, slices.ContainsFunc(a.streams, func(s *modelStream) bool { return s.server == a.behind && !s.request.GetProbe() }))
	}
}

func TestASubscriberHearsOneServerUnlessItIsSentMuchOrThatLacksItsPeers(t *testing.T) {
	a := newCalmAudience(t, 0)
	for len(a.table.GetShards()) != len(serverNames) {
		a.moveShards()
	}
	a.list(true)
	a.leave()
	s := &subscriber{audience: a, resolved: 1, newest: map[int]region.Timestamp{}}
	s.feed, a.subscribers = merge.New(merge.Config{After: 1, Directory: &a.directory, Network: a, HeavyBytes: 20_000}, a.now), []*subscriber{s}
	heard := func() int {
		return len(slices.DeleteFunc(slices.Clone(a.streams), func(s *modelStream) bool { return s.request.GetProbe() }))
	}
	a.cruise(5 * time.Second)
	require.Equal(t, 1, heard())
	a.pace /= 20
	a.cruise(3 * time.Second)
	require.Greater(t, heard(), 1)
	a.pace *= 20
	a.cruise(20 * time.Second)
	require.Equal(t, 1, heard())
	a.apart = true
	a.cruise(5 * time.Second)
	require.Greater(t, heard(), 1)
	a.apart = false
	a.cruise(15 * time.Second)
	require.Equal(t, 1, heard())
}

func TestAnOpenWriteMovesNoSubscriber(t *testing.T) {
	a := newCalmAudience(t, 0)
	a.cruise(10 * time.Second)
	before := slices.Clone(a.streams)
	for key := range allKeys {
		a.writes = append(a.writes, &write{txn: &txn{commit: a.timestamp()}, key: key})
	}
	for range 1000 {
		a.now = a.now.Add(50 * time.Millisecond)
		for _, s := range a.streams {
			s.step()
		}
		for _, s := range a.subscribers {
			s.read()
		}
	}
	for _, s := range before {
		require.True(t, slices.Contains(a.streams, s))
	}
}

func (a *audience) oneIn(n int) bool { return a.rng.IntN(n) == 0 }

func (a *audience) moveShards() {
	a.table = &quarryv1.FeedShards{Generation: a.table.GetGeneration() + 1}
	holders := a.rng.Perm(len(serverNames))[:2+a.rng.IntN(len(serverNames)-1)]
	lasts, lo := a.rng.Perm(len(allKeys) - 1)[:len(holders)], 0
	lasts[0] = len(allKeys) - 1
	for i, last := range slices.Sorted(slices.Values(lasts)) {
		a.table.Shards = append(a.table.Shards, &quarryv1.FeedShard{Range: wire.RangeToProto(span{lo, last + 1}.keys()), Server: serverNames[holders[i]]})
		lo = last + 1
	}
}

func (a *audience) list(caughtUp bool) {
	list := &quarryv1.ListFeedServersResponse{Shards: a.table}
	for _, name := range serverNames {
		list.Servers = append(list.Servers, &quarryv1.FeedServer{Address: name, Leased: true, CaughtUp: caughtUp || a.oneIn(2)})
	}
	a.directory.Update(list)
}

func (a *audience) captures(server string, keys []int) bool {
	for i, shard := range a.table.GetShards() {
		held := keysIn(wire.RangeFromProto(shard.GetRange()))
		if !slices.Contains(merge.Capturers(a.table, i), server) && slices.ContainsFunc(keys, func(key int) bool { return slices.Contains(held, key) }) {
			return false
		}
	}
	return true
}

// available returns how far a server has keys resolved. Where its frontier does not capture them, that is as far as can be.
func (a *audience) available(server string, keys []int) region.Timestamp {
	resolved, f := a.clock, a.feeds[slices.Index(serverNames, server)%len(a.feeds)]
	if server == a.behind {
		resolved -= min(resolved, region.TimestampAt(time.UnixMilli(1000)))
	}
	for _, key := range keys {
		if f.keys[key].captured {
			resolved = min(resolved, f.keys[key].resolved)
		}
	}
	for _, wr := range a.writes {
		if wr.commit != 0 && wr.saved == nil && slices.Contains(keys, wr.key) {
			resolved = min(resolved, wr.commit-1)
		}
	}
	return resolved
}

func (a *audience) step() {
	a.now = a.now.Add(time.Duration(a.rng.IntN(20)) * time.Millisecond)
	for _, s := range a.streams {
		if a.oneIn(3) {
			s.step()
		}
	}
	i := a.rng.IntN(len(a.subscribers))
	for more := true; more; {
		more = a.subscribers[i].read() && !a.oneIn(4)
	}
	switch event := a.rng.IntN(400); {
	case event < 2:
		a.moveShards()
	case event < 12:
		a.list(a.oneIn(2))
	case event < 18 && len(a.streams) > 0:
		s := a.streams[a.rng.IntN(len(a.streams))]
		s.queue, s.err = s.queue[:a.rng.IntN(len(s.queue)+1)], refusal.Unavailable.Because("the connection broke")
	case event == 18:
		a.stuck = serverNames[a.rng.IntN(len(serverNames))]
	case event == 19:
		a.apart = !a.apart
	case event > 394:
		a.subscribers[i].feed.Close()
		a.subscribers[i] = a.subscribe()
	}
}

// settle requires every subscriber to come as far as the servers allow, though one of them stands still.
func (a *audience) settle() {
	a.list(true)
	for _, s := range a.subscribers {
		want := min(a.available(serverNames[0], keysIn(s.keys)), a.available(serverNames[1], keysIn(s.keys)))
		for began := a.now; s.resolved < want || s.inContents && s.resolved == want; {
			require.Less(a.t, a.now.Sub(began), time.Minute, "a subscriber to %q stays at %d, short of %d", s.keys, s.resolved, want)
			a.now = a.now.Add(50 * time.Millisecond)
			for _, stream := range a.streams {
				for range 8 {
					stream.step()
				}
			}
			for s.read() {
			}
		}
	}
}

func (a *audience) leave() {
	for _, s := range a.subscribers {
		s.feed.Close()
	}
	require.Empty(a.t, a.streams, "streams or probes are left open")
}

// modelStream is a subscription or a probe at one server.
type modelStream struct {
	*audience
	server  string
	request *quarryv1.SubscribeRequest
	keys    []int
	// sent is the timestamp of each key's last change in the queue, and floor the last resolved timestamp.
	sent     map[int]region.Timestamp
	floor    region.Timestamp
	queue    []feedwire.Message
	accepted bool
	answered time.Time
	err      error
}

func (a *audience) Open(server string, request *quarryv1.SubscribeRequest) merge.Stream {
	return a.open(server, request)
}

func (a *audience) Probe(server string, request *quarryv1.SubscribeRequest) merge.Probe {
	return a.open(server, request)
}

func (*audience) Refresh(bool) {}

func (a *audience) open(server string, request *quarryv1.SubscribeRequest) *modelStream {
	keys := wire.RangeFromProto(request.GetRange())
	a.must(keys.Validate())
	s := &modelStream{audience: a, server: server, request: request, keys: keysIn(keys), sent: map[int]region.Timestamp{}, floor: region.Timestamp(request.GetAfter())}
	a.streams = append(a.streams, s)
	return s
}

func (s *modelStream) step() {
	if s.err != nil || s.server == s.stuck && !s.request.GetAsksPass() || !s.answered.IsZero() {
		return
	}
	// A server keeps keys for a while after they have left it.
	if s.request.GetDirect() && (!s.accepted || s.oneIn(20)) && !s.captures(s.server, s.keys) || s.request.GetMerges() && s.apart {
		s.err = merge.ErrElsewhere
		return
	}
	switch available := s.available(s.server, s.keys); {
	case !s.accepted && s.request.GetUnlessHistory() && s.oneIn(3):
		s.err = merge.ErrShortLog
	case !s.accepted:
		s.accepted, s.queue = true, []feedwire.Message{{}}
	case s.request.GetAsksPass():
		s.floor, s.answered = 1, s.now
	case s.request.GetProbe() && available > s.floor:
		s.floor, s.answered = available, s.now
	case s.request.GetContents() && available >= s.floor:
		for _, key := range s.keys {
			if c, live := s.liveAt(key, s.floor); live && bytes.Compare(c.Key, s.request.GetContentsFrom()) >= 0 {
				s.send(c)
			}
		}
		s.request.Contents, s.queue = false, append(s.queue, feedwire.Message{Resolved: s.floor})
	case !s.request.GetProbe() && !s.request.GetContents() && len(s.queue) < 16:
		s.sendChanges(available)
	}
}

// sendChanges sends the next change to some keys, and perhaps one again.
func (s *modelStream) sendChanges(resolved region.Timestamp) {
	for _, key := range s.keys {
		if s.oneIn(50) {
			s.sent[key] = 0
		}
		c, owed := s.nextAfter(key, max(s.sent[key], s.floor))
		for ; owed && s.oneIn(2); c, owed = s.nextAfter(key, c.Timestamp) {
			s.sent[key] = c.Timestamp
			s.send(c)
		}
		if owed {
			resolved = min(resolved, c.Timestamp-1)
		}
	}
	if resolved > s.floor {
		s.floor, s.queue = resolved, append(s.queue, feedwire.Message{Resolved: resolved})
	}
}

func (s *modelStream) send(c region.Change) {
	encoded := feedwire.AppendChange(nil, &c)
	for len(encoded) > 1 && s.oneIn(3) {
		n := 1 + s.rng.IntN(len(encoded)-1)
		s.queue, encoded = append(s.queue, feedwire.Message{Changes: encoded[:n], Part: true}), encoded[n:]
	}
	s.queue = append(s.queue, feedwire.Message{Changes: encoded})
}

func (s *modelStream) Read() (m feedwire.Message, some bool) {
	if some = len(s.queue) > 0; some {
		m, s.queue = s.queue[0], s.queue[1:]
	}
	return m, some
}

func (s *modelStream) State() (bool, error) {
	if len(s.queue) > 0 {
		return true, nil
	}
	return s.accepted, s.err
}

func (s *modelStream) Answer() (region.Timestamp, time.Time, error) {
	if s.answered.IsZero() {
		return 0, s.answered, s.err
	}
	return s.floor, s.answered, nil
}

func (s *modelStream) Close() {
	i := slices.Index(s.streams, s)
	require.NotEqual(s.t, -1, i, "a stream is closed twice")
	s.streams = slices.Delete(s.streams, i, i+1)
}

func (w *world) nextAfter(key int, after region.Timestamp) (region.Change, bool) {
	for _, c := range w.committed[key] {
		if c.Timestamp > after {
			return c, true
		}
	}
	return region.Change{}, false
}

func (w *world) liveAt(key int, at region.Timestamp) (last region.Change, live bool) {
	for _, c := range w.committed[key] {
		if c.Timestamp <= at {
			last, live = c, !c.Deleted
		}
	}
	return last, live
}

// subscriber holds all that a merged feed gives against the truth.
type subscriber struct {
	*audience
	keys     region.Range
	feed     *merge.Feed
	parts    feedwire.Parts
	resolved region.Timestamp
	newest   map[int]region.Timestamp
	// contents are those that have yet to come.
	inContents bool
	contents   []region.Change
}

func (a *audience) subscribe() *subscriber {
	lo, hi := a.rng.IntN(len(allKeys))/2, len(allKeys)-a.rng.IntN(len(allKeys))/3
	s := &subscriber{audience: a, keys: span{lo, hi}.keys(), newest: map[int]region.Timestamp{}, inContents: a.oneIn(2)}
	s.resolved = max(a.available(serverNames[0], keysIn(s.keys)), 1)
	s.resolved -= region.Timestamp(a.rng.Uint64N(uint64(s.resolved))) / 4
	for _, key := range keysIn(s.keys) {
		if c, live := a.liveAt(key, s.resolved); live && s.inContents {
			s.contents = append(s.contents, c)
		}
	}
	s.feed = merge.New(merge.Config{
		Keys: s.keys, After: s.resolved, Contents: s.inContents, ResolvedEvery: time.Duration(a.rng.IntN(4)/3) * 700 * time.Millisecond,
		Directory: &a.directory, Network: a, Seed: a.rng.Uint64(), HeavyBytes: []int{1, 1, 200, 0}[a.rng.IntN(4)],
	}, a.now)
	return s
}

func (s *subscriber) read() bool {
	m, some, err := s.feed.Read(s.now)
	if errors.Is(err, merge.ErrTorn) {
		s.parts = feedwire.Parts{}
		return true
	}
	if s.must(err); !some {
		return false
	}
	changes, err := feedwire.ReadChanges(nil, s.parts.Join(m.Changes, m.Part))
	s.must(err)
	for _, c := range changes {
		s.take(c)
	}
	if m.Resolved != 0 {
		s.resolve(m.Resolved)
	}
	return true
}

func (s *subscriber) take(c region.Change) {
	key := slices.Index(allKeys, string(c.Key))
	switch next, _ := s.nextAfter(key, max(s.newest[key], s.resolved)); {
	case s.inContents && (len(s.contents) == 0 || !sameChange(&c, &s.contents[0])):
		s.t.Fatalf("a subscriber got key %q at %d, where the contents go on with %v", c.Key, c.Timestamp, s.contents)
	case s.inContents:
		s.contents = s.contents[1:]
	case c.Timestamp <= s.resolved || !s.keys.Contains(c.Key):
		s.t.Fatalf("a subscriber to %q got key %q at %d after resolved timestamp %d", s.keys, c.Key, c.Timestamp, s.resolved)
	case c.Timestamp > s.newest[key] && !sameChange(&c, &next):
		s.t.Fatalf("a subscriber got key %q at %d before its change at %d", c.Key, c.Timestamp, next.Timestamp)
	default:
		s.newest[key] = max(s.newest[key], c.Timestamp)
	}
}

func (s *subscriber) resolve(resolved region.Timestamp) {
	if len(s.contents) > 0 || resolved < s.resolved || (resolved == s.resolved) != s.inContents {
		s.t.Fatalf("a subscriber was resolved to %d after %d, with contents %v to come", resolved, s.resolved, s.contents)
	}
	for _, key := range keysIn(s.keys) {
		if next, owed := s.nextAfter(key, max(s.newest[key], s.resolved)); owed && next.Timestamp <= resolved {
			s.t.Fatalf("a subscriber was resolved to %d without key %q at %d", resolved, next.Key, next.Timestamp)
		}
	}
	s.resolved, s.inContents = resolved, false
}
