package capture

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// unsteadyMap breaks each scan off after so many regions, and counts the lookups that attaching by name takes.
type unsteadyMap struct {
	*testCluster
	regionsPerScan int
	lookups        atomic.Int64
}

func (m *unsteadyMap) Scan(ctx context.Context, keys region.Range, filter region.Filter) iter.Seq2[*region.Span, error] {
	return func(yield func(*region.Span, error) bool) {
		left := m.regionsPerScan
		for span, err := range m.testCluster.Scan(ctx, keys, filter) {
			if left--; left < 0 {
				yield(nil, errors.New("the replica has gone"))
				return
			}
			if !yield(span, err) {
				return
			}
		}
	}
}

func (m *unsteadyMap) Lookup(ctx context.Context, queries []region.Query) ([]region.Span, error) {
	m.lookups.Add(int64(len(queries)))
	return m.testCluster.Lookup(ctx, queries)
}

func TestKeysAreAttachedByNameOnlyIfTheMapCannotBeListed(t *testing.T) {
	const regions = 2*manyRegions + 5
	for _, perScan := range []int{regions, 5000, 0} {
		synctest.Test(t, func(t *testing.T) {
			m := &unsteadyMap{testCluster: newCluster(t, 7, regions, true), regionsPerScan: perScan}
			want := []region.Change{m.put(0, "first"), m.put(manyRegions, "middle"), m.put(regions-1, "last")}
			require.Equal(t, want, startCapture(t, m, 1).through(m.tick()))
			require.Equal(t, perScan == 0, m.lookups.Load() > 0, perScan)
		})
	}
}

// rationedMap answers lookups at once, and no scan.
type rationedMap struct{ *testCluster }

func (rationedMap) Scan(ctx context.Context, _ region.Range, _ region.Filter) iter.Seq2[*region.Span, error] {
	return func(yield func(*region.Span, error) bool) {
		<-ctx.Done()
		yield(nil, ctx.Err())
	}
}

func (rationedMap) ScanPage(ctx context.Context, _ region.Range, _ region.Filter, _ int) (client.Page, error) {
	<-ctx.Done()
	return client.Page{}, ctx.Err()
}

func TestReplicasThatRationScansHoldUpNoStoreWithManyAdjacentRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions = 20_000
		m := rationedMap{newCluster(t, 1, regions, true)}
		m.lookupTakes = 100 * time.Millisecond
		began, want := time.Now(), []region.Change{m.put(3, "first"), m.put(regions-1, "last")}
		require.Equal(t, want, startCapture(t, m, 1).through(m.tick()))
		require.Less(t, time.Since(began), 50*m.lookupTakes)
	})
}

func TestReplicasThatRationScansHoldUpNoFewRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := rationedMap{newCluster(t, 7, 500, true)}, time.Now()
		want := []region.Change{m.put(3, "first")}
		require.Equal(t, want, startCapture(t, m, 1).through(m.tick()))
		require.Less(t, time.Since(began), 2*leastByName)
	})
}
