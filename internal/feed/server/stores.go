package server

import (
	"context"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/relay"
)

// Stores is where changes come from. Package capture describes each method.
type Stores interface {
	NewCapture(out frontier.Output) Capture
	History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error
	HistorySoFar(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error, skip func(region.Range)) error
	Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error
	Previous(ctx context.Context, question previous.Question, yield func(*region.Change) error) error
}

// Capture takes the changes to the keys that are started.
type Capture interface {
	Run(ctx context.Context) error
	Start(keys region.Range, after region.Timestamp)
	Stop(keys region.Range)
	AttachedAt() time.Time
	Full() bool
	Advance() region.Timestamp
	Newest() region.Timestamp
	Progress(keys region.Range, floor, cutoff region.Timestamp, limit int) []frontier.Mark
	Stretches(keys region.Range, n int) (total int, starts [][]byte)
	Holders(keys region.Range, limit int) []frontier.Holder
	Follow(keys region.Range) Watch
}

// Watch is the resolved timestamp of one range, as of its Capture's last Advance.
type Watch struct {
	Resolved func() region.Timestamp
	Close    func()
}

// routes reach the stores through the relays, at the addresses that this server's own relay goes by.
type routes struct {
	*relay.Mesh
	direct *capture.Direct
}

func (r routes) Stores(ctx context.Context) ([]client.Store, error) { return r.direct.Stores(ctx) }

// realStores is the Stores of a running cluster. It reads the past from the stores that its capture follows.
type realStores struct {
	*capture.Reader
	config capture.Config
}

func (r *realStores) NewCapture(out frontier.Output) Capture {
	r.config.Output = out
	c := capture.New(r.config)
	r.Reader = c.NewReader()
	return realCapture{c}
}

type realCapture struct{ *capture.Capture }

func (c realCapture) Follow(keys region.Range) Watch {
	w := c.Watch(keys)
	return Watch{Resolved: w.Resolved, Close: func() { c.Unwatch(w) }}
}
