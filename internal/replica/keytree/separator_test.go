package keytree

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBranchesKeepNothingOfLongKeysThatHaveLeft(t *testing.T) {
	// Each short key is followed by long ones that differ only in their last bytes, and by so many that leaves split among those.
	const groups, group = 100, 32
	var keys [][]byte
	for i := range groups * group {
		keys = append(keys, fmt.Appendf(nil, "%04d%s%02d", i/group, strings.Repeat("x", 16_000*min(i%group, 1)), i%group))
	}
	for name, remove := range map[string]func(f *fixture, short uint32){
		"forwards": func(f *fixture, short uint32) {
			for slot := short + 1; slot < short+group; slot++ {
				f.set(slot, false)
			}
		},
		"backwards": func(f *fixture, short uint32) {
			for slot := short + group - 1; slot > short; slot-- {
				f.set(slot, false)
			}
		},
		"detached": func(f *fixture, short uint32) {
			for head, _ := f.tree.Detach(Entry{short, f.leaves[short]}, Entry{short + group, f.leaves[short+group]}, 1); head != 0; {
				head = f.tree.Discard(head)
			}
			clear(f.leaves[short+1 : short+group])
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, append([][]byte{[]byte("z")}, keys...))
			for slot := 1; slot < len(f.keys); slot++ {
				f.set(uint32(slot), true)
			}
			require.Greater(t, f.bytesFromLevel(1), 16_000*groups/10, "the branches must start with long separators")
			for i := range uint32(groups) {
				remove(f, 1+i*7%groups*group)
			}
			f.check()
			require.Less(t, f.bytesFromLevel(0), 64*groups)
		})
	}
}

// bytesFromLevel adds up the pages of a level and of those above it.
func (f *fixture) bytesFromLevel(level uint8) (size int) {
	for id := range f.tree.table.Len() {
		if n := f.tree.table.At(id); n.level >= level {
			size += n.block.Len()
		}
	}
	return size
}
