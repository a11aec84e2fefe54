package storetest

import (
	"fmt"
	"testing"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// checkPreviousValues reads as a feed with previous values does: one key at a time, just before each of its changes. A key's first
// change after the retention point needs a value that may be much older.
func checkPreviousValues(t *testing.T, storage Storage, model history, point region.Timestamp) {
	t.Helper()
	for _, c := range model {
		key, at := keymap.Point(c.Key), c.Timestamp-1
		compare(t, fmt.Sprintf("Contents(%q, %d), for a previous value,", key, at), model.between(key, 0, at).newest(), at < point,
			func(yield func(region.Change) error) error { return storage.Contents(key, at, yield) })
		compare(t, fmt.Sprintf("History(%q, %d, %d), for previous values,", key, point, max(at, point)), model.between(key, point, at), false,
			func(yield func(region.Change) error) error { return storage.History(key, point, max(at, point), yield) })
	}
}
