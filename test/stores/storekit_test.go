package stores

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storekit"
	"quarry.example/quarry/storenode"
)

// scripted is a store on the kit whose logs do what the test says. It has two fixed regions, which meet at "m".
type scripted struct {
	// looks counts the calls of Copies.
	looks atomic.Int64

	*harness.MemoryFolder
	t   *testing.T
	rig *harness.Rig
	kit *storekit.Kit
	// proposed gets each write, and confirm answers Confirm.
	proposed chan storekit.Write
	confirm  atomic.Pointer[func(id, term uint64) error]
	records  sync.Map

	mu     sync.Mutex
	copies map[string]region.Region
	// stuckWith, if set, has every copy leaderless in a swap with those stores.
	stuckWith []uint64
}

func newScripted(t *testing.T, rig *harness.Rig) *scripted {
	s := &scripted{MemoryFolder: harness.NewFolder(), t: t, rig: rig, proposed: make(chan storekit.Write, 16), copies: map[string]region.Region{}}
	s.confirmBy(func(_, _ uint64) error { return nil })
	s.open()
	return s
}

func (s *scripted) open() {
	config := storekit.Config{ID: 1, Endpoints: s.rig.Endpoints(), Listen: "127.0.0.1:0", First: true, FixedRegions: true, Borders: [][]byte{[]byte("m")}}
	kit, err := storekit.New(s.t.Context(), config, s)
	require.NoError(s.t, err)
	s.kit = kit
	s.t.Cleanup(func() { _ = kit.Wait() })
}

// startScripted leads both regions in term 2.
func startScripted(t *testing.T) *scripted {
	s := newScripted(t, harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}))
	require.NoError(t, s.kit.Start())
	require.NoError(t, s.kit.Synced())
	require.Len(t, s.Copies(), 2)
	s.lead("", 2)
	s.lead("m", 2)
	return s
}

func (s *scripted) confirmBy(answer func(id, term uint64) error) { s.confirm.Store(&answer) }

func (s *scripted) region(start string, term uint64) region.Region {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.copies[start]
	r.Term = term
	return r
}

func (s *scripted) lead(start string, term uint64) {
	require.NoError(s.t, s.kit.Lead(s.region(start, term)))
	s.awaitServing(start + "k")
}

func (s *scripted) awaitServing(key string) {
	require.Eventually(s.t, func() bool { return s.serves(key) }, harness.Patience, time.Millisecond)
}

func (s *scripted) serves(key string) bool {
	_, _, err := s.kit.Get(s.t.Context(), []byte(key))
	return err == nil
}

// begin returns a write once it has been proposed, and a channel for its caller's answer.
func (s *scripted) begin(keys ...string) (storekit.Write, <-chan error) {
	var changes []region.Change
	for _, key := range keys {
		changes = append(changes, region.Change{Key: []byte(key), Value: []byte("v")})
	}
	answer := make(chan error, 1)
	go func() { answer <- harness.ErrorOf(s.kit.Write(s.t.Context(), changes...)) }()
	select {
	case w := <-s.proposed:
		return w, answer
	case err := <-answer:
		// A stall can outlast a confirmation, and the region is then not served for a tick.
		require.ErrorIs(s.t, err, storekit.ErrNotLeader)
		s.awaitServing(keys[0])
		return s.begin(keys...)
	}
}

func (s *scripted) apply(term uint64, w storekit.Write) error {
	_, err := s.Save(storenode.Batch{Changes: w.Changes})
	return errors.Join(err, s.kit.Applied(term, w))
}

// feed has a feed server's view of the region that starts at a key.
type feed struct {
	resolved atomic.Uint64
	changes  atomic.Int64
}

func (s *scripted) follow(start string) *feed {
	f := new(feed)
	subscription, err := s.rig.Client.Subscribe(s.t.Context(), client.SubscribeOptions{Range: s.region(start, 0).Range, Deduplicate: true})
	require.NoError(s.t, err)
	go func() {
		defer subscription.Close()
		for batch, err := subscription.Next(); err == nil; batch, err = subscription.Next() {
			f.changes.Add(int64(len(batch.Changes)))
			f.resolved.Store(max(f.resolved.Load(), uint64(batch.Resolved)))
		}
	}()
	return f
}

func (f *feed) await(t *testing.T, at region.Timestamp) {
	t.Helper()
	require.Eventually(t, func() bool { return f.resolved.Load() >= uint64(at) }, harness.Patience, time.Millisecond)
}

// followBoth starts a feed server, and returns once the feeds of both regions move.
func (s *scripted) followBoth() (left, right *feed) {
	_, err := s.rig.StartFeed()
	require.NoError(s.t, err)
	s.rig.WaitHealthy()
	left, right = s.follow(""), s.follow("m")
	left.await(s.t, s.rig.Timestamp())
	right.await(s.t, s.rig.Timestamp())
	return left, right
}

