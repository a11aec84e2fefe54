package storenode

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
)

// After a reset the map saves whichever copy it hears of first. So a region that was outdated is served again only
// once the stores that may have a newer copy have had their say.

// reinstateAll runs until the node stops.
func (n *Node) reinstateAll() {
	var logged time.Time
	for {
		select {
		case <-n.resaved:
		case <-n.life.Done():
			return
		}
		for pause := firstPause; ; pause = min(2*pause, longestPause) {
			err := n.reinstate(slices.DeleteFunc(n.led(), func(r *led) bool { return r.rivals.Load() == nil || r.refused.Load() }))
			if err == nil || !wake.Sleep(n.life, pause) {
				break
			}
			if pause == longestPause && time.Since(logged) > time.Minute {
				logged = time.Now()
				n.config.Logger.Warn("a region that was outdated is not served yet, and its data is kept", "store", n.config.Store.ID, "cause", err)
			}
		}
	}
}

// reinstate serves those of some regions that it can, and says what one of the others waits for.
func (n *Node) reinstate(regions []*led) (waiting error) {
	if len(regions) == 0 {
		return nil
	}
	n.deciding.RLock()
	defer n.deciding.RUnlock()
	stores, err := n.config.Client.AllStores(n.life)
	if err != nil {
		return err
	}
	cleared := map[*led]*[]uint64{}
	for _, r := range regions {
		rivals := r.rivals.Load()
		if err := n.checkUnrivalled(r, *rivals, stores); err != nil {
			waiting = fmt.Errorf("region %d: %w", r.ID, err)
		} else {
			cleared[r] = rivals
		}
	}
	if len(cleared) == 0 {
		return waiting
	}
	// If the map was reset again after the first list, this store is awaited in the second.
	again, err := n.config.Client.AllStores(n.life)
	if err != nil || slices.ContainsFunc(again, func(s client.Store) bool { return s.ID == n.config.Store.ID && s.Awaited }) {
		return cmp.Or(err, errNotWhole)
	}
	for r, rivals := range cleared {
		n.judging.Lock()
		if r.rivals.CompareAndSwap(rivals, nil) {
			r.allowed.Store(true)
			n.overturn(r)
		}
		n.judging.Unlock()
	}
	return waiting
}

// checkUnrivalled waits for a store that is down only if that is a rival, so that no other keeps a wrong report's keys unserved.
func (n *Node) checkUnrivalled(r *led, rivals []uint64, stores []client.Store) error {
	if at := slices.IndexFunc(stores, func(s client.Store) bool { return s.Awaited && (!s.Down || slices.Contains(rivals, s.ID)) }); at >= 0 {
		return fmt.Errorf("store %d may have a newer copy, and has not reported since the reset: start it, or remove it", stores[at].ID)
	}
	if err := n.checkNewest(&r.Region, stores); err != nil {
		return err
	}
	held, err := n.config.Client.Locate(n.life, r.Range.Start)
	if err == nil && (!sameState(&held.Region, &r.Region) || held.Leader != r.Leader) {
		return errors.New("the map has another region there")
	}
	return err
}
