// Package room lets a server that subscribes on its callers' behalf bound the memory that long values take.
package room

import "context"

// ShortBytes is the longest change, and about the longest batch, that a subscription holds without room.
const ShortBytes = 256 << 10

// Room is one subscription's way to the memory that several share.
type Room interface {
	// Enter waits for so many bytes, unless it has some.
	Enter(ctx context.Context, bytes int) error
	// Leave gives back what it has, if any.
	Leave()
}

type key struct{}

// With returns a context for a subscription that must use r.
func With(ctx context.Context, r Room) context.Context { return context.WithValue(ctx, key{}, r) }

// Of returns a subscription's Room, or nil.
func Of(ctx context.Context) Room {
	r, _ := ctx.Value(key{}).(Room)
	return r
}
