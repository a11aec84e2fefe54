package surveying

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A file of claims is compressed, with checksums. Each claim is a byte string, which begins with its first key.
// No file outlasts the process that wrote it.

const blockBytes = 64 << 10

func newWriter() *s2.Writer {
	return s2.NewWriter(nil, s2.WriterBlockSize(blockBytes), s2.WriterConcurrency(1))
}

func appendClaim(buf []byte, h plan.Held) []byte {
	flags := rules.Bit(h.Spare) | rules.Bit(h.Doubted)<<1 | rules.Bit(h.Recent)<<2 | rules.Bit(h.Missed)<<3
	buf = wire.AppendBytes(wire.AppendBytes(buf, h.Range.Start), h.Range.End)
	buf = wire.AppendUints(buf, h.ID, h.Epoch.Version, h.Epoch.ConfVer, h.Term, h.Generation, uint64(h.Released), h.Taker, h.Rejoined.Registration, h.Rejoined.Saves, flags)
	buf = wire.AppendUints(wire.AppendUints(buf, uint64(len(h.Peers))), h.Peers...)
	buf = wire.AppendUints(wire.AppendUints(buf, uint64(len(h.Swapping))), h.Swapping...)
	return wire.AppendUints(buf, h.Store)
}

// firstKey returns that of the claim with which encoded begins.
func firstKey(encoded []byte) []byte {
	length, n := binary.Uvarint(encoded)
	return encoded[n:][:length]
}

// reader lends the claims of a file, one after another.
type reader struct {
	plan.Held
	source  *bufio.Reader
	encoded []byte
	// left is how many claims it has yet to read.
	left int
}

func newReader(file io.Reader, claims int) *reader {
	return &reader{Held: plan.Held{Claim: new(plan.Claim)}, source: bufio.NewReader(s2.NewReader(file, s2.ReaderMaxBlockSize(blockBytes))), left: claims}
}

// next may be called while any are left.
func (r *reader) next() error {
	length, err := binary.ReadUvarint(r.source)
	if err != nil {
		return err
	}
	if length > region.MaxMessageBytes {
		return wire.ErrMalformed
	}
	r.left, r.encoded = r.left-1, slices.Grow(spoil.Slice(r.encoded), int(length))[:length]
	if _, err := io.ReadFull(r.source, r.encoded); err != nil {
		return err
	}
	d, c := wire.Decode(r.encoded), r.Claim
	c.Range, c.ID, c.Epoch, c.Term = region.Range{Start: d.Bytes(), End: d.Bytes()}, d.Uint(), region.Epoch{Version: d.Uint(), ConfVer: d.Uint()}, d.Uint()
	c.Generation, c.Released, c.Taker, c.Rejoined = d.Uint(), region.Timestamp(d.Uint()), d.Uint(), region.Mark{Registration: d.Uint(), Saves: d.Uint()}
	flags := d.Uint()
	c.Spare, c.Doubted, c.Recent, c.Missed = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	c.Peers, c.Swapping = readIDs(&d, c.Peers), readIDs(&d, c.Swapping)
	r.Store = d.Uint()
	return d.Err()
}

func readIDs(d *wire.Decoder, room []uint64) []uint64 {
	ids := spoil.Slice(room)
	rules.ReadEach(d, func() { ids = append(ids, d.Uint()) })
	return ids
}
