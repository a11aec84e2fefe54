package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// Each folder in testdata/formats has a replica's data and a backup, as one version wrote them. Those of a release are never
// rewritten. After a change of format, write today's anew: go test ./test/backups -run Formats -add-format v7
var AddFormat = flag.String("add-format", "", "first write a sample of today's formats under this name")

const FormatsDir = "../testdata/formats"

// The backup holds the first two regions. The data folder's log has the third as well.
var SampleRegions = []region.Region{RegionOf(1, "", "b", 1, 100), RegionOf(2, "b", "\xff\x00", 2, 200), RegionOf(3, "\xff\x01", "", 1, 300)}

const (
	sampleIDs    = 1000
	RemovedStore = 8
	// Before each of the sample's regions, its keys belonged to one with an ID that is higher by
	// departedOffset. That one left the map at departedVersion.
	DepartedOffset, DepartedVersion = 50, 5
)

var SampleStore = client.Store{ID: 7, Address: "127.0.0.1:7", Labels: map[string]string{"zone": "a"}}

// WriteSample fills a cluster whose only member is its first replica. more is called before the backup, and last before the replica is killed.
func WriteSample(c *Rig, dir string, more, last func()) {
	t := c.T
	require.NoError(t, errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)))
	require.NoError(t, c.NewClient(c.Endpoints()...).RegisterStore(t.Context(), SampleStore))
	_, err := c.StartFeed()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		directory, err := c.Client.FeedDirectory(t.Context())
		return err == nil && len(directory.GetShards().GetShards()) > 0
	}, Patience, 10*time.Millisecond)
	for i, regions := range [][]region.Region{SampleRegions[:2], SampleRegions[2:]} {
		c.HandOut()
		for _, r := range regions {
			departed := r
			departed.ID, departed.Epoch.Version, r.Epoch.Version = r.ID+DepartedOffset, DepartedVersion, DepartedVersion+1
			Announce(t, c.Client, departed, r)
		}
		require.NoError(t, c.Client.SetRetention(t.Context(), time.Hour))
		for _, name := range []string{fmt.Sprint("kept-", i), "dropped"} {
			_, err := c.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: name, Range: regions[0].Range})
			require.NoError(t, err)
		}
		require.NoError(t, c.Client.DropSubscription(t.Context(), "dropped"))
		if i == 0 {
			writePlacement(t, c)
			more()
			c.Quarry("backup", filepath.Join(dir, "backup"))
		}
	}
	last()
	c.Replicas[0].Kill()
	CopyReplica(t, filepath.Join(dir, "data"), c.Replicas[0].DataDir)
}

// CopyReplica copies a data folder, and the member file that lies beside it from format 7 on.
func CopyReplica(t *testing.T, to, from string) {
	require.NoError(t, os.CopyFS(to, os.DirFS(from)))
	member, err := os.ReadFile(from + consensus.MemberFileSuffix)
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(t, errors.Join(err, os.WriteFile(to+consensus.MemberFileSuffix, member, 0o600)))
	}
}

// writePlacement leaves store 2 draining, a store given up, and an order ended and one pending for the first region.
func writePlacement(t *testing.T, c *Rig) {
	c.Registered(client.Store{ID: RemovedStore, Address: "127.0.0.1:8"})
	require.NoError(t, c.Client.DrainStore(t.Context(), RemovedStore))
	// During a roll call it must first be down.
	require.Eventually(t, func() bool { return c.Client.GiveUpStore(t.Context(), RemovedStore) == nil }, Patience, 4*time.Second)
	running, stop := context.WithCancel(t.Context())
	defer stop()
	for _, id := range []uint64{1, 2} {
		go func() {
			_ = c.Client.RunStore(running, client.StoreConfig{ID: id, Obey: func(context.Context, client.Order) error { return client.ErrOutdated }})
		}()
	}
	require.Eventually(t, func() bool { return c.Client.DrainStore(t.Context(), 2) == nil }, Patience, 10*time.Millisecond)
	first, err := c.Client.RegionByID(t.Context(), 1)
	require.NoError(t, err)
	split := client.Order{Region: first.Region, Steps: []client.Step{{Kind: client.Split, Keys: [][]byte{[]byte("a")}}}}
	id, err := c.Client.AddOrder(t.Context(), split)
	require.NoError(t, errors.Join(err, c.Client.CancelOrder(t.Context(), id)))
	_, err = c.Client.AwaitOrder(t.Context(), id)
	require.NoError(t, err)
	_, err = c.Client.AddOrder(t.Context(), split)
	require.NoError(t, err)
}

// RequireSample starts a replica on the data in dir. It is asked at its new address only, since
// the one on record may be anyone's by now.
func RequireSample(t *testing.T, dir string, found bool, want []region.Region) *client.Client {
	started, err := localcluster.New(t.Context(), localcluster.Config{Dir: dir, Binary: Binary})
	require.NoError(t, err)
	t.Cleanup(started.Close)
	replica, err := started.StartSpareReplica()
	require.NoError(t, err)
	rig := &Rig{Cluster: started, T: t}
	c := rig.NewClient(replica.Addr)
	if found {
		Succeeds(t, "init", replica.Addr)
	} else {
		rig.AwaitLoneVoter(replica)
	}
	var got []region.Region
	for _, span := range WholeMap(t, c) {
		if !span.IsGap() {
			got = append(got, RegionOf(span.ID, string(span.Range.Start), string(span.Range.End), span.Leader, span.Bytes))
		}
	}
	require.Equal(t, want, got)
	id, err := c.AllocateIDs(t.Context(), 1)
	require.NoError(t, err)
	require.Greater(t, id, uint64(sampleIDs))
	_, window, err := c.Retention(t.Context())
	require.NoError(t, err)
	require.Equal(t, time.Hour, window)
	return c
}

// SampleCopy returns a copy of the first format's backup and data folder.
func SampleCopy(t *testing.T) (backup, data string) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(FormatsDir, "v1"))))
	return filepath.Join(dir, "backup"), filepath.Join(dir, "data")
}
