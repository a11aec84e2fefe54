package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"
	"sort"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

const (
	// A piece is what is read at once. It has up to pieceBytes, or one change, or keyShare times the key that indexes it.
	pieceBytes, keyShare = 32 << 10, 256
	// writeBytes are written at once, so that they are still in the processor's cache.
	writeBytes = 256 << 10
	// What a segment and each of its pieces take in memory, keys apart.
	segmentOverhead, pieceOverhead = 192, 24
	originBytes                    = 4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a piece of the log on disk fails its checksum")
)

// segment is the changes of some blocks in a row, merged by key and cut into pieces. It never changes.
// No other process reads it, which is why its index stays in memory and it needs no version.
type segment struct {
	// first is the number of its first block.
	first  uint64
	file   *file
	offset int64
	pieces []piece
	keys   []byte
}

// piece locates some changes on disk, which are followed by the origin of each.
type piece struct {
	end, keyEnd, count, checksum uint32
	oldest                       region.Timestamp
}

// origin is where a change was before the merge: its block, counted from the segment's first, and then its index there.
type origin = uint32

func originOf(block uint64, index int) origin { return origin(block)<<indexBits + origin(index) }

func (s *segment) diskBytes() int64 { return int64(s.pieces[len(s.pieces)-1].end) }

func (s *segment) memoryBytes() int64 {
	return int64(segmentOverhead + pieceOverhead*cap(s.pieces) + cap(s.keys))
}

func (s *segment) before(i int) (previous piece) {
	if i > 0 {
		previous = s.pieces[i-1]
	}
	return previous
}

// key returns one that is after no key of a piece, and before none of the last. For a single change it is that change's.
func (s *segment) key(i int) []byte { return s.keys[s.before(i).keyEnd:s.pieces[i].keyEnd] }

// share returns where the pieces that may have changes to keys begin and end.
func (s *segment) share(keys region.Range) (first, end int) {
	first = sort.Search(len(s.pieces), func(i int) bool { return bytes.Compare(s.key(i), keys.Start) >= 0 })
	if s.before(first).count > 1 {
		first--
	}
	return first, sort.Search(len(s.pieces), func(i int) bool { return !keys.EndsAfter(s.key(i)) })
}

// read returns a piece as a block.
func (s *segment) read(i int) (*Block, error) {
	p, start := s.pieces[i], s.before(i).end
	data := make([]byte, p.end-start)
	if _, err := s.file.ReadAt(data, s.offset+int64(start)); err != nil {
		return nil, err
	}
	if crc32.Checksum(data, castagnoli) != p.checksum {
		return nil, errDamaged
	}
	block := newBlock(data[:len(data)-originBytes*int(p.count)], int(p.count))
	block.origins = data[len(block.data):]
	return block, nil
}

// segmentWriter keeps its buffers from one segment to the next.
type segmentWriter struct {
	*segment
	// buf follows the bytes that are written. The open piece's changes are in it from start on, and may take room.
	buf, origins []byte
	written      int
	open         piece
	start, room  int
}

// write fills in a segment, and writes it at its offset.
func (w *segmentWriter) write(s *segment, blocks []*Block) error {
	*w = segmentWriter{segment: s, buf: w.buf[:0], origins: w.origins[:0]}
	var last []byte
	for c := range merge(blocks) {
		if w.open.count > 0 && len(w.buf)-w.start+len(c.encoded) > w.room {
			if err := w.endPiece(last, writeBytes); err != nil {
				return err
			}
		}
		if w.open.count == 0 {
			key := c.Key[:min(keymap.SharedBytes(last, c.Key)+1, len(c.Key))]
			w.keys, w.room, w.open.oldest = append(w.keys, key...), max(pieceBytes, keyShare*len(key)), Never
		}
		w.buf, w.origins = append(w.buf, c.encoded...), binary.NativeEndian.AppendUint32(w.origins, c.origin)
		w.open.count, w.open.oldest, last = w.open.count+1, min(w.open.oldest, c.Timestamp), c.Key
	}
	err := w.endPiece(last, 0)
	s.pieces, s.keys = slices.Clone(s.pieces), bytes.Clone(s.keys)
	return err
}

// endPiece follows a piece's last key. It writes the buffer if that has least bytes.
func (w *segmentWriter) endPiece(last []byte, least int) (err error) {
	if w.open.count == 1 {
		w.keys = append(w.keys[:w.before(len(w.pieces)).keyEnd], last...)
	}
	w.buf = append(w.buf, w.origins...)
	w.open.end, w.open.keyEnd, w.open.checksum = uint32(w.written+len(w.buf)), uint32(len(w.keys)), crc32.Checksum(w.buf[w.start:], castagnoli)
	w.pieces, w.open, w.origins = append(w.pieces, w.open), piece{}, w.origins[:0]
	if len(w.buf) >= least {
		_, err = w.file.WriteAt(w.buf, w.offset+int64(w.written))
		w.file.flush()
		w.buf, w.written = w.buf[:0], w.written+len(w.buf)
	}
	w.start = len(w.buf)
	return err
}

// merging is a block, and the next of its changes.
type merging struct {
	region.Change
	block   *Block
	encoded []byte
	head    head
	origin  origin
}

// load reads the change at the origin, and reports whether there is one.
func (m *merging) load() bool {
	b, i := m.block, int(uint16(m.origin))
	if i == b.len() {
		return false
	}
	m.encoded, m.head, m.Change = b.data[b.starts[i]:b.starts[i+1]], b.heads[i], b.change(i)
	return true
}

func (m *merging) compare(other *merging) int {
	if m.head != other.head {
		return m.head.compare(other.head)
	}
	return cmp.Or(bytes.Compare(m.Key, other.Key), cmp.Compare(m.origin, other.origin))
}

// merge yields the changes of blocks by key, and each key's in the blocks' order.
func merge(blocks []*Block) iter.Seq[*merging] {
	return func(yield func(*merging) bool) {
		heap := make([]*merging, len(blocks))
		for i, block := range blocks {
			heap[i] = &merging{block: block, origin: originOf(uint64(i), 0)}
			heap[i].load()
		}
		slices.SortFunc(heap, (*merging).compare)
		for len(heap) > 0 && yield(heap[0]) {
			if heap[0].origin++; !heap[0].load() {
				heap[0] = heap[len(heap)-1]
				heap = heap[:len(heap)-1]
			}
			for i, child := 0, 1; child < len(heap); i, child = child, 2*child+1 {
				if child+1 < len(heap) && heap[child+1].compare(heap[child]) < 0 {
					child++
				}
				if heap[i].compare(heap[child]) < 0 {
					break
				}
				heap[i], heap[child] = heap[child], heap[i]
			}
		}
	}
}
