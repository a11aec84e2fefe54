package storefeed

import (
	"io"

	"quarry.example/quarry/internal/feed/storestep"
)

func init() {
	storestep.Connect = func(store any, to io.Writer) storestep.Session {
		c := store.(*Store).connect(to)
		return storestep.Session{
			Handle: c.handle, Flush: c.flush, Disconnect: c.disconnect,
			BacklogBytes: func() int { return len(c.backlog) },
			Failure:      func() error { return c.failure },
		}
	}
}
