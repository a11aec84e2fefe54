package admin

import (
	"context"
	"fmt"
	"net/http"

	"golang.org/x/sync/singleflight"
)

// handleProbes answers /livez and /readyz, which need no certificate. So they tell a caller one
// word, and those who ask together share one check.
func (s *Server) handleProbes(ready func(context.Context) bool) {
	s.routes.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	var checks singleflight.Group
	s.routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		isReady, _, _ := checks.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
			defer cancel()
			return ready(ctx), nil
		})
		if !isReady.(bool) {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
}
