package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storehttp"
	"quarry.example/quarry/storenode"
)

const (
	// httpLabel is the store's label that says where it serves HTTP.
	httpLabel  = "http"
	keysPath   = "/keys/"
	retryPause = 100 * time.Millisecond
)

func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(fmt.Sprint("HEAD /stores/", n.id), func(http.ResponseWriter, *http.Request) {})
	mux.Handle(fmt.Sprint("GET /stores/", n.id, "/arrived"), storehttp.Answer(n.tellArrived))
	mux.Handle(fmt.Sprint("PUT /stores/", n.id), storehttp.Answer(n.awaitVacancy))
	mux.Handle(fmt.Sprint("POST /stores/", n.id), storehttp.Answer(n.take))
	byMethod := map[string]http.HandlerFunc{http.MethodGet: n.routed(n.get), http.MethodHead: n.routed(n.get), http.MethodPut: n.routed(n.write), http.MethodDelete: n.routed(n.write)}
	// A mux would take "a//b" or ".." for an untidy path, and redirect to another key.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch serve := byMethod[r.Method]; {
		case !strings.HasPrefix(r.URL.Path, keysPath):
			mux.ServeHTTP(w, r)
		case serve == nil:
			http.Error(w, "a key takes GET, PUT and DELETE", http.StatusMethodNotAllowed)
		default:
			serve(w, r)
		}
	})
}

// routed redirects a request for a key that another store leads, and waits for a key that is between stores.
func (n *node) routed(serve func(w http.ResponseWriter, r *http.Request, change region.Change) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		value, err := io.ReadAll(http.MaxBytesReader(w, storehttp.Body(w, r), region.MaxValueBytes))
		change := region.Change{Key: []byte(strings.TrimPrefix(r.URL.Path, keysPath)), Value: value}
		if err := errors.Join(err, region.ValidateKey(change.Key)); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		const tries = 50
		err = serve(w, r, change)
		for try := 0; errors.Is(err, storenode.ErrNotLeader) && try < tries; try++ {
			time.Sleep(retryPause * time.Duration(min(try, 1)))
			if err = serve(w, r, change); errors.Is(err, storenode.ErrNotLeader) && n.redirect(w, r, change.Key) {
				return
			}
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

func (n *node) redirect(w http.ResponseWriter, r *http.Request, key []byte) (done bool) {
	span, err := n.cluster.Locate(r.Context(), key)
	if err != nil || span.IsGap() || span.Leader == n.id {
		return false
	}
	leader, err := n.urlOf(r.Context(), span.Leader)
	if err == nil {
		// Whoever follows the redirect would resolve the keys "." and "..".
		http.Redirect(w, r, leader+keysPath+strings.ReplaceAll(url.PathEscape(string(key)), ".", "%2E"), http.StatusTemporaryRedirect)
	}
	return err == nil
}

func (n *node) get(w http.ResponseWriter, r *http.Request, asked region.Change) error {
	value, found, err := n.served.Get(r.Context(), asked.Key)
	switch {
	case err != nil:
	case !found:
		http.NotFound(w, r)
	default:
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(value)
	}
	return err
}

// write answers with the commit timestamp.
func (n *node) write(w http.ResponseWriter, r *http.Request, change region.Change) error {
	if r.Method == http.MethodDelete {
		change.Value, change.Deleted = nil, true
	}
	commit, err := n.served.Write(r.Context(), change)
	if err == nil {
		fmt.Fprintln(w, uint64(commit))
	}
	return err
}
