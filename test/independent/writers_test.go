package independent

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// tryTimeout ends one gRPC call, so that a frozen replica keeps getting new ones.
const tryTimeout = 400 * time.Millisecond

// mapClients are the stores and routers of a run.
type mapClients struct {
	*cluster
	calls tape[call]
	// reports counts those answered, and ballast the ballast's heartbeats.
	reports, ballast atomic.Int64
	// leader is the replica that last saved something.
	leader atomic.Pointer[replica]
}

// target is usually the last known leader, but any replica must be safe to write to.
func (m *mapClients) target(rng *rand.Rand) *replica {
	if leader := m.leader.Load(); leader != nil && rng.IntN(4) != 0 {
		return leader
	}
	return oneOf(rng, m.members())
}

func cellRange(lane, from, to int) *quarryv1.KeyRange {
	return &quarryv1.KeyRange{Start: cellKey(lane, from), End: cellKey(lane, to)}
}

// reportByGRPC sends a report until some replica answers it.
func (m *mapClients) reportByGRPC(rng *rand.Rand, lane int, report []piece) {
	message := &quarryv1.Report{}
	for _, p := range report {
		message.Pieces = append(message.Pieces, &quarryv1.RegionReport{Counter: p.counter, Unmeasured: p.unmeasured, Region: &quarryv1.Region{
			Id: p.id, Range: cellRange(lane, p.from, p.to), Epoch: &quarryv1.Epoch{Version: p.version, ConfVer: p.confVer},
			Leader: p.leader, Term: p.term, Peers: p.peers(), Bytes: p.bytes, Keys: p.keys,
		}})
	}
	for first, retried := now(), false; ; retried = true {
		to := m.target(rng)
		c := call{kind: reportCall, sent: now(), replica: to.id, lane: lane, report: report, retried: retried}
		response, err := tryReport(m.ctx, to, message)
		if err == nil {
			m.leader.Store(to)
			c.position = response.GetPosition()
			for _, answer := range response.GetAnswers() {
				if answer.GetVerdict() != quarryv1.Verdict_VERDICT_SAVED && answer.GetVerdict() != quarryv1.Verdict_VERDICT_OUTDATED {
					m.t.Errorf("%+v was answered %v", report, answer)
				}
				c.saved = append(c.saved, answer.GetVerdict() == quarryv1.Verdict_VERDICT_SAVED)
			}
			m.answered(c, first)
			return
		}
		m.calls.add(call{kind: refusedWrite, sent: c.sent, back: now(), replica: to.id})
		m.leader.CompareAndSwap(to, nil)
		if !rest(m.ctx, pace()) {
			return
		}
	}
}

func tryReport(ctx context.Context, to *replica, report *quarryv1.Report) (*quarryv1.ReportResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	stream, err := to.Report(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{report}}); err != nil {
		return nil, err
	}
	return stream.Recv()
}

func (m *mapClients) answered(c call, firstTry time.Duration) {
	c.back = now()
	if c.retried {
		m.calls.add(call{kind: unansweredReport, sent: firstTry, back: c.back, lane: c.lane, report: c.report})
	}
	m.calls.add(c)
	m.reports.Add(1)
}

// newReporter returns a Reporter and its answers, of which at most pending may be awaited at once.
func (m *mapClients) newReporter(pending int) (*client.Reporter, <-chan client.Answer) {
	answers := make(chan client.Answer, pending)
	return m.client.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			answers <- answer
		}
	}}), answers
}

