package server

import (
	"context"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/relay"
	"quarry.example/quarry/server/internal/feed/source"
)

// Stores is where changes come from. Package capture describes each method.
type Stores interface {
	NewCapture(out frontier.Output) source.Capture
	history.Stores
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

func (r *realStores) NewCapture(out frontier.Output) source.Capture {
	r.config.Output = out
	c := capture.New(r.config)
	r.Reader = c.NewReader()
	return realCapture{c}
}

type realCapture struct{ *capture.Capture }

func (c realCapture) Follow(keys region.Range) source.Watch {
	w := c.Watch(keys)
	return source.Watch{Resolved: w.Resolved, Close: func() { c.Unwatch(w) }}
}
