package backups

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// The commands are those of the manifests and the manual, with folders in place of volumes.
func TestTheHourlyBackupGoesOnAfterTheManualsRestore(t *testing.T) {
	find := func(file, pattern string) string {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		found := regexp.MustCompile(pattern).FindSubmatch(text)
		require.NotNil(t, found, file)
		return string(found[1])
	}
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	replica := c.Replicas[0]
	local := strings.NewReplacer("/backup/", t.TempDir()+"/", "/data/meta", replica.DataDir, ",", "")
	backup := strings.Fields(local.Replace(find("../../deploy/kubernetes/jobs.yaml", `args: \[(backup.*)\]`)))
	c.Quarry(backup...)

	replica.Stop()
	require.NoError(t, replica.Wipe())
	for _, command := range regexp.MustCompile("`(mv|quarry) ([^`]+)`").FindAllStringSubmatch(find("../../docs/kubernetes.md", `\| \[Restore\](.*)`), -1) {
		if args := strings.Fields(local.Replace(command[2])); command[1] == "mv" {
			require.NoError(t, os.Rename(args[0], args[1]))
		} else {
			harness.Succeeds(t, args...)
		}
	}
	require.NoError(t, replica.Start())
	harness.Succeeds(t, "init", "--timeout", harness.Patience.String(), replica.Addr)
	c.Quarry(backup...)
}
