package storenode

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/region"
)

// ErrNotLeader means that the store does not lead a key now. Nothing was done: look the key up, and try there.
var ErrNotLeader = duty.ErrNotLeader

// Write commits changes to different keys at one timestamp, and returns that. An error means that nothing was written, unless
// the node has stopped. So once the changes are on disk, it waits for the replicas to have their mark even after ctx has ended.
func (n *Node) Write(ctx context.Context, changes ...region.Change) (commit region.Timestamp, err error) {
	changes, txn := slices.Clone(changes), n.writes.Add(1)
	if err := duty.ValidateWrite(changes); err != nil {
		return 0, err
	}
	if !n.view.Load().Active() {
		return 0, cmp.Or(context.Cause(n.life), ErrNotLeader)
	}
	n.beginPatience()
	select {
	case <-n.unwitnessed.Done():
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	unlock, err := n.lockKeys(ctx, changes)
	if err != nil {
		return 0, err
	}
	defer unlock()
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
	saved := n.meter.Saving()
	saves, err := n.config.Engine.Save(Batch{Changes: changes})
	saved()
	if n.fatal(err) != nil {
		return 0, err
	}
	if err := n.lodge(region.Mark{Registration: n.view.Load().Registration, Saves: saves}); err != nil {
		return 0, err
	}
	for _, change := range changes {
		n.saving.Delete(string(change.Key))
		if r := n.view.Load().find(change.Key); r != nil {
			r.measured.Store(false)
			n.meter.Write(r.ID, change.Key, len(change.Key)+len(change.Value))
		}
		err = errors.Join(err, n.feed.Commit(txn, change))
	}
	return commit, n.fatal(err)
}

// lockKeys fails once ctx has ended or the node has stopped.
func (n *Node) lockKeys(ctx context.Context, changes []region.Change) (unlock func(), err error) {
	var wanted, held []uint64
	for _, change := range changes {
		wanted = append(wanted, maphash.Bytes(n.seed, change.Key)%uint64(len(n.keyLocks)))
	}
	slices.Sort(wanted)
	unlock = func() {
		for _, i := range held {
			n.keyLocks[i].free()
		}
	}
	for _, i := range slices.Compact(wanted) {
		if err = n.keyLocks[i].take(ctx); err != nil {
			break
		}
		held = append(held, i)
	}
	if err = cmp.Or(err, context.Cause(n.life)); err != nil {
		unlock()
	}
	return unlock, err
}

// awaitWrites returns once the writes that are open now have ended. It holds up no others.
func (n *Node) awaitWrites() {
	var waiting sync.WaitGroup
	for _, l := range &n.keyLocks {
		waiting.Go(func() {
			l <- struct{}{}
			l.free()
		})
	}
	waiting.Wait()
}

// open begins the writes, and only then takes their timestamp, so that no tick can resolve past them.
func (n *Node) open(ctx context.Context, txn uint64, changes []region.Change) (region.Timestamp, error) {
	for _, change := range changes {
		if n.view.Load().find(change.Key) == nil {
			return 0, ErrNotLeader
		}
		if err := n.feed.Begin(txn, change.Key); err != nil {
			return 0, err
		}
	}
	commit, err := n.Timestamp(ctx)
	for i := 0; i < len(changes) && err == nil; i++ {
		changes[i].Timestamp = commit
		err = n.feed.Stamp(txn, changes[i].Key, commit)
	}
	return commit, err
}
