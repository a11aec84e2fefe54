package storefeed_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// engine stands for a storage node's own code.
type engine interface {
	storefeed.Storage
	// Save makes a change durable and visible to Storage, after any earlier open write to its key.
	Save(change region.Change) error
	// Ranges lists what the node owns, with the writes that may still commit.
	Ranges() []storefeed.Handover
	// Highest returns at least the highest timestamp and region ID that the node has used.
	Highest() (region.Timestamp, uint64)
	// Lost confirms ownership, and lists the ranges that were taken over since the last call.
	Lost(ctx context.Context) ([]region.Range, error)
}

// serve starts the feed of store id, and ticks it until ctx ends.
func serve(ctx context.Context, cluster *client.Client, id uint64, disk engine) (*storefeed.Store, error) {
	// The first call tells the client its cluster's ID.
	if _, err := cluster.Timestamp(ctx); err != nil {
		return nil, err
	}
	store, server := storefeed.New(id, disk), storefeed.NewServer(cluster.ClusterID())
	address, err := server.Listen(ctx, storefeed.ListenConfig{Address: "127.0.0.1:7600"})
	if err != nil {
		return nil, err
	}
	// Registering and then taking a timestamp fences any earlier process, whose writes are then all known.
	timestamp, regionID := disk.Highest()
	if err := cluster.RegisterStore(ctx, client.Store{ID: id, Address: address, HighestTimestamp: timestamp, HighestRegionID: regionID}); err != nil {
		return nil, err
	}
	if _, err := cluster.Timestamp(ctx); err != nil {
		return nil, err
	}
	for _, recovered := range disk.Ranges() {
		if err := store.Adopt(recovered); err != nil {
			return nil, err
		}
	}
	server.Add(store)
	go func() {
		for ticks := time.Tick(storefeed.TickInterval); ctx.Err() == nil; <-ticks {
			if err := tick(ctx, cluster, store, disk); err != nil {
				log.Println("no tick:", err)
			}
		}
	}()
	return store, nil
}

// tick takes a timestamp, confirms ownership, and only then promises.
func tick(ctx context.Context, cluster *client.Client, store *storefeed.Store, disk engine) error {
	now, err := cluster.Timestamp(ctx)
	if errors.Is(err, client.ErrFenced) {
		store.Release(region.Range{})
	}
	if err != nil {
		return err
	}
	lost, err := disk.Lost(ctx)
	if err != nil {
		return err
	}
	for _, keys := range lost {
		store.Release(keys)
	}
	store.Tick(now)
	return nil
}

// put begins, takes a timestamp, saves, and only then commits.
func put(ctx context.Context, cluster *client.Client, store *storefeed.Store, disk engine, txn uint64, key, value []byte) error {
	if err := store.Begin(txn, key); err != nil {
		return err
	}
	commit, err := cluster.Timestamp(ctx)
	if err == nil {
		err = store.Stamp(txn, key, commit)
	}
	if err != nil {
		store.Abort(txn, key)
		return err
	}
	change := region.Change{Key: key, Value: value, Timestamp: commit}
	if err := disk.Save(change); err != nil {
		return err // It may be on disk all the same, so the write stays open until that is known.
	}
	return store.Commit(txn, change)
}

// A storage node serves its store's feed, and takes a write.
func Example() {
	var disk engine // the node's own
	cluster, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx := context.Background()
	store, err := serve(ctx, cluster, 1, disk)
	if err == nil {
		err = put(ctx, cluster, store, disk, 1, []byte("colour"), []byte("ochre"))
	}
	fmt.Println(err)
}

// An open write moves with its range, and holds it back on the new owner.
func ExampleStore_Release() {
	from, to := storefeed.New(1, nil), storefeed.New(2, nil)
	keys, key := region.Range{Start: []byte("a"), End: []byte("m")}, []byte("colour")
	const txn = 7
	fmt.Println(from.Adopt(storefeed.Handover{Range: keys}), from.Begin(txn, key), from.Stamp(txn, key, 110))

	fmt.Println(to.Adopt(from.Release(keys)))
	to.Tick(200)
	fmt.Println(to.Resolved(keys))

	fmt.Println(to.Commit(txn, region.Change{Key: key, Value: []byte("ochre"), Timestamp: 110}))
	fmt.Println(to.Resolved(keys))
	// Output:
	// <nil> <nil> <nil>
	// <nil>
	// 109 true
	// <nil>
	// 200 true
}
