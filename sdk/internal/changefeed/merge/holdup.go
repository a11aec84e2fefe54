package merge

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/region"
)

// Holdup describes the piece of a late feed that is furthest behind.
type Holdup struct {
	// Server is "" while the keys have none.
	Server string
	Keys   region.Range
	// Why says what led to its stream, which was opened at OpenedAt and last gave anything at ReadAt.
	Why              string
	OpenedAt, ReadAt time.Time
	// Newest is about the latest change that the stream has given.
	Newest region.Timestamp
}

// The reasons for a stream.
const (
	whyFirst  = "first choice"
	whyFailed = "the last failed"
	whyFled   = "the last was slower"
	whyHome   = "going home"
	whyHeavy  = "too much for one server"
)

type witnessKey struct{}

// WithWitness returns a context for a subscription that is to have a Config.Witness.
func WithWitness(ctx context.Context, witness func(Holdup)) context.Context {
	return context.WithValue(ctx, witnessKey{}, witness)
}

// WitnessOf returns a subscription's witness, or nil.
func WitnessOf(ctx context.Context) func(Holdup) {
	witness, _ := ctx.Value(witnessKey{}).(func(Holdup))
	return witness
}

func (f *Feed) tellWitness() {
	if f.config.Witness != nil {
		p := slices.MinFunc(f.pieces, byResolved)
		f.config.Witness(Holdup{Server: p.server, Keys: p.keys, Why: p.why, OpenedAt: p.openedAt, ReadAt: p.readAt, Newest: p.newest})
	}
}
