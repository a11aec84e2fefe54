package health

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/probe"
)

// Within returns what the holder of a certificate with these limits may learn: how the servers are, and nothing of the stores or of others' keys.
func (seen Observation) Within(limits *security.Limits) Observation {
	if limits == nil {
		return seen
	}
	own := Observation{Replicas: seen.Replicas, Missing: seen.Missing, Closure: seen.Closure, ClockOffset: seen.ClockOffset, FeedsErr: seen.FeedsErr, Limits: limits}
	ownAmong := func(all []client.NamedSubscription) []client.NamedSubscription {
		return slices.DeleteFunc(slices.Clone(all), func(s client.NamedSubscription) bool { return !limits.HoldsAll(s.Keys()) })
	}
	own.Holds = Holds{Limit: seen.Holds.Limit, Overdue: ownAmong(seen.Holds.Overdue), Expired: ownAmong(seen.Holds.Expired)}
	for _, feed := range seen.Feeds {
		status, _ := security.Answer(limits, new(quarryv1.FeedStatusRequest), func(*quarryv1.FeedStatusRequest) (*quarryv1.FeedStatusResponse, error) {
			return feed.Lag.GetStatus(), nil
		})
		own.Feeds = append(own.Feeds, probe.Feed{Address: feed.Address, AnsweredAt: feed.AnsweredAt, Err: feed.Err, Lag: &quarryv1.LagResponse{Status: status}})
	}
	return own
}
