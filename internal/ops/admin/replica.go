package admin

import (
	"context"
	"errors"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/security"
	routes "quarry.example/quarry/server/internal/ops/admin/quarryv1"
	"quarry.example/quarry/server/internal/ops/dashboard"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/replica"
	"quarry.example/quarry/server/internal/serving/budget"
)

// ListenReplica opens the HTTP port of a metadata replica.
func ListenReplica(ctx context.Context, config Config, local *replica.Server) (*Server, error) {
	cluster := &ownCluster{tls: config.TLS}
	s, err := listen(config, local.Local(), cluster.close)
	if err != nil {
		return nil, err
	}
	s.listener.Join = local.Budget().Join
	// A scrape has been checked by the time that it asks, and has no request's context.
	own, leave := local.Budget().Join(security.WithCaller(ctx, security.Unchecked()))
	budget.ClientOf(own).Exempt()
	context.AfterFunc(ctx, leave)
	status := func(ctx context.Context, request *quarryv1.StatusRequest) (*quarryv1.StatusResponse, error) {
		asking, cancel := context.WithCancel(own)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		return quarryv1.NewClusterServiceClient(s.self).Status(asking, request)
	}
	cluster.self = func(ctx context.Context) probe.Replica {
		now, err := status(ctx, &quarryv1.StatusRequest{})
		return probe.Replica{Address: config.Server, Status: now, Err: err}
	}
	s.metrics.MustRegister(collector(func(ctx context.Context, m *meter) error {
		measureBudget(m, local.Budget().Stats())
		now, err := status(ctx, &quarryv1.StatusRequest{Syncs: true})
		if err != nil {
			return err
		}
		measureReplica(m, now)
		if !now.GetServing() && len(now.GetMembers()) > 0 {
			// There may be no leader to say so.
			measureVerdict(m, false)
		}
		if !(probe.Replica{Status: now}).Leads() {
			return nil
		}
		if observer := cluster.connect(ctx); observer != nil {
			measureCluster(ctx, m, observer)
		}
		return nil
	}))
	s.handleProbes(func(ctx context.Context) bool { return cluster.self(ctx).Status.GetServing() })
	s.handle("/overview", security.OpBrowse, s.limited(dashboard.Overview(cluster.observe, cluster.self)))
	s.handleReset()
	s.pointToFeedServers()
	s.handle("/", security.OpBrowse, dashboard.Handler())
	undecoded := local.Undecoded()
	return s, errors.Join(
		routes.RegisterClusterServiceHandlerClient(ctx, s.json, quarryv1.NewClusterServiceClient(undecoded)),
		routes.RegisterMapServiceHandlerClient(ctx, s.json, quarryv1.NewMapServiceClient(undecoded)),
		routes.RegisterStoreServiceHandlerClient(ctx, s.json, quarryv1.NewStoreServiceClient(undecoded)),
		routes.RegisterMonitorServiceHandlerClient(ctx, s.json, leadersView{cluster}),
		routes.RegisterFeedRegistryServiceHandlerClient(ctx, s.json, quarryv1.NewFeedRegistryServiceClient(undecoded)),
	)
}

func measureBudget(m *meter, s budget.Stats) {
	m.gauge("reads_waiting", float64(s.Waiting), "Reads that await their turn.")
	m.gauge("unwritten_answer_bytes", float64(s.AnswerBytes), "Memory of answers that their clients have yet to take.")
	m.counter("read_refusals_total", s.Refusals, "Reads refused because they waited too long for their turn.")
	m.counter("evicted_connections_total", s.Evictions, "Connections closed to make room for others.")
}
