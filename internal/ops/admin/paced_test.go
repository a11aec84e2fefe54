package admin

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/serving/budget"
)

func TestAProbeWaitsForATurnAndIsAnsweredWithoutOne(t *testing.T) {
	t.Parallel()
	s, err := listen(Config{Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, nil, func() {})
	require.NoError(t, err)
	// It has no share, so it gives no turn.
	reads := budget.New(budget.Limits{Connections: 8, OpenBytes: 1 << 20}, func([]*budget.Job) {})
	s.listener.Join = reads.Join
	s.handleProbes(func(context.Context) bool { return true })
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(t.Context()) })
	t.Cleanup(serving.Wait)

	for i, path := range []string{"/livez", "/readyz"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+s.listener.Address()+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.EqualValues(t, i+1, reads.Stats().Refusals, "turns that were given up")
	}
}
