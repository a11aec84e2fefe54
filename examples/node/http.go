package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// httpLabel is the store's label that says where it serves HTTP.
const httpLabel = "http"

func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /keys/{key...}", n.routed(n.get))
	mux.HandleFunc("PUT /keys/{key...}", n.routed(n.write))
	mux.HandleFunc("DELETE /keys/{key...}", n.routed(n.write))
	mux.HandleFunc(fmt.Sprint("GET /stores/", n.id), func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(fmt.Sprint("POST /stores/", n.id), func(w http.ResponseWriter, r *http.Request) {
		var p parcel
		err := json.NewDecoder(r.Body).Decode(&p)
		if err == nil {
			err = (&region.Report{Region: p.Record.Region}).Validate()
		}
		if err == nil {
			err = n.take(r.Context(), n.served, p)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return mux
}

// routed redirects a request for a key that another store leads, and waits for a key that is between stores.
func (n *node) routed(serve func(w http.ResponseWriter, r *http.Request, change region.Change) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		value, err := io.ReadAll(http.MaxBytesReader(w, r.Body, region.MaxValueBytes))
		change := region.Change{Key: []byte(r.PathValue("key")), Value: value}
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
	address, err := n.addressOf(r.Context(), span.Leader)
	if err == nil {
		http.Redirect(w, r, "http://"+address+"/keys/"+url.PathEscape(string(key)), http.StatusTemporaryRedirect)
	}
	return err == nil
}

func (n *node) get(w http.ResponseWriter, r *http.Request, asked region.Change) error {
	var found *region.Change
	err := n.served.Read(asked.Key, func() error {
		return n.engine.Contents(region.Range{Start: asked.Key, End: append(asked.Key, 0)}, math.MaxUint64, func(c region.Change) error {
			found = &c
			return nil
		})
	})
	switch {
	case err != nil:
	case found == nil:
		http.NotFound(w, r)
	default:
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(found.Value)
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
