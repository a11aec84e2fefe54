package surveying

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

const testNow = 1_800_000_000_000

// cluster is a state machine whose log applies each command at once. Store n has the session n.
type cluster struct {
	testing.TB
	*state.Machine
	id uint64

	mu       sync.Mutex
	position uint64
	// longest is the most time that one command has taken.
	longest time.Duration
}

func newCluster(tb testing.TB, stores ...uint64) *cluster {
	c := &cluster{TB: tb, Machine: state.New(slog.New(slog.DiscardHandler)), id: 1}
	tb.Cleanup(c.Map.Close)
	c.register(stores...)
	return c
}

func (c *cluster) ClusterID() uint64 { return c.id }
func (c *cluster) Leads() bool       { return true }

func (c *cluster) Write(_ context.Context, kind state.Kind, payload []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, began := state.AppendCommand(nil, kind, payload), time.Now()
	state.Stamp(entry, state.Newest, testNow)
	c.position++
	results, err := c.Apply(c.position, entry, true)
	if c.longest = max(c.longest, time.Since(began)); err != nil {
		return nil, err
	}
	return bytes.Clone(results[0].Body), results[0].Err
}

func (c *cluster) try(kind state.Kind, request proto.Message) ([]byte, error) {
	payload, err := proto.Marshal(request)
	require.NoError(c, err)
	return c.Write(c.Context(), kind, payload)
}

func (c *cluster) do(kind state.Kind, request proto.Message) []byte {
	c.Helper()
	body, err := c.try(kind, request)
	require.NoError(c, err)
	return body
}

func (c *cluster) register(stores ...uint64) {
	for _, id := range stores {
		c.do(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, Session: id, Folder: new(quarryv1.Folder)})
	}
}

func (c *cluster) tick(seconds int) {
	for range seconds {
		_, err := c.Write(c.Context(), state.Tick, nil)
		require.NoError(c, err)
	}
}

func (c *cluster) allocate(kind state.Kind) uint64 {
	body, err := c.Write(c.Context(), kind, wire.AppendUints(nil, 1))
	require.NoError(c, err)
	return new(wire.Decode(body)).Uint()
}

// reload passes the state through a snapshot.
func (c *cluster) reload() {
	var buf bytes.Buffer
	s := c.Snapshot()
	_, err := s.WriteTo(&buf)
	s.Close()
	require.NoError(c, err)
	require.NoError(c, c.Restore(c.position, bufio.NewReader(&buf)))
}

// restore founds the next cluster on this state, and names and registers some stores.
func (c *cluster) restore(stores ...uint64) {
	c.id++
	c.Refound(c.SafeFloors(state.Floors{}, time.UnixMilli(testNow)), state.Founding{}, time.UnixMilli(testNow))
	c.reload()
	c.do(state.NameStores, &quarryv1.NameStoresRequest{Stores: stores})
	c.register(stores...)
}

// report says whether the map saves a region.
func (c *cluster) report(r region.Region) bool {
	var encoder wire.ReportEncoder
	r.Peers = []uint64{r.Leader}
	encoder.Add(&region.Report{Region: r}, false)
	body, err := c.Write(c.Context(), state.Reports, encoder.Buf)
	require.NoError(c, err)
	_, exceptions, err := wire.DecodeVerdicts(body, 1)
	require.NoError(c, err)
	return len(exceptions) == 0
}

// begin returns a new leader, in a survey.
func (c *cluster) begin() *Surveyor {
	c.do(state.BeginSurvey, new(quarryv1.BeginSurveyRequest))
	return New(c.Machine, c, c.TempDir())
}

func (c *cluster) page(store uint64, page *quarryv1.AnswerPage) *quarryv1.AnswerSurveyRequest {
	return &quarryv1.AnswerSurveyRequest{Store: store, Session: store, Survey: c.Survey().GetSurvey(), Page: page}
}

// answer has each store list those of regions that it leads.
func (c *cluster) answer(s *Surveyor, regions []region.Region) {
	pages := map[uint64]*quarryv1.AnswerPage{}
	for _, member := range c.Survey().Roster {
		pages[member.ID] = &quarryv1.AnswerPage{Last: true, Plan: c.PlanPage(c.id, member.ID, 0).GetPlan()}
	}
	for _, r := range regions {
		if page := pages[r.Leader]; page != nil {
			page.Claims = append(page.Claims, &quarryv1.Claim{Region: wire.RegionToProto(&region.Span{Region: r})})
		}
	}
	for store, page := range pages {
		response, err := s.Answer(c.Context(), c.page(store, page))
		require.NoError(c, err)
		require.True(c, response.GetComplete())
	}
	s.Step(c.Context())
}

// finish prefers some stores, if the plan needs a choice.
func (c *cluster) finish(s *Surveyor, preferred ...uint64) {
	request := &quarryv1.FinishSurveyRequest{Plan: s.Status().GetPlan().GetId(), GiveUpKeys: true}
	if choice := s.Status().GetPlan().GetChoice(); choice != "" {
		require.ErrorContains(c, s.Finish(request), choice)
		for _, store := range preferred {
			request.Preferred = append(request.Preferred, &quarryv1.PreferredCopy{Store: store})
		}
		require.ErrorIs(c, s.Finish(request), refusal.NotFound)
		s.Step(c.Context())
		request.Plan = s.Status().GetPlan().GetId()
	}
	require.NoError(c, s.Finish(request))
	s.Step(c.Context())
}

// part returns a store's part of the last plan.
func (c *cluster) part(store uint64) (outranked []region.Range, granted []region.Region) {
	for index, more := 0, true; more; index++ {
		response := c.PlanPage(c.id, store, index)
		for _, keys := range response.GetPage().GetOutranked() {
			outranked = append(outranked, wire.RangeFromProto(keys))
		}
		for _, grant := range response.GetPage().GetGrants() {
			granted = append(granted, wire.RegionFromProto(grant.GetRegion()))
		}
		more = response.GetMore()
	}
	return outranked, granted
}

// stripes cuts the keys into so many regions, with keys of this length, which stores lead in turn.
func stripes(count, keyBytes int, stores ...uint64) []region.Region {
	regions := make([]region.Region, count)
	for i := range regions {
		regions[i] = region.Region{ID: uint64(i + 1), Epoch: region.Epoch{Version: 1}, Leader: stores[i%len(stores)]}
		if i > 0 {
			key := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(i)), make([]byte, keyBytes-4))
			regions[i-1].Range.End, regions[i].Range.Start = key, key
		}
	}
	return regions
}
