package session

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/source"
)

// What is set aside for as long as a subscription lasts, and while it reads the stores.
const subscriptionBytes, scanBytes = 2 << 10, 16 << 10

// ErrFull refuses whoever finds no room in a Registry's Memory.
var ErrFull = refusal.Overloaded.Because("this feed server has no memory for another subscriber with this certificate")

// Registry has a server's subscribers, and what they share.
type Registry struct {
	Source *source.Source
	Past   *history.Past
	// Memory is for whatever lasts as long as a subscriber, a proxy or a connection. Each request names whose share it takes.
	Memory *fairshare.Pool
	// Questions takes its place for requests for previous values.
	Questions *fairshare.Pool
	Pins      *Pins
	// SubscriberCount counts proxies in place of their pieces.
	SubscriberCount atomic.Int64
	SentBytes       atomic.Uint64
	subscribers     sync.Map // of *subscriber
}

// ChargeFor returns a subscription's memory. The span, the frontier and the queries each keep a copy of the keys.
func ChargeFor(request *quarryv1.SubscribeRequest) int64 {
	return int64(subscriptionBytes + 4*(len(request.GetRange().GetStart())+len(request.GetRange().GetEnd())+len(request.GetContentsFrom())+len(request.GetPreviousOf())))
}

// MemoryFor returns the account that a request is charged to.
func (s *Registry) MemoryFor(request *quarryv1.SubscribeRequest) fairshare.Account {
	if request.GetPreviousOf() != nil {
		return s.Questions.Of(fairshare.Claimant(request.GetClaimant()))
	}
	return s.Memory.Of(fairshare.Claimant(request.GetClaimant()))
}

// Hold sets aside the memory for a request, and acquires its span.
func (s *Registry) Hold(request *quarryv1.SubscribeRequest) (sp *source.Span, release func(), err error) {
	keys, charge := wire.RangeFromProto(request.GetRange()), ChargeFor(request)
	memory := s.MemoryFor(request)
	if !memory.TryAcquire(charge) {
		return nil, nil, ErrFull
	}
	if sp, err = s.Source.Acquire(keys); err != nil {
		memory.Release(charge)
		return nil, nil, err
	}
	return sp, func() {
		s.Source.Release(sp)
		memory.Release(charge)
	}, nil
}

// NewSubscriber serves a request from this server's own capture.
func (s *Registry) NewSubscriber(request *quarryv1.SubscribeRequest, sender *Sender, wake func()) (*Subscriber, error) {
	sp, release, err := s.Hold(request)
	if err != nil {
		return nil, err
	}
	after := region.Timestamp(request.GetAfter())
	sub := &Subscriber{
		session: s.newSession(sp, s.MemoryFor(request), after, wake),
		label:   request.GetLabel(), sender: sender, release: release, Proxied: request.GetPeer(), moved: true,
		resolvedEvery: time.Duration(request.GetResolvedEveryMillis()) * time.Millisecond,
	}
	if request.GetContents() {
		sub.startContents(slices.MaxFunc([][]byte{sp.Keys.Start, request.GetContentsFrom()}, bytes.Compare))
		sub.ask(request.GetPreviousOf(), request.GetLeavesOut())
	} else {
		sub.told = after
	}
	sub.sentThrough.Store(uint64(after))
	if s.subscribers.Store(sub, nil); !sub.Proxied {
		s.SubscriberCount.Add(1)
	}
	switch history := s.Source.Log.Base(sp.Keys) > after && !sub.asks; {
	case history && request.GetUnlessHistory():
		err = merge.ErrShortLog
	case (history || request.GetContents()) && !sub.reserveScan():
		err = ErrFull
	default:
		return sub, nil
	}
	sub.Dismiss()
	return nil, err
}

// Slowest returns the subscribers that overlap keys, may be shown, and are furthest behind what their ranges allow.
// Those that a store does not answer come first.
func (s *Registry) Slowest(keys region.Range, limit int, shown func(label string, sender *Sender) bool) []*quarryv1.Subscriber {
	var listed []*Subscriber
	unanswered := map[*Sender][]*Subscriber{}
	for key := range s.subscribers.Range {
		if sub := key.(*Subscriber); sub.span.Keys.Overlaps(keys) && shown(sub.label, sub.sender) {
			if listed = append(listed, sub); sub.asks && sub.unanswered.Load() {
				unanswered[sub.sender] = append(unanswered[sub.sender], sub)
			}
		}
	}
	found := make([]*quarryv1.Subscriber, len(listed))
	for i, sub := range listed {
		// A feed is not read while it waits for its previous values.
		asks := func(question *Subscriber) bool {
			return question.label == sub.label && question.Keys().Overlaps(sub.Keys())
		}
		if found[i] = sub.describe(); found[i].GetState() == phaseStalled && slices.ContainsFunc(unanswered[sub.sender], asks) {
			found[i].State = feedwire.StateUnanswered
		}
	}
	behind := func(sub *quarryv1.Subscriber) uint64 {
		if sub.GetState() == feedwire.StateUnanswered {
			return math.MaxUint64
		}
		return sub.GetAvailable() - sub.GetResolved()
	}
	slices.SortFunc(found, func(a, b *quarryv1.Subscriber) int { return cmp.Compare(behind(b), behind(a)) })
	return found[:min(limit, len(found))]
}

// Sender is a connection or a gRPC stream.
type Sender struct {
	Address string
	// Limits and Claimant are those of its certificate.
	Limits   *security.Limits
	Claimant fairshare.Claimant
	// BlockedSince is when the write in progress began, in Unix nanoseconds, or 0.
	BlockedSince atomic.Int64
	// PassUntil is when its pass runs out, likewise. left says that this has led to a move.
	PassUntil atomic.Int64
	Left      atomic.Bool
}
