package server

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

const (
	maxLabelBytes = 256
	// startTries is how often a newcomer's question to the replicas may time out.
	startTries = 10
)

var errStranded = refusal.Unavailable.Because("this feed server is cut off from the replicas or the other feed servers, and another may serve this subscriber better")

var errFull = refusal.Overloaded.Because("this feed server has no memory for another subscriber")

// subscriber is a session, and what it has been told.
type subscriber struct {
	*session
	label         string
	sender        *sender
	resolvedEvery time.Duration
	// peer says that it is another feed server, which imports the range.
	peer bool
	// charged is what it holds of the memory for subscribers.
	charged int64
	// large is a change that is being sent in parts, or nil.
	large *largeChange

	// told is the last resolved timestamp sent, or what the subscriber knew already.
	told   region.Timestamp
	toldAt time.Time
	// movedAt is when the floor last rose, any of the past was sent, or credit came back.
	movedAt time.Time
	// sentThrough is the floor as of the last message, told or not.
	sentThrough atomic.Uint64
}

// admit checks a request and makes its subscriber, which the caller must dismiss.
func (s *Server) admit(ctx context.Context, request *quarryv1.SubscribeRequest, sender *sender, wake func()) (*subscriber, error) {
	keys, after := wire.RangeFromProto(request.GetRange()), region.Timestamp(request.GetAfter())
	if err := keys.Validate(); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	if n := len(request.GetLabel()); n > maxLabelBytes {
		return nil, refusal.Invalid.Because("a label of %d bytes is past the limit of %d", n, maxLabelBytes)
	}
	if len(request.GetContentsFrom()) > 0 && request.GetContents() && after == 0 {
		return nil, refusal.Invalid.Because("contents that go on from a key must be read at the same timestamp: give the first message's contents_at as after")
	}
	if id := request.GetClusterId(); id != 0 && id != s.cluster.ClusterID() {
		return nil, refusal.WrongCluster.Because("the feed server at %s belongs to cluster %d, not %d", s.Address(), s.cluster.ClusterID(), id)
	}
	if !s.source.healthy() {
		return nil, errGivingWay
	}
	if request.GetPeer() {
		if err := security.PeerOf(ctx).May(security.OpCapture); err != nil {
			return nil, err
		}
		if err := s.source.mayExport(keys, request.GetLastResort()); err != nil {
			return nil, err
		}
	}
	after, err := s.startAfter(ctx, after)
	if err != nil {
		return nil, err
	}
	if point := s.source.view.Load().retention; after < point {
		return nil, refusal.Expired.Because("timestamp %d (%s) is before the retention point, %d (%s)",
			after, after.Time().UTC().Format(time.RFC3339), point, point.Time().UTC().Format(time.RFC3339))
	}

	// The span, the frontier and the queries each keep a copy of the keys.
	charge := int64(subscriptionBytes + 4*(len(keys.Start)+len(keys.End)+len(request.GetContentsFrom())))
	if !s.memory.subscribers.TryAcquire(charge) {
		return nil, errFull
	}
	sub := &subscriber{
		session: s.newSession(keys, after, request.GetPeer() && request.GetLastResort(), wake),
		label:   request.GetLabel(), sender: sender, charged: charge, peer: request.GetPeer(), movedAt: time.Now(),
		resolvedEvery: time.Duration(request.GetResolvedEveryMillis()) * time.Millisecond,
	}
	if sub.logOnly = sub.peer && request.GetLogOnly(); request.GetContents() {
		sub.startContents(slices.MaxFunc([][]byte{keys.Start, request.GetContentsFrom()}, bytes.Compare))
	} else if sub.told = after; sub.peer {
		// Its own subscribers may be further back, and need to know how far history is whole.
		sub.told = 1
	}
	sub.sentThrough.Store(uint64(after))
	if s.subscribers.Store(sub, nil); !sub.peer {
		s.subscriberCount.Add(1)
	}
	if (request.GetContents() || !sub.logOnly && s.log.Base(keys) > after) && !sub.reserveScan() {
		s.dismiss(sub)
		return nil, errFull
	}
	return sub, nil
}

// reached reports whether a feed may start after a timestamp, as far as is known without the replicas.
func (s *Server) reached(after region.Timestamp) bool {
	// A start may be read from a clock, and no two clocks agree.
	const clockSkew = 2 * time.Second
	return after != 0 && after <= max(s.source.view.Load().now, s.source.capture.Newest(), region.TimestampAt(time.Now().Add(clockSkew)))
}

