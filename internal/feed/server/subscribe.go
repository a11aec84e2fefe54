package server

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	maxLabelBytes = 256
	// startTries is how often a newcomer's question to the replicas may time out.
	startTries = 10
	// clockSkew is how far ahead of the cluster's timestamps a start may be. It may be read from a clock, and no two clocks agree.
	clockSkew = 2 * time.Second
)

var errStranded = refusal.Unavailable.Because("this feed server is cut off from the replicas or the other feed servers, and another may serve this subscriber better")

var errFull = refusal.Overloaded.Because("this feed server has no memory for another subscriber")

// subscriber is a session, and what it has been told.
type subscriber struct {
	*session
	label         string
	sender        *sender
	resolvedEvery time.Duration
	// proxied says that it is a piece of a proxy, here or on another server. That is what counts as a subscriber.
	proxied bool
	// asks says that it wants only the answers to a question.
	asks bool
	// release gives back its span and its memory.
	release func()
	// large is a change that is being sent in parts, or nil.
	large *largeChange

	// told is the last resolved timestamp sent, or what the subscriber knew already.
	told   region.Timestamp
	toldAt time.Time
	// moved says that the floor has risen, any of the past been sent, or credit come back, since the mesh's clock showed movedAt.
	moved   bool
	movedAt time.Duration
	// sentThrough is the floor as of the last message, told or not.
	sentThrough atomic.Uint64
}

// reader makes the messages of one subscription. It never waits.
type reader interface {
	// read puts the next message's changes at the start of room. more says that another call would get further at once.
	read(room []byte, now time.Time) (m feedwire.Message, more bool, err error)
	// catchingUp says whether the next read must wait for a turn.
	catchingUp() bool
	dismiss()
}

// admit checks a request and makes its reader, which the caller must dismiss.
func (s *Server) admit(ctx context.Context, request *quarryv1.SubscribeRequest, sender *sender, wake func()) (reader, error) {
	switch err := s.check(ctx, request); {
	case err != nil:
		return nil, err
	case request.GetProbe():
		return asReader(s.newProbe(request, sender))
	case request.GetDirect() && !request.GetPeer() && s.source.defers(wire.RangeFromProto(request.GetRange())):
		// A client that has never listed the old shards cannot ask their servers itself.
		request.Merges = true
		return asReader(s.newProxy(request, sender, wake))
	case request.GetDirect() || request.GetPeer():
		return asReader(s.newSubscriber(request, sender, wake))
	default:
		return asReader(s.newProxy(request, sender, wake))
	}
}

func asReader[R reader](made R, err error) (reader, error) {
	if err != nil {
		return nil, err
	}
	return made, nil
}

// check refuses a request that cannot be served, and fills in its start.
func (s *Server) check(ctx context.Context, request *quarryv1.SubscribeRequest) error {
	if err := security.PeerOf(ctx).Limits.NarrowFeed(request); err != nil {
		return err
	}
	keys, after := wire.RangeFromProto(request.GetRange()), region.Timestamp(request.GetAfter())
	if err := keys.Validate(); err != nil {
		return refusal.Invalid.If(err)
	}
	if n := len(request.GetLabel()); n > maxLabelBytes {
		return refusal.Invalid.Because("a label of %d bytes is past the limit of %d", n, maxLabelBytes)
	}
	if len(request.GetContentsFrom()) > 0 && request.GetContents() && after == 0 {
		return refusal.Invalid.Because("contents that go on from a key must be read at the same timestamp: give the first message's contents_at as after")
	}
	if err := checkQuestion(request); err != nil {
		return err
	}
	if id := request.GetClusterId(); id != 0 && id != s.cluster.ClusterID() {
		return refusal.WrongCluster.Because("the feed server at %s belongs to cluster %d, not %d", s.Address(), s.cluster.ClusterID(), id)
	}
	if !s.source.healthy() {
		return errGivingWay
	}
	if request.GetPeer() {
		if err := security.PeerOf(ctx).May(security.OpCapture); err != nil {
			return err
		}
	}
	after, err := s.startAfter(ctx, request)
	if err != nil {
		return err
	}
	// A probe is about the timestamp that follows its own, from which a feed would start.
	if point := s.source.view.Load().retention; after < point && (!request.GetProbe() || after+1 < point) {
		return refusal.Expired.Because("timestamp %d (%s) is before the retention point, %d (%s)",
			after, after.Time().UTC().Format(time.RFC3339), point, point.Time().UTC().Format(time.RFC3339))
	}
	request.After = uint64(after)
	s.source.startUnsharded(after)
	return nil
}

