package calls

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func (f *fixture) dial(server *localcluster.Process) *grpc.ClientConn {
	if f.conns[server] == nil {
		conn, err := dial.GRPC(server.Addr, nil, security.Replica)
		require.NoError(f.tb, err)
		f.tb.Cleanup(func() { _ = conn.Close() })
		f.conns[server] = conn
	}
	return f.conns[server]
}

// atLeader looks for the leader again after an election, as any gRPC client must.
func (f *fixture) atLeader(run func(quarryv1.MapServiceClient) error) error {
	for began := time.Now(); ; {
		err := run(quarryv1.NewMapServiceClient(f.dial(f.leader)))
		if status.Code(err) != codes.Unavailable || time.Since(began) > patience {
			return err
		}
		if f.leader, err = f.Leader(); err != nil {
			return err
		}
	}
}

// route is a read over gRPC and over HTTP, where it is a GET if its request is empty.
type route struct {
	name, method, path string
	request            proto.Message
}

// both returns a route's two calls. Each includes decoding the answer, and measure must find want in it.
func both[Answer proto.Message](f *fixture, server *localcluster.Process, r route, want uint64, measure func(Answer) uint64) []call {
	ctx, conn := f.tb.Context(), f.dial(server)
	fresh := func() (answer Answer) { return answer.ProtoReflect().New().Interface().(Answer) }
	return []call{timed("grpc/"+r.name, func() error {
		answer := fresh()
		err := conn.Invoke(ctx, "/quarry.v1."+r.method, r.request, answer)
		return same(measure(answer), want, err)
	}), timed("http/"+r.name, func() error {
		answer := fresh()
		err := f.ask(server, r.path, r.request, func(body io.Reader) error {
			text, err := io.ReadAll(body)
			return cmp.Or(err, protojson.Unmarshal(text, answer))
		})
		return same(measure(answer), want, err)
	})}
}

func (f *fixture) ask(server *localcluster.Process, path string, message proto.Message, read func(io.Reader) error) (err error) {
	method, body := http.MethodGet, []byte(nil)
	if proto.Size(message) > 0 {
		method = http.MethodPost
		body, err = protojson.Marshal(message)
	}
	request, requestErr := http.NewRequestWithContext(f.tb.Context(), method, "http://"+server.HTTPAddr+path, bytes.NewReader(body))
	if err := cmp.Or(err, requestErr); err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return cmp.Or(same(response.StatusCode, http.StatusOK, nil), read(response.Body))
}

