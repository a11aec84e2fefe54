package duty

import (
	"cmp"
	"errors"
	"fmt"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// ErrNotLeader is that of both public packages.
var ErrNotLeader = errors.New("the store does not lead the key")

// ValidateWrite checks changes that are to share a timestamp.
func ValidateWrite(changes []region.Change) error {
	seen := map[string]bool{}
	for _, change := range changes {
		if err := region.ValidateKey(change.Key); err != nil {
			return err
		}
		if len(change.Value) > region.MaxValueBytes || seen[string(change.Key)] {
			return fmt.Errorf("the key %.64q is written twice, or its value is past the limit of %d bytes", change.Key, region.MaxValueBytes)
		}
		seen[string(change.Key)] = true
	}
	return nil
}

// ValueAt returns a key's value as of a timestamp.
func ValueAt(data storefeed.Storage, key []byte, at region.Timestamp) (value []byte, found bool, err error) {
	err = data.Contents(keymap.Point(key), at, func(c region.Change) error {
		value, found = append(value, c.Value...), true
		return nil
	})
	return value, found, err
}

// Expiring is a store's data as feed servers read it: a read is refused if it needs changes that are gone.
type Expiring struct {
	Data storefeed.Storage
	// Expired returns the first stretch of keys whose history from a timestamp on is not whole.
	Expired func(keys region.Range, from region.Timestamp) (_ region.Range, some bool)
}

// History is as in storefeed.Storage.
func (e Expiring) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	return e.unlessExpired(keys, after, func() error { return e.Data.History(keys, after, through, yield) })
}

// Contents is as in storefeed.Storage.
func (e Expiring) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return e.unlessExpired(keys, at, func() error { return e.Data.Contents(keys, at, yield) })
}

// unlessExpired checks afterwards too, since history may be discarded meanwhile.
func (e Expiring) unlessExpired(keys region.Range, from region.Timestamp, read func() error) error {
	check := func() error {
		if gone, some := e.Expired(keys, from); some {
			return storefeed.ExpiredError{Keys: gone}
		}
		return nil
	}
	if err := check(); err != nil {
		return err
	}
	err := read()
	return cmp.Or(check(), err)
}
