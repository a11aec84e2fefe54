package objects

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASilentServerEndsARequest(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "body") {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", "10")
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	}))
	defer server.Close()
	for _, before := range []string{"header", "body"} {
		path, err := Config{Key: "k", Secret: "s", Tries: 1, Silence: 200 * time.Millisecond}.Open("s3://bucket/" + before + "?region=r&endpoint=" + server.URL)
		require.NoError(t, err)
		_, _, err = path.Get(t.Context())
		require.ErrorContains(t, err, "timeout", before)
		require.NotErrorIs(t, err, ErrRefused)
	}
}
