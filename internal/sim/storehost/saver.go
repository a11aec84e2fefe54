package storehost

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/disk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// syncGap is the least time between two syncs. On one machine the hosts share a disk with the
// replicas, whose syncs are the ones being measured.
const syncGap = 10 * time.Millisecond

// saver gathers everything that the host must save into batches, and saves them one at a time.
type saver struct {
	// record goes with every batch. Its number is that of the last batch to have been closed.
	record *simpb.SimHostRecord
	batch  *disk.Batch
	// changes are the commits in the open batch, and then is what to do once it is saved.
	changes []region.Change
	then    []func()
	saved   uint64
	wake    chan struct{}
	// newest is the latest timestamp of any version, for readers that don't hold the lock.
	newest atomic.Uint64
}

func (s *saver) idle() bool { return len(s.then) == 0 && s.saved == s.record.GetBatch() }

func (h *Host) openSaver(record *simpb.SimHostRecord) {
	s := &h.saver
	s.record, s.saved, s.batch, s.wake = record, record.GetBatch(), h.disk.NewBatch(), make(chan struct{}, 1)
	s.newest.Store(record.GetNewest())
	h.cfg.Writes.Recovered(s.saved)
}

// afterSave calls do under the lock once all that has been added so far is on disk. Such calls are
// made in order.
func (h *Host) afterSave(do func()) {
	if h.saver.then = append(h.saver.then, do); len(h.saver.then) == 1 {
		signal(h.saver.wake)
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// saving calls update under the lock, and unless that fails, waits until all is on disk.
func (h *Host) saving(ctx context.Context, update func() error) (err error) {
	saved := make(chan error, 1)
	h.locked(func() {
		if err = update(); err == nil {
			h.afterSave(func() { saved <- nil })
		}
	})
	if err != nil {
		return err
	}
	return h.outcome(ctx, saved)
}

// outcome waits for the result of something that the host is doing.
func (h *Host) outcome(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	case <-h.ctx.Done():
	}
	return cmp.Or(context.Cause(h.ctx), context.Cause(ctx))
}

func (h *Host) keepSaving() {
	for {
		select {
		case <-h.saver.wake:
		case <-h.ctx.Done():
			return
		}
		began := time.Now()
		if err := h.saveBatch(); err != nil {
			h.fail(fmt.Errorf("save to %s: %w", h.cfg.Dir, err))
		}
		if !h.pause(syncGap - time.Since(began)) {
			return
		}
	}
}

func (h *Host) saveBatch() error {
	s := &h.saver
	h.mu.Lock()
	s.record.Batch++
	s.record.Newest = s.newest.Load()
	batch, then, record, hasCommits := s.batch, s.then, proto.CloneOf(s.record), len(s.changes) > 0
	if hasCommits {
		h.cfg.Writes.Saving(record.GetBatch(), s.changes)
	}
	s.batch, s.then, s.changes = h.disk.NewBatch(), nil, s.changes[:0]
	h.mu.Unlock()

	if err := batch.Commit(record); err != nil {
		return err
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	if hasCommits {
		h.cfg.Writes.Saved(record.GetBatch(), time.Now())
	}
	for i, do := range then {
		do()
		h.giveWay(i)
	}
	s.saved = record.GetBatch()
	return nil
}

func (h *Host) saveVersion(change *region.Change) {
	h.saver.batch.AddVersion(change)
	raise(&h.saver.newest, change.Timestamp)
	raise(h.feeds.recency.cell(change.Key), change.Timestamp)
}

func (h *Host) saveRegion(row *table.Row, handover *simpb.SimHandover) {
	row.SavedBy = h.saver.record.GetBatch() + 1
	h.saver.batch.SetRegion(row.ID, &simpb.SimRegionRecord{Region: h.regionToProto(row), Life: h.life, Handover: handover})
}

// saveGone records that the host no longer leads a region. One from the initial map needs a record
// to say so.
func (h *Host) saveGone(id uint64) {
	if id-h.cfg.Keys.ID(0) < uint64(h.cfg.Keys.Regions()) {
		h.saver.batch.SetRegion(id, &simpb.SimRegionRecord{})
	} else {
		h.saver.batch.DeleteRegion(id)
	}
}

func (h *Host) regionToProto(row *table.Row) *quarryv1.Region {
	var report region.Report
	h.describe(&report, row)
	return wire.RegionToProto(&region.Span{Region: report.Region})
}

func rowOf(r *region.Region) table.Row {
	row := table.Row{ID: r.ID, Epoch: r.Epoch, Term: r.Term, Bytes: r.Bytes, Leader: uint32(r.Leader)}
	for i, peer := range r.Peers[:min(len(r.Peers), table.MaxPeers)] {
		row.Peers[i] = uint32(peer)
	}
	return row
}
