package test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// Each folder in testdata/formats has a replica's data and a backup, as one version wrote them.
// They are never rewritten. After a change of format, add one: go test ./test -run Formats -add-format v2
var addFormat = flag.String("add-format", "", "first write a sample of today's formats under this name")

const formatsDir = "testdata/formats"

// The backup holds the first two regions. The data folder's log has the third as well.
var sampleRegions = []region.Region{regionOf(1, "", "b", 1, 100), regionOf(2, "b", "\xff\x00", 2, 200), regionOf(3, "\xff\x01", "", 1, 300)}

const sampleIDs = 1000

func writeSample(t *testing.T, dir string) {
	require.NoDirExists(t, dir)
	require.NoError(t, os.MkdirAll(dir, 0o755))
	c := startCluster(t, localcluster.Config{Replicas: 1})
	for i, regions := range [][]region.Region{sampleRegions[:2], sampleRegions[2:]} {
		announce(t, c.Client, regions...)
		c.issue()
		require.NoError(t, c.Client.SetRetention(t.Context(), time.Hour))
		require.NoError(t, c.Client.RegisterFeedServer(t.Context(), "127.0.0.1:1"))
		for _, name := range []string{"kept", "dropped"} {
			_, err := c.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: name})
			require.NoError(t, err)
		}
		require.NoError(t, c.Client.DropSubscription(t.Context(), "dropped"))
		if i == 0 {
			c.quarry("backup", filepath.Join(dir, "backup"))
		}
	}
	c.Replicas[0].Kill()
	require.NoError(t, os.CopyFS(filepath.Join(dir, "data"), os.DirFS(c.Replicas[0].DataDir)))
}

// requireSample starts a replica on the data in dir. It is asked at its new address only, since
// the one on record may be anyone's by now.
func requireSample(t *testing.T, dir string, found bool, want []region.Region) {
	started, err := localcluster.New(t.Context(), localcluster.Config{Dir: dir})
	require.NoError(t, err)
	defer started.Close()
	replica, err := started.StartSpareReplica()
	require.NoError(t, err)
	c := (&cluster{Cluster: started, t: t}).newClient(replica.Addr)
	if found {
		succeeds(t, "init", replica.Addr)
	}
	var got []region.Region
	for _, span := range wholeMap(t, c) {
		if !span.IsGap() {
			got = append(got, regionOf(span.ID, string(span.Range.Start), string(span.Range.End), span.Leader, span.Bytes))
		}
	}
	require.Equal(t, want, got)
	id, err := c.AllocateIDs(t.Context(), 1)
	require.NoError(t, err)
	require.Greater(t, id, uint64(sampleIDs))
	_, window, err := c.Retention(t.Context())
	require.NoError(t, err)
	require.Equal(t, time.Hour, window)
}

func TestEarlierFormatsAreRead(t *testing.T) {
	if *addFormat != "" {
		writeSample(t, filepath.Join(formatsDir, *addFormat))
	}
	samples, err := filepath.Glob(filepath.Join(formatsDir, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, samples)
	for _, sample := range samples {
		t.Run(filepath.Base(sample), func(t *testing.T) {
			dir := t.TempDir()
			require.NoError(t, os.CopyFS(firstReplica(dir), os.DirFS(filepath.Join(sample, "data"))))
			requireSample(t, dir, false, sampleRegions)

			dir = t.TempDir()
			succeeds(t, "restore", filepath.Join(sample, "backup"), "--yes", "--data", firstReplica(dir))
			requireSample(t, dir, true, sampleRegions[:2])
		})
	}
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	// Every file starts with eight bytes of magic, and then its version.
	const versionOffset = 8
	dir := t.TempDir()
	newer := map[string][]byte{}
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(formatsDir, "v1"))))
	for _, pattern := range []string{"backup", "data/identity", "data/snapshot-*", "data/log-*"} {
		paths, err := filepath.Glob(filepath.Join(dir, pattern))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		content[versionOffset] = 99
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		newer[paths[0]] = content
	}

	fails(t, "newer format", "meta", "--listen=127.0.0.1:0", "--data", filepath.Join(dir, "data"))
	fails(t, "newer format", "recover", filepath.Join(dir, "data"), "--yes", "--data", t.TempDir())
	fails(t, "newer format", "restore", filepath.Join(dir, "backup"), "--yes", "--data", t.TempDir())
	for path, want := range newer {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, want, content, path)
	}
}
