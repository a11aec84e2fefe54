package relay

import (
	"bytes"
	"sort"
	"sync"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Protocol opens a feed server's connection to a relay.
const Protocol = "QFR1"

// The frames. A follow is named by its frames' ID, and the relay ends one with a refusal.
const (
	opHello    wire.Op = iota + 1 // to the relay, first: the cluster's ID
	opWant                        // to the relay: a filter. From it: nothing, once the filter is in force
	opFollow                      // to the relay: a store, a run and a position
	opUnfollow                    // to the relay: nothing
	opBatch                       // from the relay: a storewire.Batch
	opLate                        // from the relay: how many bytes came in a hedge timeout that it spent behind the store
	opPing                        // either way: nothing. If one to the relay has a body, it answers with an echo
)

// maxFilterBytes bounds an encoded filter. A server whose ranges take more asks for every key.
const maxFilterBytes = 4 << 20

// filter is the keys that a server captures. Version 0 stands for all keys.
type filter struct {
	version uint64
	// ranges are sorted and disjoint.
	ranges []region.Range
}

func appendFilter(buf []byte, version uint64, ranges []region.Range) []byte {
	start := len(buf)
	buf = wire.AppendUints(buf, version)
	for _, keys := range ranges {
		buf = wire.AppendRange(buf, keys)
	}
	if len(buf)-start > maxFilterBytes || len(ranges) == 1 && ranges[0].Equal(region.Range{}) {
		return wire.AppendUints(buf[:start], 0)
	}
	return buf
}

func decodeFilter(body []byte) (*filter, error) {
	d := wire.Decode(bytes.Clone(body))
	f := &filter{version: d.Uint()}
	for d.More() {
		f.ranges = append(f.ranges, d.Range())
	}
	return f, d.Err()
}

func (f *filter) wants(key []byte) bool {
	at := sort.Search(len(f.ranges), func(i int) bool { return f.ranges[i].EndsAfter(key) })
	return at < len(f.ranges) && bytes.Compare(f.ranges[at].Start, key) <= 0
}

// cutter makes the frames of one batch.
type cutter struct {
	storewire.Cutter
	head   []byte
	pieces [][]byte
}

var cutters = sync.Pool{New: func() any { return new(cutter) }}

func (c *cutter) recycle() {
	c.Reset(nil)
	clear(c.pieces)
	cutters.Put(c)
}

// frame returns the pieces of the frame that has what a filter wants. They are valid until the next call.
func (c *cutter) frame(id uint32, batch storewire.Batch, want *filter) (_ [][]byte, err error) {
	clear(c.pieces)
	length := len(batch.Events)
	if c.pieces, batch.Filter = append(c.pieces[:0], nil, batch.Events), want.version; want.version != 0 {
		c.pieces, length, err = c.Cut(c.pieces[:1], want.wants)
	}
	c.head = storewire.AppendBatchHead(c.head[:0], id, opBatch, &batch, length)
	c.pieces[0] = c.head
	return c.pieces, err
}

// readFrames passes each frame to handle until that or the connection fails.
func readFrames(from *wire.Impatient, handle func(wire.Frame) error) error {
	reader := wire.NewFrameReader(from)
	reader.BacklogBytes = 256 << 10
	return reader.Each(handle)
}
