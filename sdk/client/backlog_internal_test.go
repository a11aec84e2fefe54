package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func heartbeatOf(id, counter uint64) *queued {
	return &queued{Report: region.Report{Region: region.Region{ID: id}, Counter: counter, Short: true}}
}

func (b *backlog) takeMessage() []queued {
	b.next(false)
	return b.take(len(b.peek()), nil)
}

func TestAReportThatComesBackIsCoalesced(t *testing.T) {
	var b backlog
	b.add(heartbeatOf(1, 1))
	inFlight := b.takeMessage()
	b.add(heartbeatOf(1, 2))
	b.coalesce()
	b.putBack(&inFlight[0], true)
	require.Equal(t, 1, b.len())
	require.EqualValues(t, 2, b.peek()[0].Counter)
}

func TestReportsThatComeBackKeepTheirOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var b backlog
		var want, got []uint64
		var inFlight [][]queued
		for id := range uint64(40) {
			q := queued{tag: id}
			q.ID = id
			b.add(&q)
			want = append(want, id)
		}
		for step := 0; step < 30 || len(inFlight) > 0; step++ {
			switch choice := random.IntN(4); {
			case choice == 0:
				b.coalesce()
			case choice == 1 && len(inFlight) > 0:
				i := random.IntN(len(inFlight))
				for _, q := range inFlight[i] {
					b.putBack(&q, true)
				}
				inFlight = slices.Delete(inFlight, i, i+1)
			case step < 30 && b.len() > 0:
				inFlight = append(inFlight, b.take(1+random.IntN(min(len(b.peek()), 5)), nil))
			}
		}
		for b.len() > 0 {
			for _, q := range b.takeMessage() {
				got = append(got, q.tag)
			}
		}
		require.Equal(t, want, got, "seed %d", seed)
	}
}

func TestAnAnnouncementGoesAheadWithItsRegionsHeartbeats(t *testing.T) {
	var b backlog
	for id := range uint64(2000) {
		b.add(heartbeatOf(id, 1))
	}
	moved := heartbeatOf(1500, 2)
	moved.Short = false
	b.add(moved)
	first := b.takeMessage()
	require.Len(t, first, 2)
	require.Equal(t, []uint64{1500, 1, 1500, 2}, []uint64{first[0].ID, first[0].Counter, first[1].ID, first[1].Counter})
	require.Equal(t, 2, countFull(first))
	require.Equal(t, 1999, b.len())
}

func TestEveryRegionHasItsTurnWhileFewerAreSentThanFallDue(t *testing.T) {
	const regions = 4 * frameReports
	var b backlog
	sent := map[uint64]bool{}
	for period := range uint64(4) {
		for id := range uint64(regions) {
			b.add(heartbeatOf(id, period))
		}
		b.coalesce()
		require.Equal(t, regions, b.len())
		for _, q := range b.takeMessage() {
			require.Equal(t, period, q.Counter)
			sent[q.ID] = true
		}
	}
	require.Len(t, sent, regions)
}

