package regionmap

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// The entry goes on until every reader is done, so this ends only if they get in during it.
func TestReadersTakeTurnsWithALongEntryAndNeverSeeHalfASplit(t *testing.T) {
	r, grid := newReplica(t), regionmodel.Grid{Regions: 100}
	r.load(grid, shuffled(grid.Regions))
	whole, verdicts := grid.Report(7), make([]region.Verdict, 2)
	keys, middle := whole.Range, append(slices.Clone(whole.Range.Start), 0)
	var done atomic.Bool
	var applying, reading sync.WaitGroup
	applying.Go(func() {
		r.Apply(r.position+1, r.now, func(w *Writer) {
			for !done.Load() {
				whole.Epoch.Version++
				pieces := []region.Report{whole, whole}
				pieces[0].ID, pieces[0].Range.End, pieces[1].Range.Start = 1000, middle, middle
				w.Pieces(pieces, verdicts)
				whole.Epoch.Version++
				w.Hinted([]region.Report{whole}, []regiontree.Hint{0}, verdicts)
			}
		})
	})
	for range 4 {
		reading.Go(func() {
			for changes, last := 0, uint64(0); changes < 20; {
				r.Read(func(reader *Reader) {
					assert.Equal(t, r.position, reader.Position())
					reader.Scan(keys, func(span *region.Span) bool {
						assert.False(t, span.IsGap())
						if span.Epoch.Version > last {
							changes, last = changes+1, span.Epoch.Version
						}
						return true
					})
				})
			}
		})
	}
	reading.Wait()
	done.Store(true)
	applying.Wait()
}

// A slow machine only lengthens the writer's turn, so it cannot fail this.
func TestApplyingGoesOnForLongerThanAReaderKeptItWaiting(t *testing.T) {
	t.Parallel()
	const held = 50 * time.Millisecond
	var l readLock
	var read atomic.Bool
	locked, done := make(chan struct{}), make(chan struct{})
	l.RLock()
	go func() {
		defer close(done)
		l.Lock()
		defer l.Unlock()
		close(locked)
		for !read.Load() {
			l.Yield()
			runtime.Gosched()
		}
	}()
	require.Eventually(t, l.writing.Load, time.Minute, time.Millisecond)
	time.Sleep(held)
	left := time.Now()
	l.RUnlock()
	<-locked

	l.RLock()
	turn := time.Since(left)
	read.Store(true)
	l.RUnlock()
	<-done
	require.GreaterOrEqual(t, turn, held)
}

func TestAReaderSleepsWhileAnotherSpins(t *testing.T) {
	t.Parallel()
	var l readLock
	var read atomic.Bool
	l.Lock()
	l.spinner.Lock()
	go func() {
		l.RLock()
		defer l.RUnlock()
		read.Store(true)
	}()
	require.Eventually(t, func() bool { return l.waiting.Load() == 1 }, time.Minute, time.Millisecond)
	l.Unlock()
	require.Never(t, read.Load, 50*time.Millisecond, time.Millisecond)

	// One that finds the tree free waits for neither.
	l.RLock()
	require.False(t, read.Load())
	l.RUnlock()
	l.spinner.Unlock()
	require.Eventually(t, read.Load, time.Minute, time.Millisecond)
}
