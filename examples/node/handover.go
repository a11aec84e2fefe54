package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storehttp"
	"quarry.example/quarry/storenode"
)

// The node is its own storenode.Courier. That package decides when a region is sent, served and deleted.

// parcel is a region on its way. One that is only offered has no history. The manifest is last, since it is the likelier to differ between tries.
type parcel struct {
	History  []region.Change
	Manifest []byte
}

func (n *node) Offer(ctx context.Context, store uint64, manifest []byte) error {
	// No work goes on while the taker waits for a vacancy, and the region is still served. After a minute the order is declined.
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	body, err := json.Marshal(parcel{Manifest: manifest})
	if err == nil {
		_, err = n.call(ctx, store, http.MethodPut, "", body)
	}
	return err
}

func (n *node) Send(ctx context.Context, store uint64, keys region.Range, manifest func() ([]byte, error)) error {
	// A store that is down is tried often, so the history is read only once it answers.
	if _, err := n.call(ctx, store, http.MethodHead, "", nil); err != nil {
		return err
	}
	var p parcel
	err := n.engine.versions(keys, func(c region.Change) error {
		p.History = append(p.History, c)
		return nil
	})
	if err != nil {
		return err
	}
	if p.Manifest, err = manifest(); err != nil {
		return err
	}
	body, err := json.Marshal(p)
	if err != nil {
		return err
	}
	query := url.Values{"parcel": {digestOf(keys.Start)}}
	arrived, _ := n.call(ctx, store, http.MethodGet, "/arrived?"+query.Encode(), nil) // Without an answer, all of it is sent.
	if start, found := startOf(body, string(arrived)); found {
		body = body[len(start):]
		query.Set("after", string(arrived))
	}
	_, err = n.call(ctx, store, http.MethodPost, "?"+query.Encode(), body)
	return err
}

func (n *node) awaitVacancy(r *http.Request) ([]byte, error) {
	var p parcel
	if err := json.NewDecoder(r.Body).Decode(&p); err != nil {
		return nil, err
	}
	return nil, n.served.AwaitVacancy(r.Context(), p.Manifest)
}

func (n *node) tellArrived(r *http.Request) ([]byte, error) {
	return []byte(digestOf(n.arrivals.of(r.URL.Query().Get("parcel")))), nil
}

func (n *node) take(r *http.Request) ([]byte, error) {
	return nil, n.arrivals.receive(r.URL.Query().Get("parcel"), r.URL.Query().Get("after"), r.Body, func(whole []byte) error {
		var p parcel
		if err := json.Unmarshal(whole, &p); err != nil {
			return err
		}
		return n.served.Take(r.Context(), p.Manifest, func(b storenode.Batch) (uint64, error) {
			b.Changes = p.History
			return n.engine.Save(b)
		})
	})
}

// urlOf returns where a store serves HTTP.
func (n *node) urlOf(ctx context.Context, store uint64) (string, error) {
	stores, err := n.cluster.Stores(ctx)
	if err != nil {
		return "", err
	}
	at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == store })
	if at < 0 {
		return "", fmt.Errorf("the cluster does not list store %d", store)
	}
	return n.url(stores[at].Labels[httpLabel]), nil
}

func (n *node) url(address string) string {
	if n.tls != nil {
		return "https://" + address
	}
	return "http://" + address
}

// call asks whether a store runs with HEAD, offers it a parcel with PUT, asks what it has of one with GET, and sends the rest with POST.
func (n *node) call(ctx context.Context, store uint64, method, suffix string, body []byte) ([]byte, error) {
	base, err := n.urlOf(ctx, store)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("%s/stores/%d%s", base, store, suffix), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	answer, err := storehttp.Call(storehttp.Client(n.tls, store), request)
	if err != nil {
		return nil, fmt.Errorf("store %d: %w", store, err)
	}
	return answer, nil
}
