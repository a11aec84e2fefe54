package admin

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/hosted"
	routes "quarry.example/quarry/server/internal/ops/admin/quarryv1"
)

// ListenFeed opens the HTTP port of a feed server.
func ListenFeed(ctx context.Context, config Config, feed quarryv1.FeedServiceServer, host *hosted.Host) (*Server, error) {
	s, err := listenBeside(config, feed)
	if err != nil {
		return nil, err
	}
	// While no replica answers, the last one stands.
	var clockOffset atomic.Int64
	s.metrics.MustRegister(collector(func(ctx context.Context, m *meter) error {
		status, err := quarryv1.NewFeedServiceClient(s.self).FeedStatus(ctx, &quarryv1.FeedStatusRequest{})
		if err != nil {
			return err
		}
		read := time.Now()
		ctx, cancel := context.WithTimeout(ctx, askTimeout/4)
		defer cancel()
		if offset, err := host.Client.ClockOffset(ctx); err == nil {
			clockOffset.Store(int64(offset))
		}
		measureFeed(m, status, read.Add(time.Duration(clockOffset.Load())))
		return nil
	}))
	s.handleProbes(func(ctx context.Context) bool {
		status, err := quarryv1.NewFeedServiceClient(s.self).FeedStatus(ctx, &quarryv1.FeedStatusRequest{})
		return err == nil && status.GetClusterId() != 0 && !status.GetGivingWay()
	})
	s.handleConsumers(host)
	return s, routes.RegisterFeedServiceHandlerClient(ctx, s.json, quarryv1.NewFeedServiceClient(s.self))
}

func measureFeed(m *meter, s *quarryv1.FeedStatusResponse, present time.Time) {
	var lag float64
	if s.GetResolved() != 0 {
		lag = max(present.Sub(region.Timestamp(s.GetResolved()).Time()).Seconds(), float64(s.GetOvertakenMillis())/1000)
	} else if s.GetCapturedRanges() > 0 {
		lag = math.Inf(1)
	}
	m.gauge("feed_resolved_lag_seconds", lag, "How far the resolved timestamp of the keys that this server captures trails the present.")
	m.flag("feed_capturing", s.GetShard() != nil, "1 if this server holds a shard.")
	m.flag("feed_giving_way", s.GetGivingWay(), "1 if this server is stuck or cut off, and leaves its work to the others.")
	m.gauge("feed_captured_ranges", float64(s.GetCapturedRanges()), "Separate ranges captured: the shard, and what else subscribers need.")
	m.gauge("feed_relayed_stores", float64(s.GetRelayedStores()), "Stores whose changes pass through this server.")
	m.gauge("feed_peers", float64(s.GetPeers()), "Other feed servers that this one reaches.")
	m.counter("feed_expired_ranges_total", s.GetExpiredRanges(), "Ranges skipped ahead because a store discarded changes before they were captured.")
	m.gauge("feed_subscribers", float64(s.GetSubscribers()), "Connected subscribers.")
	m.gauge("feed_log_memory_bytes", float64(s.GetLogMemoryBytes()), "The change log's size in memory.")
	m.gauge("feed_log_disk_bytes", float64(s.GetLogDiskBytes()), "The change log's size on disk.")
	m.counter("feed_changes_total", s.GetChanges(), "Changes taken into the log.")
	m.counter("feed_sent_bytes_total", s.GetSentBytes(), "Bytes of changes sent to subscribers.")
	m.counter("feed_history_reads_total", s.GetHistoryReads(), "Reads of the stores' history, for subscribers behind the log.")
}
