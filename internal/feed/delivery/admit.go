package delivery

import (
	"cmp"
	"context"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

const (
	maxLabelBytes = 256
	// startTries is how often a newcomer's question to the replicas may time out.
	startTries = 10
	// clockSkew is how far ahead of the cluster's timestamps a start may be. It may be read from a clock, and no two clocks agree.
	clockSkew = 2 * time.Second
)

// reader makes the messages of one subscription. It never waits.
type reader interface {
	// Read puts the next message's changes at the start of room. more says that another call would get further at once.
	Read(room []byte, now time.Time) (m feedwire.Message, more bool, err error)
	// CatchingUp says whether the next read must wait for a permit.
	CatchingUp() bool
	Dismiss()
}

// admit checks a request and makes its reader, which the caller must dismiss.
func (s *Service) admit(ctx context.Context, request *quarryv1.SubscribeRequest, sender *session.Sender, wake func()) (reader, error) {
	switch err := s.check(ctx, request); {
	case err != nil:
		return nil, err
	case request.GetProbe():
		return asReader(s.newProbe(request, sender))
	case request.GetPreviousOf() != nil:
		return s.questions.admit(request, wake, func() (reader, error) { return s.newReader(request, sender, wake) })
	default:
		return s.newReader(request, sender, wake)
	}
}

func (s *Service) newReader(request *quarryv1.SubscribeRequest, sender *session.Sender, wake func()) (reader, error) {
	switch {
	case request.GetDirect() && !request.GetPeer() && s.source.Defers(wire.RangeFromProto(request.GetRange())):
		// A client that has never listed the old shards cannot ask their servers itself.
		request.Merges = true
		return asReader(s.proxies.NewProxy(request, sender, wake))
	case request.GetDirect() || request.GetPeer():
		return asReader(s.sessions.NewSubscriber(request, sender, wake))
	default:
		return asReader(s.proxies.NewProxy(request, sender, wake))
	}
}

func asReader[R reader](made R, err error) (reader, error) {
	if err != nil {
		return nil, err
	}
	return made, nil
}

// check refuses a request that cannot be served, and fills in its start and its claimant.
func (s *Service) check(ctx context.Context, request *quarryv1.SubscribeRequest) error {
	caller := security.PeerOf(ctx)
	if err := caller.Limits.NarrowFeed(request); err != nil {
		return err
	}
	// Only another feed server can say that it asks for someone else.
	if caller.Role != security.Feed || request.GetClaimant() == 0 {
		request.Claimant = uint64(caller.Claimant())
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
	if id := request.GetClusterId(); id != 0 && id != s.source.Cluster.ClusterID() {
		return refusal.WrongCluster.Because("the feed server at %s belongs to cluster %d, not %d", s.source.Address, s.source.Cluster.ClusterID(), id)
	}
	if fresh := request.GetContents() && len(request.GetContentsFrom()) == 0; request.GetClusterId() == 0 && !fresh {
		if err := s.checkBare(ctx, keys, after); err != nil {
			return err
		}
	}
	if !s.source.Healthy() {
		return source.ErrGivingWay
	}
	if request.GetPeer() {
		if err := caller.May(security.OpCapture); err != nil {
			return err
		}
	}
	after, err := s.startAfter(ctx, request)
	if err != nil {
		return err
	}
	// A probe is about the timestamp that follows its own, from which a feed would start.
	if point := s.source.View().Retention; after < point && (!request.GetProbe() || after+1 < point) {
		return refusal.Expired.Because("timestamp %d (%s) is before the retention point, %d (%s)",
			after, after.Time().UTC().Format(time.RFC3339), point, point.Time().UTC().Format(time.RFC3339))
	}
	request.After = uint64(after)
	s.source.StartUnsharded(after)
	return nil
}

// checkQuestion is for a request whose range has been narrowed to the caller's own keys.
func checkQuestion(request *quarryv1.SubscribeRequest) error {
	asked := previous.Question(request.GetPreviousOf())
	if asked != nil && (!request.GetContents() || request.GetAfter() == 0) {
		return refusal.Invalid.Because("previous_of needs contents and an after")
	}
	return refusal.Invalid.If(asked.Check(wire.RangeFromProto(request.GetRange()), region.Timestamp(request.GetAfter())))
}

// reached reports whether a request's start is in the past, as far as is known without the replicas. The clock
// does not show that, since timestamps may be behind it. It will do for a probe, which is given no changes.
func (s *Service) reached(request *quarryv1.SubscribeRequest) bool {
	after, past := region.Timestamp(request.GetAfter()), max(s.source.View().Now, s.source.Capture.Newest())
	if request.GetProbe() {
		past = max(past, region.TimestampAt(time.Now().Add(clockSkew)))
	}
	return after != 0 && after <= past
}

// startAfter turns 0 into now. It waits for a timestamp that is about to be reached, and refuses a later one: the
// changes until then would be left out in silence.
func (s *Service) startAfter(ctx context.Context, request *quarryv1.SubscribeRequest) (region.Timestamp, error) {
	after, patience := region.Timestamp(request.GetAfter()), 2*clockSkew
	for tries := 1; !s.reached(request); tries++ {
		// Meanwhile a store's tick may show as much, or this server turn out to be cut off.
		asking, cancel := context.WithTimeout(ctx, s.source.Timeouts.Replicas)
		now, err := s.source.Cluster.Timestamp(asking)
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
		case !overdue || tries >= startTries || s.source.CutOff():
			return 0, security.PeerOf(ctx).Limits.ScreenFeedEnd(refusal.From(err))
		}
	}
	return after, nil
}

// addSender sets a sender's memory aside, until remove is called.
func (s *Service) addSender(memory fairshare.Account, bytes int64) (remove func(), err error) {
	if !memory.TryAcquire(bytes) {
		return nil, session.ErrFull
	}
	s.senderCount.Add(1)
	return func() {
		s.senderCount.Add(-1)
		memory.Release(bytes)
	}, nil
}

// shed calls giveBack, which must not wait, if the regions have taken memory that subscribers hold. Regions come first, since
// every feed waits for them. Callers take turns, or a whole crowd would leave for a small debt.
func (s *Service) shed(giveBack func()) (called bool) {
	if s.sessions.Memory.Debt() == 0 {
		return false
	}
	s.shedding.Lock()
	defer s.shedding.Unlock()
	if called = s.sessions.Memory.Debt() > 0; called {
		giveBack()
	}
	return called
}
