package ownership

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestAStoreAsksPeersThatItHasNoLinkToWhatItIsOwed(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	peer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if key, _ := io.ReadAll(r.Body); strings.HasSuffix(r.URL.Path, "/stores/9/copy") && string(key) == "y" {
			asked.Store(true)
		}
	}))
	t.Cleanup(peer.Close)
	o := harness.StartOwners(t, harness.BuildExample(t, "raftstore"), 0)
	_, err := o.Client().RegisterFolder(t.Context(),
		client.Store{ID: 9, Address: "127.0.0.1:1", Labels: map[string]string{"http": peer.Listener.Addr().String()}}, client.Folder{Replicated: true})
	require.NoError(t, err)
	o.Now.Load().Claim(region.Region{ID: 1 << 20, Range: region.Range{Start: []byte("y")}, Epoch: region.Epoch{Version: 99}, Leader: 9, Term: 1, Peers: []uint64{2, 9}})
	stop := harness.InBackground(t, time.Millisecond, func(ctx context.Context) { _, _ = o.Client().Survey(ctx, client.SurveyConfig{}) })
	defer stop()
	o.Await("store 2 to ask its peer", asked.Load)
}
