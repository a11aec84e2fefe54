//go:build ignore

// Package sizedesigns holds the ways of answering size queries that lost to the separate index.
// It has the shape of package sizeindex, so that compare.sh can build a quarry binary with it in
// that package's place. The variable SIZE_DESIGN then chooses among them.
//
// They compete for a lock that the tree no longer has, so they are not built. Check out 8bd4cbb to run them.
package sizedesigns

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/sizeindex"
)

type design interface {
	Run(ctx context.Context)
	Step() bool
	Audit()
	Applied(backlog int)
	Rebuild(replace func())
	Stats() sizeindex.Stats
	Size(ctx context.Context, minPosition uint64, r region.Range) (region.Size, error)
	Cut(ctx context.Context, minPosition uint64, r region.Range, n int) ([]region.Part, uint64, error)
	StoreTotals(ctx context.Context, minPosition uint64) ([]region.StoreTotal, uint64, error)
}

// Index is the chosen design.
type Index struct {
	design
}

// New returns the design that SIZE_DESIGN names.
func New(source sizeindex.Source, logger *slog.Logger) *Index {
	switch name := os.Getenv("SIZE_DESIGN"); name {
	case "locked-scan":
		return &Index{&scan{source: source}}
	case "chunked-scan":
		return &Index{&scan{source: source, holdSpans: 1000}}
	case "snapshot-scan":
		return &Index{newSnapshotScan(source)}
	case "inline-sums":
		return &Index{inlineSums{sizeindex.New(source, logger)}}
	default:
		panic("SIZE_DESIGN names no design: " + name)
	}
}

// Passed is like an entry that made nothing dirty.
func (x *Index) Passed() { x.Applied(0) }

// inlineSums keeps subtree sums as a part of applying each entry, under a lock that applying and
// queries share. That is what sums inside the tree come to, except that these have their own copy
// of the keys and leave lookups unblocked while they are updated.
type inlineSums struct {
	*sizeindex.Index
}

func (s inlineSums) Run(context.Context) { s.Applied(0) }

func (s inlineSums) Applied(int) {
	for building := true; building; {
		building = s.Step()
	}
}

// sizesOnly is a design that has no worker, and answers only the question that is being compared.
type sizesOnly struct{}

func (sizesOnly) Run(context.Context)    {}
func (sizesOnly) Step() bool             { return false }
func (sizesOnly) Audit()                 {}
func (sizesOnly) Stats() sizeindex.Stats { return sizeindex.Stats{Ready: true} }

func (sizesOnly) Cut(context.Context, uint64, region.Range, int) ([]region.Part, uint64, error) {
	return nil, 0, errors.ErrUnsupported
}

func (sizesOnly) StoreTotals(context.Context, uint64) ([]region.StoreTotal, uint64, error) {
	return nil, 0, errors.ErrUnsupported
}
