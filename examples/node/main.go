// Command node is a durable storage node on Pebble, written against the public packages alone. It splits, merges
// and hands regions over when it is told to, and serves GET, PUT and DELETE at /keys/KEY:
//
//	go run ./examples/node -id 1 -data data/node1 -http 127.0.0.1:7701 -first
//
// It keeps one copy of each region, and sends one whole when it moves, so regions should be a few MiB. Its HTTP port
// checks nobody, so it listens only on loopback.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quarry.example/quarry/client"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
	"quarry.example/quarry/tlsfolder"
)

type settings struct {
	id                                      uint64
	endpoints, tls, dir, listen, http, zone string
	// first makes the region that holds every key, if the folder is new and no store has any.
	first        bool
	discardEvery time.Duration
	aroundWrite  func(written bool) error
}

func main() {
	var s settings
	flag.Uint64Var(&s.id, "id", 0, "this store's ID")
	flag.StringVar(&s.dir, "data", "", "its data folder")
	flag.StringVar(&s.endpoints, "endpoints", "127.0.0.1:7400", "addresses of replicas, with commas between")
	flag.StringVar(&s.tls, "tls", "", "folder of this store's credentials")
	flag.StringVar(&s.listen, "listen", "127.0.0.1:0", "address for feed servers")
	flag.StringVar(&s.http, "http", "127.0.0.1:0", "loopback address for users and other nodes")
	flag.StringVar(&s.zone, "zone", "", "its zone")
	flag.BoolVar(&s.first, "first", false, "make the cluster's first region; give it to one node only")
	flag.Parse()
	if s.id == 0 || s.dir == "" {
		log.Fatal("give -id and -data")
	}
	if err := run(s); err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(s settings) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	n, err := start(ctx, s)
	if err != nil {
		return err
	}
	log.Printf("store %d serves http://%s/keys/", s.id, n.address)
	return n.wait()
}

type node struct {
	id      uint64
	address string
	life    context.Context
	stop    context.CancelCauseFunc
	cluster *client.Client
	engine  *engine
	served  *storenode.Node
	web     http.Server
}

func start(ctx context.Context, s settings) (n *node, err error) {
	n = &node{id: s.id}
	n.life, n.stop = context.WithCancelCause(ctx)
	config := client.Config{Endpoints: strings.Split(s.endpoints, ",")}
	if s.tls != "" {
		if config.TLS, err = tlsfolder.Follow(ctx, s.tls, slog.Default()); err != nil {
			return nil, err
		}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.http)
	if err != nil {
		return nil, err
	}
	if n.address = listener.Addr().String(); !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil, errors.New("-http must be a loopback address")
	}
	if n.cluster, err = client.New(config); err != nil {
		return nil, err
	}
	if n.engine, err = openEngine(s.dir); err != nil {
		return nil, err
	}
	n.engine.aroundWrite = s.aroundWrite
	if err := n.engine.claim(s.id); err != nil {
		return nil, err
	}

	labels := map[string]string{httpLabel: n.address}
	if s.zone != "" {
		labels["zone"] = s.zone
	}
	n.served, err = storenode.Start(n.life, storenode.Config{
		Client: n.cluster, Engine: n.engine, Move: n.move, Courier: n, HeartbeatEvery: time.Second, DiscardEvery: s.discardEvery,
		Store:  client.Store{ID: s.id, Labels: labels, InheritsExpiry: true},
		Listen: storefeed.ListenConfig{Address: s.listen, TLS: config.TLS},
		Capacity: func() (total, available uint64, err error) {
			usage, err := vfs.Default.GetDiskUsage(s.dir)
			return usage.TotalBytes, usage.AvailBytes, err
		},
	})
	if err != nil {
		return nil, err
	}
	n.web.Handler, n.web.ReadHeaderTimeout = n.routes(), time.Minute
	go func() { n.stop(n.web.Serve(listener)) }()
	if s.first {
		return n, n.makeFirstRegion()
	}
	return n, nil
}

// claim refuses the data folder of another store. One that is still empty, as after a start that was refused, is nobody's.
func (e *engine) claim(id uint64) error {
	owner := id
	led, bounds, err := e.Load()
	if err := errors.Join(err, e.get([]byte(storeKey), &owner)); err != nil {
		return err
	}
	if owner != id && (len(led) > 0 || bounds.Timestamp != 0) {
		return fmt.Errorf("the data folder is that of store %d", owner)
	}
	return e.write(func(b *batch) { b.put([]byte(storeKey), id) })
}

// wait returns once the node has stopped, with the cause.
func (n *node) wait() error {
	err := n.served.Wait()
	n.stop(err)
	n.cluster.Close()
	_ = n.web.Shutdown(context.WithoutCancel(n.life))
	return errors.Join(err, n.engine.close())
}
