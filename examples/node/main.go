// Command node is a durable storage node on Pebble, written against the public packages alone. It splits, merges
// and hands regions over when it is told to, and serves GET, PUT and DELETE at /keys/KEY:
//
//	go run ./examples/node -id 1 -data data/node1 -http 127.0.0.1:7701 -first
//
// It keeps one copy of each region, and sends one whole when it moves, so regions should be a few MiB. Its HTTP port
// is on loopback. With -tls it needs a certificate too: see storehttp.Guard.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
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
	"quarry.example/quarry/storehttp"
	"quarry.example/quarry/storenode"
	"quarry.example/quarry/tlsfolder"
)

type settings struct {
	id                                      uint64
	endpoints, tls, dir, listen, http, zone string
	first, rejoin                           bool
	discardEvery                            time.Duration
	aroundWrite                             func(written bool) error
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
	flag.BoolVar(&s.first, "first", false, "take every key, if the cluster is new")
	flag.BoolVar(&s.rejoin, "rejoin", false, "start the folder of a store that was given up under this new ID, with its data as spares")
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
	log.Printf("store %d serves %s/keys/", s.id, n.url(n.address))
	return n.wait()
}

type node struct {
	id      uint64
	address string
	tls     *tls.Config
	life    context.Context
	stop    context.CancelCauseFunc
	cluster *client.Client
	engine  *engine
	served  *storenode.Node
	web     http.Server

	arrivals arrivals
}

func start(ctx context.Context, s settings) (n *node, err error) {
	n = &node{id: s.id}
	n.life, n.stop = context.WithCancelCause(ctx)
	if s.tls != "" {
		if n.tls, err = tlsfolder.Follow(ctx, s.tls, slog.Default()); err != nil {
			return nil, err
		}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.http)
	if err != nil {
		return nil, err
	}
	defer func(n *node) {
		if err != nil {
			err = errors.Join(err, listener.Close(), n.close(err))
		}
	}(n)
	if n.address = listener.Addr().String(); !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil, errors.New("-http must be a loopback address")
	}
	if n.cluster, err = client.New(client.Config{Endpoints: strings.Split(s.endpoints, ","), TLS: n.tls}); err != nil {
		return nil, err
	}
	if n.engine, err = openEngine(s.dir); err != nil {
		return nil, err
	}
	if s.aroundWrite != nil {
		n.engine.aroundWrite = s.aroundWrite
	}
	earlier, err := n.engine.earlier()
	if err != nil {
		return nil, err
	}

	labels := map[string]string{httpLabel: n.address}
	if s.zone != "" {
		labels["zone"] = s.zone
	}
	n.served, err = storenode.Start(n.life, storenode.Config{
		Client: n.cluster, Engine: n.engine, Courier: n, First: s.first, Rejoin: s.rejoin, Earlier: earlier,
		HeartbeatEvery: time.Second, DiscardEvery: s.discardEvery,
		Store:  client.Store{ID: s.id, Labels: labels},
		Listen: storefeed.ListenConfig{Address: s.listen, TLS: n.tls},
		Capacity: func() (total, available uint64, err error) {
			// What other programs keep on the disk is no part of this store's capacity.
			usage, err := vfs.Default.GetDiskUsage(s.dir)
			return n.engine.db.UsedBytes() + usage.AvailBytes, usage.AvailBytes, err
		},
	})
	if err != nil {
		return nil, err
	}
	if n.tls != nil {
		listener = tls.NewListener(listener, n.tls)
	}
	n.web.Handler, n.web.ReadHeaderTimeout = storehttp.Guard(n.tls, "", n.routes()), time.Minute
	go func() { n.stop(n.web.Serve(listener)) }()
	return n, nil
}

// wait returns once the node has stopped, with the cause.
func (n *node) wait() error {
	err := n.served.Wait()
	return errors.Join(err, n.close(err))
}

// close lets go of whatever start has opened.
func (n *node) close(cause error) error {
	if n.stop(cause); n.cluster != nil {
		n.cluster.Close()
	}
	// Answers that are ready get a moment to leave. Nothing that is still arriving could be served.
	grace, cancel := context.WithTimeout(context.WithoutCancel(n.life), time.Second)
	defer cancel()
	if n.web.Shutdown(grace) != nil {
		_ = n.web.Close()
	}
	if n.engine == nil {
		return nil
	}
	return n.engine.db.Close()
}
