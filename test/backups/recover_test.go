package backups

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// contentsOf describes a folder and its files closely enough to show any write.
func contentsOf(t *testing.T, dir string) map[string]string {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	contents := map[string]string{}
	for _, path := range append(paths, dir) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		contents[path] = fmt.Sprint(info.Size(), info.ModTime())
	}
	return contents
}

func TestRecoverLeavesTheSurvivorAsItIs(t *testing.T) {
	_, survivor := harness.SampleCopy(t)
	require.NoError(t, os.Remove(filepath.Join(survivor, "lock")))
	require.NoError(t, os.WriteFile(filepath.Join(survivor, "snapshot-9.partial"), []byte("unfinished"), 0o600))
	before := contentsOf(t, survivor)

	dir := t.TempDir()
	harness.Fails(t, "empty", "recover", survivor, "--yes", "--data", survivor)
	harness.Succeeds(t, "recover", survivor, "--may-be-behind", harness.Vouched(), "--data", harness.FirstReplica(dir))
	require.Equal(t, before, contentsOf(t, survivor))
	harness.RequireSample(t, dir, true, harness.SampleRegions)

	empty := t.TempDir()
	harness.Fails(t, "not a replica's data folder", "recover", empty, "--yes", "--data", t.TempDir())
	require.Len(t, contentsOf(t, empty), 1)
}

func TestRecoverReadsASurvivorWhoseIdentityIsDamaged(t *testing.T) {
	_, survivor := harness.SampleCopy(t)
	require.NoError(t, os.WriteFile(filepath.Join(survivor, "identity"), []byte("damaged"), 0o600))
	dir := t.TempDir()
	harness.Fails(t, "--incomplete", "recover", survivor, "--may-be-behind", "--data", harness.FirstReplica(dir))
	harness.Succeeds(t, "recover", survivor, "--incomplete", harness.Vouched(), "--data", harness.FirstReplica(dir))
	harness.RequireSample(t, dir, true, harness.SampleRegions)
}

func TestBackupsThatWereAppendedToEachOtherAreRefused(t *testing.T) {
	for _, sample := range []string{"v5-30a1359", "v8-53a99d6f"} {
		one, err := os.ReadFile(filepath.Join(harness.FormatsDir, sample, "backup"))
		require.NoError(t, err)
		two, dir := filepath.Join(t.TempDir(), "backups"), filepath.Join(t.TempDir(), "data")
		require.NoError(t, os.WriteFile(two, append(one, one...), 0o600))
		harness.Fails(t, "give the newest by itself", "restore", two, "--data", dir)
		require.NoDirExists(t, dir)
	}
}

func TestSlipsInABackupsNameAreRefused(t *testing.T) {
	_, data := harness.SampleCopy(t)
	for path, cause := range map[string]string{
		"": "is empty", data: "is a folder", data + "/new/": "is a folder",
		data + "/identity": "save the backup elsewhere", data + "/snapshot-monday": "save the backup elsewhere",
	} {
		harness.Fails(t, cause, "backup", path, "--endpoints=127.0.0.1:1", "--timeout=1s")
	}
}

func TestSlipsInTheFlagsOfRestoreAndRecoverAreRefused(t *testing.T) {
	backup, survivor := harness.SampleCopy(t)
	data := harness.FirstReplica(t.TempDir())
	for cause, args := range map[string][]string{
		"too low":               {"restore", backup, "--yes", "--data", data, "--id-floor=0"},
		"too few IDs":           {"restore", backup, "--yes", "--data", data, "--id-floor=18446744073709551615"},
		"add --yes if you mean": {"restore", backup, "--data", data, "--id-floor=9000000000000000000"},
		"too early":             {"restore", backup, "--yes", "--data", data, "--time-floor=1969-01-01T00:00:00Z"},
		"ten years":             {"restore", backup, "--yes", "--data", data, "--time-floor=9999-01-01T00:00:00Z"},
		"--time-floor":          {"restore", backup, "--yes", "--data", data, "--time-floor=1800000000"},
		"choose an empty one":   {"restore", backup, "--yes", "--data", filepath.Dir(backup)},
		`"quarry recover"`:      {"restore", survivor, "--yes", "--data", data},
		`"quarry restore"`:      {"recover", backup, "--yes", "--data", data},
		"inside the survivor's": {"recover", survivor, "--yes", "--data", filepath.Join(survivor, "new")},
	} {
		harness.Fails(t, cause, args...)
	}
	require.NoDirExists(t, data)
}
