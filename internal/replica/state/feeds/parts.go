package feeds

import (
	"bytes"
	"cmp"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// workerLease is how much uptime a worker, or its hold on a part, lasts unrenewed.
	workerLease = 3000
	maxWorkers  = 2 * region.MaxSubscriptionParts
	// groupBytes is about the most that a subscription's parts and workers take, beside keys.
	groupBytes = maxWorkers * (rules.MaxTextBytes + 64)
)

type (
	part   = quarryv1.SubscriptionPart
	worker = quarryv1.SubscriptionWorker
)

// draftParts gives saved parts and a list of workers that are its own to change. old is nil for a new subscription.
func draftParts(given []*part, old, saved *quarryv1.Subscription) error {
	sameKeys := func(a, b *part) bool {
		return wire.RangeFromProto(a.GetRange()).Equal(wire.RangeFromProto(b.GetRange()))
	}
	if old != nil && len(given) > 0 && !slices.EqualFunc(given, old.GetParts(), sameKeys) {
		return refusal.Invalid.Because("the parts of the subscription %q were fixed when it was created", old.GetName())
	}
	for _, p := range old.GetParts() {
		saved.Parts = append(saved.Parts, &part{
			Range: p.GetRange(), Checkpoint: p.GetCheckpoint(), FencingToken: p.GetFencingToken(), Holder: p.GetHolder(), Recalled: p.GetRecalled(),
			ExpiredMillis: p.ExpiredMillis, Bookmark: p.GetBookmark(), ContentsConsumed: p.GetContentsConsumed(),
		})
	}
	if saved.Workers = slices.Clone(old.GetWorkers()); old != nil || len(given) == 0 {
		return nil
	}
	if len(given) > region.MaxSubscriptionParts {
		return refusal.Invalid.Because("a subscription has at most %d parts, not %d", region.MaxSubscriptionParts, len(given))
	}
	next := saved.GetRange().GetStart()
	for i, p := range given {
		keys := wire.RangeFromProto(p.GetRange())
		if keys.Validate() != nil || !keys.Contains(keys.Start) || !bytes.Equal(keys.Start, next) || i > 0 && len(next) == 0 {
			return errUntiled
		}
		saved.Parts, next = append(saved.Parts, &part{Range: wire.RangeToProto(keys), Checkpoint: saved.GetCheckpoint()}), keys.End
	}
	if !bytes.Equal(next, saved.GetRange().GetEnd()) {
		return errUntiled
	}
	return nil
}

var errUntiled = refusal.Invalid.Because("a subscription's parts must cover exactly its range, in key order, and none may be empty")

// fenceParts is fence for a subscription that may have parts. Its own token is one subscriber's, which saves all the parts at
// once, or is shared by workers, who save each part with its own.
func (t *Table) fenceParts(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) (uint64, error) {
	given, shared := request.GetSubscription(), t.isShared(old)
	switch {
	case request.GetWorker() != nil:
		token, err := admitWorker(s, request, old, shared)
		if err != nil {
			return 0, err
		}
		return token, t.renewWorker(s, request, saved)
	case shared && given.GetFencingToken() != 0 && request.GetResumeToken() == 0:
		return old.GetFencingToken(), savePart(given, old, saved)
	}
	if s.Version == rules.Version8 {
		t.rewindPartsV8(old, saved)
	}
	for _, p := range saved.GetParts() {
		if p.Checkpoint = max(p.GetCheckpoint(), saved.GetCheckpoint()); request.GetResumeToken() != 0 {
			saved.Workers = nil
			free(p)
		}
	}
	return fence(s, request, old, saved)
}

func (t *Table) isShared(s *quarryv1.Subscription) bool {
	return t.leases[s.GetName()].flags&leaseShared != 0
}

// savePart raises the checkpoint of the part whose token is given. The subscription's is the lowest.
func savePart(given, old, saved *quarryv1.Subscription) error {
	parts := saved.GetParts()
	at := heldPart(saved, given.GetFencingToken())
	if at < 0 {
		return refusal.Fenced.Because("workers share the subscription %q, and this token holds none of its parts", old.GetName())
	}
	parts[at].Checkpoint = max(parts[at].GetCheckpoint(), given.GetCheckpoint())
	saved.Checkpoint = slices.MinFunc(parts, func(a, b *part) int { return cmp.Compare(a.GetCheckpoint(), b.GetCheckpoint()) }).GetCheckpoint()
	saved.WithContents = old.GetWithContents() && saved.GetCheckpoint() == old.GetCheckpoint()
	return nil
}

