package storenode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

func TestACopyLacksWritesOnlyIfANewerOneWasGivenUpSinceItWasServed(t *testing.T) {
	const before, lost, after, reset = 1, 2, 3, 4
	r := &region.Region{ID: 1, Epoch: region.Epoch{Version: 2}, Leader: 1, Term: 1}
	newer, older := []region.Region{{Epoch: r.Epoch, Term: 2}}, []region.Region{{Epoch: region.Epoch{Version: 1}, Term: 2}}
	for name, row := range map[string]struct {
		doubt     doubt
		displaced []region.Region
		lacks     bool
	}{
		"an old folder":                       {doubt{loaded: true, checked: before}, newer, true},
		"the newest folder":                   {doubt{loaded: true, checked: before}, older, false},
		"served since":                        {doubt{loaded: true, checked: after}, newer, false},
		"only refused since":                  {doubt{outdated: true, checked: before, refused: after}, newer, true},
		"perhaps refused since":               {doubt{loaded: true, inherited: true, checked: after}, newer, true},
		"outdated by it":                      {doubt{outdated: true, rivals: []uint64{3}, checked: before}, nil, true},
		"outdated by another":                 {doubt{outdated: true, rivals: []uint64{2}, checked: before}, nil, false},
		"perhaps outdated by it":              {doubt{loaded: true, inherited: true, checked: before}, nil, true},
		"with no restore, the map would know": {doubt{loaded: true, inherited: true, checked: before}, nil, false},
		"the map has forgotten nothing since": {doubt{loaded: true, inherited: true, checked: reset}, newer, false},
	} {
		stores := []client.Store{{ID: 3, Removed: true, GivenUp: true, LostAt: lost, ForgottenAt: reset, Displaced: row.displaced}}
		stores[0].Restored = name == "perhaps outdated by it"
		require.Equal(t, row.lacks, row.doubt.lacksWrites(r, stores), name)
		require.NoError(t, new(Node).checkUnrivalled(r, &row.doubt, stores), name)
		err := new(Node).checkUnrivalled(r, &row.doubt, append(stores, client.Store{ID: 4, Awaited: true, Down: true}))
		require.Equal(t, row.lacks || row.doubt.inherited, err != nil, "%s: no version leaps while a store is awaited", name)
	}
}

// noChanges is a storefeed.Storage that has none.
type noChanges struct{}

func (noChanges) History(region.Range, region.Timestamp, region.Timestamp, func(region.Change) error) error {
	return nil
}

func (noChanges) Contents(region.Range, region.Timestamp, func(region.Change) error) error {
	return nil
}

func TestWithoutACourierReadsFromBeforeALossAreExpired(t *testing.T) {
	h := history{Storage: noChanges{}}
	h.lost.Store(5)
	require.ErrorIs(t, h.History(region.Range{}, 4, 9, nil), storefeed.ErrExpired)
	require.ErrorIs(t, h.Contents(region.Range{}, 4, nil), storefeed.ErrExpired)
	require.NoError(t, h.History(region.Range{}, 5, 9, nil))
	require.NoError(t, h.Contents(region.Range{}, 5, nil))
}

func TestAnOldCopyLeapsPastTheLostOneOnlyWhereItsStoreIsKnown(t *testing.T) {
	keys := func(start, end string) region.Range { return region.Range{Start: []byte(start), End: []byte(end)} }
	r := &region.Region{Range: keys("m", "p"), Epoch: region.Epoch{Version: 1}, Term: 1}
	for name, row := range map[string]struct {
		lost             region.Range
		version, leapsTo uint64
	}{
		"the same keys":                    {keys("m", "p"), 2, 2 + versionLead},
		"a piece of them":                  {keys("n", "o"), 2, 2 + versionLead},
		"a copy that had leapt before":     {keys("m", "p"), 1 + versionLead, 1 + 2*versionLead},
		"a record that may be of the rest": {keys("a", "z"), 2, 1},
		"a version out of reach":           {keys("m", "p"), 1 << 60, 1 + longestLeap + versionLead},
	} {
		lost := region.Region{Range: row.lost, Epoch: region.Epoch{Version: row.version}, Term: 1}
		stores := []client.Store{{ID: 3, GivenUp: true, Restored: true, Displaced: []region.Region{lost}}}
		next := (&doubt{loaded: true, inherited: true}).successor(r, stores)
		require.Equal(t, row.leapsTo, next.Epoch.Version, name)
		require.Positive(t, next.CompareState(r), name)
	}
}

func TestOnlyACopyThatWasLastServedBeforeARestoreAllowsForWhatThatLost(t *testing.T) {
	const before, restore, after, lost, reset = 1, 2, 3, 4, 6
	r := &region.Region{Range: region.Range{Start: []byte("m"), End: []byte("p")}, Epoch: region.Epoch{Version: 1}, Term: 1}
	for name, row := range map[string]struct {
		doubt      doubt
		restoredAt uint64
		predates   bool
	}{
		"outdated":                    {doubt{outdated: true, checked: before}, restore, true},
		"outdated, and served since":  {doubt{outdated: true, checked: after}, restore, false},
		"restarted, and only refused": {doubt{loaded: true, inherited: true, served: before, checked: after}, restore, true},
		"refused after the give-up":   {doubt{loaded: true, inherited: true, served: before, checked: lost + 1}, restore, true},
		"restarted, and served since": {doubt{loaded: true, inherited: true, served: after, checked: after}, restore, false},
		"the replicas do not say":     {doubt{outdated: true, checked: after}, 0, true},
	} {
		stores := []client.Store{{ID: 3, GivenUp: true, Restored: true, RestoredAt: row.restoredAt, LostAt: lost, ForgottenAt: reset}}
		require.Equal(t, row.predates, row.doubt.lacksWrites(r, stores), "%s: the map has no record that store 3 had the keys", name)
		stores[0].Displaced = []region.Region{{Epoch: region.Epoch{Version: 2}, Term: 1}}
		require.Equal(t, r.Epoch, row.doubt.successor(r, stores).Epoch, "%s: its record may be of other keys, and their true leader late", name)
	}
}

func TestACopyWaitsForARivalThatARecoveryHasLost(t *testing.T) {
	d, r := &doubt{loaded: true, outdated: true, rivals: []uint64{0, 3}}, &region.Region{Leader: 1}
	stores := []client.Store{{ID: 1, Restored: true}}
	require.ErrorContains(t, new(Node).checkUnrivalled(r, d, stores), "store 3")
	require.NoError(t, new(Node).checkUnrivalled(r, d, append(stores, client.Store{ID: 3, Restored: true})))
}
