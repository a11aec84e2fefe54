// Command hashistore is a replicated store on github.com/hashicorp/raft and package storekit. Its regions never split or merge,
// and it holds their data in memory. With a cluster running, start three stores, and give each region three peers:
//
//	go build -C examples/hashistore -o "$PWD/bin/"
//	for i in 1 2 3; do bin/hashistore -id $i -data data/hashi$i -http 127.0.0.1:770$i -first -borders h,p & done
//	quarry rebalance --apply --keep-running --peers 3
//	curl -L -X PUT -d hello 127.0.0.1:7701/keys/key1
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"quarry.example/quarry/placement"
	"quarry.example/quarry/tlsfolder"
)

func main() {
	if err := run(os.Args[1:], noHooks()); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(args []string, hooks hooks) (err error) {
	given, flags := settings{hooks: hooks}, flag.NewFlagSet("hashistore", flag.ExitOnError)
	flags.Uint64Var(&given.ID, "id", 0, "this store's ID")
	flags.StringVar(&given.dir, "data", "", "its data folder")
	flags.StringVar(&given.http, "http", "127.0.0.1:0", "address for users and other stores")
	flags.StringVar(&given.Listen, "listen", "127.0.0.1:0", "address for feed servers")
	flags.BoolVar(&given.First, "first", false, "take every key, if the cluster is new")
	flags.Uint64Var(&given.logEntries, "log-entries", 4096, "entries of a region's log between two snapshots")
	given.Labels = map[string]string{}
	flags.Func("label", "`NAME=VALUE`, such as zone=a; may be repeated", func(label string) error { return placement.ParseLabels(given.Labels, label) })
	borders := flags.String("borders", "", "with -first, the keys at which regions begin, in order and with commas between")
	endpoints := flags.String("endpoints", "127.0.0.1:7400", "addresses of replicas, with commas between")
	credentials := flags.String("tls", "", "folder of this store's credentials")
	if _ = flags.Parse(args); given.ID == 0 || given.dir == "" {
		return errors.New("give -id and -data")
	}
	if given.Endpoints = strings.Split(*endpoints, ","); *borders != "" {
		given.Borders = bytes.Split([]byte(*borders), []byte(","))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *credentials != "" {
		if given.TLS, err = tlsfolder.Follow(ctx, *credentials, slog.Default()); err != nil {
			return err
		}
	}
	s, err := start(ctx, given)
	if err != nil {
		return err
	}
	log.Printf("store %d serves /keys/ at %s", s.ID, s.Labels[httpLabel])
	err = s.wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}
