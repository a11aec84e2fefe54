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
	// byReporter counts each lane's reports that were answered through the Go client.
	byReporter [lanes]atomic.Int64
	// overtaken counts the answers that a Reporter gave straight after one from later in the log.
	overtaken atomic.Int64
	// streams are told what to look up the moment that a report is answered.
	streams []chan call
	// leader is the replica that last saved something.
	leader atomic.Pointer[replica]
}

func (m *mapClients) target(rng *rand.Rand) *replica {
	return usually(rng, m.leader.Load(), m.members())
}

// usually picks the last known leader, if any, but every replica must be safe to write to.
func usually(rng *rand.Rand, leader *replica, members []*replica) *replica {
	if leader != nil && rng.IntN(4) != 0 {
		return leader
	}
	return oneOf(rng, members)
}

func cellRange(lane, from, to int) *quarryv1.KeyRange {
	return &quarryv1.KeyRange{Start: cellKey(lane, from), End: cellKey(lane, to)}
}

// reportToAny sends a report until some replica answers it.
func (m *mapClients) reportToAny(rng *rand.Rand, lane int, report []piece) {
	for first, retried := now(), false; ; retried = true {
		to := m.target(rng)
		c := call{kind: reportCall, sent: now(), replica: to.id, lane: lane, report: report, retried: retried}
		var answered bool
		if g := m.someGateway(rng); g != nil {
			answered = m.reportByGateway(g, to, &c)
		} else {
			answered = m.reportByGRPC(to, &c)
		}
		if answered {
			m.leader.Store(to)
			m.answered(c, first)
			return
		}
		m.calls.add(call{kind: refusedWrite, sent: c.sent, back: now(), replica: to.id, via: c.via})
		m.leader.CompareAndSwap(to, nil)
		if !rest(m.ctx, pace()) {
			return
		}
	}
}

// reportByGRPC makes one try, and puts the answer in c if there is one.
func (m *mapClients) reportByGRPC(to *replica, c *call) (answered bool) {
	c.via = byGRPC
	message := &quarryv1.Report{}
	for _, p := range c.report {
		message.Pieces = append(message.Pieces, &quarryv1.RegionReport{Seen: 1, Counter: p.counter, Unmeasured: p.unmeasured, Region: &quarryv1.Region{
			Id: p.id, Range: cellRange(c.lane, p.from, p.to), Epoch: &quarryv1.Epoch{Version: p.version, ConfVer: p.confVer},
			Leader: p.leader, Term: p.term, Peers: p.peers(), Bytes: p.bytes, Keys: p.keys,
		}})
	}
	responses := tryReports(m.ctx, to, &quarryv1.ReportRequest{Reports: []*quarryv1.Report{message}})
	if len(responses) == 0 {
		return false
	}
	c.position = responses[0].GetPosition()
	for _, answer := range responses[0].GetAnswers() {
		if answer.GetVerdict() != quarryv1.Verdict_VERDICT_SAVED && answer.GetVerdict() != quarryv1.Verdict_VERDICT_OUTDATED {
			m.t.Errorf("%+v was answered %v", c.report, answer)
		}
		c.saved = append(c.saved, answer.GetVerdict() == quarryv1.Verdict_VERDICT_SAVED)
	}
	return true
}

// tryReports sends requests on one stream without waiting, and returns the responses that came before it failed.
func tryReports(ctx context.Context, to *replica, requests ...*quarryv1.ReportRequest) (responses []*quarryv1.ReportResponse) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	return streamReports(ctx, to, requests...)
}

// streamReports is tryReports with the caller's own deadline.
func streamReports(ctx context.Context, to *replica, requests ...*quarryv1.ReportRequest) (responses []*quarryv1.ReportResponse) {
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

// store is one user of a Reporter, which awaits at most pending answers at once.
type store struct {
	clients *mapClients
	pending int
	// veteran keeps its first Go client. Others move to the newest.
	veteran  bool
	client   *client.Client
	reporter *client.Reporter
	answers  chan client.Answer
}

// ready must be called before each use of the Reporter, with no answer awaited.
func (s *store) ready() (*client.Reporter, <-chan client.Answer) {
	newest := s.clients.newest.Load()
	if s.reporter != nil && (s.veteran || s.client == newest) {
		return s.reporter, s.answers
	}
	s.close()
	answers := make(chan client.Answer, s.pending)
	var last uint64
	s.client, s.answers = newest, answers
	s.reporter = newest.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			if answer.Position < last {
				s.clients.overtaken.Add(1)
			}
			last = answer.Position
			answers <- answer
		}
	}})
	return s.reporter, answers
}

func (s *store) close() {
	if s.reporter != nil {
		s.reporter.Close()
	}
}

func reportsOf(lane int, report []piece) (pieces []region.Report) {
	for _, p := range report {
		pieces = append(pieces, region.Report{Seen: 1, Counter: p.counter, Unmeasured: p.unmeasured, Region: region.Region{
			ID: p.id, Range: region.Range{Start: cellKey(lane, p.from), End: cellKey(lane, p.to)}, Epoch: region.Epoch{Version: p.version, ConfVer: p.confVer},
			Leader: p.leader, Term: p.term, Peers: p.peers(), Bytes: p.bytes, Keys: p.keys,
		}})
	}
	return pieces
}

func (m *mapClients) reportByClient(s *store, lane int, report []piece) {
	reporter, answers := s.ready()
	pieces := reportsOf(lane, report)
	c := call{kind: reportCall, via: byClient, sent: now(), lane: lane, report: report, saved: make([]bool, len(report))}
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
			c.replica = answer.Replica
		case <-m.ctx.Done():
			return
		}
	}
	m.answered(c, c.sent)
	m.byReporter[lane].Add(1)
}

// allocate takes IDs or timestamps, from a chosen replica or through the Go client.
func (m *mapClients) allocate(rng *rand.Rand, what kind) {
	ctx, cancel := context.WithTimeout(m.ctx, tryTimeout)
	defer cancel()
	to, direct := m.target(rng), rng.IntN(2) == 0
	c := call{kind: what, sent: now(), count: 1 << rng.IntN(19)}
	var err error
	switch g := m.someGateway(rng); {
	case direct && g != nil:
		err = allocateByGateway(ctx, g, to, &c)
	case direct && what == idCall:
		var response *quarryv1.AllocateIdsResponse
		response, err = to.AllocateIds(ctx, &quarryv1.AllocateIdsRequest{Count: c.count})
		c.replica, c.first = to.id, response.GetFirst()
	case direct:
		var response *quarryv1.AllocateTimestampsResponse
		response, err = to.AllocateTimestamps(ctx, &quarryv1.AllocateTimestampsRequest{Count: c.count})
		c.replica, c.first = to.id, response.GetFirst()
	case what == idCall:
		c.via = byClient
		c.first, err = m.newest.Load().AllocateIDs(ctx, c.count)
	default:
		var first region.Timestamp
		first, err = m.newest.Load().Timestamps(ctx, c.count)
		c.via, c.first = byClient, uint64(first)
	}
	c.back = now()
	if err == nil {
		m.calls.add(c)
	}
}
