package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storehttp"
)

const (
	// httpLabel is the store's label that says where it serves HTTP.
	httpLabel = "http"
	keysPath  = "/keys/"
	// leaderWait is how long a request waits for its key to have a leader.
	leaderWait = 5 * time.Second
)

// peerPath keeps a store from taking what is meant for one that had its address before, or comes from another cluster.
func (s *store) peerPath(store uint64, what string) string {
	return fmt.Sprintf("/clusters/%d/stores/%d/%s", s.folder.Cluster, store, what)
}

func (s *store) routes() http.Handler {
	fromPeers := map[string]func(*http.Request) ([]byte, error){
		s.peerPath(s.id, "link"): s.serveLink, s.peerPath(s.id, "snapshot"): s.serveSnapshot, s.peerPath(s.id, "copy"): s.serveCopy,
	}
	// A mux would take "a//b" or ".." for an untidy path, and redirect to another key.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		if key, isKey := strings.CutPrefix(r.URL.Path, keysPath); isKey {
			err = s.serveKey(w, r, []byte(key))
		} else if serve := fromPeers[r.URL.Path]; serve != nil && r.Method == http.MethodPost {
			storehttp.Answer(serve).ServeHTTP(w, r)
		} else {
			http.NotFound(w, r)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

// serveKey redirects a request for a key that another store leads, and waits for a key that has no leader.
func (s *store) serveKey(w http.ResponseWriter, r *http.Request, key []byte) error {
	value, err := io.ReadAll(http.MaxBytesReader(w, storehttp.Body(w, r), region.MaxValueBytes))
	if err := errors.Join(err, region.ValidateKey(key)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return nil
	}
	for began := time.Now(); ; time.Sleep(retryPause) {
		if err := s.answer(w, r, key, value); !errors.Is(err, errNotLeader) || time.Since(began) > leaderWait {
			return err
		}
		span, err := s.kit.Client().Locate(r.Context(), key)
		if err != nil {
			return err
		}
		if span.IsGap() || span.Leader == s.id {
			continue
		}
		leader, err := s.urlOf(r.Context(), span.Leader)
		if err == nil {
			// Whoever follows the redirect would resolve the keys "." and "..".
			http.Redirect(w, r, leader+keysPath+strings.ReplaceAll(url.PathEscape(string(key)), ".", "%2E"), http.StatusTemporaryRedirect)
		}
		return err
	}
}

// answer gives a read its value, and a write its commit timestamp.
func (s *store) answer(w http.ResponseWriter, r *http.Request, key, value []byte) error {
	change := region.Change{Key: key, Value: value}
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		found, err := s.read(r.Context(), key)
		if err == nil && found.Deleted {
			http.NotFound(w, r)
		} else if err == nil {
			w.Header().Set("Content-Type", "application/octet-stream")
			_, _ = w.Write(found.Value)
		}
		return err
	case http.MethodDelete:
		change = region.Change{Key: key, Deleted: true}
	case http.MethodPut:
	default:
		http.Error(w, "a key takes GET, PUT and DELETE", http.StatusMethodNotAllowed)
		return nil
	}
	commit, err := s.write(r.Context(), change)
	if err == nil {
		fmt.Fprintln(w, uint64(commit))
	}
	return err
}

func (s *store) url(address string) string {
	if s.tls != nil {
		return "https://" + address
	}
	return "http://" + address
}

// call posts a body to another store, and returns its answer.
func (s *store) call(ctx context.Context, store uint64, what string, body io.Reader) ([]byte, error) {
	url, err := s.urlOf(ctx, store)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+s.peerPath(store, what), body)
	if err != nil {
		return nil, err
	}
	return storehttp.Call(storehttp.Client(s.tls, store), request)
}
