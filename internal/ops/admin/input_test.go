package admin

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoPartOfARequestIsIgnored(t *testing.T) {
	url := serve(t)
	for _, test := range []struct {
		method, path, chunked string
		status                int
		want                  string
	}{
		{"GET", "/v1/size", `{"range": {"start": "YQ=="}}`, 400, "use POST"},
		{"GET", "/v1/size", "", 200, "hasGaps"},
		{"GET", "/v1/store-totals?store=3", "", 400, "store=3"},
		{"GET", "/v1/retention?x", "", 400, "has no fields"},
		{"GET", "/v1/feed-servers?limit=1", "", 400, "has no fields"},
		{"GET", "/v1/store-totals", "", 200, "totals"},
		{"POST", "/v1/store-totals", `{"store": 3}`, 501, "Method Not Allowed"},
		{"GET", "/v1/scan?limit=1&limit=2", "", 400, "too many values"},
		{"GET", "/v1/scan?filter.min_bytes=1&filter.minBytes=2", "", 400, "filter.min_bytes is given twice"},
		{"GET", "/v1/scan?limit=1;range.start=YQ==", "", 400, "semicolon"},
		{"GET", "/v1/scan?limit=4294967297", "", 400, "out of range"},
		{"GET", "/v1/scan?filter.heard_before_millis=1799147674", "", 400, "Unix milliseconds"},
		{"POST", "/v1/lookup", `{"queries": [{}]}`, 400, "names nothing"},
		{"POST", "/v1/lookup", `{"queries": [{"key": ""}]}`, 200, "gap"},
		{"POST", "/v1/size", `{"range": {"start": "YQ=="}, "range": {}}`, 400, "duplicate"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, url+test.path, io.MultiReader(strings.NewReader(test.chunked)))
		require.NoError(t, err)
		request.TransferEncoding = []string{"chunked"}
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // as curl -d sends
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, test.status, response.StatusCode, "%s: %s", test.path, body)
		require.Contains(t, string(body), test.want, test.path)
	}
}
