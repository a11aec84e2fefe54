package hostdisk

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
)

// A run's file has versions in order; then the slot and the offset of each; and then their count, their period and the checksum of all that.
const (
	runSuffix, unfinishedSuffix            = ".run", ".unfinished"
	indexBytes, footerBytes, checksumBytes = 12, 24, 4
	// bytesPerSync spreads a long file's writing. On one machine it shares a disk with the replicas, whose syncs are being measured.
	bytesPerSync = 512 << 10
)

// run is a file of versions that never changes.
type run struct {
	period
	path        string
	data, index []byte
	// trimmed says that Trim made it.
	trimmed bool
	// users counts the reads under way, and one more while the run is listed.
	users atomic.Int32
}

// writeRun saves versions under a path, or else leaves an unfinished file.
func writeRun(ctx context.Context, path string, next source) (*run, error) {
	file, err := vfs.Default.Create(path+unfinishedSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	if err := errors.Join(encodeRun(ctx, file, next), file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.Rename(path+unfinishedSuffix, path), folder.Sync(), folder.Close()); err != nil {
		return nil, err
	}
	return mapRun(path, false)
}

func encodeRun(ctx context.Context, file io.Writer, next source) error {
	checksum := crc32.NewIEEE()
	out := bufio.NewWriterSize(io.MultiWriter(checksum, file), 128<<10)
	var index []byte
	offset, count, times := 0, 0, noPeriod
	for v := next(); v != nil && ctx.Err() == nil; v = next() {
		alarm.Yield(count)
		index = order.AppendUint64(order.AppendUint32(index, v.slot()), uint64(offset))
		times.include(v.timestamp())
		offset, count = offset+len(v), count+1
		_, _ = out.Write(v) // Flush has its error.
	}
	_, _ = out.Write(order.AppendUint64(order.AppendUint64(order.AppendUint64(index, uint64(count)), uint64(times.oldest)), uint64(times.newest)))
	if err := errors.Join(out.Flush(), ctx.Err()); err != nil {
		return err
	}
	_, err := file.Write(order.AppendUint32(nil, checksum.Sum32()))
	return err
}

// openRuns returns a folder's runs, and deletes any that were left unfinished.
func openRuns(dir string) (runs []*run, err error) {
	files, err := os.ReadDir(dir)
	for i := 0; i < len(files) && err == nil; i++ {
		switch path := filepath.Join(dir, files[i].Name()); {
		case strings.HasSuffix(path, unfinishedSuffix):
			err = os.Remove(path)
		case strings.HasSuffix(path, runSuffix):
			var r *run
			if r, err = mapRun(path, true); err == nil {
				runs = append(runs, r)
			}
		}
	}
	return runs, err
}

func mapRun(path string, verify bool) (*run, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	end := len(data) - checksumBytes
	if end < footerBytes || verify && crc32.ChecksumIEEE(data[:end]) != order.Uint32(data[end:]) {
		return nil, errors.Join(fmt.Errorf("%s fails its checksum", path), unix.Munmap(data))
	}
	end -= footerBytes
	r := &run{
		path: path, data: data, index: data[end-int(order.Uint64(data[end:]))*indexBytes : end],
		period: period{region.Timestamp(order.Uint64(data[end+8:])), region.Timestamp(order.Uint64(data[end+16:]))},
	}
	r.users.Store(1)
	return r, nil
}

func (r *run) release() {
	if r.users.Add(-1) == 0 {
		_ = unix.Munmap(r.data) // It fails only for what is not mapped.
	}
}

func (r *run) count() int { return len(r.index) / indexBytes }

func (r *run) slot(i int) uint32 { return order.Uint32(r.index[i*indexBytes:]) }

func (r *run) at(i int) version { return firstVersion(r.data[order.Uint64(r.index[i*indexBytes+4:]):]) }

// selected returns some of the run's versions.
func (r *run) selected(s *selection) source {
	i := sort.Search(r.count(), func(i int) bool {
		return r.slot(i) > s.first || r.slot(i) == s.first && bytes.Compare(r.at(i).key(), s.keys.Start) >= 0
	})
	return func() version {
		for i < r.count() && (r.slot(i) < s.last || r.slot(i) == s.last && s.keys.EndsAfter(r.at(i).key())) {
			v := r.at(i)
			if i++; s.hasTime(v) {
				return v
			}
		}
		return nil
	}
}