func (f *fixture) protoCalls() (calls []call) {
	add := func(more ...call) { calls = append(calls, more...) }
	spanID := func(s *quarryv1.Span) uint64 { return s.GetRegion().GetId() }
	for _, n := range []int{1, region.MaxBatch} {
		request, want := new(quarryv1.LookupRequest), uint64(0)
		for i := range n {
			request.Queries, want = append(request.Queries, f.query(i)), want+f.keys.ID(f.spread(i))
		}
		add(both(f, f.leader, route{fmt.Sprint("Lookup/", n), "MapService/Lookup", "/v1/lookup", request}, want,
			func(a *quarryv1.LookupResponse) uint64 { return sum(a.GetSpans(), spanID) })...)
		add(both(f, f.leader, route{fmt.Sprint("Scan/", n), "MapService/Scan", "/v1/scan", &quarryv1.ScanRequest{Limit: uint32(n)}}, f.keys.ID(0),
			func(a *quarryv1.ScanResponse) uint64 { return sum(a.GetSpans()[:min(1, len(a.GetSpans()))], spanID) })...)
		if n > 1 {
			add(f.unparsed("Lookup/16384", "/v1/lookup", request, func(regions int) bool { return regions == n }),
				f.unparsed("Scan/16384", "/v1/scan", &quarryv1.ScanRequest{Limit: uint32(n)}, func(regions int) bool { return regions >= min(f.regions, n/4) }))
		}
	}
	for _, n := range []uint32{2, region.MaxParts} {
		add(both(f, f.leader, route{fmt.Sprint("Cut/", n), "MapService/Cut", "/v1/cut", &quarryv1.CutRequest{Parts: n}}, f.bytes,
			func(a *quarryv1.CutResponse) uint64 { return sum(a.GetParts(), (*quarryv1.Part).GetBytes) })...)
	}
	sizes := new(quarryv1.SizesRequest)
	for part := range 1000 {
		sizes.Ranges = append(sizes.Ranges, wire.RangeToProto(f.keys.Range(part*f.regions/1000, (part+1)*f.regions/1000)))
	}
	add(both(f, f.leader, route{"Sizes/1000", "MapService/Sizes", "/v1/sizes", sizes}, f.bytes,
		func(a *quarryv1.SizesResponse) uint64 { return sum(a.GetSizes(), (*quarryv1.SizeResponse).GetBytes) })...)
	add(both(f, f.leader, route{"Size", "MapService/Size", "/v1/size", new(quarryv1.SizeRequest)}, f.bytes, (*quarryv1.SizeResponse).GetBytes)...)
	add(both(f, f.leader, route{"StoreTotals", "MapService/StoreTotals", "/v1/store-totals", new(quarryv1.StoreTotalsRequest)}, f.bytes,
		func(a *quarryv1.StoreTotalsResponse) uint64 {
			return sum(a.GetTotals(), (*quarryv1.StoreTotal).GetLeaderBytes)
		})...)
	add(both(f, f.leader, route{"ListStores", "MapService/ListStores", "/v1/stores", new(quarryv1.ListStoresRequest)}, uint64(f.stores),
		func(a *quarryv1.ListStoresResponse) uint64 { return uint64(len(a.GetStores())) })...)
	add(both(f, f.leader, route{"Status", "ClusterService/Status", "/v1/status", new(quarryv1.StatusRequest)}, uint64(f.regions),
		(*quarryv1.StatusResponse).GetRegions)...)
	add(both(f, f.leader, route{"ListSubscriptions", "FeedRegistryService/ListSubscriptions", "/v1/subscriptions", new(quarryv1.ListSubscriptionsRequest)},
		uint64(min(f.subscriptions, 256)), func(a *quarryv1.ListSubscriptionsResponse) uint64 { return uint64(len(a.GetSubscriptions())) })...)
	add(both(f, f.leader, route{"ListFeedServers", "FeedRegistryService/ListFeedServers", "/v1/feed-servers", new(quarryv1.ListFeedServersRequest)}, 1,
		func(a *quarryv1.ListFeedServersResponse) uint64 { return uint64(len(a.GetServers())) })...)
	add(both(f, f.leader, route{"GetRetention", "FeedRegistryService/GetRetention", "/v1/retention", new(quarryv1.GetRetentionRequest)}, 600_000,
		func(a *quarryv1.GetRetentionResponse) uint64 { return uint64(a.GetWindowMillis()) })...)
	add(both(f, f.feed, route{"FeedStatus", "FeedService/FeedStatus", "/v1/feed-status", new(quarryv1.FeedStatusRequest)}, f.Client.ClusterID(),
		(*quarryv1.FeedStatusResponse).GetClusterId)...)
	add(both(f, f.feed, route{"Lag", "FeedService/Lag", "/v1/lag", new(quarryv1.LagRequest)}, f.Client.ClusterID(),
		func(a *quarryv1.LagResponse) uint64 { return a.GetStatus().GetClusterId() })...)
	for _, page := range []struct{ path, want string }{{"/metrics", "quarry_regions "}, {"/overview", fmt.Sprintf(`"regions":"%d"`, f.regions)}} {
		add(timed("http"+page.path, func() error {
			return f.ask(f.leader, page.path, nil, func(body io.Reader) error {
				text, err := io.ReadAll(body)
				return same(bytes.Contains(text, []byte(page.want)), true, err)
			})
		}))
	}
	add(timed("http/Watch/all", func() error { return f.ask(f.leader, "/v1/watch", nil, f.readWatch) }))
	add(f.unparsed("Watch/all", "/v1/watch", nil, func(regions int) bool { return regions == f.regions }))
	return append(calls, f.streams()...)
}

