package main

import (
	"log"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// makeFirstRegion acts only at the folder's first start, and only if no store has any keys.
func (n *node) makeFirstRegion() error {
	used := false
	err := n.engine.each([]byte{receiptPrefix}, []byte{receiptPrefix + 1}, func(_, _ []byte) error {
		used = true
		return nil
	})
	if err != nil || used {
		return err
	}
	vacant, forgotten, err := n.awaitVacantMap()
	if err != nil {
		return err
	}
	if !vacant {
		return n.engine.write(func(b *batch) { b.put([]byte{receiptPrefix}, true) })
	}
	first := record{Region: region.Region{Epoch: region.Epoch{Version: 1}, Leader: n.id, Term: 1, Peers: []uint64{n.id}}}
	if first.ID, err = n.cluster.AllocateIDs(n.life, 1); err == nil && forgotten {
		// A folder that is lost may have had the keys, and feeds that need its history are told so.
		first.Since, err = n.served.Timestamp(n.life)
	}
	if err != nil {
		return err
	}
	return n.take(n.life, &parcel{Record: first})
}

// awaitVacantMap says whether the keys are nobody's, and whether the map has ever been reset. An empty map shows that only
// once every store has said what it holds, and never after a restore, which can lose whole stores. Keys that have been given up are the planner's to make anew.
func (n *node) awaitVacantMap() (vacant, forgotten bool, err error) {
	explain := sync.OnceFunc(func() { log.Print("-first waits for the other stores to say what they hold: see `quarry stores`") })
	for last := []client.Store(nil); ; time.Sleep(50 * time.Millisecond) {
		stores, err := n.cluster.AllStores(n.life)
		if err != nil {
			return false, false, err
		}
		size, err := n.cluster.Size(n.life, region.Range{})
		switch {
		case err != nil || size.Regions > 0 || slices.ContainsFunc(stores, func(s client.Store) bool { return s.GivenUp || len(s.Kept) > 0 }):
			return false, false, err
		case len(stores) > 0 && stores[0].Restored:
			log.Print("-first makes no region after a restore or forced recovery, since a store that the map has lost may have the keys. " +
				"If none has, run `quarry store remove ID --give-up-keys` with an unused ID, and `quarry rebalance --apply`")
			return false, false, nil
		case len(stores) == 0 || !client.MapIsWhole(stores):
			explain()
		case len(last) > 0 && last[0].ForgottenAt == stores[0].ForgottenAt:
			// The map was empty between two lists, with no reset.
			return true, stores[0].ForgottenAt != 0, nil
		default:
			last = stores
		}
	}
}
