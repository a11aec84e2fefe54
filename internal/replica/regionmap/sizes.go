package regionmap

import (
	"context"

	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/sizeindex"
)

// ErrNotReady refuses a size query while the index is being built.
var ErrNotReady = sizeindex.ErrNotReady

// AwaitIndex returns once queries at minPosition need no wait, and with storeTotals once StoreTotals needs none.
func (m *Map) AwaitIndex(ctx context.Context, minPosition uint64, storeTotals bool) error {
	return m.index.Await(ctx, minPosition, storeTotals)
}

// Size totals the regions that touch the valid range r. Like Cut and StoreTotals it touches only
// the index, and waits until that has published minPosition or ctx ends. A ctx that has already
// ended thus gets an answer only if no wait is needed.
func (m *Map) Size(ctx context.Context, minPosition uint64, r region.Range) (region.Size, error) {
	return m.index.Size(ctx, minPosition, r)
}

// Sizes is Size for many ranges at one position.
func (m *Map) Sizes(ctx context.Context, minPosition uint64, ranges []region.Range) ([]region.Size, error) {
	return m.index.Sizes(ctx, minPosition, ranges)
}

// Cut divides the valid range r at region boundaries into n parts of nearly equal bytes, or into
// its regions if they are fewer. It also returns the position that the parts describe.
func (m *Map) Cut(ctx context.Context, minPosition uint64, r region.Range, n int) ([]region.Part, uint64, error) {
	return m.index.Cut(ctx, minPosition, r, n)
}

// CutSome is Cut that stops once the keys between its parts have keyBytes. It then returns the key
// at which the remaining parts start.
func (m *Map) CutSome(ctx context.Context, minPosition uint64, r region.Range, n, keyBytes int) (parts []region.Part, next []byte, position uint64, err error) {
	return m.index.CutSome(ctx, minPosition, r, n, keyBytes)
}

// StoreTotals returns the total of each store that holds a region, in order of ID, and the
// position that they describe.
func (m *Map) StoreTotals(ctx context.Context, minPosition uint64) ([]region.StoreTotal, uint64, error) {
	return m.index.StoreTotals(ctx, minPosition)
}

// Tenants lists a page of the tenants that the rules define inside the valid range r, or of those over their quota.
func (m *Map) Tenants(ctx context.Context, r region.Range, rules []placement.Rule, overQuota bool) (sizeindex.TenantPage, error) {
	return m.index.Tenants(ctx, r, rules, overQuota)
}
