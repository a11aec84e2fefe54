// Command raftstore is a storage node whose regions are Raft groups, on etcd's raft and Pebble. It is built on package
// storekit, and serves GET, PUT and DELETE at /keys/KEY:
//
//	go run ./examples/raftstore -id 1 -data data/store1 -http 127.0.0.1:7701 -label zone=a -first
//
// Any store redirects to the key's leader. A write's answer is its commit timestamp, and one that fails with 503 or gets
// no answer may still be made. docs/stores.md has the example's limits. Read its files in this order:
//
//	quarry.go                     all that the kit asks of the store, and nearly all that it is told
//	store.go, group.go            one loop runs all groups, and shows a batch's results only once it is saved
//	support.go, links.go          how leaders are confirmed, and why idle groups can sleep
//	apply.go, steps.go, merge.go  each step of an order is an entry in the region's log
//	snapshot.go, copies.go        how a copy arrives, and when it is deleted
//	restore.go                    the first elections in a cluster that has been restored
//	disk.go, log.go, data.go      what is kept in Pebble
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/placement"
)

type settings struct {
	id, capacity                           uint64
	endpoints, tlsDir, dir, listen, httpAt string
	labels                                 map[string]string
	first                                  bool
	discardEvery                           time.Duration
	// Tests use these to slow and fail the disk, to cut stores off, and to hold up messages and writes.
	aroundSync      func(written bool) error
	beforeHearing   func(from uint64)
	aroundLinks     func(net.Listener) net.Listener
	beforeProposing func()
}

func main() {
	s := settings{
		labels: map[string]string{}, discardEvery: time.Minute, aroundSync: func(bool) error { return nil }, beforeHearing: func(uint64) {},
		aroundLinks: func(l net.Listener) net.Listener { return l }, beforeProposing: func() {},
	}
	flag.Uint64Var(&s.id, "id", 0, "this store's ID")
	flag.StringVar(&s.dir, "data", "", "its data folder")
	flag.StringVar(&s.endpoints, "endpoints", "127.0.0.1:7400", "addresses of replicas, with commas between")
	flag.StringVar(&s.tlsDir, "tls", "", "folder of this store's credentials")
	flag.StringVar(&s.listen, "listen", "127.0.0.1:0", "address for feed servers")
	flag.StringVar(&s.httpAt, "http", "127.0.0.1:0", "address for users and other stores, which must be on loopback without -tls")
	flag.BoolVar(&s.first, "first", false, "take every key, if the cluster is new")
	flag.Func("label", "`NAME=VALUE`, such as zone=a; may be repeated", func(text string) error { return placement.ParseLabels(s.labels, text) })
	flag.Func("capacity", "the `size` that the store may fill, such as 40GiB (default: the disk's free space)", func(text string) (err error) {
		s.capacity, err = humanize.ParseBytes(text)
		return err
	})
	flag.Parse()
	if s.id == 0 || s.dir == "" {
		log.Fatal("give -id and -data")
	}
	if err := run(s); err != nil {
		log.Fatal(err)
	}
}

func run(settings settings) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	s, err := start(ctx, settings)
	if err == nil {
		log.Printf("store %d serves %s%s", s.id, s.url(s.labels[httpLabel]), keysPath)
		err = s.wait()
	}
	if errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	return err
}