// later returns a timestamp that is several ticks away.
func (s *scripted) later() region.Timestamp {
	return region.TimestampAt(s.rig.Timestamp().Time().Add(5 * storefeed.TickInterval))
}

func (s *scripted) Record(name string) ([]byte, error) {
	value, _ := s.records.Load(name)
	record, _ := value.([]byte)
	return record, nil
}

func (s *scripted) SaveRecord(name string, value []byte) error {
	s.records.Store(name, value)
	return nil
}

func (s *scripted) Copies() (copies []storekit.Copy) {
	s.looks.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range slices.Collect(maps.Values(s.copies)) {
		if r.Leader = r.Peers[0]; s.stuckWith != nil {
			r.Leader = 0
		}
		copies = append(copies, storekit.Copy{Region: r, Swapping: s.stuckWith})
	}
	return copies
}

func (s *scripted) Create(r region.Region) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies[string(r.Range.Start)] = r
	return nil
}

var errAlone = errors.New("the store has no peers")

func (*scripted) Open(bool) error                           { return nil }
func (*scripted) Drop(uint64, storekit.Copy) error          { return errAlone }
func (*scripted) Obey(context.Context, storekit.Step) error { return errAlone }
func (s *scripted) Propose(w storekit.Write)                { s.proposed <- w }

func (*scripted) CopyOn(context.Context, uint64, []byte) (storekit.Copy, error) {
	return storekit.Copy{}, errAlone
}

func (s *scripted) Confirm(_ context.Context, id, term uint64, _ region.Timestamp) error {
	return (*s.confirm.Load())(id, term)
}

func TestStorekitNamesTheRuleThatACallBreaks(t *testing.T) {
	t.Parallel()
	changed := func(change func(*region.Region)) func(*scripted) error {
		return func(s *scripted) error {
			r := s.region("", 2)
			change(&r)
			return s.kit.Lead(r)
		}
	}
	for want, slip := range map[string]func(*scripted) error{
		"2, Lead): the term":                  changed(func(r *region.Region) { r.Term = 1 }),
		"has other keys at the same Version":  changed(func(r *region.Region) { r.Range.End = []byte("c") }),
		"has other peers at the same ConfVer": changed(func(r *region.Region) { r.Peers = []uint64{1, 2} }),
		"has not kept its first key":          changed(func(r *region.Region) { r.Range.Start = []byte("c"); r.Epoch.Version++ }),
		"neither resigned nor split":          changed(func(r *region.Region) { r.Range.End = nil; r.Epoch.Version++ }),
		"has gone back":                       changed(func(r *region.Region) { r.Epoch.Version-- }),
		"is not among the peers":              changed(func(r *region.Region) { r.Peers = []uint64{2} }),
		"after Lead was called for term 3": func(s *scripted) error {
			w, _ := s.begin("a")
			s.lead("", 3)
			return s.apply(2, w)
		},
		"3, Apply): a write of term 2 was applied in term 3": func(s *scripted) error {
			w, _ := s.begin("a")
			s.kit.Resign(w.Region)
			return s.apply(3, w)
		},
		"out of the order": func(s *scripted) error {
			first, _ := s.begin("a")
			second, _ := s.begin("a")
			return errors.Join(s.apply(2, second), s.apply(2, first))
		},
		"other changes than the 2": func(s *scripted) error {
			w, _ := s.begin("a", "b")
			w.Changes = w.Changes[:1]
			return s.apply(2, w)
		},
		"did not come from Propose": func(s *scripted) error {
			return s.apply(2, storekit.Write{Region: s.region("", 2).ID, Term: 2, Changes: []region.Change{{Key: []byte("a"), Timestamp: s.rig.Timestamp()}}})
		},
		"had failed with ErrNotLeader": func(s *scripted) error {
			w, _ := s.begin("a")
			s.kit.Failed(w, storekit.ErrNotLeader)
			return s.apply(2, w)
		},
	} {
		t.Run(want, func(t *testing.T) {
			s := startScripted(t)
			err := slip(s)
			require.ErrorIs(t, err, storekit.ErrRule)
			require.ErrorContains(t, err, want)
			require.ErrorIs(t, s.kit.Wait(), storekit.ErrRule)
			require.ErrorIs(t, harness.ErrorOf(s.kit.Write(t.Context(), region.Change{Key: []byte("x")})), storekit.ErrRule)
		})
	}
	t.Run("before the first sync", func(t *testing.T) {
		s := newScripted(t, harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}))
		require.ErrorContains(t, s.kit.Synced(), "1, Sync): the store wrote to its logs before Open")
		s.open()
		require.NoError(t, s.kit.Start())
		require.ErrorContains(t, s.kit.Lead(s.region("", 2)), "1, Sync): the store leads")
	})
}

