package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

// createInParts takes each part's start and end.
func (l *log) createInParts(bounds ...string) error {
	s := &quarryv1.Subscription{Name: "s", WithContents: true}
	for pair := range slices.Chunk(bounds, 2) {
		s.Parts = append(s.Parts, &quarryv1.SubscriptionPart{Range: &quarryv1.KeyRange{Start: []byte(pair[0]), End: []byte(pair[1])}})
	}
	return l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: s})
}

// sharer is a worker of the subscription "s". tokens has one for each part, which is 0 unless it was last told to run that.
type sharer struct {
	id, token uint64
	tokens    []uint64
}

func (w *sharer) request() *quarryv1.SaveSubscriptionRequest {
	return &quarryv1.SaveSubscriptionRequest{
		Subscription: &quarryv1.Subscription{Name: "s", FencingToken: w.token}, Worker: &quarryv1.SubscriptionWorker{Id: w.id, Name: fmt.Sprint(w.id)}, Running: w.tokens,
	}
}

func (w *sharer) renew(l *log) (held int) {
	var answer quarryv1.SaveSubscriptionResponse
	l.call(SaveSubscription, w.request(), &answer)
	w.token, w.tokens = answer.GetSubscription().GetFencingToken(), nil
	for _, p := range answer.GetSubscription().GetParts() {
		w.tokens, held = append(w.tokens, p.GetFencingToken()), held+int(min(p.GetFencingToken(), 1))
	}
	return held
}

func TestPartsMustCoverTheRangeAndNeverChange(t *testing.T) {
	l := newLog(t)
	for _, bounds := range [][]string{{"", "a"}, {"a", ""}, {"", "a", "b", ""}, {"", "", "", ""}, {"", "a", "a", "a", "a", ""}, {"", "b", "b", "a", "a", ""}} {
		require.ErrorIs(t, l.createInParts(bounds...), refusal.Invalid, "%q", bounds)
	}
	require.ErrorIs(t, l.message(SaveSubscription, (&sharer{id: 1}).request()), refusal.NotFound)
	require.NoError(t, l.createInParts("", "a", "a", ""))
	require.NoError(t, l.createInParts("", "a", "a", ""))
	require.ErrorIs(t, l.createInParts("", "b", "b", ""), refusal.Invalid)
}

func TestAPartMovesOnlyOnceItsHolderHasStoppedOrItsLeaseIsOver(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		l, first, second := newLog(t), &sharer{id: 1}, &sharer{id: 2}
		require.NoError(t, l.createInParts("", "a", "a", ""))
		require.Equal(t, []int{2, 0}, []int{first.renew(l), second.renew(l)})
		both := first.tokens
		// Its time to stop counts from when it is told to, however late that is in its lease.
		l.serve(2 * time.Second)
		for range 3 {
			first.tokens = both
			require.Equal(t, []int{1, 0}, []int{first.renew(l), second.renew(l)})
			require.NoError(t, l.save(saving{token: both[1]}))
			if stuck {
				first.tokens = both
				l.serve(time.Second)
			}
		}
		require.Equal(t, []int{1, 1}, []int{first.renew(l), second.renew(l)})
		require.ErrorIs(t, l.save(saving{token: both[1]}), refusal.Fenced)
	}
}

func TestWorkersAndALoneSubscriberFenceEachOther(t *testing.T) {
	l, w := newLog(t), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	base := l.allocate(AllocateTimestamps, 100)
	require.NoError(t, l.save(saving{resume: 7}))
	w.renew(l)
	for _, token := range []uint64{7, w.token} {
		require.ErrorIs(t, l.save(saving{token: token, checkpoint: base}), refusal.Fenced)
	}
	require.ErrorIs(t, l.save(saving{checkpoint: base}), refusal.Denied)
	early := w.request()
	early.Subscription.Checkpoint = base
	require.ErrorIs(t, l.message(SaveSubscription, early), refusal.Invalid)
	require.NoError(t, l.save(saving{token: w.tokens[1], checkpoint: base + 9}))

	require.NoError(t, l.save(saving{resume: 8}))
	require.ErrorIs(t, l.message(SaveSubscription, w.request()), refusal.Fenced)
	require.ErrorIs(t, l.save(saving{token: w.tokens[0]}), refusal.Fenced)
	require.NoError(t, l.save(saving{token: 8, checkpoint: base + 5}))
	parts := l.subscription("s").GetParts()
	require.Equal(t, []uint64{base + 5, base + 9}, []uint64{parts[0].GetCheckpoint(), parts[1].GetCheckpoint()})

	w = &sharer{id: 2}
	w.renew(l)
	l.drop()
	require.NoError(t, l.createInParts("", "a", "a", ""))
	(&sharer{id: 3}).renew(l)
	require.ErrorIs(t, l.message(SaveSubscription, w.request()), refusal.Fenced, "it would go on after a gap")
	require.ErrorIs(t, l.save(saving{token: w.tokens[0]}), refusal.Fenced)
}

// Workers join and fall silent at random, and all of them save with every token that they were last given.
func TestEachPartHasOneSaverAndRetentionFollowsTheLowest(t *testing.T) {
	l, rng := newLog(t), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: 1000}))
	require.NoError(t, l.createInParts("", "a", "a", "b", "b", "c", "c", "d", "d", ""))
	start := l.subscription("s").GetCheckpoint()
	want, workers := slices.Repeat([]uint64{start}, 5), []*sharer{{id: 1}, {id: 2}, {id: 3}, {id: 4}, {id: 5}, {id: 6}, {id: 7}}
	for round := range 16 {
		if round == 8 {
			l.Refound(Floors{Timestamp: counters.TimestampAt(l.now)}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
		}
		rng.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
		held := make([]int, 1+rng.IntN(len(workers)))
		for half := range 10 {
			for i := range held {
				held[i] = workers[i].renew(l)
			}
			l.serve(time.Duration(half%2) * time.Second)
		}
		require.LessOrEqual(t, slices.Max(held)-slices.Min(held), 1)
		require.Equal(t, slices.Min(want), l.DescribeRetention().GetPoint())
		savers := make([]int, len(want))
		for i, w := range workers {
			for part, token := range w.tokens {
				if token == 0 {
					continue
				}
				now := l.allocate(AllocateTimestamps, 1)
				saved := l.save(saving{token: token, checkpoint: now}) == nil
				if require.Equal(t, i < len(held), saved); saved {
					want[part] = now
					savers[part]++
				}
				listed := l.subscription("s")
				require.Equal(t, []uint64{slices.Min(want), want[part], 0},
					[]uint64{listed.GetCheckpoint(), listed.GetParts()[part].GetCheckpoint(), listed.GetParts()[part].GetFencingToken()})
				require.Equal(t, slices.Min(want) == start, listed.GetWithContents())
			}
		}
		require.Equal(t, []int{1, 1, 1, 1, 1}, savers)
	}
}
