package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/probe"
)

// A heartbeat can wait out one round trip and then take another, so this much would use up its 20 ms.
const longestNetworkWaitMS = 8

// censusPoll is how often status looks whether the leader has counted the regions at risk.
const censusPoll = 500 * time.Millisecond

var errNoReplica = errors.New(`no replica answers: check --endpoints and --tls, or start a local cluster with "quarry up"`)

type statusCmd struct {
	clusterFlags
	Wait time.Duration `placeholder:"DURATION" help:"First wait, this long at most, until every member serves and reaches every voter. Use it between the steps of a rolling restart."`
}

type statusResult struct {
	ClusterID uint64          `json:"cluster_id,string"`
	Healthy   bool            `json:"healthy"`
	Leader    uint64          `json:"leader,string"`
	Regions   uint64          `json:"regions"`
	Gaps      uint64          `json:"gaps"`
	Stores    uint64          `json:"stores"`
	Replicas  []replicaResult `json:"replicas"`
	// Problems is empty if the cluster is Healthy. ReplicasReady is what --wait waits for.
	Problems      []health.Problem `json:"problems"`
	ReplicasReady bool             `json:"replicas_ready"`
	// Limited says that the certificate is limited to some keys, so that only the servers have been checked.
	Limited bool `json:"limited,omitempty"`
	// DrainingStores are among Stores.
	DrainingStores uint64 `json:"draining_stores"`
	// RegionsAtRisk is nil if that is unknown.
	RegionsAtRisk map[string]uint64 `json:"regions_at_risk"`
	// Version is the cluster version in force.
	Version uint32 `json:"cluster_version"`
	// Gateways are those that can reach the leader.
	Gateways []string `json:"gateways,omitempty"`
	// SlowGateways has the waits of each that is clearly slower than most. Clients go round it, so it is no problem.
	SlowGateways map[string]string `json:"slow_gateways,omitempty"`
	// NetworkWaitMS is how much of the median store's round trip is spent outside the leader.
	NetworkWaitMS float64 `json:"network_wait_ms"`
	NeedsGateways bool    `json:"needs_gateways"`
	// Feeds are the feed servers that have registered lately, or are missing. They are not known without a leader.
	Feeds []feedResult `json:"feed_servers,omitempty"`
}

type feedResult struct {
	Address string `json:"address"`
	Behind  *lag   `json:"behind_ms"`
	// Trouble says why it gave no answer.
	Trouble string `json:"trouble,omitempty"`
	Missing bool   `json:"missing,omitempty"`
}

type replicaResult struct {
	ID           uint64 `json:"id,string"`
	Address      string `json:"address"`
	State        string `json:"state"`
	Term         uint64 `json:"term,string"`
	Applied      uint64 `json:"applied,string"`
	IndexReady   bool   `json:"index_ready"`
	IndexBacklog uint64 `json:"index_backlog"`
	// SyncMS is the mean sync of its log in the last minute.
	SyncMS float64 `json:"sync_ms"`
	// NewestVersion is the last cluster version that its binary knows, or 0 if it did not answer.
	NewestVersion uint32 `json:"newest_version"`
	Trouble       string `json:"trouble,omitempty"`
	// Distance is set if it is much farther from a majority than another voter. That may be meant, so it is no problem.
	Distance string `json:"distance,omitempty"`
}

func (cmd *statusCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		waiting, cancel := context.WithTimeout(ctx, cmd.Wait)
		defer cancel()
		replicas, _ := probe.Until(waiting, c, cmd.Endpoints, probe.Replicas.Healthy) // The table says what is wrong.
		observer := health.Observer{Client: c, TLS: env.TLS, Replicas: func(context.Context) probe.Replicas { return replicas }}
		seen := observer.Observe(ctx)
		for seen.Placement != nil && seen.Placement.Risk.GetCounting() && wake.Sleep(ctx, censusPoll) {
			seen = observer.Observe(ctx)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		result := newStatusResult(seen)
		for i, problem := range result.Problems {
			result.Problems[i].Text = cmd.aimAdvice(env, problem.Text)
		}
		switch err := env.Print(result, result.write); {
		case err != nil:
			return err
		case replicas.Newest() == nil:
			return errNoReplica
		case result.Leader == 0:
			return errors.New("no replica leads")
		case cmd.Wait > 0 && !result.ReplicasReady:
			return fmt.Errorf("not every member serves and reaches every voter after %v", cmd.Wait)
		}
		return nil
	})
}

func feedResults(seen health.Observation) (results []feedResult) {
	// A closed cluster knows only its backup's feed servers, and none answers before it opens.
	if seen.Closure != nil {
		return nil
	}
	for _, feed := range seen.Feeds {
		result := feedResult{Address: feed.Address, Trouble: feed.Trouble()}
		if behind, known := feed.Behind(); known {
			result.Behind = new(lag(behind.Milliseconds()))
		}
		results = append(results, result)
	}
	for _, server := range seen.Missing {
		results = append(results, feedResult{Address: server.GetAddress(), Trouble: "last heard from " + clusterClock(seen.ClockOffset).ago(time.UnixMilli(server.GetHeardMillis())), Missing: true})
	}
	return results
}