func TestABacklogAnswersEachReportOnceAndKeepsEachRegionsOrderAndSize(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		var b backlog
		var given, lastAnnounced uint64
		var answered []uint64
		var version, newest, size, savedNewest, savedSize [6]uint64
		give := func(id uint64, short bool, piece int32, inGroup bool) {
			given++
			q := heartbeatOf(id, given)
			q.tag, q.Short, q.piece, q.inGroup, q.Epoch.Version, newest[id] = given, short, piece, inGroup, version[id], given
			if q.Unmeasured = random.IntN(3) == 0; !q.Unmeasured {
				size[id] = given
			}
			b.add(q)
		}
		save := func(message []queued) {
			for i, q := range message {
				require.Greater(t, q.Counter, savedNewest[q.ID], "seed %d", seed)
				if savedNewest[q.ID] = q.Counter; !q.Unmeasured {
					savedSize[q.ID] = q.Counter
				}
				if q.inGroup {
					require.Greater(t, q.tag, lastAnnounced)
					require.Equal(t, q.tag+1-2*uint64(q.piece), message[i+1-2*int(q.piece)].tag, "seed %d: a split is torn", seed)
					lastAnnounced = q.tag
				}
				for _, a := range q.appendSuperseded([]Answer{{Tag: q.tag}}) {
					answered = append(answered, a.Tag)
				}
			}
		}
		for range 300 {
			switch id, choice := random.Uint64N(5), random.IntN(30); choice {
			case 0:
				b.coalesce()
			case 1:
				b.next(true)
			case 2, 3:
				save(b.takeMessage())
			case 4:
				message := b.takeMessage()
				give(id, random.IntN(2) == 0, 0, false)
				for _, q := range message {
					b.putBack(&q, true)
				}
			case 5:
				version[id], version[id+1] = version[id]+1, version[id+1]+1
				give(id, false, 0, true)
				give(id+1, false, 1, true)
			default:
				give(id, choice > 7, 0, false)
			}
		}
		for b.len() > 0 {
			save(b.takeMessage())
		}
		answered = slices.Sorted(slices.Values(append(answered, b.released...)))
		require.Len(t, answered, int(given), "seed %d", seed)
		require.Len(t, slices.Compact(answered), int(given), "seed %d", seed)
		require.Equal(t, []any{newest, size}, []any{savedNewest, savedSize}, "seed %d", seed)
	}
}

// Stores of 3,333 regions each can send half of what falls due.
func BenchmarkBacklogThatIsBehind(b *testing.B) {
	backlogs, buffer, answers := make([]backlog, 100), []queued(nil), make([]Answer, 1, 16)
	for i := uint64(0); b.Loop(); i++ {
		const turn = 2 * frameReports
		own, n := &backlogs[i/turn%100], i/turn/100*turn+i%turn
		own.coalesce()
		own.add(heartbeatOf(n%3333, n))
		if i%turn == turn-1 {
			buffer, own.released = own.take(len(own.peek()), buffer[:0]), own.released[:0]
			for j := range buffer {
				buffer[j].appendSuperseded(answers)
			}
		}
	}
}

func TestALongSplitFollowsAFewHeartbeatsWithoutBeingFiled(t *testing.T) {
	for beats, first := range map[int]int{frameReports - 1: frameReports - 1, frameReports: 1000} {
		var b backlog
		for id := range uint64(beats) {
			b.add(heartbeatOf(5000+id, 1))
		}
		for i, piece := range split(0, 8) {
			b.add(&queued{Report: piece, piece: int32(i), inGroup: true})
		}
		_, fills := b.next(false)
		require.True(t, fills)
		require.Equal(t, first == beats, b.filed == 0)
		require.Len(t, b.takeMessage(), first)
	}
}

func TestALongSplitLeavesInTheQueuesOwnMemoryHoweverLateAnswersAre(t *testing.T) {
	var b backlog
	for i, piece := range split(0, 8) {
		b.add(&queued{Report: piece, piece: int32(i), inGroup: true})
	}
	for id := range uint64(frameReports + 1) {
		b.add(heartbeatOf(5000+id, 1))
	}
	first := &b.queue[0]
	next, _ := b.next(true)
	require.Equal(t, announcements, next)
	message := b.take(len(b.peek()), nil)
	require.Len(t, message, 1000)
	require.Same(t, first, &message[0])
	next, _ = b.next(true)
	require.Equal(t, heartbeats, next)
	require.EqualValues(t, 5000, b.takeMessage()[0].ID)
}

func TestALongBufferServesTheNextSplitWithNothingOfTheLast(t *testing.T) {
	l := newLongBuffer[int](2, 10)
	first := append(l.grow([]int{1}, 3), 2, 3, 4)
	require.Equal(t, []int{1, 2, 3, 4}, first)
	l.keep(first)
	second := l.grow([]int{5}, 9)
	require.Same(t, &first[0], &second[0])
	require.Equal(t, []int{5, 0, 0, 0}, second[:4])
	require.NotSame(t, &first[0], &l.grow([]int{6}, 9)[0])
}
