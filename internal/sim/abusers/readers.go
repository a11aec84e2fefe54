package abusers

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// distinctKeys is how many keys an entry's lookups draw on. Their regions outgrow any cache.
	distinctKeys = 1 << 19
	// mostRequests bounds the messages that those keys are dealt into.
	mostRequests = 4096
	// nobody is a store that holds no region.
	nobody = math.MaxUint32
)

func marshal(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // These messages hold no text, so they are always valid.
	return encoded
}

// encodeLookups returns nothing for an entry of another kind.
func (g *Group) encodeLookups(e *entry) (requests [][]byte) {
	encode := func(q region.Query, message *quarryv1.Query) []byte {
		if e.Protocol != workload.ProtocolGRPC {
			return wire.AppendQuery(nil, q)
		}
		// Protobuf messages that are joined join their lists.
		return marshal(&quarryv1.LookupRequest{Queries: []*quarryv1.Query{message}})
	}
	switch e.Kind {
	case workload.OversizedLookup:
		shortest := encode(region.Query{By: region.ByID, ID: 1}, &quarryv1.Query{By: &quarryv1.Query_Id{Id: 1}})
		return [][]byte{bytes.Repeat(shortest, e.Items())}
	case workload.Lookup, workload.UnreadLookup:
		rng := g.Workload.Rand("abusers' keys", e.index)
		requests = make([][]byte, min(distinctKeys/e.Items(), mostRequests, g.Keys.Regions()/e.Items()+1))
		for i := range requests {
			for range e.Items() {
				key := g.Keys.AppendKeyIn(nil, rng, rng.IntN(g.Keys.Regions()))
				requests[i] = append(requests[i], encode(region.Query{Key: key}, &quarryv1.Query{By: &quarryv1.Query_Key{Key: key}})...)
			}
		}
	}
	return requests
}

// ask makes a call whose answer counts as so much work.
func (a *abuser) ask(ctx context.Context, l link, method string, request []byte, work int) error {
	err := l.call(ctx, method, request, nil)
	if err == nil {
		a.done.Add(uint64(work))
	}
	return err
}

func (a *abuser) lookup(ctx context.Context, l link, rng *rand.Rand) error {
	return a.ask(ctx, l, quarryv1.MapService_Lookup_FullMethodName, a.requests[rng.IntN(len(a.requests))], a.Items())
}

func (a *abuser) cut(ctx context.Context, l link, _ *rand.Rand) error {
	return a.ask(ctx, l, quarryv1.MapService_Cut_FullMethodName, marshal(&quarryv1.CutRequest{Parts: uint32(a.Items())}), 1)
}

func (a *abuser) size(ctx context.Context, l link, rng *rand.Rand) error {
	m := a.group.Keys
	low := rng.IntN(m.Regions())
	keys := m.Range(low, low+1+rng.IntN(m.Regions()-low))
	request := wire.AppendRange(nil, keys)
	if a.Protocol == workload.ProtocolGRPC {
		request = marshal(&quarryv1.SizeRequest{Range: wire.RangeToProto(keys)})
	}
	return a.ask(ctx, l, quarryv1.MapService_Size_FullMethodName, request, 1)
}

// scan goes round the keyspace from a random place until a call fails, and counts the initial regions that it passes.
func (a *abuser) scan(ctx context.Context, l link, rng *rand.Rand) error {
	m := a.group.Keys
	slot := rng.IntN(m.Regions())
	request := &quarryv1.ScanRequest{Range: &quarryv1.KeyRange{Start: m.AppendStart(nil, slot)}, Limit: uint32(a.Items())}
	if a.Kind == workload.FilteredScan {
		request.Filter = &quarryv1.ScanFilter{Store: nobody}
	}
	turnPage := func(page []byte) { request.Range.Start = bytes.Clone(a.nextKey(page)) }
	for {
		if err := l.call(ctx, quarryv1.MapService_Scan_FullMethodName, marshal(request), turnPage); err != nil {
			return err
		}
		reached := m.Regions()
		if next := request.Range.Start; len(next) > 0 {
			reached = m.SlotOf(next)
		}
		a.done.Add(uint64(reached - slot))
		slot = reached % m.Regions()
		a.pause(ctx)
	}
}

// nextKey returns where the page after this one starts, without decoding the spans.
func (a *abuser) nextKey(page []byte) []byte {
	if a.Protocol != workload.ProtocolGRPC {
		d := wire.Decode(page)
		return d.Bytes()
	}
	const nextField = 2
	for len(page) > 0 {
		field, _, tagLength := protowire.ConsumeTag(page)
		value, length := protowire.ConsumeBytes(page[max(tagLength, 0):])
		if field == nextField || length < 0 {
			return value
		}
		page = page[tagLength+length:]
	}
	return nil
}

// watch asks for the whole map and its changes. It counts the messages that it reads, or else the watch itself.
func (a *abuser) watch(ctx context.Context, l link, _ *rand.Rand) error {
	conn := l.(*grpcLink)
	stream, err := conn.open(ctx, quarryv1.MapService_Watch_FullMethodName)
	if err != nil {
		return err
	}
	// A failed send is explained by the next receive.
	_, _ = stream.SendMsg(marshal(&quarryv1.WatchRequest{})), stream.CloseSend()
	if a.Kind == workload.UnreadWatch {
		a.done.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}
	for take := conn.taker(nil); ; a.done.Add(1) {
		if err := stream.RecvMsg(take); err != nil {
			return err
		}
		a.pause(ctx)
	}
}

// unreadLookup sends on a stream for as long as the replica takes it, and counts the keys sent. It
// reads only to learn why a stream has ended.
func (a *abuser) unreadLookup(ctx context.Context, l link, rng *rand.Rand) error {
	conn := l.(*grpcLink)
	stream, err := conn.open(ctx, quarryv1.MapService_LookupStream_FullMethodName)
	if err != nil {
		return err
	}
	for stream.SendMsg(a.requests[rng.IntN(len(a.requests))]) == nil {
		a.done.Add(uint64(a.Items()))
		a.pause(ctx)
	}
	for err == nil {
		err = stream.RecvMsg(conn.taker(nil))
	}
	// A client that never reads is slow to notice.
	sleep(ctx, time.Second)
	return err
}
