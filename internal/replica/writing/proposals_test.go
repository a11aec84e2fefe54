package writing

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

func newTestProposals() *proposals {
	p := &proposals{wake: func() {}, followStamp: func(int64) {}, stamp: func() int64 { return 1 }, version: func() state.Version { return state.Newest }}
	p.gatherAWhile = p.endGathering
	return p
}

func newTestSender() *Sender {
	return &Sender{Sender: &framedserver.Sender{Caller: security.Unchecked(), Intake: framedserver.NewIntake(poll.Main)}}
}

// batchOf returns full reports of one store, separate or as one split.
func batchOf(store uint64, count, keyBytes int, joined bool) []byte {
	var encoder wire.ReportEncoder
	key := make([]byte, keyBytes)
	for i := range count {
		report := region.Report{Seen: 1, Region: region.Region{ID: uint64(i + 1), Leader: store, Range: region.Range{Start: key}}}
		encoder.Add(&report, joined && i > 0)
	}
	return encoder.Buf
}

// takeAll returns the batches that may enter the log now.
func takeAll(p *proposals) (batches []*batch, bytes int) {
	for data, waiter := p.Next(); data != nil; data, waiter = p.Next() {
		b, _ := waiter.(*batch)
		batches, bytes = append(batches, b), bytes+len(data)
	}
	return batches, bytes
}

func TestAFloodIsRefusedToItsStoreAlone(t *testing.T) {
	p := newTestProposals()
	var futures []*future
	submit := func(store uint64, count int) error {
		f := newFuture()
		err := p.submitReports(newTestSender(), batchOf(store, count, 100, false), f, framedserver.Ticket{})
		if err == nil {
			futures = append(futures, f)
		}
		return err
	}
	for submit(1, region.MaxBatch) == nil {
		require.Less(t, len(futures), 3)
	}
	require.ErrorIs(t, submit(1, 1), refusal.Overloaded)
	require.NoError(t, submit(2, 1))
	require.NoError(t, submit(3, region.MaxBatch))
	require.NoError(t, p.submit(state.AllocateTimestamps, []byte{1}, newFuture(), framedserver.Ticket{}))

	batches, bytes := takeAll(p)
	require.Less(t, bytes, 300<<10, "only a little of the flood may be in the log")
	require.Len(t, batches[1].askers, 2, "the light commands wait for one step at most")
	for _, b := range batches {
		p.Lost(b, refusal.Unavailable.Because("deposed"))
	}
	for _, f := range futures {
		_, err := f.wait(t.Context(), nil)
		require.ErrorIs(t, err, refusal.Unavailable)
	}
	require.NoError(t, submit(1, region.MaxBatch))
}

func TestOneConnectionHasOneShareWhomeverItNames(t *testing.T) {
	p, from := newTestProposals(), newTestSender()
	store := uint64(1)
	for ; p.submitReports(from, batchOf(store, 100, 100, false), newFuture(), framedserver.Ticket{}) == nil; store++ {
		require.Less(t, store, uint64(500))
	}
	require.NoError(t, p.submitReports(newTestSender(), batchOf(store, 100, 100, false), newFuture(), framedserver.Ticket{}))
}

func TestBeforeVersion8ALongSplitIsOneEntryAndKeepsItsPlace(t *testing.T) {
	p, from := newTestProposals(), newTestSender()
	p.version = func() state.Version { return state.Version7 }
	payloads := [][]byte{batchOf(1, 1, 10, false), batchOf(1, 1023, region.MaxKeyBytes, true)}
	for _, payload := range payloads {
		require.NoError(t, p.submitReports(from, payload, newFuture(), framedserver.Ticket{}))
	}
	batches, _ := takeAll(p)
	require.Len(t, batches, len(payloads))
	for i, b := range batches {
		require.InDelta(t, len(payloads[i]), len(b.entry), 16)
		require.LessOrEqual(t, len(b.entry), consensus.MaxEntryBytes)
	}
}

