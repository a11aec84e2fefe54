package storenode

import (
	"context"

	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/region"
)

// Get returns a key's last committed value, and waits for no write. It fails as Write does: with ErrNotLeader,
// or if it cannot get a timestamp, since the store may then have been fenced.
func (n *Node) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	for {
		r, at, err := n.beginRead(ctx, key)
		if err != nil {
			return nil, false, err
		}
		value, found, err = n.committed(key, at)
		// Otherwise the key may have left meanwhile, and its data with it.
		if v := n.view.Load(); v.find(key) == r && at >= v.Discarded {
			n.meter.Read(r.ID, key, len(key)+len(value))
			return value, found, err
		}
	}
}

func (n *Node) committed(key []byte, at region.Timestamp) (value []byte, found bool, err error) {
	value, found, err = duty.ValueAt(n.config.Engine, key, at)
	// The engine shows a change before the replicas have its mark, and may before it is durable.
	if commit, open := n.saving.Load(string(key)); open && commit.(region.Timestamp) <= at {
		return n.committed(key, commit.(region.Timestamp)-1)
	}
	return value, found, err
}

// Read is Get for a node that reads its engine by itself. It calls read once no write to key is open, so it may wait for the disk.
func (n *Node) Read(key []byte, read func() error) error {
	unlock, err := n.lockKeys(n.life, []region.Change{{Key: key}})
	if err != nil {
		return ErrNotLeader
	}
	defer unlock()
	r, _, err := n.beginRead(n.life, key)
	if err != nil {
		return err
	}
	n.meter.Read(r.ID, key, len(key))
	return read()
}

func (n *Node) beginRead(ctx context.Context, key []byte) (*led, region.Timestamp, error) {
	r := n.view.Load().find(key)
	if r == nil || n.life.Err() != nil {
		return nil, 0, ErrNotLeader
	}
	now, err := n.process.Timestamps(ctx, 1)
	return r, now, err
}

func (n *Node) expired(keys region.Range, from region.Timestamp) (_ region.Range, some bool) {
	return n.view.Load().Expired(keys, from)
}
