package storefeed

import (
	"context"

	"quarry.example/quarry/internal/changefeed/storestep"
	"quarry.example/quarry/internal/changefeed/storewire"
)

func init() {
	storestep.Follow = func(store any, from storewire.Cursor) storestep.Follower {
		f := store.(*Store).follow(from)
		return storestep.Follower{Next: f.next, Close: f.close}
	}
	storestep.Scan = func(ctx context.Context, store any, request *storewire.Scan, overdue func() bool) (*storewire.Answer, error) {
		return (&scan{store: store.(*Store), request: request}).run(ctx, overdue)
	}
}
