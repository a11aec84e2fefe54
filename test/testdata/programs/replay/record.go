package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

const (
	startMillis = 1_800_000_000_000
	stores      = 4
	logLength   = 600
)

// author writes a log. It looks at the state and at the answers, so that many of its commands are accepted.
type author struct {
	*rand.Rand
	*machine
	version state.Version
	now     int64
	// sessions has each store's latest, rollCalls what each was last asked, and tokens each subscription's.
	sessions, rollCalls [stores + 2]uint64
	tokens              map[string]uint64
	// partTokens are the last that a worker was given.
	partTokens []uint64
	// quiet is a store that sends nothing.
	quiet uint64
	// folders is "claims" or "replicated" if the stores have those from version 6 on. marks has each one's last, and rolls its roll's revision.
	folders  string
	marks    [stores + 2][2]uint64
	rolls    [stores + 2]uint64
	restored bool
}

// These are set by later.go and eighth.go.
var (
	withFolder  func(*author, *quarryv1.RegisterStoreRequest) *quarryv1.RegisterStoreRequest
	refound     func(*author)
	laterReads  = func(*machine) []proto.Message { return nil }
	eighthReads = func(*machine) []proto.Message { return nil }
	partTokens  = func(*quarryv1.Subscription) []uint64 { return nil }
)

type command struct {
	kind  state.Kind
	since state.Version
	// payload returns bytes or a message.
	payload func(*author) any
}

var commands = []command{
	{state.Reports, 1, (*author).reports},
	{state.Reports, 1, (*author).obey},
	{state.AllocateIDs, 1, func(a *author) any { return wire.AppendUints(nil, pick[uint64](a, 0, 1, 1, 3, region.MaxIDs)) }},
	{state.AllocateTimestamps, 1, func(a *author) any {
		return wire.AppendUints(nil, pick[uint64](a, 0, 1, 1, region.MaxTimestamps), a.session(a.store()))
	}},
	{state.RegisterStore, 1, (*author).register},
	{state.RegisterFeedServer, 1, func(a *author) any { return &quarryv1.RegisterFeedServerRequest{Address: a.address()} }},
	{state.SaveSubscription, 1, (*author).save},
	{state.DropSubscription, 1, func(a *author) any { return &quarryv1.DropSubscriptionRequest{Name: a.name()} }},
	{state.SetRetention, 1, (*author).retention},
	{state.RenewFeedLease, 2, (*author).lease},
	{state.AssignFeedShards, 2, (*author).shards},
	{state.Tick, 2, func(a *author) any { return pick(a, nil, wire.AppendUints(nil, uint64(a.Uptime())), []byte{1}) }},
	{state.ResetRange, 2, func(a *author) any { return &quarryv1.ResetRangeRequest{Range: pick(a, nil, a.keys(), a.keys())} }},
	{state.SkipAhead, 2, func(a *author) any { return wire.AppendUints(nil, a.position/100) }},
	{state.SetStoreLabels, 4, func(a *author) any {
		return &quarryv1.SetStoreLabelsRequest{Store: a.store(), Labels: a.labels(), Compare: a.oneIn(3), Expected: a.labels(), Changed: pick(a, nil, []string{"zone"})}
	}},
	{state.ReportStore, 4, (*author).status},
	{state.DrainStore, 4, func(a *author) any { return &quarryv1.DrainStoreRequest{Store: a.store(), Cancel: !a.oneIn(4)} }},
	{state.RemoveStore, 4, func(a *author) any {
		return &quarryv1.RemoveStoreRequest{Store: cmp.Or(a.quiet, a.store()), GiveUpKeys: !a.oneIn(3), OnlyIfDown: a.oneIn(4)}
	}},
	{state.AddOrders, 4, (*author).order},
	{state.CancelOrder, 4, func(a *author) any { return &quarryv1.CancelOrderRequest{Id: a.pending().GetId()} }},
	{state.DismissFeedServer, 4, func(a *author) any { return &quarryv1.DismissFeedServerRequest{Address: a.address()} }},
	{state.OpenLineage, 5, func(a *author) any { return wire.AppendUints(nil, a.position, a.Uint64N(2)*60_000) }},
	{state.CallStore, 5, func(a *author) any { return wire.AppendUints(nil, a.store()) }},
}

