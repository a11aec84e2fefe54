package stores

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestAPeerThatIsAddedByHandToRaftStoresGetsACopy(t *testing.T) {
	t.Parallel()
	const value = "only-this-value"
	c := startRaftStores(t)
	stores, err := c.Client.Stores(t.Context())
	require.NoError(t, err)
	traffic := &checkedTraffic{stores: stores, http: &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS}, Timeout: 5 * time.Second}}
	require.Eventually(t, func() bool {
		status, _ := traffic.call(t.Context(), http.MethodPut, 0, value)
		return status == http.StatusOK
	}, harness.Patience, 10*time.Millisecond)
	before := c.regionOf(0)
	require.Len(t, before.Peers, 1)
	added := before.Leader%9 + 1
	require.False(t, folderHas(c.stores[added-1].DataDir, value))

	c.Quarry("order", "add-peer", fmt.Sprint(before.ID), fmt.Sprint(added))
	require.ElementsMatch(t, []uint64{before.Leader, added}, c.regionOf(0).Peers)
	require.Eventually(t, func() bool { return folderHas(c.stores[added-1].DataDir, value) }, harness.Patience, 50*time.Millisecond)
}

func folderHas(dir, text string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		found = found || bytes.Contains(data, []byte(text))
		return nil
	})
	return found
}
