package reading

import (
	"context"
	"sync"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/transport/budget"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

const (
	// clientBytes is how much of a connection's reads may be unanswered before it is no longer read. It
	// is room for the Go client's lookups and its sizes.
	clientBytes = 2 * wire.ReadWindow
	// A gateway's connection carries reports too, so it is always read, and past gatewayBytes its reads are refused.
	gatewayBytes = 8 << 20
	// keptRequestBytes is the largest buffer that is kept for later requests.
	keptRequestBytes = 2 << 10
)

var errGatewayReads = refusal.Overloaded.Because("this replica has too many reads waiting from the gateway")

// Pipeline takes the short reads of one framed connection, which are answered in any order. It has
// no goroutine: reads of all connections wait in groups, and the round that answers one also writes it.
type Pipeline struct {
	caller  *Caller
	ctx     context.Context
	outbox  *framedserver.Outbox
	gateway bool
	room    *semaphore.Weighted
	// fresh have yet to be submitted.
	fresh []*Read
}

// NewPipeline returns the Pipeline of a connection that lasts as long as ctx.
func (c *Caller) NewPipeline(ctx context.Context, outbox *framedserver.Outbox, gateway bool) *Pipeline {
	p := &Pipeline{caller: c, ctx: ctx, outbox: outbox, gateway: gateway, room: semaphore.NewWeighted(clientBytes)}
	if gateway {
		p.room = semaphore.NewWeighted(gatewayBytes)
	}
	return p
}

// framedRead is a Read in a Pipeline.
type framedRead struct {
	read     Read
	pipeline *Pipeline
	id       uint32
	body     []byte
	// deliver and done are its methods, bound once.
	deliver func([]byte, error)
	done    func()
}

var spareReads sync.Pool

// Add copies a request of at most budget.SmallRequestBytes, once there is room. Submit must follow.
func (p *Pipeline) Add(open Open, frame wire.Frame) error {
	if weight := int64(wire.ReadWeight(len(frame.Body))); !p.room.TryAcquire(weight) {
		if p.gateway {
			return errGatewayReads
		}
		p.Submit()
		if err := p.room.Acquire(p.ctx, weight); err != nil {
			return err
		}
	}
	f, ok := spareReads.Get().(*framedRead)
	if !ok {
		f = new(framedRead)
		f.deliver, f.done = f.put, f.finish
	}
	f.pipeline, f.id, f.body = p, frame.ID, append(f.body, frame.Body...)
	f.read = p.caller.Begin(open, f.body)
	r := &f.read
	r.wanted, r.deliver = p.ctx, f.deliver
	r.job.Client, r.job.Task, r.job.Done = p.caller.Client, r, f.done
	if !p.gateway {
		r.job.Bytes = int(unsafe.Sizeof(*f)) + cap(f.body)
	}
	p.fresh = append(p.fresh, r)
	return nil
}

func (f *framedRead) put(answer []byte, err error) { f.pipeline.outbox.Put(f.id, answer, err) }

func (f *framedRead) finish() {
	f.pipeline.outbox.Flush()
	f.pipeline.room.Release(int64(wire.ReadWeight(len(f.body))))
	f.read, f.pipeline, f.body = Read{}, nil, spoil.Slice(f.body)
	if cap(f.body) > keptRequestBytes {
		f.body = nil
	}
	spareReads.Put(f)
}

// group is reads that wait for the same thing to catch up with the same ReadIndex batch.
type group struct {
	batch *consensus.ReadBatch
	jobs  []*budget.Job
}

// Submit has the reads that were added answered.
func (p *Pipeline) Submit() {
	if len(p.fresh) == 0 {
		return
	}
	s := p.caller.Service
	batch := s.node.NextReadBatch() // One that begins later than a read's own serves as well.
	var begun [needs]*group
	s.mu.Lock()
	for _, r := range p.fresh {
		g := s.boarding[r.needs]
		if g == nil || g.batch != batch {
			g = &group{batch: batch}
			s.boarding[r.needs], begun[r.needs] = g, g
		}
		g.jobs = append(g.jobs, &r.job)
	}
	s.mu.Unlock()
	for what, g := range begun {
		if g != nil {
			go s.release(g, need(what))
		}
	}
	clear(p.fresh)
	p.fresh = p.fresh[:0]
}

// release hands a group to the budget once it may be answered.
func (s *Service) release(g *group, what need) {
	err := s.catchUp(s.life, g.batch, what)
	s.mu.Lock()
	if s.boarding[what] == g {
		s.boarding[what] = nil
	}
	s.mu.Unlock()
	for _, job := range g.jobs {
		if r, _ := job.Task.(*Read); err != nil && r.batch != nil {
			r.fail(err)
		}
	}
	s.Budget.Add(g.jobs)
}
