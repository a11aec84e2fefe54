// Package grpcreporter reports as a store would that has only the generated gRPC code: on one
// stream to the leader, with no pacing and no coalescing. It has the methods of client.Reporter.
package grpcreporter

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/probe"
)

const (
	retryPause = 100 * time.Millisecond
	// silentAfter is how long a leader may owe an answer, and give none, before the stream is given up.
	silentAfter = 2 * time.Second
	// A message is sent once it has this many reports, or bytes of keys. The leader may save a longer
	// one at several log positions, and the checks need each report's own.
	fullReports, fullBytes = 512, 128 << 10
)

// Config sets up a Reporter.
type Config struct {
	// Client finds the leader among the endpoints of Cluster.
	Client  *client.Client
	Cluster client.Config
	// Alone gives each heartbeat a message of its own. Otherwise they wait for Flush.
	Alone bool
	// OnAnswers is called with each message's answers, which are only lent.
	OnAnswers func([]client.Answer)
}

// Reporter sends one store's reports, and repeats them until they are answered.
type Reporter struct {
	config Config
	stop   context.CancelFunc
	// sender runs on the event loop. A goroutine for each store would cost as much in waking as in writing.
	sender *poll.Timer
	// call is nil between two streams. calling guards it, and is held while it sends.
	calling sync.Mutex
	call    *call

	mu sync.Mutex
	// filling is the next message, and fillingBytes the length of its keys.
	filling      []piece
	fillingBytes int
	// messages are those without an answer. The first sent of them have gone on the present stream.
	messages [][]piece
	sent     int
	answered uint64
	// seen is the highest position in any answer.
	seen uint64
}

type piece struct {
	region.Report
	tag uint64
	// index is its place in a split or merge, and joined says that it goes with the piece before it.
	index           int
	joined, retried bool
}

// New returns a Reporter, which must be closed.
func New(config Config) *Reporter {
	ctx, stop := context.WithCancel(context.Background())
	r := &Reporter{config: config, stop: stop, seen: 1}
	r.sender = poll.Main.NewTimer(r.send)
	go func() {
		for ctx.Err() == nil {
			_ = r.stream(ctx) // Whatever went wrong, the cure is to send again. The wait is measured.
			r.rewind()
			time.Sleep(retryPause)
		}
	}()
	return r
}

// Close drops the connection.
func (r *Reporter) Close() { r.stop() }

// Heartbeat queues a short report.
func (r *Reporter) Heartbeat(report *region.Report, tag uint64) error {
	p := piece{Report: *report, tag: tag}
	p.Short = true
	r.mu.Lock()
	r.filling, r.fillingBytes = append(r.filling, p), r.fillingBytes+len(p.Range.Start)+len(p.Range.End)
	full := r.config.Alone || len(r.filling) >= fullReports || r.fillingBytes >= fullBytes
	r.mu.Unlock()
	if full {
		r.Flush()
	}
	return nil
}

// Announce sends a split, merge or move at once.
func (r *Reporter) Announce(reports []region.Report, tag uint64) error {
	pieces := make([]piece, len(reports))
	for i := range reports {
		pieces[i] = piece{Report: reports[i], tag: tag, index: i, joined: i > 0}
	}
	r.mu.Lock()
	r.endMessage()
	r.messages = append(r.messages, pieces)
	r.mu.Unlock()
	r.sender.AfterSweep()
	return nil
}

// Flush sends the queued heartbeats.
func (r *Reporter) Flush() {
	r.mu.Lock()
	r.endMessage()
	r.mu.Unlock()
	r.sender.AfterSweep()
}

func (r *Reporter) endMessage() {
	if len(r.filling) > 0 {
		r.messages = append(r.messages, r.filling)
		r.filling, r.fillingBytes = nil, 0
	}
}

// sendSoon may be called with any lock held.
func (r *Reporter) sendSoon() { r.sender.Set(0) }

func (r *Reporter) send() {
	r.calling.Lock()
	defer r.calling.Unlock()
	if r.call != nil {
		r.call.send(r.appendUnsent)
	}
}

func (r *Reporter) sendOn(stream *call) {
	r.calling.Lock()
	defer r.calling.Unlock()
	r.call = stream
	r.sendSoon()
}

