package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/probe"
)

// usualLag is more than a feed has that only waits for the next tick, which is not worth naming.
const usualLag = time.Second

// Overview serves what the page shows of the other servers, which a browser may not ask by itself.
// self is the replica that serves the page.
func Overview(observe func(context.Context) health.Observation, self func(context.Context) probe.Replica) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		answer := newOverview(observe(request.Context()).Within(security.PeerOf(request.Context()).Limits))
		answer.OwnState = self(request.Context()).State()
		_ = json.NewEncoder(w).Encode(answer) // It fails only if the page has gone.
	})
}

// overview is the JSON answer. A list that could not be read is null, and a problem says why.
type overview struct {
	Healthy  bool         `json:"healthy"`
	Problems []string     `json:"problems"`
	OwnState string       `json:"ownState"`
	Leader   *reading     `json:"leader"`
	Replicas []replicaRow `json:"replicas"`
	Feeds    []feedRow    `json:"feeds"`
	// Late are the slowest subscribers of each feed server that answered, the furthest behind first.
	Late []subscriberRow `json:"late"`
	// OwnKeys are the ranges that the caller's certificate is limited to, if it is.
	OwnKeys []json.RawMessage `json:"ownKeys,omitempty"`
}

// reading is the leader's status. Its age lets the page compute rates however long a survey takes.
type reading struct {
	Address   string          `json:"address"`
	Status    json.RawMessage `json:"status"`
	AgeMillis int64           `json:"ageMillis"`
}

type replicaRow struct {
	ID         uint64          `json:"id"`
	Address    string          `json:"address"`
	State      string          `json:"state"`
	Trouble    string          `json:"trouble"`
	SyncMillis float64         `json:"syncMillis"`
	Status     json.RawMessage `json:"status"`
}

type feedRow struct {
	Address string `json:"address"`
	Trouble string `json:"trouble"`
	// Subscribers is null if the server did not answer, and LagMillis also until it has resolved.
	Subscribers *uint32 `json:"subscribers"`
	LagMillis   *int64  `json:"lagMillis"`
	// Shard is null if it holds none, and HeldAt if no keys hold it back. The page writes the keys.
	Shard  json.RawMessage `json:"shard"`
	HeldBy string          `json:"heldBy"`
	HeldAt json.RawMessage `json:"heldAt"`
}

// subscriberRow is a subscriber that is behind what its feed server could have sent it.
type subscriberRow struct {
	// Name is its subscription's, or else its own address.
	Name         string          `json:"name"`
	Keys         json.RawMessage `json:"keys"`
	UnreadMillis int64           `json:"unreadMillis"`
	State        string          `json:"state"`
}

// lateSubscribers leaves out those that only wait for the next tick. One that reads from several servers is listed where it is worst.
func lateSubscribers(feeds []probe.Feed) []subscriberRow {
	late := []subscriberRow{}
	for _, feed := range feeds {
		for _, s := range feed.Lag.GetSubscribers() {
			unread := time.Duration(s.GetUnreadMillis()) * time.Millisecond
			if s.GetResolved() != 0 {
				unread = max(unread, region.Timestamp(s.GetAvailable()).Time().Sub(region.Timestamp(s.GetResolved()).Time()))
			}
			if unread > usualLag {
				late = append(late, subscriberRow{cmp.Or(s.GetLabel(), s.GetAddress()), asJSON(s.GetRange()), unread.Milliseconds(), s.GetState()})
			}
		}
	}
	slices.SortStableFunc(late, func(a, b subscriberRow) int { return cmp.Compare(b.UnreadMillis, a.UnreadMillis) })
	listed := map[string]bool{}
	return slices.DeleteFunc(late, func(s subscriberRow) bool {
		again := listed[s.Name]
		listed[s.Name] = true
		return again
	})
}

func newOverview(seen health.Observation) overview {
	result := overview{Problems: []string{}, Late: lateSubscribers(seen.Feeds)}
	for _, problem := range seen.Problems() {
		result.Problems = append(result.Problems, problem.Text)
	}
	result.Healthy = len(result.Problems) == 0
	if seen.Limits != nil {
		for _, keys := range seen.Limits.Ranges() {
			result.OwnKeys = append(result.OwnKeys, asJSON(wire.RangeToProto(keys)))
		}
	}
	leader, led := seen.Replicas.Leader()
	if led {
		result.Leader = &reading{Address: leader.Address, Status: statusJSON(leader.Status), AgeMillis: time.Since(leader.AnsweredAt).Milliseconds()}
	}
	for _, r := range seen.Replicas {
		mean, _ := probe.RecentSyncs(r.Status)
		row := replicaRow{
			ID: r.ID, Address: r.Address, State: r.State(), Trouble: r.Trouble(), SyncMillis: mean.Seconds() * 1000, Status: statusJSON(r.Status),
		}
		if r.Leads() && r.ID != leader.ID {
			row.State, row.Trouble = "deposed", "it has not yet heard of a later term"
		}
		result.Replicas = append(result.Replicas, row)
	}
	if seen.FeedsErr == nil {
		result.Feeds = []feedRow{}
	}
	for _, feed := range seen.Feeds {
		result.Feeds = append(result.Feeds, newFeedRow(feed))
	}
	for _, server := range seen.Missing {
		result.Feeds = append(result.Feeds, feedRow{Address: server.GetAddress(), Trouble: "missing"})
	}
	return result
}

func statusJSON(status *quarryv1.StatusResponse) json.RawMessage {
	if status == nil {
		return nil
	}
	status = proto.CloneOf(status)
	status.SlowestSyncs, status.Stages = nil, nil
	return asJSON(status)
}

func asJSON(message proto.Message) json.RawMessage {
	text, _ := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(message) // What was decoded can be encoded.
	return text
}

func newFeedRow(feed probe.Feed) feedRow {
	if feed.Err != nil {
		return feedRow{Address: feed.Address, Trouble: "unreachable: " + feed.Trouble()}
	}
	status := feed.Lag.GetStatus()
	row := feedRow{Address: feed.Address, Subscribers: new(status.GetSubscribers()), HeldBy: "nothing"}
	lag, known := feed.Behind()
	if known {
		row.LagMillis = new(lag.Milliseconds())
	}
	if holders := feed.Lag.GetHolders(); len(holders) > 0 && (!known || lag > usualLag) {
		row.HeldBy, row.HeldAt = holders[0].GetCause(), asJSON(holders[0].GetRange())
		if store := holders[0].GetStore(); store != 0 {
			row.HeldBy = fmt.Sprintf("store %d: %s", store, row.HeldBy)
		}
	} else if status.GetGivingWay() {
		row.HeldBy = "it is stuck or cut off"
	}
	if status.GetShard() != nil {
		row.Shard = asJSON(status.GetShard())
	}
	return row
}
