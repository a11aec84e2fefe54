package main

import (
	"context"
	"time"

	"quarry.example/quarry/region"
)

// service is what the driver needs of a cluster. Writes are durable on a majority before they are
// acknowledged, and reads are linearizable. Its connections last as long as the context it was
// opened with.
type service interface {
	// newStore connects a store, whose acknowledgements and failures go to the fleet.
	newStore(ctx context.Context, store int, to *fleet) (reporter, error)
	newRouter() (router, error)
	// leader returns the index of the leading endpoint, once every member serves.
	leader(ctx context.Context) (int, error)
}

// reporter is one store. It retries each report until it is acknowledged.
type reporter interface {
	// report sends the store's turns from first to first+count-1, without waiting. One goroutine
	// calls it at a time, with consecutive turns.
	report(first, count int, due time.Duration)
}

// router is one reading client.
type router interface {
	// lookup finds region i by key, and calls done with the region, which is only lent.
	lookup(ctx context.Context, i int, done func(*region.Region, error))
	// size totals the regions from index from up to to. Bytes is 0 if the service can only count.
	size(ctx context.Context, from, to int) (region.Size, error)
	// scan lends those regions to visit, in key order.
	scan(ctx context.Context, from, to int, visit func(*region.Region)) error
}