func TestASlicedMessageGetsOneAnswerWithEveryVerdict(t *testing.T) {
	p, f := newTestProposals(), newFuture()
	p.state = state.New(slog.New(slog.DiscardHandler))
	defer p.state.Map.Close()
	require.NoError(t, p.submitReports(newTestSender(), batchOf(1, 3000, 20, false), f, framedserver.Ticket{}))
	batches, _ := takeAll(p)
	require.Greater(t, len(batches), 4)
	for i, b := range batches {
		require.NoError(t, p.Apply(uint64(i+1), b.entry, b))
	}
	body, err := f.wait(t.Context(), nil)
	require.NoError(t, err)
	position, exceptions, err := wire.DecodeVerdicts(body, 3000)
	require.NoError(t, err)
	require.EqualValues(t, len(batches), position)
	require.Len(t, exceptions, 3000, "the store is not registered")
}

func TestAHeavyStoreIsPacedOnlyBesideLightOnes(t *testing.T) {
	loggedInASecond := func(beside, steady bool, flood []byte) (total int) {
		synctest.Test(t, func(t *testing.T) {
			p := newTestProposals()
			for i := range 2000 {
				if i == 1000 && steady {
					total = 0
				} else if i == 1000 {
					break
				}
				if beside {
					require.NoError(t, p.submitReports(newTestSender(), batchOf(2, 1, 10, false), newFuture(), framedserver.Ticket{}))
				}
				_ = p.submitReports(newTestSender(), flood, newFuture(), framedserver.Ticket{})
				batches, bytes := takeAll(p)
				for _, b := range batches {
					p.release(b)
				}
				total += bytes
				time.Sleep(time.Millisecond)
			}
		})
		return total
	}
	separate := batchOf(1, 4, region.MaxKeyBytes, false)
	require.Greater(t, loggedInASecond(false, false, separate), 60<<20)
	require.InDelta(t, 9<<20, loggedInASecond(true, false, separate), 1<<20)
	split := batchOf(1, 64, region.MaxKeyBytes, true)
	require.Less(t, loggedInASecond(true, false, split), 9<<20)
	require.Less(t, loggedInASecond(true, true, split), 3<<20)
}

func TestManyStoresBacklogsShareEntries(t *testing.T) {
	const stores, messages = 100, 40
	p := newTestProposals()
	for range messages {
		for store := range uint64(stores) {
			require.NoError(t, p.submitReports(newTestSender(), batchOf(store+1, 30, 10, false), newFuture(), framedserver.Ticket{}))
		}
	}
	entries, commands := 0, 0
	for commands < stores*messages {
		batches, _ := takeAll(p)
		for _, b := range batches {
			entries, commands = entries+1, commands+len(b.askers)
			p.release(b)
		}
	}
	require.Less(t, entries, commands/10)
}

func TestLongCommandsTakeTurnsAndAreRefusedToTheirCallerAlone(t *testing.T) {
	p, long := newTestProposals(), make([]byte, 1000<<10)
	require.NoError(t, p.submitReports(newTestSender(), batchOf(1, 1, 10, false), newFuture(), framedserver.Ticket{}))
	for sent := 0; p.submitLong(100, state.SaveSubscription, long, newFuture()) == nil; sent++ {
		require.Less(t, sent, 3)
	}
	require.NoError(t, p.submitLong(101, state.SaveSubscription, long, newFuture()))
	require.NoError(t, p.submitReports(newTestSender(), batchOf(1, 1, 10, false), newFuture(), framedserver.Ticket{}))

	batches, bytes := takeAll(p)
	require.Less(t, bytes, 2*len(long), "only one long command may be in the log")
	require.True(t, slices.ContainsFunc(batches, func(b *batch) bool { return len(b.askers) == 2 }), "the heartbeats wait for none of the rest")
}

func heartbeatsOf(store uint64) []byte {
	var encoder wire.ReportEncoder
	for i := range uint64(wire.WholeBatchReports) {
		encoder.Add(&region.Report{Seen: 1, Region: region.Region{ID: 1<<40 + i, Leader: store, Bytes: 1 << 40}, Short: true}, false)
	}
	return encoder.Buf
}

