package independent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// soundOrderRecord has store 1 add two peers to a region, by order 7.
func soundOrderRecord() orderRecord {
	at := func(confVer uint64) region.Region {
		return region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: confVer}, Leader: 1, Term: 1}
	}
	first := client.Order{ID: 7, Region: at(1), Steps: []client.Step{{Kind: client.AddPeer, Store: 2}, {Kind: client.AddPeer, Store: 3}}}
	second := first
	second.Region, second.Index = at(2), 1
	last := second
	last.Outcome, last.EndNumber = client.OrderDone, 1
	return orderRecord{
		requests:   []orderRequest{{order: first, replica: 1, sent: 10, back: 20}},
		deliveries: []givenStep{{first, 1, 1, 30}, {second, 1, 2, 50}},
		effects:    []effect{{after: at(1)}, {orderStep{7, 0}, 40, at(1), at(2)}, {orderStep{7, 1}, 60, at(2), at(3)}},
		listings:   []listing{{[]client.Order{first}, 2, 0, 25, 26}, {[]client.Order{last}, 2, 1, 70, 80}, {[]client.Order{last}, 3, 1, 70, 80}},
	}
}

func TestDoctoredOrderHistoriesAreCaught(t *testing.T) {
	require.Empty(t, soundOrderRecord().check())
	end := func(r *orderRecord, outcome client.Outcome) {
		r.listings[1].orders[0].Outcome, r.listings[2].orders[0].Outcome = outcome, outcome
	}
	for i, test := range []struct {
		check  string
		doctor func(r *orderRecord)
	}{
		{"order lost", func(r *orderRecord) { r.listings[0].orders = nil }},
		{"order lost", func(r *orderRecord) { r.listings = r.listings[:1] }},
		{"one order", func(r *orderRecord) { r.deliveries[1].order.Region.ID++ }},
		{"one ending", func(r *orderRecord) { r.listings[2].orders[0].Outcome = client.OrderOutdated }},
		{"minority", func(r *orderRecord) { r.minorities = []minority{{1, 5, 25}} }},
		{"guard", func(r *orderRecord) { r.requests[0].order.Region.Epoch.Version++ }},
		{"guard", func(r *orderRecord) { r.deliveries[1].order.Region.Epoch.ConfVer-- }},
		{"guard", func(r *orderRecord) {
			r.deliveries = append(r.deliveries, r.deliveries[1])
			r.deliveries[2].order.Region.Epoch.Version++
		}},
		{"guard", func(r *orderRecord) { r.requests[0].refused = true }},
		{"wrong store", func(r *orderRecord) { r.deliveries[0].store++ }},
		{"serial", func(r *orderRecord) { r.deliveries[1].serial-- }},
		{"at most once", func(r *orderRecord) { r.effects = append(r.effects, r.effects[1]) }},
		{"after the end", func(r *orderRecord) { r.effects[2].at = 90 }},
		{"done", func(r *orderRecord) { r.effects = slices.Delete(r.effects, 2, 3) }},
		{"declined", func(r *orderRecord) { end(r, client.OrderDeclined) }},
		{"cancelled", func(r *orderRecord) { end(r, client.OrderCancelled) }},
		{"cancelled", func(r *orderRecord) { r.requests = append(r.requests, orderRequest{cancels: 7, sent: 31, back: 32}) }},
	} {
		r := soundOrderRecord()
		test.doctor(&r)
		assert.Contains(t, r.check(), test.check, "case %d", i)
	}
}
