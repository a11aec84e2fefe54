package server

import (
	"context"
	"crypto/tls"
	"log/slog"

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
	config capture.Config
}

// ConnectStores returns the stores that cluster lists. The caller must Close them.
func ConnectStores(cluster capture.Cluster, tlsConfig *tls.Config, logger *slog.Logger) *RealStores {
	return &RealStores{capture.NewReader(cluster, tlsConfig), capture.Config{Cluster: cluster, TLS: tlsConfig, Logger: logger}}
}

// NewCapture implements Stores.
func (r *RealStores) NewCapture(after region.Timestamp, onChanges func([]region.Change)) Capture {
	config := r.config
	config.After, config.OnChanges = after, onChanges
	return realCapture{capture.New(config)}
}

type realCapture struct{ *capture.Capture }

func (c realCapture) Follow(keys region.Range) Watch {
	w := c.Watch(keys)
	return Watch{Resolved: w.Resolved, Close: func() { c.Unwatch(w) }}
}
