package reading

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func TestAnswersAreEncodedAsGeneratedCodeWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	n := func() uint64 { return random.Uint64() >> random.IntN(70) }
	key := func() []byte { return bytes.Repeat([]byte{'k'}, random.IntN(1<<random.IntN(15))) }
	same := func(want proto.Message, encoded []byte) {
		got := want.ProtoReflect().New().Interface()
		require.NoError(t, proto.Unmarshal(encoded, got))
		require.True(t, proto.Equal(want, got), "%.500v\n%.500v", want, got)
	}
	var c protobufCodec
	for range 2000 {
		keys, next := region.Range{Start: key(), End: key()}, key()
		span := &region.Span{Region: region.Region{
			ID: n(), Range: keys, Epoch: region.Epoch{Version: n(), ConfVer: n()}, Leader: n(), Term: n(), Peers: []uint64{n(), n()}, Bytes: n(), Keys: n(),
		}}
		span.HeardMillis = int64(n())
		span.Roles = &region.Roles{Learners: []uint64{n(), n()}[:random.IntN(3)], Lagging: slices.Repeat([]uint64{n()}, random.IntN(16))}
		same(&quarryv1.ScanResponse{Spans: []*quarryv1.Span{wire.SpanToProto(span)}, Next: next}, c.endScan(c.appendSpan(nil, span, 0), next))
		same(&quarryv1.LookupResponse{Spans: []*quarryv1.Span{{}, wire.SpanToProto(span)}}, c.appendSpan(c.appendSpan(nil, nil, 0), span, 0))
		same(&quarryv1.WatchResponse{Regions: []*quarryv1.Region{wire.RegionToProto(span)}}, appendRegion(nil, watchRegions, span, false))
		marked := wire.RegionToProto(span)
		marked.MarkedUnmeasured = true
		same(&quarryv1.WatchResponse{Regions: []*quarryv1.Region{marked}}, appendRegion(nil, watchRegions, span, true))

		s := region.Size{Position: n(), Bytes: n(), Keys: n(), Regions: n(), InsideBytes: n(), HasGaps: n()%2 == 0}
		same(&quarryv1.SizeResponse{Position: s.Position, Bytes: s.Bytes, Keys: s.Keys, Regions: s.Regions, InsideBytes: s.InsideBytes, HasGaps: s.HasGaps},
			c.appendSize(nil, s))
		p := region.Part{Range: keys, Bytes: n(), Keys: n(), Regions: n(), HasGaps: n() > 0}
		same(&quarryv1.CutResponse{Parts: []*quarryv1.Part{{Range: wire.RangeToProto(keys), Bytes: p.Bytes, Keys: p.Keys, Regions: p.Regions, HasGaps: p.HasGaps}}}, appendPart(nil, &p))
		o := region.StoreTotal{Store: n(), LeaderBytes: n(), LeaderKeys: n(), LeaderRegions: n(), PeerBytes: n(), PeerRegions: n(), UnconfirmedRegions: n()}
		same(&quarryv1.StoreTotalsResponse{Totals: []*quarryv1.StoreTotal{{
			Store: o.Store, LeaderBytes: o.LeaderBytes, LeaderKeys: o.LeaderKeys, LeaderRegions: o.LeaderRegions, PeerBytes: o.PeerBytes, PeerRegions: o.PeerRegions,
			UnconfirmedRegions: o.UnconfirmedRegions,
		}}}, appendStoreTotal(nil, &o))
	}
}

func TestLookupsAreDecodedAsGeneratedCodeWould(t *testing.T) {
	whole, err := proto.Marshal(&quarryv1.LookupRequest{Paged: true, Queries: []*quarryv1.Query{
		{By: &quarryv1.Query_Key{}}, {By: &quarryv1.Query_BeforeKey{BeforeKey: []byte("key")}}, {By: &quarryv1.Query_Id{Id: 1 << 40}},
	}})
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(3, 4))
	for i := range 20000 {
		body := bytes.Clone(whole)
		for range i % 3 {
			body[random.IntN(len(body))] = byte(random.IntN(1 << random.IntN(9)))
		}
		var request quarryv1.LookupRequest
		valid := proto.Unmarshal(body, &request) == nil
		var want []region.Query
		for _, q := range request.GetQueries() {
			want, valid = append(want, queryFromProto(q)), valid && q.GetBy() != nil
		}
		got, paged, err := protobufCodec{}.decodeLookup(nil, body)
		if valid {
			require.NoError(t, err, "%x", body)
			require.Equal(t, want, got, "%x", body)
			require.Equal(t, request.GetPaged(), paged, "%x", body)
		} else if err == nil {
			require.Error(t, proto.Unmarshal(body, &request), "%x has a query that names nothing", body)
		}
	}
}

func queryFromProto(q *quarryv1.Query) region.Query {
	switch by := q.GetBy().(type) {
	case *quarryv1.Query_Id:
		return region.Query{By: region.ByID, ID: by.Id}
	case *quarryv1.Query_BeforeKey:
		return region.Query{By: region.BeforeKey, Key: by.BeforeKey}
	default:
		return region.Query{By: region.ByKey, Key: q.GetKey()}
	}
}