// chargeFor returns a subscription's memory. The span, the frontier and the queries each keep a copy of the keys.
func chargeFor(request *quarryv1.SubscribeRequest) int64 {
	return int64(subscriptionBytes + 4*(len(request.GetRange().GetStart())+len(request.GetRange().GetEnd())+len(request.GetContentsFrom())+len(request.GetPreviousOf())))
}

// hold sets aside the memory for a request, and acquires its span.
func (s *Server) hold(request *quarryv1.SubscribeRequest) (sp *span, release func(), err error) {
	keys, charge := wire.RangeFromProto(request.GetRange()), chargeFor(request)
	if !s.memory.subscribers.TryAcquire(charge) {
		return nil, nil, errFull
	}
	if sp, err = s.source.acquire(keys); err != nil {
		s.memory.subscribers.Release(charge)
		return nil, nil, err
	}
	return sp, func() {
		s.source.release(sp)
		s.memory.subscribers.Release(charge)
	}, nil
}

// newSubscriber serves a request from this server's own capture.
func (s *Server) newSubscriber(request *quarryv1.SubscribeRequest, sender *sender, wake func()) (*subscriber, error) {
	sp, release, err := s.hold(request)
	if err != nil {
		return nil, err
	}
	after := region.Timestamp(request.GetAfter())
	sub := &subscriber{
		session: s.newSession(sp, after, wake),
		label:   request.GetLabel(), sender: sender, release: release, proxied: request.GetPeer(), moved: true,
		resolvedEvery: time.Duration(request.GetResolvedEveryMillis()) * time.Millisecond,
	}
	if request.GetContents() {
		sub.startContents(slices.MaxFunc([][]byte{sp.keys.Start, request.GetContentsFrom()}, bytes.Compare))
		sub.ask(request.GetPreviousOf())
	} else {
		sub.told = after
	}
	sub.sentThrough.Store(uint64(after))
	if s.subscribers.Store(sub, nil); !sub.proxied {
		s.subscriberCount.Add(1)
	}
	switch history := s.log.Base(sp.keys) > after && !sub.asks; {
	case history && request.GetUnlessHistory():
		err = merge.ErrShortLog
	case (history || request.GetContents()) && !sub.reserveScan():
		err = errFull
	default:
		return sub, nil
	}
	sub.dismiss()
	return nil, err
}

// reached reports whether a request's start is in the past, as far as is known without the replicas. The clock
// does not show that, since timestamps may be behind it. It will do for a probe, which is given no changes.
func (s *Server) reached(request *quarryv1.SubscribeRequest) bool {
	after, past := region.Timestamp(request.GetAfter()), max(s.source.view.Load().now, s.source.capture.Newest())
	if request.GetProbe() {
		past = max(past, region.TimestampAt(time.Now().Add(clockSkew)))
	}
	return after != 0 && after <= past
}

// startAfter turns 0 into now. It waits for a timestamp that is about to be reached, and refuses a later one: the
// changes until then would be left out in silence.
func (s *Server) startAfter(ctx context.Context, request *quarryv1.SubscribeRequest) (region.Timestamp, error) {
	after, patience := region.Timestamp(request.GetAfter()), 2*clockSkew
	for tries := 1; !s.reached(request); tries++ {
		// Meanwhile a store's tick may show as much, or this server turn out to be cut off.
		asking, cancel := context.WithTimeout(ctx, s.config.Timeouts.Replicas)
		now, err := s.cluster.Timestamp(asking)
		overdue := asking.Err() != nil && ctx.Err() == nil
		ahead := after.Time().Sub(now.Time())
		switch cancel(); {
		case err == nil && after <= now:
			return cmp.Or(after, now), nil
		case err == nil && ahead <= min(clockSkew, patience):
			patience -= ahead + time.Millisecond
			wake.Sleep(ctx, ahead+time.Millisecond)
		case err == nil:
			return 0, refusal.Invalid.Because("the start, %d (%s), is in the future: the cluster's newest timestamp is %d (%s). "+
				"It may be Unix time, or come from a clock that is ahead, another cluster, or one that was restored with too low a time floor",
				after, after.Time().UTC().Format(time.RFC3339Nano), now, now.Time().UTC().Format(time.RFC3339Nano))
		case !overdue || tries >= startTries || s.source.cutOff():
			return 0, refusal.From(err)
		}
	}
	return after, nil
}

