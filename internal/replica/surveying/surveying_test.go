package surveying

import (
	"cmp"
	"context"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/surveys"
)

// history returns the states of a map in which regions split, merge and move among stores 1 to 4.
func history(r *rand.Rand, steps int) (states [][]region.Region) {
	now, lastID := stripes(1, 4, 1), uint64(1)
	for range steps {
		i := r.IntN(len(now))
		switch at, key := &now[i], []byte{byte(1 + r.IntN(12))}; {
		case r.IntN(3) == 0:
			at.Leader, at.Term, at.Epoch.ConfVer = 1+r.Uint64N(4), at.Term+1, at.Epoch.ConfVer+1
		case at.Range.Contains(key) && !slices.Equal(at.Range.Start, key):
			at.Epoch.Version++
			left := *at
			lastID++
			left.ID, left.Range.End, at.Range.Start = lastID, key, key
			now = slices.Insert(now, i, left)
		case i > 0:
			at.Range.Start, at.Epoch.Version = now[i-1].Range.Start, max(at.Epoch.Version, now[i-1].Epoch.Version)+1
			now = slices.Delete(now, i-1, i)
		}
		states = append(states, slices.Clone(now))
	}
	return states
}

// The backup and each folder are from any moment, and store 4 is lost.
func TestAfterARestoreTheMapTakesEveryOwnersReport(t *testing.T) {
	for seed := range uint64(300) {
		r, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, 1, 2, 3, 4)
		states := history(r, 30)
		for _, regions := range states[:r.IntN(len(states))] {
			for _, reported := range regions {
				require.True(t, c.report(reported))
			}
		}
		c.restore(1, 2, 3)
		var claims, owned []region.Region
		for store := range uint64(3) {
			claims = append(claims, slices.DeleteFunc(slices.Clone(states[r.IntN(len(states))]), func(r region.Region) bool { return r.Leader != store+1 })...)
		}
		s := c.begin()
		c.answer(s, claims)
		c.finish(s, 1+seed%3, 3, 2, 1)
		require.Nil(t, c.Closure())
		for store := range uint64(3) {
			outranked, granted := c.part(store + 1)
			owned = append(owned, granted...)
			for _, claim := range claims {
				if claim.Leader == store+1 && !slices.ContainsFunc(outranked, claim.Range.Overlaps) {
					owned = append(owned, claim)
				}
			}
		}
		r.Shuffle(len(owned), func(i, j int) { owned[i], owned[j] = owned[j], owned[i] })
		for _, reported := range owned {
			require.True(t, c.report(reported), "seed %d: %v", seed, reported)
		}
		require.Zero(t, c.Map.Stats().Gaps, "seed %d", seed)
		require.EqualValues(t, len(owned), c.Map.Stats().Regions, "seed %d", seed)
	}
}

func TestARouteToAnotherStoreAtTheSameEpochIsReset(t *testing.T) {
	c, owned := newCluster(t, 1, 2), stripes(1, 4, 1)
	require.True(t, c.report(stripes(1, 4, 2)[0]))
	c.restore(1, 2)
	s := c.begin()
	c.answer(s, owned)
	c.finish(s)
	require.True(t, c.report(owned[0]))
}

// Its taker may have had it already, and passed it on to a store that is lost. Then only the gap shows that nobody owns it.
func TestNoRouteIsKeptForAClaimThatIsLeaving(t *testing.T) {
	c, r := newCluster(t, 1, 2), stripes(1, 4, 1)[0]
	require.True(t, c.report(r))
	c.restore(1, 2)
	s := c.begin()
	leaving := &quarryv1.Claim{Region: &quarryv1.Region{Id: r.ID, Range: new(quarryv1.KeyRange), Epoch: &quarryv1.Epoch{Version: 1, ConfVer: 1}, Term: 1}, Taker: 2}
	_, err := s.Answer(t.Context(), c.page(1, &quarryv1.AnswerPage{Claims: []*quarryv1.Claim{leaving}, Last: true}))
	require.NoError(t, err)
	c.answer(s, nil)
	require.EqualValues(t, 1, s.Status().GetPlan().GetKept())
	c.finish(s)
	require.Zero(t, c.Map.Stats().Regions)
}

