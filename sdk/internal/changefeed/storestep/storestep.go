// Package storestep lets the feed simulation, which is in the servers' module, drive a store's
// stream and scans one step at a time, without that being part of package storefeed's API.
package storestep

import (
	"context"

	"quarry.example/quarry/internal/changefeed/storewire"
)

// RingBytes is how much of its stream a store keeps. A feed server that falls further behind reads
// what it missed from history.
const RingBytes = 16 << 20

// Follower reads a store's stream.
type Follower struct {
	// Next returns the next batch, which is empty if there is nothing new.
	Next  func() (storewire.Batch, error)
	Close func()
}

// These take a *storefeed.Store. Package storefeed sets them.
var (
	// Follow starts a follower.
	Follow func(store any, from storewire.Cursor) Follower
	// Scan answers a request. It ends the answer between two ranges once overdue returns true.
	Scan func(ctx context.Context, store any, request *storewire.Scan, overdue func() bool) (*storewire.Answer, error)
)
