package dashboard

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/survey"
)

// overviewTimeout is how long a frozen server can hold up an overview.
const overviewTimeout = 1500 * time.Millisecond

// Overview serves what the page shows of the other servers, which a browser may not ask by itself.
// Concurrent requests share one survey.
type Overview struct {
	// Address is that of this replica's gRPC port, and Self a connection to it.
	Address string
	Self    grpc.ClientConnInterface
	// Client reaches the other replicas, and TLS the feed servers.
	Client *client.Client
	TLS    *tls.Config

	surveys singleflight.Group
}

// overview is the JSON answer. A list that could not be read is null, and a problem says why.
type overview struct {
	Healthy  bool         `json:"healthy"`
	Problems []string     `json:"problems"`
	Leader   *reading     `json:"leader"`
	Replicas []replicaRow `json:"replicas"`
	Feeds    []feedRow    `json:"feeds"`
}

// reading is the leader's status. Its age lets the page compute rates however long a survey takes.
type reading struct {
	Status    json.RawMessage `json:"status"`
	AgeMillis int64           `json:"ageMillis"`
}

type replicaRow struct {
	ID      uint64          `json:"id"`
	Address string          `json:"address"`
	State   string          `json:"state"`
	Trouble string          `json:"trouble"`
	Status  json.RawMessage `json:"status"`
}

type feedRow struct {
	Shard   string `json:"shard"`
	Address string `json:"address"`
	Trouble string `json:"trouble"`
	// Subscribers is null if the server did not answer, and LagMillis also until it has resolved.
	Subscribers *uint32 `json:"subscribers"`
	LagMillis   *int64  `json:"lagMillis"`
	HeldBy      string  `json:"heldBy"`
}

func (o *Overview) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	result, _, _ := o.surveys.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), overviewTimeout)
		defer cancel()
		return newOverview(o.observe(ctx)), nil
	})
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(result) // It fails only if the page has gone.
}

// observation is what the servers said.
type observation struct {
	replicas            survey.Replicas
	feeds               []survey.Feed
	storeSilences       map[uint64]time.Duration
	feedsErr, storesErr error
}

func (o *Overview) observe(ctx context.Context) (seen observation) {
	var asking sync.WaitGroup
	asking.Go(func() { seen.replicas = o.replicas(ctx) })
	asking.Go(func() { seen.feeds, seen.feedsErr = o.feeds(ctx) })
	asking.Go(func() { seen.storeSilences, seen.storesErr = o.storeSilences(ctx) })
	asking.Wait()
	return seen
}

func (o *Overview) replicas(ctx context.Context) survey.Replicas {
	own, err := quarryv1.NewClusterServiceClient(o.Self).Status(ctx, &quarryv1.StatusRequest{})
	var members []string
	for _, member := range own.GetMembers() {
		members = append(members, member.GetAddress())
	}
	if len(members) == 0 {
		return survey.Replicas{{Address: o.Address, Status: own, Err: err}}
	}
	return survey.Take(ctx, o.Client, members)
}

func (o *Overview) feeds(ctx context.Context) ([]survey.Feed, error) {
	listed, err := quarryv1.NewFeedRegistryServiceClient(o.Self).ListFeedServers(ctx, &quarryv1.ListFeedServersRequest{})
	if err != nil {
		return nil, refusal.From(err)
	}
	var addresses []string
	for _, server := range listed.GetServers() {
		addresses = append(addresses, server.GetAddress())
	}
	return survey.Feeds(ctx, addresses, o.TLS, &quarryv1.LagRequest{Limit: 1}), nil
}

// storeSilences returns how long ago each store that leads a region last reported. The others have
// nothing to report, and may have been retired.
func (o *Overview) storeSilences(ctx context.Context) (map[uint64]time.Duration, error) {
	asked := time.Now()
	stores, err := o.Client.Stores(ctx)
	if err != nil {
		return nil, err
	}
	totals, _, err := o.Client.StoreTotals(ctx)
	if err != nil {
		return nil, err
	}
	leads := map[uint64]bool{}
	for _, total := range totals {
		leads[total.Store] = total.LeaderRegions > 0
	}
	silences := map[uint64]time.Duration{}
	for _, store := range stores {
		if leads[store.ID] {
			silences[store.ID] = asked.Sub(store.Heard)
		}
	}
	return silences, nil
}

func newOverview(seen observation) overview {
	result := overview{Problems: seen.problems()}
	result.Healthy = len(result.Problems) == 0
	leader, led := seen.replicas.Leader()
	if led {
		result.Leader = &reading{Status: statusJSON(leader.Status), AgeMillis: time.Since(leader.AnsweredAt).Milliseconds()}
	}
	for _, r := range seen.replicas {
		row := replicaRow{ID: r.ID, Address: r.Address, State: r.State(), Trouble: r.Trouble(), Status: statusJSON(r.Status)}
		if r.Leads() && r.ID != leader.ID {
			row.State, row.Trouble = "deposed", "it has not yet heard of a later term"
		}
		result.Replicas = append(result.Replicas, row)
	}
	if seen.feedsErr == nil {
		result.Feeds = []feedRow{}
	}
	for _, feed := range seen.feeds {
		result.Feeds = append(result.Feeds, newFeedRow(feed))
	}
	return result
}

func statusJSON(status *quarryv1.StatusResponse) json.RawMessage {
	if status == nil {
		return nil
	}
	status.SlowestSyncs = nil
	text, _ := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(status) // What was decoded can be encoded.
	return text
}

func newFeedRow(feed survey.Feed) feedRow {
	if feed.Err != nil {
		return feedRow{Address: feed.Address, Trouble: feed.Trouble()}
	}
	status := feed.Lag.GetStatus()
	row := feedRow{Address: feed.Address, Subscribers: new(status.GetSubscribers())}
	if lag, known := feed.Behind(); known {
		row.LagMillis = new(lag.Milliseconds())
	}
	if holders := feed.Lag.GetHolders(); len(holders) > 0 {
		start, _ := keytext.Bounds(region.Range{Start: holders[0].GetRange().GetStart()})
		row.HeldBy = fmt.Sprintf("%s, from key %.40s", holders[0].GetCause(), start)
		if store := holders[0].GetStore(); store != 0 {
			row.HeldBy = fmt.Sprintf("store %d: %s", store, row.HeldBy)
		}
	} else if status.GetGivingWay() {
		row.HeldBy = "it is stuck or cut off"
	}
	if row.Shard = "none"; status.GetShard() != nil {
		start, end := keytext.Bounds(wire.RangeFromProto(status.GetShard()))
		row.Shard = fmt.Sprintf("%.24s to %.24s", start, end)
	}
	row.HeldBy = cmp.Or(row.HeldBy, "nothing")
	return row
}
