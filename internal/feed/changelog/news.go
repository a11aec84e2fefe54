package changelog

import (
	"slices"

	"quarry.example/quarry/region"
)

// News tells which ranges have had changes between two looks at a log. It is only a hint for when to read.
type News struct {
	end    uint64
	blocks []*Block
	// missed says that it has not all the blocks since the last look.
	missed bool
}

// Begin takes the blocks sealed since the last Begin. End must follow before the caller waits for anything.
func (n *News) Begin(l *Log) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if n.missed = n.end < l.first || l.end()-n.end > entriesPerRead; !n.missed {
		for _, e := range l.blocks[n.end-l.first:] {
			n.blocks = append(n.blocks, e.block)
		}
	}
	n.end = l.end()
}

// End lets go of the blocks.
func (n *News) End() {
	clear(n.blocks)
	n.blocks = n.blocks[:0]
}

// Touches reports whether keys may have changed.
func (n *News) Touches(keys region.Range) bool {
	return n.missed || slices.ContainsFunc(n.blocks, func(b *Block) bool {
		first, end := b.share(keys, 0)
		return first < end
	})
}