// usual is how often some kinds come, beside 2 for the others. Each seed leaves some kinds out, and has others more often.
var usual = map[state.Kind]int{
	state.Reports: 8, state.Tick: 12, state.SaveSubscription: 10, state.ReportStore: 12, state.AddOrders: 8, state.RenewFeedLease: 6,
	state.RegisterStore: 4, state.AllocateTimestamps: 4, state.SkipAhead: 1, state.OpenLineage: 1, state.ResetRange: 1, state.RemoveStore: 1,
}

func record(seed uint64) history {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 1)), machine: newMachine(), version: state.Version(1 + seed%uint64(state.Newest)), now: startMillis, tokens: map[string]uint64{}}
	defer a.Map.Close()
	var mix []command
	for _, c := range commands {
		for range cmp.Or(usual[c.kind], 2) * pick(a, 0, 1, 1, 1, 4) {
			mix = append(mix, c)
		}
	}
	h := history{Seed: seed}
	a.folders = pick(a, "", "claims", "replicated")
	// A log that starts before version 6 stays there for logLength entries, and as many follow in a release that knows a later one.
	// Most pass through version 5.
	early, skips := logLength*int(bit(a.version <= state.Version5)), state.Newest > state.Version5 && a.oneIn(4)
	length := early + logLength*int(bit(state.Newest > state.Version5))
	for i := range length {
		switch {
		case i >= early && a.version == state.Newest && i > early+stores && a.oneIn(200):
			refound(a)
			a.position++
			h.Entries = append(h.Entries, entry{Snapshot: a.snapshot()})
			a.restore(a.position, h.Entries[i].Snapshot)
			continue
		case i >= early && (a.version <= state.Version5 || a.oneIn(300)):
			if a.version == state.Version5+1 {
				// The release of version 7 keeps a little more of version 6 than a snapshot does.
				a.restore(a.position, a.snapshot())
			}
			a.version = min(max(a.version, state.Version5)+pick[state.Version](a, 1, 1, 2), state.Newest)
		case i == early-50 && !skips:
			a.version = state.Version5
		case i < early && a.oneIn(200):
			a.version = min(a.version+pick[state.Version](a, 1, 1, 4), state.Version5)
		}
		if a.oneIn(100) {
			a.quiet = a.Uint64N(stores + 1)
		}
		if a.now += a.Int64N(500); a.oneIn(50) {
			a.now += pick[int64](a, -60_000, 40_000, 4_000_000)
		}
		var data []byte
		var requests []any
		for data == nil || a.oneIn(4) {
			c := pick(a, mix...)
			if i < stores {
				c = command{state.RegisterStore, 1, func(a *author) any {
					if early == 0 {
						return withFolder(a, a.registration(uint64(i+1)))
					}
					return a.registration(uint64(i + 1))
				}}
			}
			for repeat := 1 + 12*bit(c.kind == state.Tick && a.oneIn(8)); repeat > 0 && c.since <= a.version; repeat-- {
				requests = append(requests, c.payload(a))
				data = a.appendCommand(data, c.kind, requests[len(requests)-1])
			}
		}
		state.Stamp(data, a.version, a.now)
		e := entry{Data: data, Answers: a.apply(data)}
		a.learn(requests)
		if i == logLength-1 || i == length-1 || a.oneIn(20) || a.version == state.Version5 && i > 0 && h.Entries[i-1].Answers == "" {
			if e.Snapshot = a.snapshot(); a.version >= state.Version5 {
				e.Reads = a.reads()
			}
		}
		h.Entries = append(h.Entries, e)
	}
	return h
}

