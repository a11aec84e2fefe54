package changelog

import "weak"

// WeakChange finds a change again for as long as something else keeps its block in memory.
type WeakChange struct {
	block      weak.Pointer[Block]
	start, end int
}

// Weak refers to a change that was offered to a Batch's Pin with this block.
func (b *Block) Weak(change []byte) WeakChange {
	start := cap(b.data) - cap(change)
	return WeakChange{weak.Make(b), start, start + len(change)}
}

// Encoded returns the change, or nil if its block has gone.
func (w WeakChange) Encoded() []byte {
	if block := w.block.Value(); block != nil {
		return block.data[w.start:w.end]
	}
	return nil
}
