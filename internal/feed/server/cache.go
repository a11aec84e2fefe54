package server

import (
	"cmp"
	"container/list"
	"sync"
	"time"
)

// How long memory must go unused before it is taken for somebody else: stallTime where that costs its
// holder little or is needed at once, and otherwise longStallTime.
const stallTime, longStallTime = 150 * time.Millisecond, 10 * time.Second

// cache is a share of memory whose holders may stall. When it is full, it evicts the least recently
// used of those that have.
type cache struct {
	size      int64
	stallTime time.Duration

	mu        sync.Mutex
	free      int64
	refusedAt time.Time
	byUse     list.List // of *holding, least recently used first
	spare     list.List // of *holding that may be evicted at any time, oldest first
}

// holding is some of a cache's memory.
type holding struct {
	size    int64
	used    time.Time
	element *list.Element // nil unless it can be evicted
	spare   bool
	evict   func()
}

func newCache(size int64, stallTime time.Duration) *cache {
	return &cache{size: size, stallTime: stallTime, free: size}
}

// reserve takes memory that is not evicted before keep is called. It returns nil if there is no room.
// An empty cache has room for anything.
func (c *cache) reserve(size int64) *holding { return c.take(size, false) }

// take is reserve. Spare memory is for a holder that can do without: it is taken only from others
// like it, and anyone may take it back.
func (c *cache) take(size int64, spare bool) (reserved *holding) {
	var evicted []*holding
	c.mu.Lock()
	for c.free < size && c.spare.Len()+c.byUse.Len() > 0 {
		oldest := cmp.Or(c.spare.Front(), c.byUse.Front()).Value.(*holding)
		if !oldest.spare && (spare || time.Since(oldest.used) < c.stallTime) {
			break
		}
		c.drop(oldest)
		evicted = append(evicted, oldest)
	}
	if c.free >= min(size, c.size) {
		c.free -= size
		reserved = &holding{size: size, spare: spare}
	} else if !spare {
		c.refusedAt = time.Now()
	}
	c.mu.Unlock()
	for _, h := range evicted {
		h.evict()
	}
	return reserved
}

// contended says that somebody has been refused since the last round.
func (c *cache) contended() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.refusedAt) <= longestRound
}

// keep gives a reservation its final size. From now on evict may be called, on any goroutine that
// calls reserve, and must let go of the memory.
func (c *cache) keep(h *holding, size int64, evict func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free += h.size - size
	h.size, h.evict, h.used, h.element = size, evict, time.Now(), c.listOf(h).PushBack(h)
}

func (c *cache) touch(h *holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.element != nil {
		h.used = time.Now()
		c.listOf(h).MoveToBack(h.element)
	}
}

// release gives memory back, unless it has been evicted.
func (c *cache) release(h *holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(h)
}

func (c *cache) drop(h *holding) {
	if h.element != nil {
		c.listOf(h).Remove(h.element)
	}
	c.free += h.size
	h.size, h.element = 0, nil
}

func (c *cache) listOf(h *holding) *list.List {
	if h.spare {
		return &c.spare
	}
	return &c.byUse
}
