package history

import (
	"container/list"
	"sync"
	"time"
)

// StallTime is how long a page must go unused before its memory is taken for somebody else.
const StallTime = 150 * time.Millisecond

// Cache is a share of memory whose holders may stall. When it is full, it evicts the least recently
// used of those that have.
type Cache struct {
	size      int64
	stallTime time.Duration

	mu    sync.Mutex
	free  int64
	byUse list.List // of *holding, least recently used first
}

// Holding is some of a cache's memory.
type Holding struct {
	size    int64
	used    time.Time
	element *list.Element // nil unless it can be evicted
	evict   func()
}

// NewCache returns one of size bytes, whose holders count as stalled after stallTime.
func NewCache(size int64, stallTime time.Duration) *Cache {
	return &Cache{size: size, stallTime: stallTime, free: size}
}

// Reserve takes memory that is not evicted before keep is called. It returns nil if there is no room.
// An empty cache has room for anything.
func (c *Cache) Reserve(size int64) (reserved *Holding) {
	var evicted []*Holding
	c.mu.Lock()
	for c.free < size && c.byUse.Len() > 0 {
		oldest := c.byUse.Front().Value.(*Holding)
		if time.Since(oldest.used) < c.stallTime {
			break
		}
		c.drop(oldest)
		evicted = append(evicted, oldest)
	}
	if c.free >= min(size, c.size) {
		c.free -= size
		reserved = &Holding{size: size}
	}
	c.mu.Unlock()
	for _, h := range evicted {
		h.evict()
	}
	return reserved
}

// Keep gives a reservation its final size. From now on evict may be called, on any goroutine that
// calls reserve, and must let go of the memory.
func (c *Cache) Keep(h *Holding, size int64, evict func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free += h.size - size
	h.size, h.evict, h.used, h.element = size, evict, time.Now(), c.byUse.PushBack(h)
}

// Touch marks some memory as just used.
func (c *Cache) Touch(h *Holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.element != nil {
		h.used = time.Now()
		c.byUse.MoveToBack(h.element)
	}
}

// Release gives memory back, unless it has been evicted.
func (c *Cache) Release(h *Holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(h)
}

func (c *Cache) drop(h *Holding) {
	if h.element != nil {
		c.byUse.Remove(h.element)
	}
	c.free += h.size
	h.size, h.element = 0, nil
}
