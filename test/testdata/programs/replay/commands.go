package main

import (
	"math"
	"slices"
	"strings"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state"
)

func (a *author) registration(id uint64) *quarryv1.RegisterStoreRequest {
	return &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1", InheritsExpiry: !a.oneIn(8)}, Session: id}
}

func (a *author) register() any {
	r := a.registration(a.store())
	r.Store.Address, r.Store.Labels, r.Store.Position = pick(a, "s:1", "s:1", "s:1", "s:2", "s:0"), a.labels(), bit(a.oneIn(8))
	r.Session, r.Confirm, r.ByAdmin, r.RegisteredBefore = pick(a, a.session(r.GetStore().GetId()), a.position), a.oneIn(10), a.oneIn(8), a.oneIn(3)
	r.HighestTimestamp, r.HighestRegionId = a.timestamp(), pick(a, 0, a.Issued().ID+5, bit(a.oneIn(5))*math.MaxInt64)
	r.Resume, r.Rank = a.oneIn(5), pick(a, a.Uint64N(a.position+1), a.timestamp())
	later(a, r.GetStore())
	return r
}

func (a *author) status() any {
	id := a.store()
	r := &quarryv1.ReportStoreRequest{Store: id, Session: a.session(id), CapacityBytes: 1000, AvailableBytes: a.Uint64N(1050), TakesOrders: !a.oneIn(20), AnswersRollCalls: id != 2}
	if r.Answer = (&quarryv1.RollCallAnswer{RollCall: a.rollCalls[id]}); a.oneIn(6) {
		r.Answer.Kept = []*quarryv1.Region{{Range: a.keys(), Epoch: &quarryv1.Epoch{Version: a.Uint64N(9)}}}
	}
	if o := a.pending(); a.oneIn(6) {
		r.Declined = []*quarryv1.Declined{{Order: o.GetId(), Serial: o.GetSerial(), Cause: "no"}}
	}
	return r
}

func (a *author) spanAt(key []byte) (found region.Span) {
	a.Map.Read(func(r *regionmap.Reader) {
		r.Lookup([]region.Query{{Key: key}}, func(span *region.Span) { found = span.CloneSpan() })
	})
	return found
}

func encode(pieces ...region.Report) []byte {
	var encoder wire.ReportEncoder
	for i := range pieces {
		encoder.Add(&pieces[i], i > 0)
	}
	return encoder.Buf
}

func (a *author) reports() any {
	span := a.spanAt(a.key())
	r := region.Report{Region: span.Region, Counter: a.position * bit(!a.oneIn(8)), Unmeasured: a.oneIn(10)}
	r.Bytes = a.Uint64N(100)
	switch a.IntN(12) * int(bit(!span.IsGap())) {
	case 0:
		r.ID, r.Leader, r.Range = pick(a, a.Issued().ID, a.Issued().ID+1+a.Uint64N(9), 1+a.Uint64N(30)), a.store(), wire.RangeFromProto(a.keys())
		r.Epoch.Version, r.Peers = pick(a, r.Epoch.Version+1, r.Epoch.Version+1, 1, 1<<(30*a.IntN(3))), pick(a, []uint64{r.Leader}, []uint64{r.Leader, r.Leader%stores + 1})
	case 1, 2:
		return a.split(r, a.key())
	case 3:
		r.Leader, r.Term = pick(a, r.Peers...), r.Term+bit(!a.oneIn(4))
	case 4:
		r.Term += bit(a.oneIn(4)) << 62
	case 5:
		// A later version's flag, and its two empty lists.
		batch := encode(r)
		batch[0] |= 1 << 4 * byte(bit(a.version == state.Version5))
		return append(batch, 0, 0)
	case 6, 7:
		r.Short = true
	}
	return encode(r)
}

func (a *author) split(left region.Report, key []byte) []byte {
	left.Epoch.Version++
	right := left
	left.Range.End, right.Range.Start, right.ID = key, key, 100+a.position
	return encode(left, right)
}

func (a *author) pending() *quarryv1.Order {
	orders, _ := a.Orders(0, math.MaxInt)
	return pick(a, append(orders, nil)...)
}

