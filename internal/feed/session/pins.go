package session

import (
	"sync"

	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/history"
)

// Pins keeps in memory the blocks whose large changes are on their way to subscribers, each once however many
// are sent it. They can do without, so a new block takes the room of the least recently used at once.
type Pins struct {
	memory *history.Cache

	mu      sync.Mutex
	byBlock map[*changelog.Block]*pin
}

// pin is shared by a block's users.
type pin struct {
	pins    *Pins
	block   *changelog.Block // nil once evicted
	holding *history.Holding
	users   int
}

// NewPins returns ones that keep up to size bytes.
func NewPins(size int64) *Pins {
	return &Pins{memory: history.NewCache(size, 0), byBlock: map[*changelog.Block]*pin{}}
}

// pin returns nil if there is no room.
func (p *Pins) pin(block *changelog.Block) *pin {
	if joined := p.join(block, nil); joined != nil {
		return joined
	}
	if reserved := p.memory.Reserve(int64(block.Size())); reserved != nil {
		return p.join(block, reserved)
	}
	return nil
}

func (p *Pins) join(block *changelog.Block, reserved *history.Holding) *pin {
	p.mu.Lock()
	defer p.mu.Unlock()
	joined := p.byBlock[block]
	switch {
	case joined == nil && reserved == nil:
		return nil
	case joined == nil:
		joined = &pin{pins: p, block: block, holding: reserved}
		p.byBlock[block] = joined
		p.memory.Keep(reserved, int64(block.Size()), joined.evict)
	case reserved != nil:
		p.memory.Release(reserved)
	}
	joined.users++
	joined.touch()
	return joined
}

// touch says that a subscriber has taken some more of the change.
func (p *pin) touch() { p.pins.memory.Touch(p.holding) }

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
		p.pins.memory.Release(p.holding)
	}
}

func (p *pin) forget() {
	delete(p.pins.byBlock, p.block)
	p.block = nil
}