// unparsed is a call over HTTP that only counts the regions in its answer, since parsing those takes longer than the server does.
// It reads a watch up to the first position.
func (f *fixture) unparsed(name, path string, request proto.Message, right func(regions int) bool) call {
	return timed("http-unparsed/"+name, func() error {
		return f.ask(f.leader, path, request, func(body io.Reader) error {
			lines, regions := bufio.NewScanner(body), 0
			lines.Buffer(nil, 4*region.MaxMessageBytes)
			for more := true; more && lines.Scan(); more = bytes.Contains(lines.Bytes(), []byte(`"position":"0"`)) {
				regions += bytes.Count(lines.Bytes(), []byte("confVer"))
			}
			return same(right(regions), true, lines.Err())
		})
	})
}

func (f *fixture) query(i int) *quarryv1.Query {
	return &quarryv1.Query{By: &quarryv1.Query_Key{Key: f.key(f.spread(i))}}
}

func (f *fixture) readWatch(body io.Reader) error {
	for lines, count := json.NewDecoder(body), 0; ; {
		var line struct {
			Result struct {
				Position string
				Regions  []struct{}
			}
		}
		err := lines.Decode(&line)
		count += len(line.Result.Regions)
		if err != nil || line.Result.Position != "0" {
			return same(count, f.regions, err)
		}
	}
}

// streams has the calls that the Go client makes in its compact form instead. It makes the rest over gRPC.
func (f *fixture) streams() []call {
	ctx := f.tb.Context()
	var service quarryv1.MapServiceClient
	calls := []call{
		timed("grpc/AllocateIds", func() error {
			answer, err := service.AllocateIds(ctx, &quarryv1.AllocateIdsRequest{Count: 1})
			return same(answer.GetFirst() > uint64(f.regions), true, err)
		}),
		timed("grpc/AllocateTimestamps", func() error {
			answer, err := service.AllocateTimestamps(ctx, &quarryv1.AllocateTimestampsRequest{Count: 1})
			return same(answer.GetFirst() > 0, true, err)
		}),
		timed("grpc/LookupStream/1000", func() error {
			return exchange(ctx, service.LookupStream, pipelined,
				func(i int) *quarryv1.LookupRequest {
					return &quarryv1.LookupRequest{Queries: []*quarryv1.Query{f.query(i)}}
				},
				func(i int, a *quarryv1.LookupResponse) bool {
					return len(a.GetSpans()) == 1 && a.GetSpans()[0].GetRegion().GetId() == f.keys.ID(f.spread(i))
				})
		}),
	}
	for _, n := range []int{1, region.MaxBatch} {
		var request *quarryv1.ReportRequest
		calls = append(calls, call{fmt.Sprint("grpc/Report/", n), func() error {
			reports, err := f.firstReports(n, 0)
			request = new(quarryv1.ReportRequest)
			for _, r := range reports {
				r.Range, r.Peers = region.Range{}, nil
				piece := &quarryv1.RegionReport{Seen: 1, Region: wire.RegionToProto(&region.Span{Region: r.Region}), Counter: r.Counter, Short: true}
				request.Reports = append(request.Reports, &quarryv1.Report{Pieces: []*quarryv1.RegionReport{piece}})
			}
			return err
		}, func() error {
			return exchange(ctx, service.Report, 1, func(int) *quarryv1.ReportRequest { return request }, func(_ int, a *quarryv1.ReportResponse) bool {
				return allSaved(a, len(request.GetReports()))
			})
		}})
	}
	for i, c := range calls {
		calls[i].run = func() error {
			return f.atLeader(func(leader quarryv1.MapServiceClient) error { service = leader; return c.run() })
		}
	}
	return calls
}

func allSaved(a *quarryv1.ReportResponse, pieces int) bool {
	return len(a.GetAnswers()) == pieces &&
		!slices.ContainsFunc(a.GetAnswers(), func(a *quarryv1.ReportAnswer) bool { return a.GetVerdict() != quarryv1.Verdict_VERDICT_SAVED })
}

// exchange sends n requests on a new stream without waiting, and checks their answers.
func exchange[Request, Answer any](
	ctx context.Context, open func(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[Request, Answer], error),
	n int, request func(i int) *Request, right func(i int, answer *Answer) bool,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := open(ctx)
	if err != nil {
		return err
	}
	go func() {
		for i := range n {
			_ = stream.Send(request(i)) // Recv says why it failed.
		}
	}()
	for i := range n {
		if answer, err := stream.Recv(); err != nil || !right(i, answer) {
			return cmp.Or(err, errors.New("a wrong answer"))
		}
	}
	return nil
}