func TestAGrantComesAfterAllThatALostStoreCanHaveUsed(t *testing.T) {
	c, regions := newCluster(t, 1, 2), stripes(2, 4, 1, 2)
	regions[1].Epoch.Version = 5000
	require.True(t, c.report(regions[1]))
	c.tick(30)
	c.do(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: 2, GiveUpKeys: true})
	id, resolved := c.allocate(state.AllocateIDs), c.allocate(state.AllocateTimestamps)
	s := c.begin()
	c.answer(s, regions)
	require.Contains(t, s.Status().GetDue(), "store 2 has been given up")
	require.ErrorIs(t, s.Finish(&quarryv1.FinishSurveyRequest{Plan: s.Status().GetPlan().GetId()}), refusal.Invalid, "there is no consent")
	require.ErrorIs(t, s.Finish(&quarryv1.FinishSurveyRequest{Plan: s.Status().GetPlan().GetId() + 1, GiveUpKeys: true}), refusal.NotFound)
	c.finish(s)
	c.reload()
	require.Empty(t, s.Status().GetDue())
	_, granted := c.part(1)
	require.Len(t, granted, 1)
	require.Greater(t, granted[0].ID, id)
	require.Greater(t, c.allocate(state.AllocateIDs), granted[0].ID)
	require.True(t, c.report(granted[0]))
	lostBefore := c.PlanPage(c.id, 1, 0).GetLostBefore()
	require.Greater(t, lostBefore, resolved)
	require.Greater(t, c.allocate(state.AllocateTimestamps), lostBefore)
}

func TestLostKeysGoToNoCordonedStore(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.do(state.CordonStore, &quarryv1.CordonStoreRequest{Store: 2})
	s := c.begin()
	c.answer(s, []region.Region{{ID: 1, Range: region.Range{End: []byte("m")}, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}})
	c.finish(s)
	_, granted := c.part(1)
	require.Len(t, granted, 1, "store 2 has fewer regions, but may be about to stop")
}

func TestAClaimReturnsOnlyIfNobodyCanHaveTakenIt(t *testing.T) {
	giveUp := func(c *cluster, store uint64) {
		c.tick(30)
		c.do(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: store, GiveUpKeys: true})
	}
	for name, meanwhile := range map[string]func(c *cluster, registration uint64){
		"nothing happens": func(*cluster, uint64) {},
		"the taker shows a save": func(c *cluster, registration uint64) {
			_, err := c.Write(t.Context(), state.AllocateTimestamps, wire.AppendUints(nil, 1, 2, registration, 2))
			require.NoError(t, err)
		},
		"another store is lost": func(c *cluster, _ uint64) { giveUp(c, 3) },
		"a restore":             func(c *cluster, _ uint64) { c.restore(1, 3) },
		"another plan": func(c *cluster, _ uint64) {
			s := c.begin()
			c.answer(s, stripes(1, 4, 1))
			c.finish(s)
		},
	} {
		c := newCluster(t, 1, 2, 3)
		c.do(state.ClaimFirst, &quarryv1.ClaimFirstRequest{Store: 1, Session: 1})
		leaving := &quarryv1.Claim{Region: &quarryv1.Region{Id: 1, Range: new(quarryv1.KeyRange)}, Taker: 2, Generation: c.Survey().GetGeneration()}
		last := c.PlanPage(c.id, 1, 0).GetPlan()
		_, taker, err := c.Respondent(2, 2)
		require.NoError(t, err)
		c.do(state.ReportStore, &quarryv1.ReportStoreRequest{Store: 2, Session: 2, VacantAt: wire.MarkToProto(region.Mark{Registration: taker.Registration, Saves: 1})})
		if meanwhile(c, taker.Registration); c.Closure() == nil {
			giveUp(c, 2)
		}
		c.reload()

		s := c.begin()
		last = cmp.Or(c.PlanPage(c.id, 1, 0).GetPlan(), last)
		_, err = s.Answer(t.Context(), c.page(1, &quarryv1.AnswerPage{Last: true, Plan: last, Claims: []*quarryv1.Claim{leaving}}))
		require.NoError(t, err)
		c.answer(s, nil)
		summary := s.Status().GetPlan()
		require.EqualValues(t, 1, summary.GetKept()+summary.GetLost(), name)
		require.Equal(t, name == "nothing happens", summary.GetKept() == 1, name)
	}
}

