// Command store is a small storage node, written against the public packages alone. It leads one
// region, which holds every key, and commits each line "KEY VALUE" of its input:
//
//	go run ./examples/store -endpoints 127.0.0.1:7411 -tls certs/store7
//
// Its data is in memory, so it starts again empty, and feeds that need what it had get ErrExpired. examples/node is durable.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"log"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/tlsfolder"
)

var (
	endpoints = flag.String("endpoints", "127.0.0.1:7400", "addresses of replicas, with commas between")
	tlsDir    = flag.String("tls", "", "folder of this store's credentials")
	listen    = flag.String("listen", "127.0.0.1:0", "address for feed servers")
	storeID   = flag.Uint64("id", 7, "this store's ID")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

type node struct {
	cluster *client.Client
	data    memory
	feed    *storefeed.Store
}

func run(ctx context.Context) (err error) {
	config := client.Config{Endpoints: strings.Split(*endpoints, ",")}
	if *tlsDir != "" {
		if config.TLS, err = tlsfolder.Follow(ctx, *tlsDir, slog.Default()); err != nil {
			return err
		}
	}
	n := &node{}
	if n.cluster, err = client.New(config); err != nil {
		return err
	}
	defer n.cluster.Close()
	stores, err := n.cluster.AllStores(ctx)
	if err != nil {
		return err
	}
	if _, err := n.locate(ctx, stores); err != nil {
		return err
	}

	n.feed = storefeed.New(*storeID, &n.data)
	server := storefeed.NewServer(n.cluster.ClusterID())
	server.Add(n.feed)
	address, err := server.Listen(ctx, storefeed.ListenConfig{Address: *listen, TLS: config.TLS})
	if err != nil {
		return err
	}
	if err := n.cluster.RegisterStore(ctx, client.Store{ID: *storeID, Address: address}); err != nil {
		return err
	}
	led, err := n.takeOver(ctx, stores)
	if err != nil {
		return err
	}
	// The keys are this store's only once the map has saved that.
	saved := make(chan struct{})
	go n.report(led, sync.OnceFunc(func() { close(saved) }))
	<-saved
	if err := n.feed.Adopt(storefeed.Handover{}); err != nil {
		return err
	}
	go n.tick(ctx)

	lines := bufio.NewScanner(os.Stdin)
	for txn := uint64(1); lines.Scan(); txn++ {
		key, value, _ := strings.Cut(lines.Text(), " ")
		if err := n.put(ctx, txn, region.Change{Key: []byte(key), Value: []byte(value)}); err != nil {
			return err
		}
	}
	return lines.Err()
}

// locate returns this store's region, or the gap that is to become it. After a reset, a gap may be other stores' keys.
func (n *node) locate(ctx context.Context, stores []client.Store) (region.Span, error) {
	// After a restore only a scan shows the region, until it has been reported again.
	page, err := n.cluster.ScanPage(ctx, region.Range{}, region.Filter{}, 1)
	if err != nil {
		return region.Span{}, err
	}
	held := page.Spans[0]
	hidden := slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID != *storeID && !s.Removed && held.IsGap() })
	if hidden || !held.Range.Equal(region.Range{}) || !held.IsGap() && held.Leader != *storeID {
		err = errors.New("this store is to hold every key, and the cluster has other regions")
	}
	return held, err
}

// takeOver fences the store's last process, which could write until then. It returns a new region, or the old one at
// a higher term. stores is the list from before this process registered.
func (n *node) takeOver(ctx context.Context, stores []client.Store) (led region.Region, err error) {
	now, err := n.cluster.Timestamp(ctx)
	if err != nil {
		return led, err
	}
	held, err := n.locate(ctx, stores)
	if err != nil {
		return led, err
	}
	if !held.IsGap() || slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == *storeID || s.Removed }) {
		n.data.since = now
	}
	if held.Term++; !held.IsGap() {
		return held.Region, nil
	}
	led = region.Region{Epoch: region.Epoch{Version: held.Epoch.Version + 1}, Leader: *storeID, Term: 1, Peers: []uint64{*storeID}}
	led.ID, err = n.cluster.AllocateIDs(ctx, 1)
	return led, err
}

// report announces the region, and then sends its size every second, or sooner if a feed waits for the map.
func (n *node) report(led region.Region, saved func()) {
	reporter := n.cluster.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, answer := range answers {
			if answer.Err != nil {
				log.Fatalf("the map refuses this store's region; does the cluster have others? %v", answer.Err)
			}
			if answer.Verdict == region.Saved {
				saved()
			}
		}
	}})
	report := region.Report{Region: led}
	err := reporter.Announce([]region.Report{report}, 0)
	for ; err == nil; err = reporter.Heartbeat(&report, 0) {
		select {
		case <-time.After(time.Second):
		case <-n.feed.Unmapped():
		}
		report.Counter++
		report.Keys, report.Bytes = n.data.size()
	}
	log.Fatal(err)
}

// tick moves the resolved timestamp on. A node whose regions can be taken over must confirm that it
// still owns them, after taking the timestamp and before calling Tick.
func (n *node) tick(ctx context.Context) {
	for range time.Tick(storefeed.TickInterval) {
		switch now, err := n.cluster.Timestamp(ctx); {
		case err == nil:
			n.feed.Tick(now)
		case errors.Is(err, client.ErrFenced):
			log.Fatal(err)
		}
	}
}

// put opens the write before it takes a timestamp, so that no tick can resolve past it.
func (n *node) put(ctx context.Context, txn uint64, change region.Change) (err error) {
	if err := n.feed.Begin(txn, change.Key); err != nil {
		return err
	}
	defer n.feed.Abort(txn, change.Key)
	if change.Timestamp, err = n.cluster.Timestamp(ctx); err != nil {
		return err
	}
	if err := n.feed.Stamp(txn, change.Key, change.Timestamp); err != nil {
		return err
	}
	n.data.add(change)
	return n.feed.Commit(txn, change)
}