func TestStorekitStopsAStoreThatTakesACopyUnasked(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	other := newScripted(t, s.rig)
	var err error
	other.kit, err = storekit.New(t.Context(), storekit.Config{ID: 2, Endpoints: s.rig.Endpoints()}, other)
	require.NoError(t, err)
	require.NoError(t, other.kit.Start())
	left := s.region("", 0)
	left.Peers = []uint64{1, 2}
	require.NoError(t, other.kit.Admit(s.kit.Manifest(), left, func() error { return other.Create(left) }))
	// The kit takes what it finds at its first look for granted.
	looks := other.looks.Load()
	require.Eventually(t, func() bool { return other.looks.Load() > looks+1 }, harness.Patience, 10*time.Millisecond)
	require.NoError(t, other.Create(s.region("m", 0)))
	require.ErrorContains(t, other.kit.Wait(), "4, Admit")
}

func TestStorekitResolvesOnlyTheRegionsThatItCanConfirm(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	left, right := s.followBoth()
	// This store does not even heed the context.
	cut, heal := context.WithCancel(t.Context())
	leftID := s.region("", 0).ID
	s.confirmBy(func(id, _ uint64) error {
		if id == leftID {
			<-cut.Done()
		}
		return nil
	})
	lost := s.rig.Timestamp()
	right.await(t, s.later())
	require.Less(t, left.resolved.Load(), uint64(lost))
	require.ErrorIs(t, harness.ErrorOf(s.kit.Write(t.Context(), region.Change{Key: []byte("a")})), storekit.ErrNotLeader)
	heal()
	left.await(t, s.later())
}

func TestStorekitHoldsAFeedForAWriteInDoubt(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	left, right := s.followBoth()
	w, answer := s.begin("a", "b")
	s.kit.Failed(w, errAlone)
	require.ErrorIs(t, <-answer, errAlone)
	right.await(t, s.later())
	require.Less(t, left.resolved.Load(), uint64(w.Changes[0].Timestamp))

	s.kit.Resign(w.Region)
	require.NoError(t, s.kit.Lead(s.region("", 2)))
	right.await(t, s.later())
	require.Less(t, left.resolved.Load(), uint64(w.Changes[0].Timestamp), "it may still commit in this term")
	require.NoError(t, s.apply(2, w))
	left.await(t, s.later())
	require.EqualValues(t, 2, left.changes.Load())

	_, answer = s.begin("a")
	s.lead("", 3)
	require.ErrorIs(t, <-answer, storekit.ErrUnknown)
	left.await(t, s.later())
	require.EqualValues(t, 2, left.changes.Load())
}

// A library may apply its next leader's writes before it says that it has lost an election.
func TestStorekitResignsForAStoreThatIsLateToSaySo(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	require.NoError(t, s.apply(3, storekit.Write{Region: s.region("", 0).ID, Term: 3, Changes: []region.Change{{Key: []byte("a"), Timestamp: s.rig.Timestamp()}}}))
	require.False(t, s.serves("a"))
	s.awaitServing("x")
}

func TestStorekitDeclinesWhatAStoreWithFixedRegionsCannotDo(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	split := client.Order{Region: s.region("m", 2), Steps: []client.Step{{Kind: client.Split, Keys: [][]byte{[]byte("x")}}}}
	require.ErrorContains(t, s.kit.Obey(t.Context(), split), "fixed")
	split.Region.Term--
	require.ErrorIs(t, s.kit.Obey(t.Context(), split), client.ErrOutdated)
	require.Eventually(t, func() bool {
		return errors.Is(harness.ErrorOf(s.kit.Write(t.Context(), region.Change{Key: []byte("a")}, region.Change{Key: []byte("x")})), client.ErrInvalid)
	}, harness.Patience, time.Millisecond, "a write to two regions")
	require.ErrorIs(t, harness.ErrorOf(s.kit.Write(t.Context(), region.Change{Key: make([]byte, region.MaxKeyBytes+1)})), client.ErrInvalid)
}

func TestStorekitHasStatusNameARegionThatIsStuckInASwap(t *testing.T) {
	t.Parallel()
	s := startScripted(t)
	life, lose := context.WithCancel(t.Context())
	newcomer, err := storekit.New(life, storekit.Config{ID: 3, Endpoints: s.rig.Endpoints()}, newScripted(t, s.rig))
	require.NoError(t, err)
	require.NoError(t, newcomer.Start())
	lose()
	require.ErrorIs(t, newcomer.Wait(), context.Canceled)
	require.Eventually(t, func() bool {
		_ = s.rig.Client.DrainStore(t.Context(), 3)
		return s.rig.Client.GiveUpStore(t.Context(), 3) == nil
	}, harness.Patience, 100*time.Millisecond)
	for _, stuckWith := range [][]uint64{{2, 3}, nil} {
		s.mu.Lock()
		s.stuckWith = stuckWith
		s.mu.Unlock()
		require.Eventually(t, func() bool {
			_, printed, _ := harness.Run(t, s.rig.Aimed("status")...)
			return strings.Contains(printed, "store 1 has a region that nobody serves") == (stuckWith != nil)
		}, harness.Patience, 100*time.Millisecond)
	}
}
