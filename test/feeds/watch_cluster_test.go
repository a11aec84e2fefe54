package feeds

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestAWatchResumesOnlyInTheClusterThatItNames(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	written, id := store.Put(nil, []byte("k")), c.WaitHealthy().Newest().GetClusterId()
	resume := []string{"watch", fmt.Sprint("--after=", written-1), fmt.Sprint("--until=", written)}
	code, stdout, stderr := harness.Run(t, c.Aimed(append(resume, fmt.Sprint("--cluster=", id))...)...)
	require.Zero(t, code, stderr)
	require.Contains(t, stdout, `"key":"k"`)
	require.Contains(t, stderr, fmt.Sprint("--cluster ", id))
	harness.Fails(t, fmt.Sprint("cluster ", id), c.Aimed(append(resume, fmt.Sprint("--cluster=", id+1))...)...)
}
