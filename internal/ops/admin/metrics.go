package admin

import (
	"context"
	"crypto/tls"

	"github.com/prometheus/client_golang/prometheus"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/probe"
)

const metricPrefix = "quarry_"

// collector reads a server's figures at each scrape. If it fails, so does the scrape.
type collector func(context.Context, *meter) error

// Describe says nothing, which leaves it to Collect.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	if err := c(ctx, &meter{out: out}); err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
	}
}

// meter writes one scrape's metrics.
type meter struct {
	out chan<- prometheus.Metric
}

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, nil, nil)
}

func (m *meter) gauge(name string, value float64, help string) {
	m.out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, value)
}

func (m *meter) counter(name string, value uint64, help string) {
	m.out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.CounterValue, float64(value))
}

func (m *meter) labelled(name, label, labelValue string, value float64, help string) {
	m.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, []string{label}, nil), prometheus.GaugeValue, value, labelValue)
}

func (m *meter) flag(name string, set bool, help string) { m.gauge(name, asNumber(set), help) }

func asNumber(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

func (m *meter) latency(name string, buckets []*quarryv1.LatencyBucket, sumMicros uint64, help string) {
	var total uint64
	atMost := map[float64]uint64{}
	for i, bucket := range buckets {
		total += bucket.GetCount()
		if i < len(buckets)-1 {
			atMost[float64(bucket.GetUpperMicros())/1e6] = total
		}
	}
	m.out <- prometheus.MustNewConstHistogram(describe(name, help), total, float64(sumMicros)/1e6, atMost)
}

func measureReplica(m *meter, s *quarryv1.StatusResponse) {
	m.flag("serving", s.GetServing(), "1 if this replica completed a linearizable read during the scrape, and its disk answers.")
	m.gauge("unreachable_voters", float64(len(s.GetUnreachable())), "Voters to which this replica has no connection.")
	m.flag("leader", s.GetServing() && s.GetLeader() == s.GetId(), "1 if this replica leads.")
	m.gauge("term", float64(s.GetTerm()), "The Raft term.")
	m.counter("elections_total", s.GetElections(), "Changes of leader seen.")
	m.gauge("commit_position", float64(s.GetCommit()), "The last log position known to be committed.")
	m.gauge("applied_position", float64(s.GetApplied()), "The last log position applied to the map.")
	m.gauge("gateways", float64(len(s.GetGateways())), "Gateways that can reach this replica.")
	m.gauge("network_wait_seconds", float64(s.GetNetworkWaitMicros())/1e6, "How much of the median store's round trip is spent on the network and in gateways.")
	mean, slowest := probe.RecentSyncs(s)
	m.gauge("mean_sync_seconds", mean.Seconds(), "The mean sync of this replica's log in the last minute.")
	m.gauge("slowest_sync_seconds", slowest.Seconds(), "The slowest sync of the log in the last minute.")
	m.gauge("cluster_version", float64(s.GetClusterVersion()), "The cluster version in force.")
	m.gauge("newest_cluster_version", float64(s.GetNewestVersion()), "The last cluster version that this replica's binary knows.")
	m.gauge("last_backup_timestamp_seconds", float64(s.GetLastBackupMillis())/1000, "When this process last learned that a backup was taken, or 0.")

	m.gauge("regions", float64(s.GetRegions()), "Regions in the map.")
	m.gauge("gaps", float64(s.GetGaps()), "Stretches of keys that no region covers.")
	m.gauge("departed_ids", float64(s.GetDepartedIds()), "Tombstones of IDs that have left the map, and runs of older ones.")
	m.gauge("map_memory_bytes", float64(s.GetMapMemoryBytes()), "Memory taken by the region tree and the size index.")
	m.gauge("stores", float64(s.GetStores()), "Registered stores.")

	m.counter("reports_total", s.GetReports(), "Heartbeats, and pieces of splits and merges, applied.")
	m.latency("report_duration_seconds", s.GetReportLatency(), s.GetReportLatencySumMicros(), "From a report's arrival at the leader to its answer.")
	measureStages(m, s.GetStages())
	m.counter("lookups_total", s.GetLookups(), "Lookups answered.")
	m.counter("size_queries_total", s.GetSizeQueries(), "Size queries answered.")
	m.counter("overload_refusals_total", s.GetOverloadRefusals(), "Requests refused because a queue was full.")

	m.flag("index_ready", s.GetIndexReady(), "1 if the size index is built.")
	m.gauge("index_position", float64(s.GetIndexPosition()), "The log position that the size index describes.")
	m.gauge("index_backlog_regions", float64(s.GetIndexBacklog()), "Regions changed in the map but not yet in the size index.")
	m.counter("index_mismatches_total", s.GetIndexMismatches(), "Times the audit found the size index wrong.")
}

func measureStages(m *meter, stages []*quarryv1.Stage) {
	busy := prometheus.NewDesc(metricPrefix+"stage_busy_seconds_total", "Time that a step of the writes' path has worked. Its rate should stay under 0.5, except for the log and snapshots.", []string{"stage"}, nil)
	for _, stage := range stages {
		var slowest int64
		for _, second := range stage.GetSeconds() {
			slowest = max(slowest, second.GetSlowestMicros())
		}
		m.out <- prometheus.MustNewConstMetric(busy, prometheus.CounterValue, float64(stage.GetBusyMicros())/1e6, stage.GetName())
		m.labelled("stage_slowest_seconds", "stage", stage.GetName(), float64(slowest)/1e6, "The longest that a step of the writes' path took in the last minute, with the wait for it.")
	}
}

func measureVerdict(m *meter, healthy bool) {
	m.flag("healthy", healthy, `1 if "quarry status" finds no problem.`)
}

func certificateExpiry(config *tls.Config) collector {
	return func(_ context.Context, m *meter) error {
		m.gauge("certificate_expiry_timestamp_seconds", float64(security.Expiry(config).Unix()), "When this process's certificate expires, or else an authority that it rests on.")
		return nil
	}
}
