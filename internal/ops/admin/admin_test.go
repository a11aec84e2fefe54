package admin

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func serve(t *testing.T) (url string) {
	cluster := replicatest.Start(t, 1)
	s, err := ListenReplica(t.Context(), Config{Listen: "127.0.0.1:0", Server: cluster.Endpoints[0], Logger: slog.New(slog.DiscardHandler)}, cluster.Servers[0])
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(t.Context()) })
	t.Cleanup(serving.Wait)
	return "http://" + s.listener.Addr().String()
}

func open(t *testing.T, method, url, body string) *http.Response {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	return response
}

func TestRoutes(t *testing.T) {
	url := serve(t)
	for _, test := range []struct {
		method, path, body string
		status             int
		want               string
	}{
		{"GET", "/", "", 200, "<title>Quarry</title>"},
		{"GET", "/overview", "", 200, `"state":"leader"`},
		{"GET", "/metrics", "", 200, `quarry_report_duration_seconds_bucket{le="0.02"} 0`},
		{"GET", "/metrics", "", 200, "quarry_departed_ids 0"},
		{"GET", "/v1/scan?filter.gaps=true", "", 200, `"floor"`},
		{"POST", "/v1/lookup", `{"queries": [{"key": "YQ=="}]}`, 200, `"gap"`},
		{"POST", "/v1/lookup", "\ufeff{\"queries\":\r\n[{\"key\": \"YQ==\"}]}", 200, `"gap"`},
		{"GET", "/v1/size?range.start=eg==&range.end=YQ==", "", 400, "reversed"},
		{"POST", "/v1/size", `{"rnage": {}}`, 400, "rnage"},
		{"GET", "/v1/size?start=YQ==", "", 400, "start"},
		{"POST", "/v1/size?range.start=YQ==", "", 400, "in its body"},
		{"GET", "/v1/size", `{"range": {"start": "YQ=="}}`, 400, "use POST"},
		{"POST", "/v1/size", `{} {"range": {"start": "YQ=="}}`, 400, "unexpected data"},
		{"POST", "/v1/size", "", 200, `"hasGaps":true`},
		{"POST", "/quarry.v1.ClusterService/RemoveMember", `{"id": 1}`, 404, ""},
	} {
		response := open(t, test.method, url+test.path, test.body)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, test.status, response.StatusCode, "%s: %s", test.path, body)
		require.Contains(t, string(body), test.want, test.path)
	}
}

func TestLongBodiesAreAnsweredUpToTheLimitOnQueries(t *testing.T) {
	url := serve(t)
	query := `{"key": "` + strings.Repeat("YWJj", 60) + `"}`
	for queries, want := range map[int]int{1: 200, region.MaxBatch: 200, region.MaxBatch + 1: 400} {
		body := `{"queries": [` + strings.Repeat(query+",", queries-1) + query + `]}`
		// A MultiReader has no length, and so is sent in chunks.
		for _, reader := range []io.Reader{strings.NewReader(body), io.MultiReader(strings.NewReader(body))} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/lookup", reader)
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			answer, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Equal(t, want, response.StatusCode, "%d queries: %.200s", queries, answer)
			if want == 200 {
				require.Equal(t, queries, strings.Count(string(answer), `"gap"`))
			}
		}
	}
}

func TestMetricsGiveTheMapsMemory(t *testing.T) {
	response := open(t, "GET", serve(t)+"/metrics", "")
	body, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Regexp(t, `(?m)^quarry_map_memory_bytes [1-9]`, string(body))
}

func TestTooManyRequestsAreRefusedAndMetricsAreNot(t *testing.T) {
	url := serve(t)
	for range maxRequests {
		watch := open(t, "GET", url+"/v1/watch", "")
		defer watch.Body.Close()
		require.Equal(t, http.StatusOK, watch.StatusCode)
	}
	for path, want := range map[string]int{"/v1/status": http.StatusTooManyRequests, "/metrics": http.StatusOK} {
		response := open(t, "GET", url+path, "")
		require.NoError(t, response.Body.Close())
		require.Equal(t, want, response.StatusCode, path)
	}
}

// A feed server calls its routes with its own certificate, so one for a method that is not open to
// every role would lend the caller that certificate's rights.
func TestEveryRouteIsOpenToEveryRole(t *testing.T) {
	text, err := os.ReadFile("../../../proto/http.yaml")
	require.NoError(t, err)
	routes := regexp.MustCompile(`selector: (\S+)\.(\w+)`).FindAllStringSubmatch(string(text), -1)
	require.NotEmpty(t, routes)
	for _, route := range routes {
		for _, role := range security.Roles {
			require.NoError(t, security.Identity{Role: role}.May("/"+route[1]+"/"+route[2]))
		}
	}
}
