package members

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestRecoverTakesOneVoterOfThreeOnlyIfToldThatItMayBeBehind(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.WaitHealthy()
	first := c.Replicas[0]
	first.Stop()
	harness.Announce(t, c.Client, harness.SampleRegions...)
	harness.Fails(t, "other voters could acknowledge writes without its replica. Its log ends in term", "recover", first.DataDir, "--data", t.TempDir())
	harness.Succeeds(t, "recover", first.DataDir, "--may-be-behind", "--data", t.TempDir())
}

// The steps are the manual's, under load, and the folder is that of the replica which stops first.
func TestGoingFromThreeVotersToOneLosesNoWrite(t *testing.T) {
	t.Parallel()
	for _, stopping := range [][]int{{0, 1}, {1, 0}} {
		old := harness.StartCluster(t, localcluster.Config{Unpinned: true})
		load := old.StartLoad()
		old.WaitHealthy()
		old.Quarry("member", "remove", "3")
		load.WaitForProgress()
		for _, i := range stopping {
			old.Replicas[i].Stop()
		}
		old.Replicas[2].Stop()
		load.Stop()
		dir := t.TempDir()
		harness.Fails(t, "--may-be-behind", "recover", old.Replicas[2].DataDir, "--data", harness.FirstReplica(dir))
		harness.Succeeds(t, "recover", old.Replicas[stopping[0]].DataDir, "--data", harness.FirstReplica(dir))
		one := harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: 1, Unpinned: true})
		load.Finish(one, one.Endpoints()...)
	}
}

func TestRecoverDoubtsAVoterOfAPairThatHasSinceGrown(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 2, Unpinned: true})
	first, file := c.Replicas[0], c.Replicas[0].DataDir+consensus.MemberFileSuffix
	c.WaitHealthy()
	first.Stop()
	ofThePair, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, first.Start())
	c.Quarry("member", "add", c.StartSpare().Addr)
	c.WaitHealthy()
	first.Stop()
	require.NoError(t, os.WriteFile(file, ofThePair, 0o600)) // The log alone must show it.
	harness.Fails(t, "other voters could", "recover", first.DataDir, "--data", t.TempDir())
}

func TestRecoverDoubtsALoneVoterThatCrashedOrLacksItsMemberFile(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	only := c.Replicas[0]
	only.Kill()
	harness.Fails(t, "did not stop cleanly", "recover", only.DataDir, "--data", t.TempDir())
	require.NoError(t, only.Start())
	c.WaitHealthy()
	only.Stop()
	harness.Succeeds(t, "recover", only.DataDir, "--data", t.TempDir())
	require.NoError(t, os.Remove(only.DataDir+consensus.MemberFileSuffix))
	harness.Fails(t, "its member file", "recover", only.DataDir, "--data", t.TempDir())
}

func TestRecoverPassesOverNoFileThatItCannotUse(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.WaitHealthy()
	for _, p := range c.Replicas {
		p.Stop()
	}
	const file = "data" + consensus.MemberFileSuffix
	cutShort := func(name string) func(string) error {
		return func(dir string) error { return os.Truncate(filepath.Join(dir, name), 20) }
	}
	for name, row := range map[string]struct {
		spoil        func(dir string) error
		named, cause string
	}{
		"misspelt":            {nil, "dta.member", "does not exist, or is not the member file of replica 1"},
		"another replica's":   {nil, c.Replicas[1].DataDir + consensus.MemberFileSuffix, "is not the member file of replica 1"},
		"damaged":             {cutShort(file), file, "cannot be read"},
		"damaged, not named":  {cutShort(file), "", "cannot be read"},
		"a damaged identity":  {cutShort("data/identity"), file, "incomplete"},
		"no identity":         {func(dir string) error { return os.Remove(filepath.Join(dir, "data/identity")) }, file, "incomplete"},
		"a damaged stop mark": {cutShort("data/seal"), file, "incomplete"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			harness.CopyReplica(t, filepath.Join(dir, "data"), c.Replicas[0].DataDir)
			if row.spoil != nil {
				require.NoError(t, row.spoil(dir))
			}
			recovering := []string{"recover", "data", "--may-be-behind", "--data", "new"}
			if row.named != "" {
				recovering = append(recovering, "--member-file", row.named)
			}
			said, err := harness.Command(t, dir, "quarry", recovering...).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(said), row.cause)
			require.Contains(t, string(said), "--incomplete")
			harness.Output(t, harness.Command(t, dir, "quarry", append(recovering, "--incomplete")...))
		})
	}
}
