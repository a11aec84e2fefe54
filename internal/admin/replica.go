package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	routes "quarry.example/quarry/internal/admin/quarryv1"
	"quarry.example/quarry/internal/dashboard"
	"quarry.example/quarry/internal/keytext"
	"quarry.example/quarry/internal/security"
	"quarry.example/quarry/internal/survey"
	"quarry.example/quarry/region"
)

// ListenReplica opens the HTTP port of a metadata replica.
func ListenReplica(ctx context.Context, config Config) (*Server, error) {
	c, err := client.New(client.Config{Endpoints: []string{config.Server}, TLS: config.TLS})
	if err != nil {
		return nil, err
	}
	s, err := listen(config)
	if err != nil {
		c.Close()
		return nil, err
	}
	s.release = c.Close
	r := &replica{Server: s, client: c}
	s.metrics.MustRegister(collector(func(ctx context.Context, m *meter) error {
		status, err := r.status(ctx)
		if err == nil {
			measureReplica(m, status)
		}
		return err
	}))
	s.handle("/overview", security.OpRead, s.limited(http.HandlerFunc(r.serveOverview)))
	s.handle("/", security.OpRead, dashboard.Handler())
	return s, errors.Join(
		routes.RegisterClusterServiceHandler(ctx, s.json, s.self),
		routes.RegisterMapServiceHandler(ctx, s.json, s.self),
		routes.RegisterFeedRegistryServiceHandler(ctx, s.json, s.self),
	)
}

type replica struct {
	*Server
	client *client.Client
}

func (r *replica) status(ctx context.Context) (*quarryv1.StatusResponse, error) {
	return quarryv1.NewClusterServiceClient(r.self).Status(ctx, &quarryv1.StatusRequest{Syncs: true})
}

// overview is what the dashboard shows of the other servers, which a page may not ask by itself.
type overview struct {
	Healthy  bool              `json:"healthy"`
	Replicas []replicaOverview `json:"replicas"`
	Feeds    []feedOverview    `json:"feeds"`
}

type replicaOverview struct {
	ID      uint64          `json:"id"`
	Address string          `json:"address"`
	State   string          `json:"state"`
	Trouble string          `json:"trouble"`
	Status  json.RawMessage `json:"status"`
}

type feedOverview struct {
	Address     string `json:"address"`
	Trouble     string `json:"trouble"`
	Subscribers uint32 `json:"subscribers"`
	LagMillis   int64  `json:"lagMillis"`
	HeldBy      string `json:"heldBy"`
}

func (r *replica) serveOverview(w http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), askTimeout)
	defer cancel()
	var result overview
	var feeds sync.WaitGroup
	feeds.Go(func() { result.Feeds = r.feeds(ctx) })
	result.Replicas, result.Healthy = r.replicas(ctx)
	feeds.Wait()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(result) // It fails only if the page has gone.
}

func (r *replica) replicas(ctx context.Context) (rows []replicaOverview, healthy bool) {
	own, err := r.status(ctx)
	found := survey.Replicas{{Address: r.config.Server, Status: own, Err: err}}
	var members []string
	for _, member := range own.GetMembers() {
		members = append(members, member.GetAddress())
	}
	if len(members) > 0 {
		found = survey.Take(ctx, r.client, members)
	}
	for _, member := range found {
		row := replicaOverview{ID: member.ID, Address: member.Address, State: member.State(), Trouble: member.Trouble()}
		if member.Status != nil {
			member.Status.SlowestSyncs = nil
			row.Status, _ = jsonFormat.Marshal(member.Status) // What was decoded can be encoded.
		}
		rows = append(rows, row)
	}
	return rows, found.Healthy()
}

// feeds is empty while this replica cannot read the list of feed servers.
func (r *replica) feeds(ctx context.Context) []feedOverview {
	listed, _ := quarryv1.NewFeedRegistryServiceClient(r.self).ListFeedServers(ctx, &quarryv1.ListFeedServersRequest{})
	var addresses []string
	for _, server := range listed.GetServers() {
		addresses = append(addresses, server.GetAddress())
	}
	rows := []feedOverview{}
	for _, feed := range survey.Feeds(ctx, addresses, r.config.TLS, &quarryv1.LagRequest{Limit: 1}) {
		rows = append(rows, newFeedOverview(feed))
	}
	return rows
}

func newFeedOverview(feed survey.Feed) feedOverview {
	row := feedOverview{Address: feed.Address}
	status := feed.Lag.GetStatus()
	switch {
	case feed.Err != nil:
		row.Trouble = feed.Err.Error()
	case status.GetResolved() == 0:
		row.Trouble = "It has not yet heard from every store."
	}
	row.Subscribers, row.LagMillis = status.GetSubscribers(), behind(status.GetResolved()).Milliseconds()
	if holders := feed.Lag.GetHolders(); len(holders) > 0 {
		start, _ := keytext.Bounds(region.Range{Start: holders[0].GetRange().GetStart()})
		row.HeldBy = fmt.Sprintf("%s, from key %.40s", holders[0].GetCause(), start)
		if store := holders[0].GetStore(); store != 0 {
			row.HeldBy = fmt.Sprintf("store %d: %s", store, row.HeldBy)
		}
	} else if status.GetUpstream() != "" {
		row.HeldBy = "relays from " + status.GetUpstream()
	}
	row.HeldBy = cmp.Or(row.HeldBy, "nothing")
	return row
}

// behind is how far a resolved timestamp trails this machine's clock.
func behind(resolved uint64) time.Duration {
	return max(0, time.Since(region.Timestamp(resolved).Time()))
}
