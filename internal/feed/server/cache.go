package server

import (
	"container/list"
	"sync"
	"time"
)

// stallTime is how long a page must go unused before its memory is taken for somebody else.
const stallTime = 150 * time.Millisecond

// cache is a share of memory whose holders may stall. When it is full, it evicts the least recently
// used of those that have.
type cache struct {
	size      int64
	stallTime time.Duration

	mu    sync.Mutex
	free  int64
	byUse list.List // of *holding, least recently used first
}

// holding is some of a cache's memory.
type holding struct {
	size    int64
	used    time.Time
	element *list.Element // nil unless it can be evicted
	evict   func()
}

func newCache(size int64, stallTime time.Duration) *cache {
	return &cache{size: size, stallTime: stallTime, free: size}
}

// reserve takes memory that is not evicted before keep is called. It returns nil if there is no room.
// An empty cache has room for anything.
func (c *cache) reserve(size int64) (reserved *holding) {
	var evicted []*holding
	c.mu.Lock()
	for c.free < size && c.byUse.Len() > 0 {
		oldest := c.byUse.Front().Value.(*holding)
		if time.Since(oldest.used) < c.stallTime {
			break
		}
		c.drop(oldest)
		evicted = append(evicted, oldest)
	}
	if c.free >= min(size, c.size) {
		c.free -= size
		reserved = &holding{size: size}
	}
	c.mu.Unlock()
	for _, h := range evicted {
		h.evict()
	}
	return reserved
}

// keep gives a reservation its final size. From now on evict may be called, on any goroutine that
// calls reserve, and must let go of the memory.
func (c *cache) keep(h *holding, size int64, evict func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free += h.size - size
	h.size, h.evict, h.used, h.element = size, evict, time.Now(), c.byUse.PushBack(h)
}

func (c *cache) touch(h *holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.element != nil {
		h.used = time.Now()
		c.byUse.MoveToBack(h.element)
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
		c.byUse.Remove(h.element)
	}
	c.free += h.size
	h.size, h.element = 0, nil
}
