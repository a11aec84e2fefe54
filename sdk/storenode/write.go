package storenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"quarry.example/quarry/region"
)

// ErrNotLeader means that the store does not lead a key now. Nothing was done: look the key up, and try there.
var ErrNotLeader = errors.New("the store does not lead the key")

// Write commits changes to different keys at one timestamp, and returns that. If it fails because the node
// has stopped, they may have been committed all the same.
func (n *Node) Write(ctx context.Context, changes ...region.Change) (commit region.Timestamp, err error) {
	changes, txn := slices.Clone(changes), n.writes.Add(1)
	if err := validate(changes); err != nil {
		return 0, err
	}
	defer n.lockKeys(changes)()
	n.mu.RLock()
	defer n.mu.RUnlock()
	if err := context.Cause(n.life); err != nil {
		return 0, err
	}
	if commit, err = n.open(ctx, txn, changes); err != nil {
		for _, change := range changes {
			n.feed.Abort(txn, change.Key)
		}
		return 0, err
	}
	for _, change := range changes {
		n.saving.Store(string(change.Key), commit)
	}
	// A save that fails may have reached the disk, so its writes stay open until the node has stopped.
	if err := n.fatal(n.config.Engine.Save(changes)); err != nil {
		return 0, err
	}
	for _, change := range changes {
		n.saving.Delete(string(change.Key))
		n.find(change.Key).measured.Store(false)
		err = errors.Join(err, n.feed.Commit(txn, change))
	}
	return commit, n.fatal(err)
}

func validate(changes []region.Change) error {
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

func (n *Node) lockKeys(changes []region.Change) (unlock func()) {
	var locks []uint64
	for _, change := range changes {
		locks = append(locks, maphash.Bytes(n.seed, change.Key)%uint64(len(n.keyLocks)))
	}
	slices.Sort(locks)
	locks = slices.Compact(locks)
	for _, i := range locks {
		n.keyLocks[i].Lock()
	}
	return func() {
		for _, i := range locks {
			n.keyLocks[i].Unlock()
		}
	}
}

// open begins the writes, and only then takes their timestamp, so that no tick can resolve past them.
func (n *Node) open(ctx context.Context, txn uint64, changes []region.Change) (region.Timestamp, error) {
	for _, change := range changes {
		if !n.find(change.Key).served() {
			return 0, ErrNotLeader
		}
		if err := n.feed.Begin(txn, change.Key); err != nil {
			return 0, err
		}
	}
	commit, err := n.Timestamp(ctx)
	err = cmp.Or(err, n.checkRecovery())
	for i := 0; i < len(changes) && err == nil; i++ {
		changes[i].Timestamp = commit
		err = n.feed.Stamp(txn, changes[i].Key, commit)
	}
	return commit, err
}
