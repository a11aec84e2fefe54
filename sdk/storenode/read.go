package storenode

import (
	"cmp"
	"context"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// Get returns a key's last committed value, and waits for no write. It fails as Write does: with ErrNotLeader,
// or if it cannot get a timestamp, since the store may then have been fenced.
func (n *Node) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	at, err := n.beginRead(ctx, key)
	for err == nil {
		value, found = nil, false
		err = n.config.Engine.Contents(keymap.Point(key), at, func(c region.Change) error {
			value, found = append(value, c.Value...), true
			return nil
		})
		// The engine may show a change before it is durable.
		commit, open := n.saving.Load(string(key))
		if !open || commit.(region.Timestamp) > at {
			break
		}
		at = commit.(region.Timestamp) - 1
	}
	return value, found, err
}

// Read is Get for a node that reads its engine by itself. It calls read once no write to key is open, so it may wait for the disk.
func (n *Node) Read(key []byte, read func() error) error {
	defer n.lockKeys([]region.Change{{Key: key}})()
	n.mu.RLock()
	defer n.mu.RUnlock()
	if _, err := n.beginRead(n.life, key); err != nil {
		return err
	}
	return read()
}

func (n *Node) beginRead(ctx context.Context, key []byte) (region.Timestamp, error) {
	if !n.find(key).served() || n.life.Err() != nil {
		return 0, ErrNotLeader
	}
	now, err := n.unfenced(ctx)
	return now, cmp.Or(err, n.checkRecovery())
}