func newStatusResult(seen health.Observation) *statusResult {
	replicas, problems := seen.Replicas, seen.Problems()
	newest := replicas.Newest()
	leader, _ := replicas.Leader()
	result := &statusResult{
		ClusterID: newest.GetClusterId(), Healthy: len(problems) == 0, Problems: problems, ReplicasReady: replicas.Healthy(), Leader: leader.ID, Feeds: feedResults(seen),
		Regions: newest.GetRegions(), Gaps: newest.GetGaps(), Stores: newest.GetStores(), Gateways: leader.Status.GetGateways(),
		RegionsAtRisk: seen.Placement.RegionsAtRisk(), Limited: seen.Limits != nil,
	}
	result.NetworkWaitMS = float64(leader.Status.GetNetworkWaitMicros()) / 1000
	result.NeedsGateways = result.NetworkWaitMS >= longestNetworkWaitMS && leader.Status.GetSlowness() == nil
	result.SlowGateways = map[string]string{}
	for address, slow := range leader.Status.GetSlowGateways() {
		result.SlowGateways[address] = fmt.Sprintf("it takes %.1f ms to reach the leader, and others %.1f ms", float64(slow.GetWaitMicros())/1000, float64(slow.GetUsualMicros())/1000)
	}
	for _, store := range seen.Stores {
		if store.Draining {
			result.DrainingStores++
		}
	}
	for _, r := range replicas {
		var newestVersion uint32
		if r.Status != nil {
			newestVersion = r.Status.GetNewestVersion()
			result.Version = max(result.Version, r.Status.GetClusterVersion())
		}
		var distance string
		if slow := r.Status.GetSlowness(); slow.GetDistant() {
			distance = health.Waits(slow)
		}
		sync, _ := probe.RecentSyncs(r.Status)
		result.Replicas = append(result.Replicas, replicaResult{
			SyncMS: float64(sync.Microseconds()) / 1000,
			ID:     r.ID, Address: r.Address, State: r.State(), Trouble: r.Trouble(), NewestVersion: newestVersion, Distance: distance,
			Term: r.Status.GetTerm(), Applied: r.Status.GetApplied(),
			IndexReady: r.Status.GetIndexReady(), IndexBacklog: r.Status.GetIndexBacklog(),
		})
	}
	return result
}

func (s *statusResult) write(w io.Writer) {
	if s.ClusterID != 0 {
		stores := plural(s.Stores, "store")
		if s.DrainingStores > 0 {
			stores += fmt.Sprintf(" (%s draining)", count(s.DrainingStores))
		}
		fmt.Fprintf(w, "Cluster %d, version %d: %s, %s, %s\n\n", s.ClusterID, s.Version, plural(s.Regions, "region"), plural(s.Gaps, "gap"), stores)
	}
	s.writeReplicas(w)
	if len(s.Feeds) > 0 {
		fmt.Fprintln(w, "\nFEED SERVER\tSTATE")
	}
	for _, f := range s.Feeds {
		state := "has not yet heard from every store"
		switch {
		case f.Missing:
			state = "missing: " + f.Trouble
		case f.Trouble != "":
			state = "unreachable: " + text(f.Trouble)
		case f.Behind != nil:
			state = f.Behind.String() + " behind"
		case s.Stores == 0:
			state = "waiting for the first store"
		}
		fmt.Fprintf(w, "%s\t%s\n", text(f.Address), state)
	}
	if len(s.Gateways) > 0 {
		fmt.Fprintf(w, "\nGateways: %s\n", text(strings.Join(s.Gateways, ", ")))
	}
	for _, address := range slices.Sorted(maps.Keys(s.SlowGateways)) {
		fmt.Fprintf(w, "Gateway %s is slow: %s. Look for distance, a lack of cores or lost packets.\n", text(address), s.SlowGateways[address])
	}
	if s.NeedsGateways {
		fmt.Fprintf(w, "\nStores' reports spend %g ms on the network. Unless that is distance, a server has too many packets: add gateways, up to one on every twelfth store machine.\n", s.NetworkWaitMS)
	}
	s.writeUpgrade(w)
	fmt.Fprintln(w)
	for _, r := range s.Replicas {
		if s.Leader != 0 && r.ID == 0 {
			fmt.Fprintf(w, "%s is no member: %s\n", text(r.Address), r.Trouble)
		}
		if r.Distance != "" {
			fmt.Fprintf(w, "Replica %s is far from the others: %s.\n", text(r.Address), r.Distance)
		}
	}
	if s.Limited {
		fmt.Fprintln(w, "This certificate is limited to some keys, so the stores and their regions have not been checked.")
	}
	if s.Healthy {
		fmt.Fprintln(w, "Healthy.")
	}
	for _, problem := range s.Problems {
		// Servers choose some of these words.
		fmt.Fprintln(w, strings.Map(printable, problem.Text))
	}
}

func (s *statusResult) writeReplicas(w io.Writer) {
	fmt.Fprintln(w, "ID\tADDRESS\tSTATE\tTERM\tAPPLIED\tSIZE INDEX\tDISK SYNC")
	for _, r := range s.Replicas {
		id, progress := "-", "-\t-\t-\t-"
		if r.ID != 0 {
			id = fmt.Sprint(r.ID)
		}
		if r.Term != 0 {
			index := "building"
			if r.IndexReady {
				index = "ready, backlog " + count(r.IndexBacklog)
			}
			progress = fmt.Sprintf("%d\t%d\t%s\t%.1f ms", r.Term, r.Applied, index, r.SyncMS)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", id, text(r.Address), r.State, progress)
	}
}

func printable(r rune) rune {
	if !unicode.IsPrint(r) {
		return unicode.ReplacementChar
	}
	return r
}

// writeUpgrade names the members that keep the cluster below a version which another one knows.
func (s *statusResult) writeUpgrade(w io.Writer) {
	newest := s.Version
	for _, r := range s.Replicas {
		newest = max(newest, r.NewestVersion)
	}
	var waitsFor []string
	for _, r := range s.Replicas {
		if r.ID != 0 && r.NewestVersion < newest && newest > s.Version {
			waitsFor = append(waitsFor, text(r.Address))
		}
	}
	if len(waitsFor) > 0 {
		fmt.Fprintf(w, "\nVersion %d starts once these members run a release that knows it: %s\n", newest, strings.Join(waitsFor, ", "))
	}
}
