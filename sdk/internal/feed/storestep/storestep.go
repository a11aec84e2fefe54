// Package storestep lets the feed simulation, which is in the servers' module, drive a store's
// session one step at a time, without that being part of package storefeed's API.
package storestep

import (
	"io"

	"quarry.example/quarry/internal/feed/storewire"
)

// The limits of a session.
const (
	// MaxBacklogBytes is how far a feed server may fall behind one store's live events. Past it the
	// connection ends, and the server reads what it missed from history.
	MaxBacklogBytes = 8 << 20
	// WriteBytes is how much is worth a write of its own.
	WriteBytes = 64 << 10
)

// Session is a store's conversation with one feed server. It is not safe for concurrent use.
type Session struct {
	Handle     func(request *storewire.Message) error
	Flush      func() error
	Disconnect func()
	// BacklogBytes is the size of the unsent live events, and Failure why the session ended, if it has.
	BacklogBytes func() int
	Failure      func() error
}

// Connect starts a session of a *storefeed.Store. Package storefeed sets it.
var Connect func(store any, to io.Writer) Session
