package main

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	etcdwal "go.etcd.io/etcd/server/v3/storage/wal"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

type segments struct {
	log       *wal.Log
	folder    *disk.Dir
	pacer     *rate.Limiter
	preparing errgroup.Group
}

func openSegments(dir string) (store, error) {
	folder, err := disk.Lock(dir)
	if err != nil {
		return nil, err
	}
	s := &segments{folder: folder, pacer: rate.NewLimiter(160<<20, 4*disk.TrickleBytes)}
	s.preparing.SetLimit(1)
	s.log, _, err = wal.Open(folder, wal.Options{SegmentBytes: 16 << 20, Salt: rand.Uint64(), OnDamage: func(cause error) error { return cause }})
	return s, err
}

func (s *segments) save(entries []*pb.Entry) error {
	if s.log.WantsPrepare() {
		s.preparing.TryGo(func() error {
			return s.log.Prepare(func(bytes int) error { return s.pacer.WaitN(context.Background(), bytes) })
		})
	}
	return s.log.Write([]wal.Update{{State: wal.State{Term: 1}, Entries: entries}})
}

func (s *segments) truncate(index uint64) error {
	s.log.Release(index)
	return nil
}

func (s *segments) close() error {
	return errors.Join(s.preparing.Wait(), s.log.Close(), s.folder.Unlock())
}

type pebbleLog struct{ db *pebble.DB }

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openPebble(dir string) (store, error) {
	options := &pebble.Options{MemTableSize: 16 << 20, MemTableStopWritesThreshold: 4, Logger: quiet{pebble.DefaultLogger}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, options)
	return pebbleLog{db}, err
}

func key(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func (p pebbleLog) save(entries []*pb.Entry) (err error) {
	batch := p.db.NewBatch()
	for _, e := range entries {
		err = errors.Join(err, batch.Set(key(e.GetIndex()), e.GetData(), nil))
	}
	return errors.Join(err, batch.Commit(pebble.Sync), batch.Close())
}

func (p pebbleLog) truncate(index uint64) error {
	return p.db.DeleteRange(key(0), key(index+1), pebble.NoSync)
}

func (p pebbleLog) close() error { return p.db.Close() }

type etcdLog struct {
	log  *etcdwal.WAL
	stop chan struct{}
	done <-chan struct{}
}

func openEtcd(dir string) (store, error) {
	log, err := etcdwal.Create(zap.NewNop(), dir, nil)
	if err != nil {
		return nil, err
	}
	e := etcdLog{log: log, stop: make(chan struct{})}
	e.done, _ = fileutil.PurgeFileWithDoneNotify(zap.NewNop(), dir, "wal", 5, time.Second, e.stop)
	return e, nil
}

func (e etcdLog) save(entries []*pb.Entry) error {
	return e.log.Save(&pb.HardState{Term: new(uint64(1))}, entries)
}

func (e etcdLog) truncate(index uint64) error { return e.log.ReleaseLockTo(index) }

func (e etcdLog) close() error {
	close(e.stop)
	<-e.done
	return e.log.Close()
}
