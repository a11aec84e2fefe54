package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// A region changes stores in three steps, and either node may be killed at any of them.
//
//  1. The leader saves that the region is leaving, and stops serving it.
//  2. It sends the region with its history, until the other has saved them with a receipt. That one then leads it.
//  3. It deletes its own copy.

const retryPause = 100 * time.Millisecond

// parcel is a region on its way.
type parcel struct {
	Record  record
	History []region.Change
}

// move carries out the steps of orders that the library leaves to the node.
func (n *node) move(ctx context.Context, served *storenode.Node, order client.Order) error {
	step := order.Step()
	if step.Kind == client.Recreate {
		// Its history is lost, and feeds that need any are told so.
		now, err := served.Timestamp(ctx)
		if err != nil {
			return err
		}
		return n.take(ctx, served, parcel{Record: record{Region: storenode.Recreated(order), Since: now}})
	}
	if step.Kind == client.AddPeer && len(order.Region.Peers) > 1 {
		return errors.New("this node keeps one copy of a region, and names a second peer only while it moves")
	}
	if err := n.call(ctx, step.Store, http.MethodGet, nil); err != nil {
		return err
	}
	if step.Kind == client.AddPeer {
		return served.Reshape(ctx, order)
	}
	var leaving record
	err := served.Release(ctx, order, func(next region.Region) error {
		_, since := n.engine.overlapping(next.Range)
		leaving = record{Region: next, Since: since, Leaving: true}
		return n.engine.replace(nil, []record{leaving}, func(*batch) {})
	})
	if err == nil {
		n.send(served, leaving)
	}
	return err
}

// send ends only when the region has arrived, or the node stops.
func (n *node) send(served *storenode.Node, leaving record) {
	for complained := false; ; complained = true {
		err := n.trySend(served, leaving)
		if err == nil {
			return
		}
		if !complained {
			log.Printf("region %d has yet to reach store %d: %v", leaving.ID, leaving.Leader, err)
		}
		select {
		case <-time.After(retryPause):
		case <-served.Done():
			return
		}
	}
}

func (n *node) trySend(served *storenode.Node, leaving record) error {
	p := parcel{Record: leaving}
	err := n.engine.versions(leaving.Range, func(c region.Change) error {
		p.History = append(p.History, c)
		return nil
	})
	if err != nil {
		return err
	}
	_, p.Record.Since = n.engine.overlapping(leaving.Range)
	p.Record.Leaving = false
	if err = n.call(n.life, leaving.Leader, http.MethodPost, &p); errors.Is(err, errRemoved) {
		return n.takeBack(served, leaving)
	}
	if err != nil {
		return err
	}
	return n.forget(leaving)
}

func (n *node) forget(left record) error {
	return n.fatal(n.engine.replace([]uint64{left.ID}, nil, func(b *batch) { b.clear(left.Range) }))
}

// takeBack is for a region whose next leader has been removed. If the map never heard of it there, this copy leads again.
func (n *node) takeBack(served *storenode.Node, leaving record) error {
	held, err := n.cluster.Locate(n.life, leaving.Range.Start)
	if err != nil {
		return err
	}
	if held.ID != leaving.ID || held.Epoch.Compare(leaving.Epoch) > 0 || held.Term >= leaving.Term {
		return n.forget(leaving)
	}
	// The other may have taken writes that are lost with it.
	if leaving.Since, err = served.Timestamp(n.life); err != nil {
		return err
	}
	leaving.Leaving, leaving.Leader, leaving.Term = false, n.id, leaving.Term+1
	if err := n.fatal(n.engine.replace(nil, []record{leaving}, func(*batch) {})); err != nil {
		return err
	}
	return served.Lead(n.life, leaving.Region)
}

// take saves a region and leads it, unless it has done so before.
func (n *node) take(ctx context.Context, served *storenode.Node, p parcel) error {
	taken, err := n.save(p)
	if err != nil || taken {
		return err
	}
	return served.Lead(ctx, p.Record.Region)
}

func (n *node) save(p parcel) (taken bool, err error) {
	n.taking.Lock()
	defer n.taking.Unlock()
	receipt := numberKey(receiptPrefix, p.Record.ID, p.Record.Term)
	if err := n.engine.get(receipt, &taken); err != nil || taken {
		return taken, err
	}
	if here, _ := n.engine.overlapping(p.Record.Range); len(here) > 0 {
		return false, fmt.Errorf("these keys are still here, in region %d", here[0].ID)
	}
	return false, n.fatal(n.engine.replace(nil, []record{p.Record}, func(b *batch) {
		b.put(receipt, true)
		for _, c := range p.History {
			b.putChange(c)
		}
	}))
}

var errRemoved = errors.New("the store has been removed")

// addressOf returns where a store serves HTTP.
func (n *node) addressOf(ctx context.Context, store uint64) (string, error) {
	stores, err := n.cluster.Stores(ctx)
	if err != nil {
		return "", err
	}
	at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == store })
	if at < 0 {
		return "", errRemoved
	}
	return stores[at].Labels[httpLabel], nil
}

// call sends a parcel to a store, or with none asks whether it runs.
func (n *node) call(ctx context.Context, store uint64, method string, p *parcel) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	address, err := n.addressOf(ctx, store)
	if err != nil {
		return err
	}
	body, err := json.Marshal(p)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("http://%s/stores/%d", address, store), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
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
