// Command sqlitecopy keeps a named subscription's keys in a SQLite file:
//
//	quarry subscription create users --prefix user/
//	go run -C examples/sqlitecopy . -name users -db /tmp/users.db
//
// The table "data" is always the range exactly as it stood at the timestamp progress.resolved. The
// program can be killed and started again at any time. A second one takes over from the first, which
// can then write nothing more. It exits with 0 only when it is asked to stop.
package main

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/tlsfolder"
)

var (
	endpoints = flag.String("endpoints", "127.0.0.1:7400", "addresses of replicas, with commas between")
	tlsDir    = flag.String("tls", "", "folder of this subscriber's credentials")
	name      = flag.String("name", "", "the named subscription")
	path      = flag.String("db", "", "the SQLite file, which is created if need be")
	reseed    = flag.Bool("reseed", false, "replace the copy with the range's present contents")
)

func main() {
	flag.Parse()
	if *name == "" || *path == "" || flag.NArg() > 0 {
		log.Fatal("give -name and -db, and no other arguments; -help lists the flags")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	asked := ctx.Err() != nil
	stop()
	switch {
	case asked:
	case errors.Is(err, client.ErrExpired):
		log.Fatalf("%v\nTo start again from the range's contents, run this once with -reseed.", err)
	default:
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	config := client.Config{Endpoints: strings.Split(*endpoints, ",")}
	if *tlsDir != "" {
		if config.TLS, err = tlsfolder.Follow(ctx, *tlsDir, slog.Default()); err != nil {
			return err
		}
	}
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	named, err := cluster.Subscription(ctx, *name)
	if err != nil {
		return err
	}
	// A restored cluster gives no timestamp until it knows how far the lost one got.
	if _, err := cluster.Timestamp(ctx); err != nil {
		return err
	}
	retention, err := cluster.RetentionLimits(ctx)
	if err != nil {
		return err
	}
	restoredFrom, err := cluster.RestoredFrom(ctx)
	if err != nil {
		return err
	}
	db, err := openDatabase(ctx, *path, origin{cluster.ClusterID(), retention.RestoredAt, restoredFrom, named.Range, named.Keys(), named.Checkpoint}, *reseed)
	if err != nil {
		return fmt.Errorf("%s: %w", *path, err)
	}
	defer db.close()

	// The file says where to go on from. The checkpoint only keeps that history, and a restore can lower it.
	options := client.SubscribeOptions{
		Name: *name, After: db.resolved, ClusterID: cluster.ClusterID(), Contents: db.resolved == 0, ResolvedEvery: 100 * time.Millisecond,
	}
	if options.Contents {
		if options.After, err = cluster.Timestamp(ctx); err != nil {
			return err
		}
	}
	// Only the file's owner takes the subscription. Otherwise two that start together could each end the other.
	var feed *client.Subscription
	err = db.whileOwned(ctx, func(*sql.Tx, int64) error {
		resumed, err := cluster.ResumeSubscription(ctx, *name)
		if err != nil {
			return err
		}
		if resumed.ID != named.ID {
			return errors.New("the subscription has just been made again, perhaps with other keys: start this again")
		}
		options.FencingToken = resumed.FencingToken
		feed, err = cluster.Subscribe(ctx, options)
		return err
	})
	if err != nil {
		return err
	}
	defer feed.Close()
	log.Printf("following %q after timestamp %d", *name, feed.After())
	for {
		// Next confirms the batch before, so it is called only once that is written.
		batch, err := feed.Next()
		if err != nil {
			return err
		}
		if err := db.write(ctx, batch); err != nil {
			return fmt.Errorf("%s: %w", *path, err)
		}
	}
}
