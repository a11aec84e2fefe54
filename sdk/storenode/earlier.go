package storenode

import (
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// reportDelay allows for a report that was saved after its process had ended.
const reportDelay = 30 * time.Second

// checkEarlier refuses a folder from before claims if the store has run on without it. Such a folder has no mark, but its
// process kept the saved bound ahead of the time. A copy from its last moments cannot be told from the folder itself.
func (n *Node) checkEarlier() error {
	earlier := n.config.Earlier
	// A folder that rejoins may be old.
	if earlier.Timestamp == 0 || earlier.Store != n.config.Store.ID {
		return nil
	}
	// A restore forgets when regions were reported.
	if closure, err := n.config.Client.Closure(n.life); err != nil || closure != nil {
		return err
	}
	heard, err := n.lastHeard(earlier.Regions)
	latest := earlier.Timestamp.Time().Add(reportDelay)
	if err != nil || !heard.After(latest) {
		return err
	}
	// Reports are stamped by the leader's clock, which may be ahead of the timestamps.
	now, err := n.config.Client.Timestamp(n.life)
	if err != nil || !now.Time().After(latest) {
		return err
	}
	return fmt.Errorf("%w: store %d's folder was last used by %s, and the store reported at %s: start it on its newest folder, "+
		"or if that is lost, give the store up and let this folder join under a new ID. If you know that this is the newest, "+
		"run the earlier program on it again, and upgrade it at once",
		client.ErrOldFolder, earlier.Store, earlier.Timestamp.Time().UTC().Format(time.RFC3339), heard.UTC().Format(time.RFC3339))
}

// lastHeard returns when the map last saved a report of one of some regions from this store.
func (n *Node) lastHeard(regions []EarlierRegion) (time.Time, error) {
	// So many fit in one answer, however long their keys.
	const batch = 128
	var millis int64
	for some := range slices.Chunk(regions, batch) {
		queries := make([]region.Query, len(some))
		for i := range some {
			queries[i] = region.Query{By: region.ByID, ID: some[i].ID}
		}
		spans, err := n.config.Client.Lookup(n.life, queries)
		if err != nil {
			return time.Time{}, err
		}
		for i := range spans {
			if spans[i].Leader == n.config.Store.ID {
				millis = max(millis, spans[i].HeardMillis)
			}
		}
	}
	return time.UnixMilli(millis), nil
}