// startAfter turns 0 into now, and refuses a timestamp that is yet to be reached: the changes until
// then would be left out in silence.
func (s *Server) startAfter(ctx context.Context, after region.Timestamp) (region.Timestamp, error) {
	for tries := 1; !s.reached(after); tries++ {
		// Meanwhile a store's tick may show as much, or this server turn out to be cut off.
		asking, cancel := context.WithTimeout(ctx, s.config.Timeouts.Replicas)
		now, err := s.cluster.Timestamp(asking)
		overdue := asking.Err() != nil && ctx.Err() == nil
		switch cancel(); {
		case err == nil && after <= now:
			return cmp.Or(after, now), nil
		case err == nil:
			return 0, refusal.Invalid.Because("the start, %d (%s), is in the future: the cluster's newest timestamp is %d (%s). "+
				"It may be Unix time, or come from a clock that is ahead, another cluster, or one that was restored with too low a time floor",
				after, after.Time().UTC().Format(time.RFC3339Nano), now, now.Time().UTC().Format(time.RFC3339Nano))
		case !overdue || tries == startTries || s.source.cutOff():
			return 0, refusal.From(err)
		}
	}
	return after, nil
}

func (s *Server) dismiss(sub *subscriber) {
	sub.large.letGo()
	sub.close()
	if s.subscribers.Delete(sub); !sub.peer {
		s.subscriberCount.Add(-1)
	}
	s.memory.subscribers.Release(sub.charged)
}

// resolve returns the resolved timestamp that should follow what has been produced, or 0.
func (s *subscriber) resolve(now time.Time) region.Timestamp {
	promised := s.floor
	if s.peer {
		// The floor begins at the request's timestamp, which no store may have promised yet.
		promised = min(promised, s.available())
	}
	if s.inContents() || promised <= s.told {
		return 0
	}
	if s.sentThrough.Swap(uint64(s.floor)) != uint64(s.floor) {
		s.movedAt = now
	}
	if s.resolvedEvery > 0 && now.Sub(s.toldAt) < s.resolvedEvery {
		return 0
	}
	s.told, s.toldAt = promised, now
	return promised
}

// produce is session.next, counted.
func (s *subscriber) produce(out *changelog.Batch) (more bool, err error) {
	// Contents that end in a large value are not yet marked as ended, and no change may come before that.
	if s.told == 0 && !s.inContents() {
		return true, nil
	}
	if more, err = s.next(out); out.Size() > 0 {
		if s.server.sentBytes.Add(uint64(out.Size())); s.query != nil {
			s.movedAt = time.Now()
		}
	}
	return more, err
}

// stranded says that the subscriber should go elsewhere.
func (s *subscriber) stranded(now time.Time) bool {
	source := s.server.source
	if !source.cutOff() || now.Sub(s.movedAt) <= s.server.config.Timeouts.Stranded {
		return false
	}
	// A read of keys that are live here needs no other server, and would only start afresh at one that may be cut off too.
	return s.query == nil || s.available() < source.view.Load().cutoff || source.noReplicas.Load() >= noReplicaChecks
}

// slowest returns the subscribers that overlap keys and are furthest behind what their ranges allow.
func (s *Server) slowest(keys region.Range, limit int) []*quarryv1.Subscriber {
	var found []*quarryv1.Subscriber
	for key := range s.subscribers.Range {
		if sub := key.(*subscriber); sub.span.keys.Overlaps(keys) {
			found = append(found, sub.describe())
		}
	}
	behind := func(sub *quarryv1.Subscriber) uint64 { return sub.GetAvailable() - sub.GetResolved() }
	slices.SortFunc(found, func(a, b *quarryv1.Subscriber) int { return cmp.Compare(behind(b), behind(a)) })
	return found[:min(limit, len(found))]
}

func (s *subscriber) describe() *quarryv1.Subscriber {
	sent := region.Timestamp(s.sentThrough.Load())
	available, sightings := max(sent, s.available()), &s.server.source.sightings
	allowed, state := sightings.overtaken(available), s.phase.Load()
	if since := s.sender.blockedSince.Load(); since != 0 && time.Since(time.Unix(0, since)) > longestRound {
		state = &phaseStalled
	}
	return &quarryv1.Subscriber{
		Label: s.label, Address: s.sender.address, Range: wire.RangeToProto(s.span.keys), State: *state,
		Resolved: uint64(sent), Available: uint64(available), UnreadMillis: sightings.overtaken(sent) - allowed,
	}
}

// sender is a connection or a gRPC stream.
type sender struct {
	address string
	// blockedSince is when the write in progress began, in Unix nanoseconds, or 0.
	blockedSince atomic.Int64
}

// addSender sets a sender's memory aside, until remove is called.
func (s *Server) addSender(bytes int64) (remove func(), err error) {
	if !s.memory.subscribers.TryAcquire(bytes) {
		return nil, errFull
	}
	s.senderCount.Add(1)
	return func() {
		s.senderCount.Add(-1)
		s.memory.subscribers.Release(bytes)
	}, nil
}