// recorder is a leader's log whose commands are on their way.
type recorder struct {
	kinds    []state.Kind
	payloads [][]byte
	*cluster
}

func (r *recorder) Write(_ context.Context, kind state.Kind, payload []byte) ([]byte, error) {
	r.kinds, r.payloads = append(r.kinds, kind), append(r.payloads, payload)
	return nil, nil
}

// Two leaders have different plans of three pieces. Their commands reach the log in every order, with a snapshot after each.
func TestOnlyAWholePlanIsCommitted(t *testing.T) {
	const commands = 4
	outcomes := map[int]int{}
	for order := range uint(1 << (2 * commands)) {
		if bits.OnesCount(order) != commands {
			continue
		}
		c, logs := newCluster(t, 1), [2]*recorder{}
		c.begin()
		for i := range logs {
			logs[i] = &recorder{cluster: c}
			s := New(c.Machine, logs[i], t.TempDir())
			c.answer(s, stripes(18+2*i, 10_000, 1, 9))
			require.NoError(t, s.draft.commit(t.Context(), logs[i]))
			require.Len(t, logs[i].kinds, commands)
		}
		winner := -1
		for step := range 2 * commands {
			i := int(order >> step & 1)
			_, err := c.Write(t.Context(), logs[i].kinds[0], logs[i].payloads[0])
			if err == nil && logs[i].kinds[0] == state.CommitPlan {
				require.Equal(t, -1, winner)
				winner = i
			}
			logs[i].kinds, logs[i].payloads = logs[i].kinds[1:], logs[i].payloads[1:]
			c.reload()
		}
		outcomes[winner]++
		_, granted := c.part(1)
		want := slices.DeleteFunc(stripes(18+2*winner, 10_000, 1, 9), func(r region.Region) bool { return r.Leader == 1 || winner < 0 })
		require.True(t, slices.EqualFunc(want, granted, func(a, b region.Region) bool { return a.Range.Equal(b.Range) }), "order %b", order)
	}
	require.Positive(t, outcomes[0])
	require.Positive(t, outcomes[1])
}

func TestAPlanIsVoidOnceWhatItWasMadeFromHasChanged(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"a store has a new process": func(c *cluster) { c.register(2) },
		"a store has joined":        func(c *cluster) { c.register(3) },
		"a store has been given up": func(c *cluster) { c.do(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: 2, GiveUpKeys: true}) },
		"the deadline has passed":   func(c *cluster) { c.tick(60) },
		"and another has begun":     func(c *cluster) { c.tick(60); c.begin() },
		"it is abandoned":           func(c *cluster) { c.do(state.AbandonSurvey, &quarryv1.AbandonSurveyRequest{Survey: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2)
			c.tick(30)
			s := c.begin()
			c.answer(s, stripes(2, 4, 1, 2))
			d := s.draft
			change(c)
			require.Nil(t, s.Status().GetPlan())
			require.ErrorIs(t, d.commit(t.Context(), c), refusal.NotFound)
			require.Zero(t, c.Survey().GetGeneration())
		})
	}
}

