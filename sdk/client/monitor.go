package client

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
)

// Load returns the load that the stores have lately reported from their meters, and as many of the hottest regions as the request asks for.
func (c *Client) Load(ctx context.Context, request *quarryv1.GetLoadRequest) (*quarryv1.GetLoadResponse, error) {
	return unary(ctx, c, leaderOnly, quarryv1.NewMonitorServiceClient, quarryv1.MonitorServiceClient.GetLoad, request)
}

// Heat returns how the load has lain across a range of keys, over the last ten minutes of the present leader.
func (c *Client) Heat(ctx context.Context, request *quarryv1.GetHeatRequest) (*quarryv1.GetHeatResponse, error) {
	return unary(ctx, c, leaderOnly, quarryv1.NewMonitorServiceClient, quarryv1.MonitorServiceClient.GetHeat, request)
}

// Risk returns the leader's last count of the regions that lack copies or break a rule.
// It counts only while it is asked, so on a large map the first answers say only that it is Counting.
func (c *Client) Risk(ctx context.Context) (*quarryv1.GetRiskResponse, error) {
	return unary(ctx, c, leaderOnly, quarryv1.NewMonitorServiceClient, quarryv1.MonitorServiceClient.GetRisk, new(quarryv1.GetRiskRequest))
}