func TestAnnouncementsAndCommandsGoAheadOfABacklogOfHeartbeats(t *testing.T) {
	const stores = 2000
	p, from := newTestProposals(), newTestSender()
	from.Gateway, from.Unordered = true, true
	for store := range uint64(stores) {
		require.NoError(t, p.submitReports(from, heartbeatsOf(store+1), nil, framedserver.Ticket{}))
	}
	require.NotZero(t, p.heavy.queue.Store(stores, time.Now()).Bytes(), "the last stores have to take turns")
	require.NoError(t, p.submitReports(from, batchOf(stores, 2, 10, true), nil, framedserver.Ticket{ID: 1}))
	require.NoError(t, p.submit(state.AllocateTimestamps, []byte{1}, nil, framedserver.Ticket{ID: 2}))
	require.NoError(t, p.submitReports(from, batchOf(100, 1, 10, false), nil, framedserver.Ticket{ID: 3}))
	from.Unordered = false
	require.NoError(t, p.submitReports(from, batchOf(101, 1, 10, false), nil, framedserver.Ticket{ID: 4}))

	var ahead []uint32
	batches, _ := takeAll(p)
	for _, a := range slices.Concat(batches[0].askers, batches[1].askers) {
		if a.ticket.ID != 0 {
			ahead = append(ahead, a.ticket.ID)
		}
	}
	require.Equal(t, []uint32{1, 2, 3}, ahead)
}

func TestNoAnnouncementGoesAheadOfAnEarlierOne(t *testing.T) {
	for name, earlier := range map[string][]byte{
		"a long split":             batchOf(1, 600, 10, true),
		"a split among heartbeats": slices.Concat(batchOf(1, 2, 10, true), heartbeatsOf(1)),
	} {
		for _, gateway := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				p, from := newTestProposals(), newTestSender()
				from.Gateway, from.Unordered = gateway, true
				orderOf := func(messages ...[]byte) (order []uint32) {
					for store := range uint64(20) {
						require.NoError(t, p.submitReports(newTestSender(), heartbeatsOf(store+2), nil, framedserver.Ticket{}))
					}
					for i, message := range messages {
						require.NoError(t, p.submitReports(from, message, nil, framedserver.Ticket{ID: uint32(i + 1)}))
					}
					batches, _ := takeAll(p)
					for _, b := range batches {
						for _, a := range b.askers {
							order = append(order, a.ticket.ID)
						}
					}
					time.Sleep(time.Second)
					return slices.DeleteFunc(order, func(id uint32) bool { return id == 0 })
				}
				require.Equal(t, []uint32{1, 2, 3}, orderOf(earlier, batchOf(1, 2, 10, true), batchOf(1, 1, 10, false)), name)
				require.Equal(t, []uint32{2, 3, 1}, orderOf(heartbeatsOf(1), batchOf(1, 2, 10, true), batchOf(1, 1, 10, false)), "after %s", name)
			})
		}
	}
}

func TestAMassTakeoverIsSpreadOverEntriesInOrder(t *testing.T) {
	const stores, each = 300, 20
	p := newTestProposals()
	for store := range uint32(stores) {
		from := newTestSender()
		from.Unordered = true
		require.NoError(t, p.submitReports(from, batchOf(uint64(store+1), each, 70, false), nil, framedserver.Ticket{ID: store}))
	}
	batches, _ := takeAll(p)
	next := uint32(0)
	for _, b := range batches {
		require.Less(t, each*len(b.askers), entryFullReports+each)
		for _, a := range b.askers {
			require.Equal(t, next, a.ticket.ID)
			next++
		}
	}
	require.EqualValues(t, stores, next)
}

func TestABusyLeaderGathersUntilItsTimeIsUpOrAnEntryIsFull(t *testing.T) {
	p, timers, wakes, store := newTestProposals(), 0, 0, uint64(0)
	p.gatherAWhile, p.wake = func() { timers++ }, func() { wakes++ }
	send := func(messages int) (entries int) {
		for range messages {
			store++
			require.NoError(t, p.submitReports(newTestSender(), batchOf(store, 1, 1000, false), newFuture(), framedserver.Ticket{}))
		}
		batches, _ := takeAll(p)
		return len(batches)
	}
	require.Equal(t, 1, send(busyCommands-1))
	require.Equal(t, 1, send(busyCommands))
	wakes = 0
	require.Zero(t, send(1))
	require.Zero(t, wakes)
	require.Equal(t, 1, send(entryBytes/1000+1), "a full entry goes, and the rest waits")
	require.Equal(t, 1, timers)

	wakes = 0
	p.endGathering()
	require.Equal(t, 1, wakes)
	require.Equal(t, 1, send(0))
	require.Equal(t, 1, send(1), "a light load waits for nothing")
}
