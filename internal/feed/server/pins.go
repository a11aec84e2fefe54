package server

import (
	"sync"

	"quarry.example/quarry/server/internal/feed/changelog"
)

// pins accounts for the blocks that are kept in memory by a large change on its way to subscribers.
// Such a change is sent from its block, so it is counted once however many are sent it.
type pins struct {
	memory *cache
	// spare says that the users can do without their blocks, and give way at once.
	spare bool

	mu      sync.Mutex
	byBlock map[*changelog.Block]*pinned
}

type pinned struct {
	block   *changelog.Block
	holding *holding
	users   map[*pin]struct{} // nil once evicted
}

// pin is one subscriber's use of a block.
type pin struct {
	pins  *pins
	on    *pinned
	evict func()
}

func newPins(memory *cache) *pins {
	return &pins{memory: memory, byBlock: map[*changelog.Block]*pinned{}}
}

func newSparePins(memory *cache) *pins {
	p := newPins(memory)
	p.spare = true
	return p
}

// pin returns nil if there is no room. If all of a block's users stall while others need the room,
// each one's evict is called, on another goroutine, and must let go of the block.
func (p *pins) pin(block *changelog.Block, evict func()) *pin {
	if joined := p.join(block, nil, evict); joined != nil {
		return joined
	}
	if reserved := p.memory.take(int64(block.Size()), p.spare); reserved != nil {
		return p.join(block, reserved, evict)
	}
	return nil
}

func (p *pins) join(block *changelog.Block, reserved *holding, evict func()) *pin {
	p.mu.Lock()
	defer p.mu.Unlock()
	on := p.byBlock[block]
	switch {
	case on == nil && reserved == nil:
		return nil
	case on == nil:
		on = &pinned{block: block, holding: reserved, users: map[*pin]struct{}{}}
		p.byBlock[block] = on
		p.memory.keep(reserved, int64(block.Size()), func() { p.evict(on) })
	case reserved != nil:
		p.memory.release(reserved)
	}
	joined := &pin{pins: p, on: on, evict: evict}
	on.users[joined] = struct{}{}
	joined.touch()
	return joined
}

func (p *pins) evict(on *pinned) {
	p.mu.Lock()
	users := on.users
	p.forget(on)
	p.mu.Unlock()
	for user := range users {
		user.evict()
	}
}

func (p *pins) forget(on *pinned) {
	delete(p.byBlock, on.block)
	on.block, on.users = nil, nil
}

// touch says that the subscriber has taken some more of the change.
func (p *pin) touch() { p.pins.memory.touch(p.on.holding) }

func (p *pin) release() {
	p.pins.mu.Lock()
	defer p.pins.mu.Unlock()
	if delete(p.on.users, p); len(p.on.users) == 0 {
		p.pins.forget(p.on)
		p.pins.memory.release(p.on.holding)
	}
}
