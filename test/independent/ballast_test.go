package independent

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// verdict is the answer to a heartbeat of the ballast. An outdated one names the region held, and its size.
type verdict struct {
	saved             bool
	heldID, heldBytes uint64
}

// runBallast is the bulk of the load: rounds of heartbeats for many regions, each followed by their
// size. Some rounds raise the versions, whose long keys fill the log and bring on snapshots.
// Its keys come before the lanes, so an index that is being built reaches those last.
//
// A round is many messages under way on one connection. Some of its heartbeats are late, so that no
// two messages have the same answer, and one that is given for another shows.
func (m *mapClients) runBallast(until context.Context) {
	const roundsPerVersion, keyPadding = 8, 300
	regions := uint64(2000)
	if long() {
		regions = 10_000
	}
	key := func(i uint64) []byte { return fmt.Appendf(nil, "b%06d%s", i, bytes.Repeat([]byte{'.'}, keyPadding)) }
	s := &store{clients: m, pending: int(regions)}
	defer s.close()
	rng, sizes := random(800), make([]uint64, regions)
	for round := uint64(1); rest(until, 100*time.Millisecond); round++ {
		reports, want, sum := make([]region.Report, regions), make([]verdict, regions), uint64(0)
		for i := range regions {
			reports[i] = region.Report{Counter: round, Region: region.Region{
				ID: i + 1, Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 1 + round/roundsPerVersion},
				Leader: 1, Term: 1, Peers: []uint64{1}, Bytes: round,
			}}
			if round%roundsPerVersion > 1 && rng.IntN(16) == 0 {
				reports[i].Counter, want[i] = 0, verdict{heldID: i + 1, heldBytes: sizes[i]}
			} else {
				sizes[i], want[i] = round, verdict{saved: true}
			}
			sum += sizes[i]
		}
		var got []verdict
		if round%4 == 2 {
			got = m.ballastByGRPC(random(int(round)<<10), reports)
		} else {
			got = m.ballastByClient(s, reports)
		}
		if got == nil {
			return
		}
		if !slices.Equal(got, want) {
			i := 0
			for i < min(len(got), len(want))-1 && got[i] == want[i] {
				i++
			}
			m.t.Errorf("ballast: round %d got %d answers, and region %d got %+v instead of %+v", round, len(got), i+1, got[i], want[i])
			return
		}
		m.ballast.Add(int64(regions))
		c := call{kind: ballastSize, sent: now(), want: total{bytes: sum, inside: sum, regions: regions}}
		m.sizeByClient(m.ctx, c, region.Range{Start: key(0), End: key(regions)})
	}
}

// ballastByClient returns each report's verdict, or nil if the run was given up.
func (m *mapClients) ballastByClient(s *store, reports []region.Report) []verdict {
	reporter, answers := s.ready()
	for i := range reports {
		if err := reporter.Heartbeat(&reports[i], uint64(i)); err != nil {
			m.t.Errorf("ballast: %v", err)
			return nil
		}
	}
	got := make([]verdict, len(reports))
	for range reports {
		select {
		case answer := <-answers:
			got[answer.Tag].saved = answer.Verdict == region.Saved
			if answer.Verdict == region.Outdated {
				got[answer.Tag] = verdict{heldID: answer.Held.ID, heldBytes: answer.Held.Bytes}
			}
		case <-m.ctx.Done():
			return nil
		}
	}
	return got
}

// ballastByGRPC does the same with short reports, and sends what is unanswered again when a stream fails.
func (m *mapClients) ballastByGRPC(rng *rand.Rand, reports []region.Report) (got []verdict) {
	var requests []*quarryv1.ReportRequest
	for some := range slices.Chunk(reports, 100) {
		request := &quarryv1.ReportRequest{}
		for _, r := range some {
			request.Reports = append(request.Reports, &quarryv1.Report{Pieces: []*quarryv1.RegionReport{{Seen: 1, Counter: r.Counter, Short: true, Region: &quarryv1.Region{
				Id: r.ID, Epoch: &quarryv1.Epoch{Version: r.Epoch.Version}, Leader: r.Leader, Term: r.Term, Bytes: r.Bytes,
			}}}})
		}
		requests = append(requests, request)
	}
	for len(requests) > 0 {
		if !rest(m.ctx, pace()) {
			return nil
		}
		responses := tryReports(m.ctx, m.target(rng), requests...)
		requests = requests[len(responses):]
		for _, response := range responses {
			for _, answer := range response.GetAnswers() {
				held := answer.GetHeld().GetRegion()
				got = append(got, verdict{answer.GetVerdict() == quarryv1.Verdict_VERDICT_SAVED, held.GetId(), held.GetBytes()})
			}
		}
	}
	return got
}
