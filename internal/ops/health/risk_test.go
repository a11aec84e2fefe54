package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestWorkThatNobodyIsDoingIsAProblem(t *testing.T) {
	draining := []Store{{Store: client.Store{ID: 1, Draining: true}, Total: region.StoreTotal{PeerRegions: 1}}}
	for _, test := range []struct {
		stores    []Store
		placement Placement
		want      string
	}{
		{draining, Placement{}, "no planner is running"},
		{[]Store{{Store: client.Store{Cordoned: true}, Leads: true}}, Placement{}, "no planner is running"},
		{draining, Placement{Planners: client.Planners{Alive: []client.Planner{{Active: true}}}}, ""},
		{draining, Placement{Orders: []client.Order{{Added: time.Now()}}}, ""},
		{[]Store{{Store: client.Store{Draining: true, Cordoned: true}}}, Placement{}, ""},
		{nil, Placement{Orders: []client.Order{{ID: 4, Added: time.Now().Add(-StuckAfter)}}}, "starting with order 4"},
		{nil, Placement{Loads: []*quarryv1.StoreLoad{{Store: 2}, {Store: 3, Slow: true}}}, "are slow: 3."},
	} {
		problems := Observation{Stores: test.stores, Placement: &test.placement}.placementProblems()
		if test.want == "" {
			require.Empty(t, problems)
			continue
		}
		require.Len(t, problems, 1)
		require.Contains(t, problems[0].Text, test.want)
	}
}