func (m *mapClients) reportByClient(reporter *client.Reporter, answers <-chan client.Answer, lane int, report []piece) {
	var pieces []region.Report
	for _, p := range report {
		pieces = append(pieces, region.Report{Counter: p.counter, Unmeasured: p.unmeasured, Region: region.Region{
			ID: p.id, Range: region.Range{Start: cellKey(lane, p.from), End: cellKey(lane, p.to)}, Epoch: region.Epoch{Version: p.version, ConfVer: p.confVer},
			Leader: p.leader, Term: p.term, Peers: p.peers(), Bytes: p.bytes, Keys: p.keys,
		}})
	}
	c := call{kind: reportCall, sent: now(), lane: lane, report: report, saved: make([]bool, len(report))}
	var err error
	if len(pieces) == 1 {
		err = reporter.Heartbeat(&pieces[0], 0)
		reporter.Flush()
	} else {
		err = reporter.Announce(pieces, 0)
	}
	if err != nil {
		m.t.Errorf("reporting %+v: %v", report, err)
		return
	}
	for range pieces {
		select {
		case answer := <-answers:
			if answer.Verdict != region.Saved && answer.Verdict != region.Outdated {
				m.t.Errorf("%+v was answered %+v", report, answer)
			}
			c.saved[answer.Piece], c.position, c.retried = answer.Verdict == region.Saved, answer.Position, c.retried || answer.Retried
		case <-m.ctx.Done():
			return
		}
	}
	m.answered(c, c.sent)
}

// allocate takes IDs or timestamps, from a chosen replica or through the Go client.
func (m *mapClients) allocate(rng *rand.Rand, what kind) {
	ctx, cancel := context.WithTimeout(m.ctx, tryTimeout)
	defer cancel()
	to, direct := m.target(rng), rng.IntN(2) == 0
	c := call{kind: what, sent: now(), count: 1 << rng.IntN(19)}
	var err error
	switch {
	case direct && what == idCall:
		var response *quarryv1.AllocateIdsResponse
		response, err = to.AllocateIds(ctx, &quarryv1.AllocateIdsRequest{Count: c.count})
		c.replica, c.first = to.id, response.GetFirst()
	case direct:
		var response *quarryv1.AllocateTimestampsResponse
		response, err = to.AllocateTimestamps(ctx, &quarryv1.AllocateTimestampsRequest{Count: c.count})
		c.replica, c.first = to.id, response.GetFirst()
	case what == idCall:
		c.first, err = m.client.AllocateIDs(ctx, c.count)
	default:
		var first region.Timestamp
		first, err = m.client.Timestamps(ctx, c.count)
		c.first = uint64(first)
	}
	if c.back = now(); err == nil {
		m.calls.add(c)
	}
}

// runBallast is the bulk of the load: rounds of heartbeats for many regions, each followed by their
// size. Some rounds raise the versions, whose long keys fill the log and bring on snapshots.
// Its keys come before the lanes, so an index that is being built reaches those last.
func (m *mapClients) runBallast(until context.Context) {
	const roundsPerVersion, keyPadding = 8, 300
	regions := uint64(2000)
	if long() {
		regions = 10_000
	}
	key := func(i uint64) []byte { return fmt.Appendf(nil, "b%06d%s", i, bytes.Repeat([]byte{'.'}, keyPadding)) }
	reporter, answers := m.newReporter(int(regions))
	defer reporter.Close()
	for round := uint64(1); rest(until, 100*time.Millisecond); round++ {
		for i := range regions {
			if err := reporter.Heartbeat(&region.Report{Counter: round, Region: region.Region{
				ID: i + 1, Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 1 + round/roundsPerVersion},
				Leader: 1, Term: 1, Peers: []uint64{1}, Bytes: round,
			}}, i); err != nil {
				m.t.Errorf("ballast: %v", err)
				return
			}
		}
		for range regions {
			select {
			case answer := <-answers:
				if answer.Verdict != region.Saved {
					m.t.Errorf("ballast: round %d was answered %+v", round, answer)
					return
				}
			case <-m.ctx.Done():
				return
			}
		}
		m.ballast.Add(int64(regions))
		c := call{kind: ballastSize, sent: now(), want: total{bytes: regions * round, inside: regions * round, regions: regions}}
		m.sizeByClient(m.ctx, c, region.Range{Start: key(0), End: key(regions)})
	}
}
