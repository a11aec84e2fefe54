package storenode

import (
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
)

// reportDelay allows for a report that was saved after its process had ended.
const reportDelay = 30 * time.Second

// checkEarlier refuses a folder from before claims if the store has run on without it. Such a folder has no mark, but its
// process kept the saved bound ahead of the time. A copy from its last moments cannot be told from the folder itself.
func (n *Node) checkEarlier(stores []client.Store) error {
	earlier := n.config.Earlier
	at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == earlier.Store })
	// One that keeps claims has passed this check, and was last heard as it began to convert. A folder that rejoins may be old.
	if at < 0 || stores[at].KeepsClaims || earlier.Timestamp == 0 || earlier.Store != n.config.Store.ID {
		return nil
	}
	heard, latest := stores[at].Heard, earlier.Timestamp.Time().Add(reportDelay)
	if !heard.After(latest) {
		return nil
	}
	if tookOne, err := n.tookTimestampAfter(latest, stores[at]); !tookOne {
		return err
	}
	return fmt.Errorf("%w: store %d's folder was last used by %s, and the store reported at %s: start it on its newest folder, "+
		"or if that is lost, give the store up and let this folder join under a new ID. If you know that this is the newest, "+
		"run the earlier program on it again, and upgrade it at once",
		client.ErrOldFolder, earlier.Store, earlier.Timestamp.Time().UTC().Format(time.RFC3339), heard.UTC().Format(time.RFC3339))
}

// tookTimestampAfter says whether a store that was heard after a time must also have saved a bound past it.
func (n *Node) tookTimestampAfter(latest time.Time, store client.Store) (bool, error) {
	// A closed cluster hears a process and gives it none, so there only the backup's word counts.
	if closure, err := n.config.Client.Closure(n.life); err != nil || closure != nil {
		return err == nil && store.Awaited, err
	}
	// Reports are stamped by the leader's clock, which may be ahead of the timestamps.
	now, err := n.config.Client.Timestamp(n.life)
	return err == nil && now.Time().After(latest), err
}
