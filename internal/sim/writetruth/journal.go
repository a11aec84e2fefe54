// Package writetruth records what a simulated store host really committed, and when its regions had
// no leader, for the checks on subscribers. It shares no logic with the feeds that it checks.
//
// A host keeps one Journal. It calls Saving before it syncs a batch and Saved after, and Recovered
// whenever it starts. The journal survives the death of the process, not of the machine. It is read
// only after the load, through Export and Read, so the checks cost the load almost nothing.
package writetruth

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// A journal is frames whose ID is the checksum of their body. The file's name has the version.
const fileName = "writes.v1"

const (
	opSaving    wire.Op = iota + 1 // batch, time; then key, timestamp and fingerprint of each write
	opSaved                        // batch, time
	opRecovered                    // batch
	opOutage                       // start key, end key, from, to

	// frameBytes is the size at which a batch goes on in another frame.
	frameBytes = 1 << 20
)

// Fingerprint returns a hash of c's key, and one of all of c.
func Fingerprint(c *region.Change) (key, whole uint64) {
	key = HashKey(c.Key)
	return key, Combine(key, c.Timestamp, HashValue(c.Value, !c.Deleted))
}

// HashKey is the first hash of Fingerprint.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// HashValue is 0 for a value that does not exist.
func HashValue(value []byte, exists bool) uint64 {
	if !exists {
		return 0
	}
	return xxhash.Sum64(value)
}

// Combine returns the hash of a whole change, given those of its key and value.
func Combine(key uint64, ts region.Timestamp, value uint64) uint64 {
	whole := (key ^ uint64(ts)*0x9e3779b97f4a7c15) + value
	// Fingerprints are summed, so they must not be linear in their parts.
	whole = (whole ^ whole>>32) * 0xd6e8feb86659fd93
	return whole ^ whole>>32
}

// Journal is safe for concurrent use. Its first failure is kept, and returned by Export.
type Journal struct {
	// writing is held for the file's calls, and mu never: the host's heartbeats wait for whoever notes an outage.
	writing sync.Mutex
	file    *os.File
	size    int64
	spare   []byte
	err     error

	mu         sync.Mutex
	unwritten  []byte
	leaderless map[string]Outage // by start key
}

// Open opens the journal in dir, or starts one.
func Open(dir string) (*Journal, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, fileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// A kill may have cut the last write short.
	size, err := eachFrame(file, func(wire.Frame) error { return nil })
	if err = errors.Join(err, file.Truncate(size)); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return &Journal{file: file, size: size, leaderless: map[string]Outage{}}, nil
}

// Saving records the changes of a batch that is about to be synced.
func (j *Journal) Saving(batch uint64, count int, change func(int) region.Change) {
	j.mu.Lock()
	for next := 0; next < count; {
		j.record(opSaving, func(buf []byte) []byte {
			limit := len(buf) + frameBytes
			buf = wire.AppendUints(buf, batch, uint64(time.Now().UnixMicro()))
			for ; next < count && len(buf) < limit; next++ {
				c := change(next)
				_, whole := Fingerprint(&c)
				buf = wire.AppendUints(wire.AppendBytes(buf, c.Key), uint64(c.Timestamp), whole)
			}
			return buf
		})
	}
	j.mu.Unlock()
	_, _ = j.flush() // Export has its error.
}

// Saved records when a batch committed. The record waits for the next write: if a kill loses it,
// Recovered stands in for it.
func (j *Journal) Saved(batch uint64, at time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.record(opSaved, func(buf []byte) []byte { return wire.AppendUints(buf, batch, uint64(at.UnixMicro())) })
}

// Recovered records that of the batches left in doubt by a kill, those up to batch committed and the
// others never will.
func (j *Journal) Recovered(batch uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.record(opRecovered, func(buf []byte) []byte { return wire.AppendUints(buf, batch) })
}