func TestAClosedClusterWaitsForGoodAndAsksOnlyThoseNamed(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.do(state.ClaimFirst, &quarryv1.ClaimFirstRequest{Store: 1, Session: 1})
	c.restore(1, 2)
	c.register(3)
	require.Nil(t, c.PlanPage(c.id, 1, 0).GetPlan(), "the last plan was another cluster's")
	s := c.begin()
	c.tick(61)
	c.do(state.AbandonSurvey, &quarryv1.AbandonSurveyRequest{Survey: c.Survey().GetSurvey()})
	_, err := s.Answer(t.Context(), c.page(3, nil))
	require.ErrorIs(t, err, refusal.NotFound)

	_, err = s.Answer(t.Context(), c.page(1, &quarryv1.AnswerPage{Last: true}))
	require.NoError(t, err)
	require.Equal(t, []uint64{2}, s.Status().GetAwaited())
	ahead := c.page(2, nil)
	ahead.Joined = 7
	_, err = s.Answer(t.Context(), ahead)
	require.NoError(t, err)
	require.EqualValues(t, 8, s.Status().GetState().GetSurvey())
	require.Equal(t, []uint64{1, 2}, s.Status().GetAwaited())

	c.answer(s, stripes(1, 4, 1))
	c.finish(s)
	require.Nil(t, c.Closure())
	require.Equal(t, []uint64{1, 2}, c.PlanPage(c.id, 1, 0).GetPlan().GetRoster())
	require.Equal(t, 2, c.StoreCount())
}

func TestPagesMayBeRepeatedOrLost(t *testing.T) {
	c := newCluster(t, 1)
	s := c.begin()
	for _, step := range []struct{ offset, held uint64 }{{1, 0}, {0, 1}, {0, 1}, {2, 1}, {1, 2}, {1, 2}, {2, 3}, {0, 3}} {
		claim := &quarryv1.Claim{Region: &quarryv1.Region{Id: 1, Range: &quarryv1.KeyRange{Start: []byte{byte(step.offset)}, End: []byte{byte(step.offset + 1)}}}}
		response, err := s.Answer(t.Context(), c.page(1, &quarryv1.AnswerPage{Offset: step.offset, Claims: []*quarryv1.Claim{claim}, Last: step.offset == 2}))
		require.NoError(t, err)
		require.Equal(t, step.held, response.GetOffset())
		require.Equal(t, step.held == 3, response.GetComplete())
	}
	s.Step(t.Context())
	require.EqualValues(t, 3, s.Status().GetPlan().GetKept())
}

func TestABadAnswerIsShownUntilItsStoreRestarts(t *testing.T) {
	listing := func(r *quarryv1.Region) *quarryv1.AnswerPage {
		return &quarryv1.AnswerPage{Claims: []*quarryv1.Claim{{Region: r}}}
	}
	for cause, bad := range map[string]*quarryv1.AnswerSurveyRequest{
		"reversed":             {Page: listing(&quarryv1.Region{Id: 1, Range: &quarryv1.KeyRange{Start: []byte("b"), End: []byte("a")}})},
		"no range":             {Page: listing(&quarryv1.Region{Id: 1})},
		"no ID":                {Page: listing(&quarryv1.Region{Range: new(quarryv1.KeyRange)})},
		"no cluster has begun": {Joined: surveys.MaxJoined + 1},
		"holds at most":        {Page: listing(&quarryv1.Region{Id: 1, Range: new(quarryv1.KeyRange)})},
	} {
		c := newCluster(t, 1)
		s := c.begin()
		s.Status()
		if proto.Merge(bad, c.page(1, nil)); cause == "holds at most" {
			s.bytes = maxListsBytes
		}
		_, err := s.Answer(t.Context(), bad)
		require.ErrorIs(t, err, refusal.Invalid)
		require.Contains(t, s.Status().GetObstacle(), cause)
		s.bytes = 0
		c.register(1)
		c.answer(s, nil)
		require.Empty(t, s.Status().GetObstacle())
	}
}

