package storenode

import (
	"fmt"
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
	heard, err := n.lastHeard()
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

// lastHeard returns when the map last saved a report of any region from this store. An old copy may know none of them.
func (n *Node) lastHeard() (time.Time, error) {
	var millis int64
	for span, err := range n.config.Client.Scan(n.life, region.Range{}, region.Filter{Store: n.config.Store.ID}) {
		if err != nil {
			return time.Time{}, err
		}
		if span.Leader == n.config.Store.ID {
			millis = max(millis, span.HeardMillis)
		}
	}
	return time.UnixMilli(millis), nil
}