func (a *author) appendCommand(data []byte, kind state.Kind, request any) []byte {
	payload, _ := request.([]byte)
	if message, is := request.(proto.Message); is {
		payload = must(proto.Marshal(later(a, message)))
		// A wrapped command's answer is kept in the state, with its words.
		if reworded := a.version == state.Version5+1 && kind == state.RegisterStore; a.version >= state.Version5 && !reworded && a.oneIn(4) {
			key := fmt.Appendf(nil, "%16d", a.position/8*8+a.Uint64N(8))
			try := wire.AppendBytes(wire.AppendBytes(wire.AppendUints(nil, uint64(kind), a.position+bit(a.oneIn(20))*5), key), key)
			kind, payload = state.Once, wire.AppendBytes(try, payload)
		}
	}
	return state.AppendCommand(data, kind, payload)
}

// later sometimes adds a field that only a later version knows, as a leader of the last release passes it on.
func later[T proto.Message](a *author, message T) T {
	if a.version >= state.Version5 && a.oneIn(5) {
		number := pick[protowire.Number](a, 130, 131, 132, 150, 151, 170, 171, 200)
		if a.oneIn(2) {
			message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1+a.Uint64N(2)))
		} else {
			message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil))
		}
	}
	return message
}

func (a *author) learn(requests []any) {
	for i, request := range requests {
		switch request := request.(type) {
		case *quarryv1.SaveSubscriptionRequest:
			var response quarryv1.SaveSubscriptionResponse
			if proto.Unmarshal(a.results[i].Body, &response) == nil && response.GetSubscription().GetFencingToken() != 0 {
				a.tokens[request.GetSubscription().GetName()] = response.GetSubscription().GetFencingToken()
			}
			if given := partTokens(response.GetSubscription()); len(given) > 0 {
				a.partTokens = given
			}
		case *quarryv1.ReportStoreRequest:
			var response quarryv1.ReportStoreResponse
			_ = proto.Unmarshal(a.results[i].Body, &response)
			a.rollCalls[request.GetStore()] = response.GetRollCall()
			if field := response.ProtoReflect().Descriptor().Fields().ByName("roll_revision"); field != nil {
				a.rolls[request.GetStore()] = response.ProtoReflect().Get(field).Uint()
			}
		case *quarryv1.RegisterStoreRequest:
			if a.results[i].Err == nil {
				a.sessions[request.GetStore().GetId()] = request.GetSession()
			}
		}
	}
}

func pick[T any](a *author, options ...T) T { return options[a.IntN(len(options))] }

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func (a *author) oneIn(n int) bool { return a.IntN(n) == 0 }
func (a *author) name() string     { return pick(a, "a", "a", "a", "b", "b", "") }
func (a *author) address() string  { return pick(a, "f:1", "f:1", "f:2", "f:2", "f:0", "f") }
func (a *author) key() []byte      { return []byte{byte('a' + a.IntN(12))} }

func (a *author) labels() map[string]string {
	return pick(a, nil, nil, map[string]string{"zone": "a"}, map[string]string{"zone": "b", "rack": "1"})
}

func (a *author) store() uint64 {
	for {
		if id := 1 + a.Uint64N(stores+bit(a.oneIn(10))); id != a.quiet {
			return id
		}
	}
}

func (a *author) session(store uint64) uint64 {
	return pick(a, a.sessions[store], a.sessions[store], a.sessions[store], a.sessions[a.store()], a.Uint64N(a.position/20+2))
}

func (a *author) keys() *quarryv1.KeyRange {
	start := a.key()
	return &quarryv1.KeyRange{Start: pick(a, start, start, nil), End: pick(a, []byte{start[0] + 1}, []byte{start[0] + 3}, nil)}
}

// timestamp is seldom in the future.
func (a *author) timestamp() uint64 {
	newest := uint64(a.Issued().Timestamp)
	return pick(a, newest, newest, newest-min(newest, a.Uint64N(30_000<<18)), newest+bit(a.oneIn(4))*a.Uint64N(100_000<<18), 0)
}
