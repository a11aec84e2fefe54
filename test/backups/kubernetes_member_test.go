package backups

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheManifestKeepsTheMemberFileOnALastingVolumeOfItsOwn(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes/meta.yaml")
	require.NoError(t, err)
	find := func(pattern string) string {
		found := regexp.MustCompile(pattern).FindSubmatch(manifest)
		require.NotNil(t, found, pattern)
		return string(found[1])
	}
	claimOf := func(flag string) string {
		volume := find(`\{name: (\w+), mountPath: ` + find(flag+`=(/\w+)/`) + `\}`)
		return find(`(?s)volumeClaimTemplates:.*metadata: \{name: (` + volume + `)\}`)
	}
	require.NotEqual(t, claimOf("--data"), claimOf("--member-file"))
}
