package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/survey"
)

// A heartbeat can wait out one round trip and then take another, so this much would use up its 20 ms.
const longestNetworkWaitMS = 8

// feedListTimeout is how long the list of feed servers may take. It needs a majority, and the rest does not.
const feedListTimeout = time.Second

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
	// Version is the cluster version in force.
	Version uint32 `json:"cluster_version"`
	// Gateways are those that can reach the leader.
	Gateways []string `json:"gateways,omitempty"`
	// NetworkWaitMS is how much of the median store's round trip is spent outside the leader.
	NetworkWaitMS float64 `json:"network_wait_ms"`
	NeedsGateways bool    `json:"needs_gateways"`
	// Feeds are the feed servers that have registered lately. They are not known without a leader.
	Feeds []feedResult `json:"feed_servers,omitempty"`
}

type feedResult struct {
	Address string `json:"address"`
	Behind  *lag   `json:"behind_ms"`
	// Trouble says why it gave no answer.
	Trouble string `json:"trouble,omitempty"`
}

type replicaResult struct {
	ID           uint64 `json:"id,string"`
	Address      string `json:"address"`
	State        string `json:"state"`
	Term         uint64 `json:"term,string"`
	Applied      uint64 `json:"applied,string"`
	IndexReady   bool   `json:"index_ready"`
	IndexBacklog uint64 `json:"index_backlog"`
	// NewestVersion is the last cluster version that its binary knows, or 0 if it did not answer.
	NewestVersion uint32 `json:"newest_version"`
	Trouble       string `json:"trouble,omitempty"`
}

func (cmd *statusCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		waiting, cancel := context.WithTimeout(ctx, cmd.Wait)
		defer cancel()
		replicas, _ := survey.Until(waiting, c, cmd.Endpoints, survey.Replicas.Healthy) // The table says what is wrong.
		result := newStatusResult(replicas)
		if result.Leader != 0 {
			result.Feeds = surveyFeeds(ctx, env, c)
		}
		switch err := env.Print(result, result.write); {
		case err != nil:
			return err
		case replicas.Newest() == nil:
			return errors.New(`no replica answers: check --endpoints and --tls, or start a local cluster with "quarry up"`)
		case result.Leader == 0:
			return errors.New("no replica leads")
		case cmd.Wait > 0 && !result.Healthy:
			return fmt.Errorf("not every member serves and reaches every voter after %v", cmd.Wait)
		}
		return nil
	})
}

func surveyFeeds(ctx context.Context, env *Env, c *client.Client) (results []feedResult) {
	listing, cancel := context.WithTimeout(ctx, feedListTimeout)
	defer cancel()
	addresses, err := c.FeedServers(listing)
	if err != nil {
		fmt.Fprintf(env.Stderr, "Cannot list the feed servers: %v\n", err)
	}
	for _, feed := range survey.Feeds(ctx, addresses, env.TLS, &quarryv1.LagRequest{Limit: 1}) {
		result := feedResult{Address: feed.Address, Trouble: feed.Trouble()}
		if behind, known := feed.Behind(); known {
			result.Behind = new(lag(behind.Milliseconds()))
		}
		results = append(results, result)
	}
	return results
}

func newStatusResult(replicas survey.Replicas) *statusResult {
	newest := replicas.Newest()
	leader, _ := replicas.Leader()
	result := &statusResult{
		ClusterID: newest.GetClusterId(), Healthy: replicas.Healthy(), Leader: leader.ID,
		Regions: newest.GetRegions(), Gaps: newest.GetGaps(), Stores: newest.GetStores(), Gateways: leader.Status.GetGateways(),
	}
	result.NetworkWaitMS = float64(leader.Status.GetNetworkWaitMicros()) / 1000
	result.NeedsGateways = result.NetworkWaitMS >= longestNetworkWaitMS
	for _, r := range replicas {
		var newestVersion uint32
		if r.Status != nil {
			// A replica of the first version names none.
			newestVersion = max(r.Status.GetNewestVersion(), 1)
			result.Version = max(result.Version, r.Status.GetClusterVersion(), 1)
		}
		result.Replicas = append(result.Replicas, replicaResult{
			ID: r.ID, Address: r.Address, State: r.State(), Trouble: r.Trouble(), NewestVersion: newestVersion,
			Term: r.Status.GetTerm(), Applied: r.Status.GetApplied(),
			IndexReady: r.Status.GetIndexReady(), IndexBacklog: r.Status.GetIndexBacklog(),
		})
	}
	return result
}

func (s *statusResult) write(w io.Writer) {
	if s.ClusterID != 0 {
		fmt.Fprintf(w, "Cluster %d, version %d: %s, %s, %s\n\n", s.ClusterID, s.Version, plural(s.Regions, "region"), plural(s.Gaps, "gap"), plural(s.Stores, "store"))
	}
	fmt.Fprintln(w, "ID\tADDRESS\tSTATE\tTERM\tAPPLIED\tSIZE INDEX")
	for _, r := range s.Replicas {
		id, progress := "-", "-\t-\t-"
		if r.ID != 0 {
			id = fmt.Sprint(r.ID)
		}
		if r.Term != 0 {
			index := "building"
			if r.IndexReady {
				index = "ready, backlog " + count(r.IndexBacklog)
			}
			progress = fmt.Sprintf("%d\t%d\t%s", r.Term, r.Applied, index)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", id, text(r.Address), r.State, progress)
	}
	if len(s.Feeds) > 0 {
		fmt.Fprintln(w, "\nFEED SERVER\tSTATE")
	}
	for _, f := range s.Feeds {
		state := "has not yet heard from every store"
		if f.Trouble != "" {
			state = "unreachable: " + text(f.Trouble)
		} else if f.Behind != nil {
			state = f.Behind.String() + " behind"
		}
		fmt.Fprintf(w, "%s\t%s\n", text(f.Address), state)
	}
	if len(s.Gateways) > 0 {
		fmt.Fprintf(w, "\nGateways: %s\n", text(strings.Join(s.Gateways, ", ")))
	}
	if s.NeedsGateways {
		fmt.Fprintf(w, "\nStores' reports spend %g ms on the network. Unless that is distance, a server has too many packets: add gateways, up to one on every twelfth store machine.\n", s.NetworkWaitMS)
	}
	s.writeUpgrade(w)
	gap := "\n"
	for _, r := range s.Replicas {
		if r.Trouble != "" {
			fmt.Fprintf(w, "%s%s: %s\n", gap, text(r.Address), r.Trouble)
			gap = ""
		}
	}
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
