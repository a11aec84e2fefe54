package server

import (
	"context"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/feed/relay"
)

// Stores is where changes come from. Package capture describes each method.
type Stores interface {
	NewCapture(onChanges func(encoded []byte), onExpired func(keys region.Range, through region.Timestamp)) Capture
	History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error
	Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error
}

// Capture takes the changes to the keys that are started.
type Capture interface {
	Run(ctx context.Context) error
	Start(keys region.Range, after region.Timestamp) (started []region.Range)
	Stop(keys region.Range)
	Advance() region.Timestamp
	Newest() region.Timestamp
	Progress(keys region.Range, floor, cutoff region.Timestamp, limit int) []capture.Mark
	Holders(keys region.Range, limit int) []capture.Holder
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

func (r routes) Reconnect(store uint64) { r.direct.Reconnect(store) }

// realStores is the Stores of a running cluster.
type realStores struct {
	*capture.Reader
	config capture.Config
}

func newRealStores(config capture.Config) realStores {
	return realStores{capture.NewReader(config.Cluster, config.Routes), config}
}

func (r realStores) NewCapture(onChanges func([]byte), onExpired func(region.Range, region.Timestamp)) Capture {
	config := r.config
	config.OnChanges, config.OnExpired = onChanges, onExpired
	return realCapture{capture.New(config)}
}

type realCapture struct{ *capture.Capture }

func (c realCapture) Follow(keys region.Range) Watch {
	w := c.Watch(keys)
	return Watch{Resolved: w.Resolved, Close: func() { c.Unwatch(w) }}
}