func TestOnlyANewClustersFirstCallerClaimsEveryKey(t *testing.T) {
	claims := func(c *cluster, store uint64) bool {
		c.do(state.ClaimFirst, &quarryv1.ClaimFirstRequest{Store: store, Session: store})
		_, granted := c.part(store)
		return len(granted) == 1 && c.report(granted[0]) && c.Map.Stats().Gaps == 0
	}
	c := newCluster(t, 1, 2)
	require.True(t, claims(c, 2))
	require.False(t, claims(c, 1))
	require.True(t, claims(c, 2))
	_, err := c.begin().Answer(t.Context(), c.page(2, &quarryv1.AnswerPage{Last: true}))
	require.ErrorContains(t, err, "must save the last plan")
	c.register(3)
	outranked, _ := c.part(3)
	require.Equal(t, []region.Range{{}}, outranked, "the plan did not ask it")

	c = newCluster(t, 1)
	c.report(stripes(1, 4, 1)[0])
	c.do(state.ResetRange, &quarryv1.ResetRangeRequest{Range: new(quarryv1.KeyRange)})
	c.reload()
	require.False(t, claims(c, 1), "the map has had a region")

	c = newCluster(t, 1)
	c.restore(1)
	require.False(t, claims(c, 1), "the backup may be from before the first claim")

	c = newCluster(t)
	c.do(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 2, Address: "s:1"}})
	c.register(1)
	require.False(t, claims(c, 1), "store 2 may have keys from before claims")
	require.Contains(t, c.SurveyDue(), "a first survey")
}

func TestAStoresReportShowsThatASurveyIsDue(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.tick(30)
	c.do(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: 2, GiveUpKeys: true})
	s := c.begin()
	c.answer(s, nil)
	c.finish(s)
	for _, row := range []struct {
		said *quarryv1.Respondent
		due  bool
	}{{&quarryv1.Respondent{Takers: []uint64{2}}, true}, {&quarryv1.Respondent{Takers: []uint64{1}}, false}, {&quarryv1.Respondent{Doubts: true}, true}} {
		c.do(state.ReportStore, &quarryv1.ReportStoreRequest{Store: 1, Session: 1, Surveys: row.said})
		c.reload()
		require.Equal(t, row.due, c.SurveyDue() != "")
	}
}

func TestAStoreCountsAsRefusedWhileItIsUpAndSaysSo(t *testing.T) {
	c := newCluster(t, 1, 2)
	say := func(refused bool) []uint64 {
		c.do(state.ReportStore, &quarryv1.ReportStoreRequest{Store: 1, Session: 1, Surveys: &quarryv1.Respondent{Refused: refused}})
		c.reload()
		return c.RefusedStores()
	}
	require.Equal(t, []uint64{1}, say(true))
	require.Empty(t, say(false))
	say(true)
	c.tick(30)
	require.Empty(t, c.RefusedStores())
	c.do(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: 1, GiveUpKeys: true})
	require.Empty(t, c.RefusedStores())
}

// BenchmarkSurvey has 2 million regions on 600 stores, of which a third are lost.
func BenchmarkSurvey(b *testing.B) {
	var stores []uint64
	for id := range uint64(600) {
		stores = append(stores, id+1)
	}
	regions := stripes(2_000_000, 24, stores...)
	c := newCluster(b, stores...)
	for _, r := range regions {
		c.report(r)
	}
	c.restore(slices.DeleteFunc(stores, func(id uint64) bool { return id%3 == 0 })...)
	var before, after runtime.MemStats
	for b.Loop() {
		runtime.GC()
		runtime.ReadMemStats(&before)
		s, began := c.begin(), time.Now()
		c.answer(s, regions)
		b.ReportMetric(time.Since(began).Seconds(), "s/plan")
		runtime.GC()
		runtime.ReadMemStats(&after)
		c.longest, began = 0, time.Now()
		b.ReportMetric(float64(len(s.draft.pieces)), "pieces")
		c.finish(s)
		b.ReportMetric(time.Since(began).Seconds(), "s/commit")
	}
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "MB-held")
	b.ReportMetric(c.longest.Seconds()*1e3, "ms/longest-command")
}
