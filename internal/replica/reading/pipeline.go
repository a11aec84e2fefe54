package reading

import (
	"context"
	"sync"
	"unsafe"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// keptRequestBytes is the largest buffer that is kept for later requests.
const keptRequestBytes = 2 << 10

// framedRead is a brief read that no goroutine waits for. Those of all connections wait in groups,
// and the round that answers one also writes it.
type framedRead struct {
	read   Read
	to     framedserver.Replier
	ticket framedserver.Ticket
	body   []byte
	// deliver and done are its methods, bound once.
	deliver func([]byte, error)
	done    func()
}

var spareReads sync.Pool

// Start copies a request, and has it answered unless ctx ends first. If counted, it is part of its connection's memory meanwhile.
func (c *Caller) Start(ctx context.Context, open Open, request []byte, to *framedserver.Conn, ticket framedserver.Ticket, counted bool) {
	f, ok := spareReads.Get().(*framedRead)
	if !ok {
		f = new(framedRead)
		f.deliver, f.done = f.reply, f.finish
	}
	f.to, f.ticket, f.body = to, ticket, append(f.body, request...)
	f.read = c.Begin(open, f.body)
	r := &f.read
	r.wanted, r.deliver = ctx, f.deliver
	r.job.Client, r.job.Task, r.job.Done = c.Client, r, f.done
	if counted {
		r.job.Bytes = int(unsafe.Sizeof(*f)) + cap(f.body)
	}
	c.board(r, to.Loop())
}

// Refuse is Start for a request that is to get a refusal.
func (c *Caller) Refuse(ctx context.Context, cause error, to *framedserver.Conn, ticket framedserver.Ticket) {
	c.Start(ctx, func(Codec, []byte) (Read, error) { return Read{}, cause }, nil, to, ticket, true)
}

func (f *framedRead) reply(answer []byte, err error) { f.to.Reply(f.ticket, answer, err) }

func (f *framedRead) finish() {
	f.to.Flush()
	f.read, f.to, f.body = Read{}, nil, spoil.Slice(f.body)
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

func (s *Service) board(r *Read, loop *poll.Loop) {
	s.mu.Lock()
	g, what := s.boarding[r.needs], r.needs
	first := g == nil || g.batch != r.batch
	if first {
		g = &group{batch: r.batch}
		s.boarding[what] = g
	}
	g.jobs = append(g.jobs, &r.job)
	s.mu.Unlock()
	if first && g.batch == nil {
		go s.release(g, what)
	} else if first {
		g.batch.Then(loop, func() { s.release(g, what) })
	}
}

// release ends the boarding of a group whose batch has ended, and does not wait.
func (s *Service) release(g *group, what need) {
	s.mu.Lock()
	if s.boarding[what] == g {
		s.boarding[what] = nil
	}
	s.mu.Unlock()
	if what == needsTree && len(g.jobs) <= consensus.FewAnswers {
		s.Budget.WorkBriefly(s.await(g, what))
	} else {
		go func() { s.Budget.Work(s.await(g, what)) }()
	}
}

// await returns a group's jobs once they may be answered.
func (s *Service) await(g *group, what need) []*budget.Job {
	err := s.catchUp(s.life, g.batch, what)
	for _, job := range g.jobs {
		if r, _ := job.Task.(*Read); err != nil {
			r.fail(err)
		}
	}
	return g.jobs
}
