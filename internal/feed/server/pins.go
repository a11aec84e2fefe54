package server

import (
	"sync"

	"quarry.example/quarry/server/internal/feed/changelog"
)

// pins keeps in memory the blocks whose large changes are on their way to subscribers, each once however many
// are sent it. They can do without, so a new block takes the room of the least recently used at once.
type pins struct {
	memory *cache

	mu      sync.Mutex
	byBlock map[*changelog.Block]*pin
}

// pin is shared by a block's users.
type pin struct {
	pins    *pins
	block   *changelog.Block // nil once evicted
	holding *holding
	users   int
}

func newPins(size int64) *pins {
	return &pins{memory: newCache(size, 0), byBlock: map[*changelog.Block]*pin{}}
}

// pin returns nil if there is no room.
func (p *pins) pin(block *changelog.Block) *pin {
	if joined := p.join(block, nil); joined != nil {
		return joined
	}
	if reserved := p.memory.reserve(int64(block.Size())); reserved != nil {
		return p.join(block, reserved)
	}
	return nil
}

func (p *pins) join(block *changelog.Block, reserved *holding) *pin {
	p.mu.Lock()
	defer p.mu.Unlock()
	joined := p.byBlock[block]
	switch {
	case joined == nil && reserved == nil:
		return nil
	case joined == nil:
		joined = &pin{pins: p, block: block, holding: reserved}
		p.byBlock[block] = joined
		p.memory.keep(reserved, int64(block.Size()), joined.evict)
	case reserved != nil:
		p.memory.release(reserved)
	}
	joined.users++
	joined.touch()
	return joined
}

// touch says that a subscriber has taken some more of the change.
func (p *pin) touch() { p.pins.memory.touch(p.holding) }

func (p *pin) evict() {
	p.pins.mu.Lock()
	defer p.pins.mu.Unlock()
	p.forget()
}

func (p *pin) release() {
	p.pins.mu.Lock()
	defer p.pins.mu.Unlock()
	if p.users--; p.users == 0 {
		p.forget()
		p.pins.memory.release(p.holding)
	}
}

func (p *pin) forget() {
	delete(p.pins.byBlock, p.block)
	p.block = nil
}
