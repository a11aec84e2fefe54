// Command feedshapes is quarry with feed servers of another shape, to run the same workloads on the
// designs that did not ship. FEED_SHAPE chooses:
//
//	product   the shipped shape, but started as the others are, without the tuning of "quarry feed"
//	sorted    changes wait for the whole keyspace's resolved timestamp, and go out in timestamp order
//	one-tier  every server captures from the stores, and none relays
//
// For example: FEED_SHAPE=sorted go run ./experiments/feedshapes sim run experiments/feedshapes/shapes.json
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/server/internal/ops/cli"
)

func main() {
	shape := os.Getenv("FEED_SHAPE")
	if shape == "" || len(os.Args) < 2 || os.Args[1] != "feed" {
		os.Exit(cli.Main(os.Args[1:]))
	}
	if err := feed(shape, os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func feed(shape string, args []string) error {
	config := server.Config{Logger: slog.Default()}
	flags := flag.NewFlagSet("feed", flag.ExitOnError)
	flags.StringVar(&config.Dir, "data", "", "")
	flags.StringVar(&config.Listen, "listen", "", "")
	flags.String("http", "", "ignored")
	flags.Bool("insecure", false, "ignored")
	endpoints := flags.String("endpoints", "", "")
	_ = flags.Parse(args)

	c, err := client.New(client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		return err
	}
	defer c.Close()
	stores := server.ConnectStores(c, nil, config.Logger)
	defer stores.Close()
	config.Cluster, config.Stores = c, stores
	switch shape {
	case "product":
	case "sorted":
		config.Stores = sortedStores{stores}
	case "one-tier":
		config.Cluster = alone{c}
	default:
		return fmt.Errorf("FEED_SHAPE is product, sorted or one-tier, not %q", shape)
	}
	s, err := server.Listen(config)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return s.Run(ctx)
}

// alone hides the other feed servers.
type alone struct{ *client.Client }

func (alone) FeedServers(context.Context) ([]string, error) { return nil, nil }

type sortedStores struct{ server.Stores }

func (s sortedStores) NewCapture(after region.Timestamp, onChanges func([]region.Change)) server.Capture {
	c := &sortedCapture{release: onChanges, released: after}
	c.Capture = s.Stores.NewCapture(after, c.hold)
	return c
}

// sortedCapture has one sorter for all subscribers, since one each would give up the shared bytes.
// Every range is therefore only as far on as the whole keyspace.
type sortedCapture struct {
	server.Capture
	release  func([]region.Change)
	released region.Timestamp

	mu   sync.Mutex
	held []region.Change
}

func (c *sortedCapture) hold(changes []region.Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, change := range changes {
		both := slices.Concat(change.Key, change.Value)
		change.Key, change.Value = both[:len(change.Key)], both[len(change.Key):]
		c.held = append(c.held, change)
	}
}

func (c *sortedCapture) Advance() region.Timestamp {
	resolved := c.Capture.Advance()
	if resolved <= c.released {
		return c.released
	}
	var ready []region.Change
	c.mu.Lock()
	c.held = slices.DeleteFunc(c.held, func(change region.Change) bool {
		if change.Timestamp <= resolved {
			ready = append(ready, change)
		}
		return change.Timestamp <= resolved
	})
	c.mu.Unlock()
	slices.SortFunc(ready, func(a, b region.Change) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	c.release(ready)
	c.released = resolved
	return resolved
}

func (c *sortedCapture) Follow(region.Range) server.Watch {
	return server.Watch{Resolved: func() region.Timestamp { return c.released }, Close: func() {}}
}