// Leaderless records that a region lost its leader.
func (j *Journal) Leaderless(keys region.Range, since time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if _, already := j.leaderless[string(keys.Start)]; !already {
		j.leaderless[string(keys.Start)] = Outage{Range: keys.Clone(), FromMicros: since.UnixMicro(), ToMicros: math.MaxInt64}
	}
}

// Led records that a region which was Leaderless has a leader again.
func (j *Journal) Led(keys region.Range, at time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if outage, ok := j.leaderless[string(keys.Start)]; ok {
		delete(j.leaderless, string(keys.Start))
		outage.ToMicros = at.UnixMicro()
		j.record(opOutage, outage.appendTo)
	}
}

// Export writes the journal so far to w, for Read. It leaves out the writes that are not to keys.
func (j *Journal) Export(w io.Writer, keys region.Range) error {
	j.mu.Lock()
	var ongoing []byte
	for _, outage := range j.leaderless {
		ongoing = appendFrame(ongoing, opOutage, outage.appendTo)
	}
	j.mu.Unlock()
	size, err := j.flush()
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(w, frameBytes)
	var kept []byte
	_, err = eachFrame(io.NewSectionReader(j.file, 0, size), func(frame wire.Frame) error {
		kept = appendFrame(kept[:0], frame.Op, func(buf []byte) []byte { return appendWithin(buf, frame, keys) })
		_, err := out.Write(kept)
		return err
	})
	if err != nil {
		return err
	}
	_, _ = out.Write(ongoing) // Flush has its error.
	return out.Flush()
}

// appendWithin appends a frame's body, without any writes outside keys.
func appendWithin(buf []byte, frame wire.Frame, keys region.Range) []byte {
	if frame.Op != opSaving {
		return append(buf, frame.Body...)
	}
	d := wire.Decode(frame.Body)
	buf = wire.AppendUints(buf, d.Uint(), d.Uint())
	for d.More() {
		key, timestamp, fingerprint := d.Bytes(), d.Uint(), d.Uint()
		if keys.Contains(key) {
			buf = wire.AppendUints(wire.AppendBytes(buf, key), timestamp, fingerprint)
		}
	}
	return buf
}

// Close writes what is left and closes the file.
func (j *Journal) Close() error {
	_, err := j.flush()
	return errors.Join(err, j.file.Close())
}

func (j *Journal) record(op wire.Op, body func([]byte) []byte) {
	j.unwritten = appendFrame(j.unwritten, op, body)
}

// flush writes all that has been recorded, and returns the file's size and first failure.
func (j *Journal) flush() (size int64, err error) {
	j.writing.Lock()
	defer j.writing.Unlock()
	j.mu.Lock()
	j.spare, j.unwritten = j.unwritten, j.spare[:0]
	j.mu.Unlock()
	if j.err == nil {
		_, j.err = j.file.WriteAt(j.spare, j.size)
		j.size += int64(len(j.spare))
	}
	return j.size, j.err
}

func appendFrame(buf []byte, op wire.Op, body func([]byte) []byte) []byte {
	start := len(buf)
	buf = wire.BeginFrame(buf, 0, op)
	bodyStart := len(buf)
	buf = body(buf)
	wire.BeginFrame(buf[:start], crc32.ChecksumIEEE(buf[bodyStart:]), op)
	return wire.EndFrame(buf, start)
}

// eachFrame visits every whole frame, and returns the bytes that they take.
func eachFrame(r io.Reader, visit func(wire.Frame) error) (size int64, err error) {
	reader := wire.NewFrameReader(bufio.NewReaderSize(r, frameBytes))
	header := int64(len(wire.BeginFrame(nil, 0, 0)))
	for {
		frames, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return size, nil
		} else if err != nil {
			return size, err
		}
		for _, frame := range frames {
			if crc32.ChecksumIEEE(frame.Body) != frame.ID {
				return size, fmt.Errorf("the record at byte %d fails its checksum", size)
			}
			if err := visit(frame); err != nil {
				return size, err
			}
			size += header + int64(len(frame.Body))
		}
	}
}
