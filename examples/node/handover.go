package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storehttp"
	"quarry.example/quarry/storenode"
)

// The node is its own storenode.Courier. That package decides when a region is sent, served and deleted.

// parcel is a region on its way. One that is only offered has no history.
type parcel struct {
	Manifest []byte
	History  []region.Change
}

func (n *node) Offer(ctx context.Context, store uint64, manifest []byte) error {
	return n.call(ctx, store, http.MethodPut, &parcel{Manifest: manifest})
}

func (n *node) Send(ctx context.Context, store uint64, keys region.Range, manifest func() ([]byte, error)) error {
	// A store that is down is tried often, so the history is read only once it answers.
	var p parcel
	if err := n.call(ctx, store, http.MethodHead, &p); err != nil {
		return err
	}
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
	return n.call(ctx, store, http.MethodPost, &p)
}

func (n *node) awaitVacancy(ctx context.Context, p *parcel) error {
	return n.served.AwaitVacancy(ctx, p.Manifest)
}

func (n *node) take(ctx context.Context, p *parcel) error {
	return n.served.Take(ctx, p.Manifest, func(b storenode.Batch) (uint64, error) {
		b.Changes = p.History
		return n.engine.Save(b)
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

// call asks whether a store runs with HEAD, offers it a parcel with PUT, and sends it with POST.
func (n *node) call(ctx context.Context, store uint64, method string, p *parcel) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	url, err := n.urlOf(ctx, store)
	if err != nil {
		return err
	}
	body, err := json.Marshal(p)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("%s/stores/%d", url, store), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := storehttp.Client(n.tls, store).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(response.Body)
		return fmt.Errorf("store %d: %s", store, bytes.TrimSpace(cause))
	}
	return nil
}
