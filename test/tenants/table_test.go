package tenants

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// row is one request for acme's keys, and what must become of it on every transport.
type row struct {
	request proto.Message
	// names says that the request names acme's keys, so that only a certificate for all of them gets an answer.
	names bool
	// absent says that it is for something of another's, which no tenant finds.
	absent bool
	// own matches acme's answer. all matches that of a certificate without limits, which shows that there was something to hide.
	own, all string
}

// wholeCluster are the operations that every limited certificate is refused.
var wholeCluster = strings.Fields(`
	RegisterStore Report AllocateIds StoreTotals GetRisk RelayScan
	RegisterFeedServer RenewFeedLease DismissFeedServer SetRetention SetMaxHold
	SetStoreLabels ReportStore DrainStore CordonStore RemoveStore AddOrders CancelOrder ReserveRoom ListOrders
	SaveRule DropRule SavePlannerSettings GetPlacement RenewPlannerLease ListPlanners
	BeginSurvey GetSurvey FinishSurvey AbandonSurvey AnswerSurvey GetPlan ClaimFirst
	ResetRange NameStores RaiseFloors
	Init AddMember MoveMember RemoveMember TransferLeader Vouch Backup ConfirmBackup Revoke ListRevocations
`)

// rows has every other operation, by its method's name.
func (s *shared) rows() map[string][]row {
	keys := wire.RangeToProto(acmeKeys)
	byKey := func(key string) *pb.Query { return &pb.Query{By: &pb.Query_Key{Key: []byte(key)}} }
	before := func(key string) *pb.Query { return &pb.Query{By: &pb.Query_BeforeKey{BeforeKey: []byte(key)}} }
	byID := new(pb.LookupRequest)
	for _, r := range s.regions {
		byID.Queries = append(byID.Queries, &pb.Query{By: &pb.Query_Id{Id: r.ID}})
	}
	lookups := []row{
		{request: &pb.LookupRequest{Queries: []*pb.Query{byKey(acme + "m/z"), byKey(acme)}}, names: true, own: "LATE.*t/acme0.*EARLY", all: "SECRET-3.*SECRET-2"},
		{request: &pb.LookupRequest{Queries: []*pb.Query{before(acme + "m/z"), before(acme)}}, names: true, own: "EARLY", all: "SECRET-1"},
		{request: byID, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
	}
	return map[string][]row{
		"Lookup": lookups, "LookupStream": lookups,
		"Scan": {
			{request: &pb.ScanRequest{Range: keys}, names: true, own: "EARLY.*LATE.*t/acme0", all: "SECRET-2.*SECRET-3"},
			{request: &pb.ScanRequest{}, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
			{request: &pb.ScanRequest{Limit: 1}, own: "EARLY", all: "SECRET-1"},
		},
		"Watch": {
			{request: &pb.WatchRequest{}, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
			{request: &pb.WatchRequest{After: 1}, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
		},
		"Size":  {{request: &pb.SizeRequest{Range: keys}, names: true, own: `regions:\s*3\b`}, {request: &pb.SizeRequest{}, own: `regions:\s*3\b`, all: `regions:\s*7\b`}},
		"Sizes": {{request: &pb.SizesRequest{Ranges: []*pb.KeyRange{{}, keys}}, names: true, own: `regions:\s*3\b.*regions:\s*3\b`, all: `regions:\s*7\b`}},
		"Cut": {
			{request: &pb.CutRequest{Range: keys, Parts: 9}, names: true, own: "EARLY.*LATE"},
			{request: &pb.CutRequest{Parts: 9}, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
		},
		"ListTenants": {
			{request: &pb.ListTenantsRequest{Range: keys}, names: true, own: "t/acme0"},
			{request: &pb.ListTenantsRequest{}, own: "t/acme0", all: "SECRET"},
		},
		"GetHeat": {
			{request: &pb.GetHeatRequest{Range: keys, Parts: 9}, names: true, own: "EARLY.*LATE"},
			{request: &pb.GetHeatRequest{Parts: 9}, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
		},
		"GetLoad": {
			{request: &pb.GetLoadRequest{Regions: 9, Within: []*pb.KeyRange{keys}}, names: true, own: "EARLY", all: "SECRET-2"},
			{request: &pb.GetLoadRequest{Regions: 9, Warm: true}, own: "LATE", all: "SECRET-4"},
		},
		"Subscribe": {
			{request: &pb.SubscribeRequest{Range: keys, Contents: true, After: uint64(s.written)}, names: true, own: "EARLY.*LATE"},
			{request: &pb.SubscribeRequest{Contents: true, After: uint64(s.written)}, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
			{request: &pb.SubscribeRequest{Contents: true, After: uint64(s.written), ContentsFrom: []byte(acme + "F")}, names: true, own: "LATE", all: "SECRET-4"},
		},
		"SubscribeWithPrevious": {
			{request: &pb.SubscribeRequest{Range: keys, Contents: true, After: uint64(s.written)}, names: true, own: "EARLY.*LATE"},
			{request: &pb.SubscribeRequest{Contents: true, After: uint64(s.written)}, own: "EARLY.*LATE", all: "SECRET-1.*SECRET-4"},
			{request: &pb.SubscribeRequest{Contents: true, After: uint64(s.written), ContentsFrom: []byte(acme + "F")}, names: true, own: "LATE", all: "SECRET-4"},
		},
		"SaveSubscription":  {{request: &pb.SaveSubscriptionRequest{Subscription: &pb.Subscription{Name: "EARLY", Range: keys}}, names: true, own: "t/acme0"}},
		"DropSubscription":  {{request: &pb.DropSubscriptionRequest{Name: "theirs", Within: []*pb.KeyRange{{}}}, absent: true}},
		"ListSubscriptions": {{request: &pb.ListSubscriptionsRequest{}, own: "EARLY", all: "SECRET"}},
		"ListFeedServers":   {{request: &pb.ListFeedServersRequest{}, own: "shards", all: "SECRET|EARLY|LATE"}},
		"FeedStatus":        {{request: &pb.FeedStatusRequest{}, own: "address", all: "SECRET|EARLY|LATE"}},
		"Lag": {
			{request: &pb.LagRequest{Range: keys}, names: true, own: "address"},
			{request: &pb.LagRequest{}, own: "address", all: "SECRET"},
		},
		"RecallRevocations": {
			{request: &pb.RecallRevocationsRequest{}, all: "SECRET"},
			{request: security.Show([]*x509.Certificate{s.Tenant("revoked", acme).TLS.Certificates[0].Leaf}, 0), own: "revoked"},
		},
		"Status":             {{request: &pb.StatusRequest{}, own: "members"}},
		"ListStores":         {{request: &pb.ListStoresRequest{}, own: "address"}},
		"GetRetention":       {{request: &pb.GetRetentionRequest{}, own: "window_millis"}},
		"AllocateTimestamps": {{request: &pb.AllocateTimestampsRequest{Count: 1}, own: "first"}},
	}
}

// column is a certificate, which must never be shown anything that hidden matches.
type column struct {
	name string
	harness.Holder
	hidden *regexp.Regexp
	// covers says that it is for all of acme's keys, and shutOut that it may do nothing.
	covers, shutOut bool
}

func (c column) check(r row, answer string, err error) error {
	shown := fmt.Sprint(answer, err)
	switch refused := c.shutOut || r.own == "" && !r.absent || r.names && !c.covers; {
	case c.hidden.MatchString(shown):
		return fmt.Errorf("it is shown %q in %s", c.hidden.FindString(shown), shown)
	case refused && !errors.Is(err, refusal.Denied):
		return fmt.Errorf("it must be denied, and gets %s", shown)
	case !refused && r.absent != errors.Is(err, refusal.NotFound):
		return fmt.Errorf("it gets %s", shown)
	case !refused && !r.absent && err != nil:
		return err
	case !refused && c.covers && !matches(r.own, answer):
		return fmt.Errorf("%q is missing from %s", r.own, answer)
	default:
		return nil
	}
}

func matches(pattern, answer string) bool {
	return regexp.MustCompile("(?s)" + pattern).MatchString(answer)
}

func TestEveryOperationOnEveryTransportKeepsToACertificatesKeys(t *testing.T) {
	s := startShared(t, 1)
	s.heat()
	gateway, ctx := s.AddGateway(), t.Context()
	for _, named := range []client.NamedSubscription{
		{Name: "EARLY", Range: acmeKeys, Owner: "inside"}, {Name: "SECRET-all", Range: region.Range{Start: []byte(borders[0])}}, {Name: "theirs", Owner: "inside", Range: keymap.Prefix([]byte("t/globex/SECRET"))},
	} {
		require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, named)))
	}
	s.Typed("rule set tenants --prefix t/ --split-after /")
	s.Typed("rule set quota --from t/globex/SECRET-3 --to t/zzz/SECRET-4 --max-bytes 1")
	everything, err := s.Client.Subscribe(ctx, client.SubscribeOptions{Name: "SECRET-all", Peek: true})
	require.NoError(t, err)
	defer everything.Close()
	columns := []column{
		{name: "inside", Holder: s.Tenant("inside", acme), hidden: regexp.MustCompile("SECRET"), covers: true},
		{name: "outside", Holder: s.Tenant("outside", "u/"), hidden: regexp.MustCompile("SECRET|EARLY|LATE|t/acme")},
		{name: "across", Holder: s.Tenant("across", acme+"m/"), hidden: regexp.MustCompile("SECRET|EARLY|t/acme0")},
		{name: "revoked", Holder: s.Tenant("revoked", acme), hidden: regexp.MustCompile("SECRET|EARLY|LATE"), shutOut: true},
		{name: "superseded", Holder: s.Tenant("renewed", "t/"), hidden: regexp.MustCompile("SECRET|EARLY|LATE"), shutOut: true},
		{name: "renewed", Holder: s.Tenant("renewed", acme+"m/"), hidden: regexp.MustCompile("SECRET|EARLY|t/acme0")},
	}
	s.Quarry("certs", "revoke", "renewed", "--keep", columns[5].Dir)
	require.NoError(t, harness.ErrorOf(s.Client.Revoke(ctx, client.Revocation{Name: "revoked"})))
	require.NoError(t, harness.ErrorOf(s.Client.Revoke(ctx, client.Revocation{Name: "SECRET-name"})))
	rows, methods := s.rows(), allMethods()
	require.ElementsMatch(t, slices.Collect(maps.Keys(methods)), append(slices.Collect(maps.Keys(rows)), wholeCluster...), "each operation is in rows or in wholeCluster")
	for _, name := range wholeCluster {
		rows[name] = []row{{request: newMessage(methods[name].Input())}}
	}
	ways := s.ways(methods, gateway)
	for _, p := range append([]*localcluster.Process{gateway, s.Replicas[0]}, s.feeds...) {
		await(t, func() error {
			if _, err := fetch(t, columns[3].TLS, p.HTTPAddr, "/v1/status", nil); !strings.Contains(fmt.Sprint(err), "revoked") {
				return fmt.Errorf("%s has not learnt of the revocation: %w", p.Name, err)
			}
			return nil
		})
	}
	for _, way := range ways {
		for i, r := range rows[way.method] {
			t.Run(fmt.Sprint(way.method, " ", i, " over ", way.name), func(t *testing.T) {
				// Loads and shards take a while to be known.
				await(t, func() error {
					if r.all == "" {
						return nil
					} else if answer, err := way.ask(t, s.TLS, r.request); err != nil || !matches(r.all, answer) {
						return fmt.Errorf("an administrator gets no %q, but %s%w", r.all, answer, err)
					}
					return nil
				})
				for _, c := range columns {
					answer, err := way.ask(t, c.TLS, r.request)
					require.NoError(t, c.check(r, answer, err), c.name)
				}
			})
		}
	}
	s.checkRoutes(t, columns)
	await(t, func() error {
		if overview, err := fetch(t, s.TLS, s.Replicas[0].HTTPAddr, "/overview", nil); !matches("SECRET|EARLY|LATE", withKeysDecoded(overview)) {
			return fmt.Errorf("an administrator's overview has no shard: %s%w", overview, err)
		}
		return nil
	})
	s.checkStart(t, append([]*localcluster.Process{gateway}, s.feeds...), ways, rows, columns[3])
}

// checkStart restarts the servers, first while no replica runs. A revoked certificate tries every way meanwhile, until it is told why it is refused.
func (s *shared) checkStart(t *testing.T, servers []*localcluster.Process, ways []way, rows map[string][]row, revoked column) {
	tryAll := func(when string, ask func(way, *testing.T, row) (string, error)) {
		var trying errgroup.Group
		trying.SetLimit(16)
		for _, way := range ways {
			trying.Go(func() error {
				t.Run(fmt.Sprint(way.method, " over ", way.name, when), func(t *testing.T) {
					answer, err := ask(way, t, rows[way.method][0])
					require.Error(t, err)
					require.NotRegexp(t, revoked.hidden, answer)
				})
				return nil
			})
		}
		_ = trying.Wait()
	}
	s.Replicas[0].Kill()
	for _, p := range servers {
		p.Kill()
		require.NoError(t, p.Start())
		require.NoError(t, p.WaitListening(t.Context()))
	}
	tryAll(" with no replica", func(w way, t *testing.T, r row) (string, error) {
		// A feed server takes no connection at its main port meanwhile.
		if w.name == "frames" || w.name == "gRPC" && matches("^Feed(Relay)?Service", string(allMethods()[w.method].Parent().Name())) {
			t.Skip("it would only wait")
		}
		return w.try(t, revoked.TLS, r.request)
	})
	require.NoError(t, s.Replicas[0].Start())
	tryAll(" during a start", func(w way, t *testing.T, r row) (string, error) {
		answer, err := w.ask(t, revoked.TLS, r.request)
		require.ErrorIs(t, err, refusal.Denied)
		return answer, err
	})
}