func (s *subscriber) dismiss() {
	s.large.letGo()
	s.close()
	if s.server.subscribers.Delete(s); !s.proxied {
		s.server.subscriberCount.Add(-1)
	}
	s.release()
}

func (s *subscriber) read(room []byte, now time.Time) (m feedwire.Message, more bool, err error) {
	// A part goes as soon as its change is found, since the block may not stay until the next step.
	m, more, err = s.readWhole(room, now)
	more = err == nil && s.readPart(&m, room, now) || more
	return m, more, err
}

// readWhole is read, but gives nothing while a large change comes next.
func (s *subscriber) readWhole(room []byte, now time.Time) (m feedwire.Message, more bool, err error) {
	if s.isOver() && len(s.large.unsent()) == 0 {
		if s.resolvedEvery = 0; s.large.left() == 0 {
			m.Resolved = s.resolve(now)
		}
		if m.Resolved == 0 {
			return m, false, merge.ErrElsewhere
		}
		return m, true, nil
	}
	if m.Changes, more, err = s.nextBatch(room); err == nil && s.large.left() == 0 {
		m.Resolved = s.resolve(now)
	}
	return m, more, err
}

// readPart makes m some more of a large change, if any is at hand.
func (s *subscriber) readPart(m *feedwire.Message, room []byte, now time.Time) bool {
	part := s.nextPart(room, now)
	if len(part) > 0 {
		*m = feedwire.Message{Changes: part, Part: s.large.left() > 0}
	}
	return len(part) > 0
}

// resolve returns the resolved timestamp that should follow what has been produced, or 0.
func (s *subscriber) resolve(now time.Time) region.Timestamp {
	if s.inContents() || s.floor <= s.told {
		return 0
	}
	if s.sentThrough.Swap(uint64(s.floor)) != uint64(s.floor) {
		s.moved = true
	}
	if s.resolvedEvery > 0 && now.Sub(s.toldAt) < s.resolvedEvery {
		return 0
	}
	s.told, s.toldAt = s.floor, now
	return s.floor
}

// produce is session.next, counted.
func (s *subscriber) produce(out *changelog.Batch) (more bool, err error) {
	// Contents that end in a large value are not yet marked as ended, and no change may come before that.
	if s.told == 0 && !s.inContents() {
		return true, nil
	}
	if s.asks && !s.inContents() {
		return false, nil
	}
	if more, err = s.next(out); out.Size() > 0 {
		if s.server.sentBytes.Add(uint64(out.Size())); s.query != nil {
			s.moved = true
		}
	}
	return more, err
}

// stranded says that the subscriber should go elsewhere.
func (s *subscriber) stranded() bool {
	source := s.server.source
	if !source.cutOff() {
		return false
	}
	now := source.mesh.Clock.Now()
	if s.moved {
		s.moved, s.movedAt = false, now
	}
	if now-s.movedAt <= s.server.config.Timeouts.Stranded {
		return false
	}
	if source.noReplicas.Load() >= noReplicaChecks {
		return true
	}
	// Keys that are live here, or wait for a transaction, need no other server. A read would only start afresh at one that may be cut off too.
	s.movedAt = now
	return s.available() < source.view.Load().cutoff &&
		!slices.ContainsFunc(source.capture.Holders(s.span.keys, 1), func(h frontier.Holder) bool { return h.Cause == frontier.OpenWrite })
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
	// limits are those of its certificate.
	limits *security.Limits
	// blockedSince is when the write in progress began, in Unix nanoseconds, or 0.
	blockedSince atomic.Int64
	// passUntil is when its pass runs out, likewise. left says that this has led to a move.
	passUntil atomic.Int64
	left      atomic.Bool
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
