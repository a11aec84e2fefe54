package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/monitor"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state"
)

const mostLoadRanges = 64

// monitorService holds the operations on what is observed and not saved.
type monitorService struct{ storeService }

// Each answer repeats a store's orders, and every replica encodes it. A store whose answer is over longAnswerBytes
// is not asked to report more often for their sake, so that all answers come to about 100 MiB a second at most.
const longAnswerBytes = 128 << 10

// ReportStore keeps a store's load out of the log. That of a process which is refused does not count.
func (s monitorService) ReportStore(ctx context.Context, request *quarryv1.ReportStoreRequest) (*quarryv1.ReportStoreResponse, error) {
	load := request.GetLoad()
	if err := monitor.Check(load); err != nil {
		return nil, err
	}
	request.Load = nil
	response, err := s.storeService.ReportStore(ctx, request)
	if err == nil && load != nil {
		response.WantsWarm = s.loads.Add(request.GetStore(), load)
	}
	if err == nil && proto.Size(response) > longAnswerBytes {
		response.NextMillis = wire.StoreReportPeriod(s.state.StoreCount(), false).Milliseconds()
	}
	return response, err
}

func (s monitorService) GetLoad(request *quarryv1.GetLoadRequest) (*quarryv1.GetLoadResponse, error) {
	if err := s.writes.MayPropose(state.Tick); err != nil {
		return nil, err
	}
	if len(request.GetWithin()) == 0 {
		return s.loads.Get(request), nil
	} else if len(request.GetWithin()) > mostLoadRanges {
		return nil, refusal.Invalid.Because("the load is of at most %d ranges, not %d", mostLoadRanges, len(request.GetWithin()))
	}
	var within []region.Range
	for _, keys := range request.GetWithin() {
		if err := wire.RangeFromProto(keys).Validate(); err != nil {
			return nil, refusal.Invalid.If(err)
		}
		within = append(within, wire.RangeFromProto(keys))
	}
	var span region.Span
	return s.loads.GetAmong(request, func(id uint64) (touches bool) {
		s.state.Map.Read(func(r *regionmap.Reader) {
			touches = r.ByID(id, &span) && slices.ContainsFunc(within, span.Range.Overlaps)
		})
		return touches
	}), nil
}

func (s monitorService) GetHeat(request *quarryv1.GetHeatRequest) (*quarryv1.GetHeatResponse, error) {
	keys, count := wire.RangeFromProto(request.GetRange()), request.GetParts()
	if count < 1 || count > monitor.MaxHeatParts {
		return nil, refusal.Invalid.Because("a heat map has 1 to %d parts, not %d", monitor.MaxHeatParts, count)
	}
	if err := cmp.Or(refusal.Invalid.If(keys.Validate()), s.writes.MayPropose(state.Tick)); err != nil {
		return nil, err
	}
	parts, _, err := s.state.Map.Cut(context.Background(), 0, keys, int(count))
	return s.loads.Heat(parts), refusal.NotReady.If(err)
}

func (s monitorService) GetRisk(*quarryv1.GetRiskRequest) (*quarryv1.GetRiskResponse, error) {
	if err := s.writes.MayPropose(state.Tick); err != nil {
		return nil, err
	}
	// A small map costs no more than a page of a scan, so it is counted as it is now.
	if s.state.Map.Stats().Regions <= censusSpans {
		return s.takeCensus(func() bool { return true }).risk, nil
	}
	s.censuses.asked.Raise()
	last := s.censuses.last.Load()
	if last == nil {
		return &quarryv1.GetRiskResponse{Counting: true}, nil
	}
	risk := proto.CloneOf(last.risk)
	risk.AgeMillis = time.Since(last.began).Milliseconds()
	return risk, nil
}

// keepHeat adds to the heat map until ctx ends.
func (s *Server) keepHeat(ctx context.Context) {
	for wake.Sleep(ctx, monitor.MomentPeriod) {
		s.loads.Remember()
	}
}
