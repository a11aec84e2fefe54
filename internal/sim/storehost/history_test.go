package storehost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storeclient"
	"quarry.example/quarry/server/internal/sim/storehost/hostdisk"
)

func TestARegionThatComesBackBringsOnlyTheHistoryThatIsNew(t *testing.T) {
	c := startCluster(t, `"cluster": {"stores": 2, "store_hosts": 2, "regions": 1}`)
	c.start()
	stores, key, keys := storeclient.New(c.client, nil), []byte("key"), c.configs[0].Keys
	defer stores.Close()
	home, away := keys.Leader(0), 3-keys.Leader(0)
	first, err := stores.Put(c.ctx, key, []byte("first"))
	require.NoError(t, err)
	origin, other := c.hosts[keys.HostOf(home)], c.hosts[keys.HostOf(away)]
	c.until("the host has ticked since", func() (since bool) {
		origin.run.locked(func() { since = origin.writes.savedThrough(region.Range{}) >= first })
		return since
	})
	c.moveLeader(key, away)
	_, err = stores.Put(c.ctx, key, []byte("secondsecondsecond"))
	require.NoError(t, err)
	require.NoError(t, other.batches.updateAndWait(c.ctx, func() error {
		other.history.add(&region.Change{Key: key, Value: []byte("a dye that shows a copy of the past"), Timestamp: first - 1}, 0)
		return nil
	}))
	c.moveLeader(key, home)

	var values []string
	require.NoError(t, origin.disk.History(region.Range{}, 0, hostdisk.Newest, func(change region.Change) error {
		values = append(values, string(change.Value))
		return nil
	}))
	require.Equal(t, []string{"first", "secondsecondsecond"}, values)
}