// rewind has the next stream start with what the last one left unanswered.
func (r *Reporter) rewind() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, message := range r.messages[:r.sent] {
		for i := range message {
			message[i].retried = true
		}
	}
	r.sent = 0
}

// stream finds the leader, and reports to it until that fails.
func (r *Reporter) stream(ctx context.Context) error {
	leader, found := probe.Take(ctx, r.config.Client, r.config.Cluster.Endpoints).Leader()
	if !found {
		return errors.New("no replica leads")
	}
	stream, err := startCall(ctx, leader.Address, r.config.Cluster.TLS, r.sendSoon)
	if err != nil {
		return err
	}
	r.sendOn(stream)
	defer r.sendOn(nil)
	parts, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = stream.conn.Close() })
	parts.Go(func() error { return r.receive(stream, leader.ID) })
	parts.Go(func() error { return r.awaitSilence(ctx) })
	return parts.Wait()
}

func (r *Reporter) appendUnsent(buffer []byte) (_ []byte, some bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sent == len(r.messages) {
		return buffer, false
	}
	buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, encode(r.messages[r.sent], r.seen)) // A report has no text that could be invalid.
	r.sent++
	return buffer, true
}

func encode(message []piece, seen uint64) *quarryv1.ReportRequest {
	request := &quarryv1.ReportRequest{Reports: make([]*quarryv1.Report, 0, len(message))}
	for i := range message {
		p := &message[i]
		if !p.joined {
			request.Reports = append(request.Reports, new(quarryv1.Report))
		}
		encoded := wire.RegionToProto(&region.Span{Region: p.Region})
		if p.Short {
			encoded.Range, encoded.Peers = nil, nil
		}
		report := request.Reports[len(request.Reports)-1]
		report.Pieces = append(report.Pieces, &quarryv1.RegionReport{Region: encoded, Counter: p.Counter, Unmeasured: p.Unmeasured, Short: p.Short, Seen: seen})
	}
	return request
}

var verdicts = map[quarryv1.Verdict]region.Verdict{
	quarryv1.Verdict_VERDICT_SAVED: region.Saved, quarryv1.Verdict_VERDICT_OUTDATED: region.Outdated, quarryv1.Verdict_VERDICT_INVALID: region.Invalid,
}

func (r *Reporter) receive(stream *call, replica uint64) error {
	var answers []client.Answer
	response := new(quarryv1.ReportResponse)
	return poll.SocketOf(stream.conn).Lend(func() error {
		message, err := stream.receive()
		if err != nil {
			return err
		}
		if err := proto.Unmarshal(message, response); err != nil {
			return err
		}
		if answers, err = r.settle(answers[:0], response, replica); err != nil {
			return err
		}
		r.config.OnAnswers(answers)
		return nil
	})
}

// settle appends the answers to the oldest message, and queues again the reports that are wanted in full.
func (r *Reporter) settle(answers []client.Answer, response *quarryv1.ReportResponse, replica uint64) ([]client.Answer, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sent == 0 || len(response.GetAnswers()) != len(r.messages[0]) {
		return nil, errors.New("the response does not match the oldest request")
	}
	message := r.messages[0]
	r.messages[0], r.seen = nil, max(r.seen, response.GetPosition())
	r.messages, r.sent, r.answered = r.messages[1:], r.sent-1, r.answered+1
	for i, given := range response.GetAnswers() {
		p := &message[i]
		verdict, final := verdicts[given.GetVerdict()]
		if !final {
			p.Short = false
			r.messages = append(r.messages, slices.Clone(message[i:i+1]))
			r.sendSoon()
			continue
		}
		answer := client.Answer{Tag: p.tag, Piece: p.index, Verdict: verdict, Position: response.GetPosition(), Replica: replica, Retried: p.retried}
		if verdict == region.Invalid {
			answer.Err = errors.New(given.GetCause())
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

// awaitSilence returns once the leader has owed an answer for a while, and given none.
func (r *Reporter) awaitSilence(ctx context.Context) error {
	var owed bool
	var answered uint64
	for {
		select {
		case <-time.After(silentAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
		r.mu.Lock()
		silent := owed && r.answered == answered
		owed, answered = r.sent > 0, r.answered
		r.mu.Unlock()
		if silent {
			return errors.New("the leader is silent")
		}
	}
}
