package slab

import (
	"cmp"
	"slices"
)

// idleBytes is how much may lie free in an arena of any size before it is used for other classes.
const idleBytes = 1 << 20

// pageClass is the class of a whole page, and the highest that shares pages.
var pageClass, _ = classOf(pageBytes)

// run is free memory within one page.
type run struct {
	address uint32
	bytes   int
}

func (r run) after(bytes int) run { return run{r.address + uint32(bytes/unit), r.bytes - bytes} }

// findRun returns room for a block of a class. Free blocks are left to their own classes, which is quickest, until
// they are a quarter of the arena. Then a longer one is cut up, and if there is none, neighbours are joined.
func (a *Arena) findRun(class int) run {
	if a.freeBytes > idleBytes+a.pagedBytes/4 {
		// Joining visits every free block, so it waits for enough new ones to pay for that.
		if a.longestFree() < class && a.freeBytes-a.leastFree > a.pagedBytes/16 {
			a.join()
		}
		if longest := a.longestFree(); longest >= class {
			return run{a.reuse(longest, sizeOf(longest)), sizeOf(longest)}
		}
	}
	a.pagedBytes += pageBytes
	return run{a.addPage(a.pool.take(pageBytes)), pageBytes}
}

func (a *Arena) longestFree() (class int) {
	for class = pageClass; class > 0 && a.released[class] == 0; {
		class--
	}
	return class
}

// join makes the longest blocks that it can of the free ones.
func (a *Arena) join() {
	var free []Block
	for class := range pageClass {
		for size := sizeOf(class); a.released[class] != 0; {
			free = append(free, Block{a.reuse(class, size), uint32(size)})
		}
	}
	slices.SortFunc(free, func(x, y Block) int { return cmp.Compare(x.address, y.address) })
	var joined run
	for _, b := range free {
		if b.address != joined.after(joined.bytes).address || b.address>>offsetBits != joined.address>>offsetBits {
			a.releaseRun(joined)
			joined = run{address: b.address}
		}
		joined.bytes += b.Len()
	}
	a.releaseRun(joined)
	a.leastFree = a.freeBytes
}

// releaseRun frees a run, as the fewest blocks.
func (a *Arena) releaseRun(r run) {
	for r.bytes > 0 {
		class, size := classOf(r.bytes)
		if size > r.bytes {
			size = sizeOf(class - 1)
		}
		a.Release(Block{r.address, uint32(size)})
		r = r.after(size)
	}
}
