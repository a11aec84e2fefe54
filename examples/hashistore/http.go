package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storehttp"
	"quarry.example/quarry/storekit"
)

const httpLabel, keysPath = "http", "/keys/"

// listen opens the port for users and other stores, and names it in the store's labels.
func (s *store) listen() (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(s.life, "tcp", s.http)
	if err != nil {
		return nil, err
	}
	listener = s.link(listener)
	labels := map[string]string{httpLabel: listener.Addr().String()}
	maps.Copy(labels, s.Labels)
	s.Labels = labels
	if host := listener.Addr().(*net.TCPAddr).IP; host.IsUnspecified() || s.TLS == nil && !host.IsLoopback() {
		return nil, errors.Join(errors.New("-http must name one host, which without -tls is on loopback"), listener.Close())
	} else if s.TLS != nil {
		return tls.NewListener(listener, s.TLS), nil
	}
	return listener, nil
}

func (s *store) addressOf(ctx context.Context, id uint64) (string, error) {
	peer, err := s.kit.Peer(ctx, id)
	if s.TLS != nil {
		return "https://" + peer.Labels[httpLabel], err
	}
	return "http://" + peer.Labels[httpLabel], err
}

func (s *store) serve(listener net.Listener) {
	routes := http.NewServeMux()
	s.answerStores(routes)
	// A ServeMux would tidy a key such as a//b into another.
	all := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key, isKey := strings.CutPrefix(r.URL.Path, keysPath); isKey {
			s.serveKey(w, r, []byte(key))
		} else {
			routes.ServeHTTP(w, r)
		}
	})
	host, _, _ := net.SplitHostPort(s.http)
	server := &http.Server{Handler: storehttp.Guard(s.TLS, host, all), ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(s.life, func() { _ = server.Close() })
	s.stop(server.Serve(listener))
}

func (s *store) serveKey(w http.ResponseWriter, r *http.Request, key []byte) {
	var body []byte
	var found bool
	var err error
	switch r.Method {
	case http.MethodGet:
		if body, found, err = s.kit.Get(r.Context(), key); err == nil && !found {
			http.NotFound(w, r)
			return
		}
	case http.MethodPut, http.MethodDelete:
		change := region.Change{Key: key, Deleted: r.Method == http.MethodDelete}
		if !change.Deleted {
			change.Value, err = io.ReadAll(http.MaxBytesReader(w, storehttp.Body(w, r), region.MaxValueBytes))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		change.Timestamp, err = s.kit.Write(r.Context(), change)
		body = fmt.Appendln(nil, uint64(change.Timestamp))
	default:
		http.Error(w, "use GET, PUT or DELETE", http.StatusMethodNotAllowed)
		return
	}
	switch {
	case err == nil:
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(body)
	case errors.Is(err, client.ErrInvalid):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case !errors.Is(err, storekit.ErrNotLeader) || !s.redirect(w, r, key):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// redirect reports whether the map names another leader.
func (s *store) redirect(w http.ResponseWriter, r *http.Request, key []byte) bool {
	span, err := s.kit.Client().Locate(r.Context(), key)
	if err != nil || span.Leader == 0 || span.Leader == s.ID {
		return false
	}
	leader, err := s.addressOf(r.Context(), span.Leader)
	if err == nil {
		http.Redirect(w, r, leader+keysPath+strings.ReplaceAll(url.PathEscape(string(key)), ".", "%2E"), http.StatusTemporaryRedirect)
	}
	return err == nil
}