// admitWorker returns the token that the workers share. The first to join makes it, which fences a lone subscriber.
func admitWorker(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription, shared bool) (uint64, error) {
	switch given, w := request.GetSubscription(), request.GetWorker(); {
	case w.GetId() == 0 || w.GetName() == "" || len(w.GetName()) > rules.MaxTextBytes:
		return 0, refusal.Invalid.Because("a worker has an ID other than 0, and a name of 1 to %d bytes", rules.MaxTextBytes)
	case given.GetFencingToken() != 0 && (!shared || given.GetFencingToken() != old.GetFencingToken()):
		return 0, fenced(old.GetName())
	case len(old.GetParts()) == 0:
		return 0, refusal.Invalid.Because("the subscription %q has no parts for workers to share: create one with parts", old.GetName())
	case request.GetResumeToken() != 0 || given.GetCheckpoint() > old.GetCheckpoint():
		return 0, refusal.Invalid.Because("a worker's renewal neither resumes nor moves a checkpoint: save each part with its own token")
	case shared:
		return old.GetFencingToken(), nil
	default:
		return newToken(s), nil
	}
}

// renewWorker lists a worker, or takes it off the list, frees the parts whose leases are over, and deals it its share.
func (t *Table) renewWorker(s rules.Step, request *quarryv1.SaveSubscriptionRequest, saved *quarryv1.Subscription) error {
	self := &worker{Id: request.GetWorker().GetId(), Name: request.GetWorker().GetName(), RenewedMillis: t.Uptime}
	isSelf := func(w *worker) bool { return w.GetId() == self.GetId() }
	gone := func(w *worker) bool { return isSelf(w) && request.GetRelease() || !isSelf(w) && t.lapsed(w) }
	saved.Workers = slices.DeleteFunc(saved.GetWorkers(), gone)
	for _, p := range saved.GetParts() {
		if gone(p.GetHolder()) || p.GetRecalled() && t.lapsed(p.GetHolder()) ||
			p.GetRecalled() && isSelf(p.GetHolder()) && !slices.Contains(request.GetRunning(), p.GetFencingToken()) {
			free(p)
		}
	}
	place := slices.IndexFunc(saved.GetWorkers(), isSelf)
	switch {
	case request.GetRelease():
		return nil
	case place >= 0:
		saved.Workers[place] = self
	case len(saved.GetWorkers()) == maxWorkers:
		return refusal.Invalid.Because("the subscription %q already has its limit of %d workers", saved.GetName(), maxWorkers)
	default:
		place = len(saved.GetWorkers())
		saved.Workers = append(saved.Workers, self)
	}
	// Those that joined first get the odd parts, so a spare worker moves nothing.
	workers := len(saved.GetWorkers())
	deal(s, saved.GetParts(), self, (len(saved.GetParts())+workers-1-place)/workers)
	return nil
}

// deal renews a worker's parts, for the last time if they are past its share, and makes up a shortfall from free ones.
func deal(s rules.Step, parts []*part, to *worker, share int) {
	for _, p := range parts {
		if p.GetHolder().GetId() == to.GetId() && !p.GetRecalled() {
			p.Holder, p.Recalled, share = to, share <= 0, share-1
		}
	}
	for i, p := range parts {
		if p.GetHolder() == nil && share > 0 {
			p.Holder, p.FencingToken, share = to, newToken(s)*region.MaxSubscriptionParts+uint64(i), share-1
		}
	}
}

func free(p *part) { p.Holder, p.FencingToken, p.Recalled = nil, 0, false }

func (t *Table) lapsed(w *worker) bool { return t.Uptime-w.GetRenewedMillis() >= workerLease }

// describeParts has only the names and renewals of live workers, and only the tokens of the parts that one of them is to run.
// A worker, which asks often, gets only its own parts' bookmarks.
func (t *Table) describeParts(s *quarryv1.Subscription, forWorker uint64) (parts []*part, workers []*worker) {
	bound := t.binding(s) != nil
	for _, p := range s.GetParts() {
		shown := &part{Range: p.GetRange(), Checkpoint: p.GetCheckpoint(), ContentsConsumed: p.GetContentsConsumed()}
		if bound && (forWorker == 0 || p.GetHolder().GetId() == forWorker) {
			shown.Bookmark = p.GetBookmark()
		}
		if holder := p.GetHolder(); holder != nil && !t.lapsed(holder) {
			shown.Holder, shown.Recalled = &worker{Name: holder.GetName()}, p.GetRecalled()
			shown.FencingToken = p.GetFencingToken() * rules.Bit(holder.GetId() == forWorker && !p.GetRecalled())
		}
		parts = append(parts, shown)
	}
	for _, w := range s.GetWorkers() {
		if !t.lapsed(w) {
			workers = append(workers, &worker{Name: w.GetName(), RenewedMillis: w.GetRenewedMillis()})
		}
	}
	return parts, workers
}
