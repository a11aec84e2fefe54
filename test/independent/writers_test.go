package independent

import (
	"context"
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
	// overtaken counts the answers that a Reporter gave straight after one from later in the log.
	overtaken atomic.Int64
	// streams are told what to look up the moment that a report is answered.
	streams []chan call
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
		if responses := tryReports(m.ctx, to, &quarryv1.ReportRequest{Reports: []*quarryv1.Report{message}}); len(responses) > 0 {
			m.leader.Store(to)
			c.position = responses[0].GetPosition()
			for _, answer := range responses[0].GetAnswers() {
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

// tryReports sends requests on one stream without waiting, and returns the responses that came before it failed.
func tryReports(ctx context.Context, to *replica, requests ...*quarryv1.ReportRequest) (responses []*quarryv1.ReportResponse) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	stream, err := to.Report(ctx)
	if err != nil {
		return nil
	}
	go func() {
		for _, request := range requests {
			if stream.Send(request) != nil {
				return
			}
		}
	}()
	for range requests {
		response, err := stream.Recv()
		if err != nil {
			break
		}
		responses = append(responses, response)
	}
	return responses
}

func (m *mapClients) answered(c call, firstTry time.Duration) {
	c.back = now()
	if c.retried {
		m.calls.add(call{kind: unansweredReport, sent: firstTry, back: c.back, lane: c.lane, report: c.report})
	}
	turn := int(m.reports.Add(1))
	question := call{kind: []kind{keyLookup, keyLookup, idLookup}[c.position%3], lane: c.lane, from: c.report[0].from, id: c.report[0].id}
	for i, questions := range m.streams {
		question.unsearched = i != turn%len(m.streams)
		select {
		case questions <- question:
		default:
		}
	}
	m.calls.add(c)
}

// newReporter returns a Reporter and its answers, of which at most pending may be awaited at once.
func (m *mapClients) newReporter(pending int) (*client.Reporter, <-chan client.Answer) {
	answers := make(chan client.Answer, pending)
	var last uint64
	return m.client.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			if answer.Position < last {
				m.overtaken.Add(1)
			}
			last = answer.Position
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