// obey reports what a pending order asks for.
func (a *author) obey() any {
	o := a.pending()
	if o == nil {
		return a.reports()
	}
	r, step := region.Report{Region: wire.RegionFromProto(o.GetRegion())}, o.GetSteps()[o.GetStep()]
	switch step.GetKind() {
	case quarryv1.OrderStep_KIND_SPLIT:
		return a.split(r, step.GetKeys()[0])
	case quarryv1.OrderStep_KIND_MERGE:
		r.Range.End, r.Epoch.Version = o.GetOther().GetRange().GetEnd(), max(r.Epoch.Version, o.GetOther().GetEpoch().GetVersion())+1
	case quarryv1.OrderStep_KIND_TRANSFER_LEADER:
		r.Leader, r.Term = step.GetStore(), r.Term+1
	case quarryv1.OrderStep_KIND_ADD_PEER:
		r.Peers, r.Epoch.ConfVer = append(slices.Clone(r.Peers), step.GetStore()), r.Epoch.ConfVer+1
	case quarryv1.OrderStep_KIND_REMOVE_PEER:
		r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(slices.Clone(r.Peers), func(id uint64) bool { return id == step.GetStore() }), r.Epoch.ConfVer+1
	default:
		r.Leader, r.Peers, r.Epoch.Version = step.GetStore(), []uint64{step.GetStore()}, r.Epoch.Version+1
	}
	return encode(r)
}

func (a *author) order() any {
	span := a.spanAt(a.key())
	o := &quarryv1.Order{Region: wire.RegionToProto(&span)}
	for len(o.GetSteps()) == 0 || a.oneIn(3) {
		// The last kind is a later version's.
		step := &quarryv1.OrderStep{Kind: quarryv1.OrderStep_Kind(1 + a.IntN(6+int(bit(a.version == state.Version5))))}
		switch step.GetKind() {
		case quarryv1.OrderStep_KIND_SPLIT:
			step.Keys = [][]byte{a.key()}
		case quarryv1.OrderStep_KIND_MERGE:
			o.Other = wire.RegionToProto(new(a.spanAt(span.Range.End)))
		default:
			step.Store = a.store()
		}
		o.Steps = append(o.Steps, later(a, step))
	}
	return &quarryv1.AddOrdersRequest{Orders: pick(a, []*quarryv1.Order{o}, []*quarryv1.Order{o, o})}
}

func (a *author) save() any {
	s := &quarryv1.Subscription{Name: a.name(), Checkpoint: a.timestamp(), HistoryExpired: a.oneIn(5)}
	s.TtlMillis, s.Owner = pick[int64](a, 0, 0, 0, 0, 500, 3000, 20_000, 60_000), pick(a, "", "", "", "", "", "", "ann", strings.Repeat("o", 300))
	if s.GetName() == "b" || a.oneIn(20) {
		s.Range = pick(a, &quarryv1.KeyRange{Start: []byte("k")}, &quarryv1.KeyRange{Start: []byte("k")}, &quarryv1.KeyRange{Start: []byte("k")}, nil)
	}
	r := &quarryv1.SaveSubscriptionRequest{Subscription: s, MustExist: a.oneIn(5), MustNotExist: a.oneIn(10), Release: a.oneIn(4), Rank: bit(a.oneIn(5)) * a.Uint64N(2*a.position+1)}
	r.Caller, r.Administrator = pick(a, "", "", "", "ann", "ann", "bob"), pick(a, "", "root")
	switch a.IntN(6) {
	case 0:
		r.ResumeToken, s.Checkpoint = 1+a.position, s.GetCheckpoint()*bit(a.oneIn(5))
	case 1, 2, 3:
		s.FencingToken = a.tokens[s.GetName()] + bit(a.oneIn(8))
	}
	return r
}

func (a *author) retention() any {
	r := &quarryv1.SetRetentionRequest{WindowMillis: pick[int64](a, 0, 2000, 5000, 30_000, 3_000_000), KeepWindow: a.oneIn(4), LostPoint: bit(a.oneIn(4)) * a.timestamp()}
	r.MaxWaitMillis = pick(a, nil, new(int64(-1)), new(int64(4000)), new(int64(20_000)), new(int64(3_000_000)))
	return r
}

func (a *author) generation() uint64 {
	return a.FeedDirectory().GetShards().GetGeneration() + bit(a.oneIn(10))
}

func (a *author) lease() any {
	progress := &quarryv1.CaptureProgress{ResumeAfter: a.timestamp(), Captured: a.timestamp()}
	if a.oneIn(3) {
		progress.Lagging = []*quarryv1.LaggingRange{{Range: a.keys(), Captured: a.timestamp()}}
	}
	return &quarryv1.RenewFeedLeaseRequest{Address: a.address(), Generation: a.generation(), Progress: progress, Subscribers: a.Uint32N(9), CaughtUp: a.oneIn(2)}
}

func (a *author) shards() any {
	cut := a.key()
	return &quarryv1.FeedShards{Generation: a.generation(), Shards: []*quarryv1.FeedShard{
		{Range: &quarryv1.KeyRange{End: cut}, Server: a.address()}, {Range: &quarryv1.KeyRange{Start: pick(a, cut, cut, cut, nil)}, Server: a.address()},
	}}
}
