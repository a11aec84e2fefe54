package storehost

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/hostdisk"
)

// minSyncInterval is the least time between two syncs. On one machine the hosts share a disk with
// the replicas, whose syncs are the ones being measured.
const minSyncInterval = 10 * time.Millisecond

// batchWriter is the host's group commit: it gathers all that must be saved into numbered batches,
// and syncs them one at a time.
type batchWriter struct {
	run      *runner
	disk     *hostdisk.Disk
	dir      string
	observer WriteObserver

	// record is saved with every batch. Its number is that of the last batch to have been closed.
	record *simpb.SimHostRecord
	// open takes the updates. commits are the writes committed in it, and callbacks run once it is saved.
	open      *hostdisk.Batch
	commits   []*write
	callbacks []func()
	// spare is the commits of the last batch to have been closed, whose memory the next one reuses.
	spare []*write
	// scratch belongs to the loop.
	scratch []byte
	// saved is the number of the last batch on disk.
	saved uint64
	wake  wake.Signal
	// newestVersion is the latest timestamp of any version. It may be read without the lock.
	newestVersion atomic.Uint64
}

func newBatchWriter(run *runner, d *hostdisk.Disk, dir string, record *simpb.SimHostRecord, observer WriteObserver) *batchWriter {
	b := &batchWriter{
		run: run, disk: d, dir: dir, observer: observer,
		record: record, saved: record.GetBatch(), open: d.NewBatch(), wake: wake.NewSignal(),
	}
	b.newestVersion.Store(record.GetNewest())
	observer.Recovered(b.saved)
	return b
}

func (b *batchWriter) idle() bool { return len(b.callbacks) == 0 && b.saved == b.record.GetBatch() }

// openNumber returns the number that the open batch will have.
func (b *batchWriter) openNumber() uint64 { return b.record.GetBatch() + 1 }

// afterSave calls do under the lock once all that has been added so far is on disk. Such calls are
// made in order.
func (b *batchWriter) afterSave(do func()) {
	b.callbacks = append(b.callbacks, do)
	if len(b.callbacks) == 1 {
		b.wake.Raise()
	}
}

// afterCommit is afterSave for a write whose version is in the open batch. The observer is told of it.
func (b *batchWriter) afterCommit(w *write, do func()) {
	b.commits = append(b.commits, w)
	b.afterSave(do)
}

// updateAndWait takes the lock around update and, unless that fails, waits until all is on disk.
func (b *batchWriter) updateAndWait(ctx context.Context, update func() error) (err error) {
	saved := make(chan error, 1)
	b.run.locked(func() {
		err = update()
		if err == nil {
			b.afterSave(func() { saved <- nil })
		}
	})
	if err != nil {
		return err
	}
	return b.run.receive(ctx, saved)
}

func (b *batchWriter) loop() {
	for {
		select {
		case <-b.wake:
		case <-b.run.ctx.Done():
			return
		}
		began := time.Now()
		if err := b.saveOpenBatch(); err != nil {
			b.run.fail(fmt.Errorf("save to %s: %w", b.dir, err))
		}
		if !b.run.sleep(minSyncInterval - time.Since(began)) {
			return
		}
	}
}

// saveOpenBatch takes the lock before and after the sync, but not during it.
func (b *batchWriter) saveOpenBatch() error {
	b.run.mu.Lock()
	b.record.Batch++
	b.record.Newest = b.newestVersion.Load()
	batch, callbacks, record, commits := b.open, b.callbacks, proto.CloneOf(b.record), b.commits
	b.open, b.callbacks, b.commits, b.spare = b.disk.NewBatch(), make([]func(), 0, len(callbacks)), b.spare[:0], commits
	b.run.mu.Unlock()

	if len(commits) > 0 {
		b.observer.Saving(record.GetBatch(), len(commits), func(i int) region.Change { return commits[i].change(&b.scratch) })
		clear(commits)
	}
	if err := batch.Commit(record); err != nil {
		return err
	}

	b.run.mu.Lock()
	defer b.run.mu.Unlock()
	if len(commits) > 0 {
		b.observer.Saved(record.GetBatch(), time.Now())
	}
	b.run.each(len(callbacks), func(i int) { callbacks[i]() })
	b.saved = record.GetBatch()
	return nil
}
