package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
)

// Stores is where changes come from. Package capture describes each method.
type Stores interface {
	NewCapture(after region.Timestamp, onChanges func([]region.Change)) Capture
	History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error
	Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error
}

// Capture is one run of capturing from the stores.
type Capture interface {
	Run(ctx context.Context) error
	Advance() region.Timestamp
	Holders(keys region.Range, limit int) []capture.Holder
	Follow(keys region.Range) Watch
}

// Watch is the resolved timestamp of one range, as of its Capture's last Advance.
type Watch struct {
	Resolved func() region.Timestamp
	Close    func()
}

// RealStores is the Stores of a running cluster.
type RealStores struct {
	*capture.Reader
	*capture.Direct
	config capture.Config
}

// ConnectStores returns the stores that cluster lists. The caller must Close them.
func ConnectStores(cluster capture.Cluster, tlsConfig *tls.Config, logger *slog.Logger) *RealStores {
	direct := capture.NewDirect(cluster, tlsConfig)
	return &RealStores{capture.NewReader(cluster, direct), direct, capture.Config{Cluster: cluster, Routes: direct, Logger: logger}}
}

// NewCapture implements Stores.
func (r *RealStores) NewCapture(after region.Timestamp, onChanges func([]region.Change)) Capture {
	config := r.config
	var changes []region.Change
	config.OnChanges = func(encoded []byte) {
		changes, _ = feedwire.ReadChanges(changes[:0], encoded)
		onChanges(changes)
	}
	c := &realCapture{}
	config.OnExpired = func(region.Range, region.Timestamp) {
		c.expired.Store(true)
		c.stop(refusal.Expired)
	}
	c.Capture = capture.New(config)
	c.Start(region.Range{}, after)
	return c
}

// realCapture ends at the first expiry, and advances no further.
type realCapture struct {
	*capture.Capture
	stop    context.CancelCauseFunc
	expired atomic.Bool
}

func (c *realCapture) Run(ctx context.Context) error {
	ctx, c.stop = context.WithCancelCause(ctx)
	defer c.stop(nil)
	err := c.Capture.Run(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

func (c *realCapture) Advance() region.Timestamp { return c.unlessExpired(c.Capture.Advance()) }

func (c *realCapture) unlessExpired(resolved region.Timestamp) region.Timestamp {
	if c.expired.Load() {
		return 0
	}
	return resolved
}

func (c *realCapture) Follow(keys region.Range) Watch {
	w := c.Watch(keys)
	return Watch{Resolved: func() region.Timestamp { return c.unlessExpired(w.Resolved()) }, Close: func() { c.Unwatch(w) }}
}
