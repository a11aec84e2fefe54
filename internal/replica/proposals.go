package replica

import (
	"bufio"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

const (
	// entryBytes ends a log entry, which bounds one hold of the tree's lock: about 4,000 heartbeats.
	entryBytes = 64 << 10
	// reportQueueBytes is how much may be accepted and not yet applied before reports are refused.
	// Other commands are small and few, and get twice that, so that they survive a flood of reports.
	reportQueueBytes = 16 << 20
	// commandOverhead is what a queued command costs beyond its payload.
	commandOverhead = 64
)

// replier receives the result of a command.
type replier = framedserver.Replier

// proposals gathers commands into log entries, applies committed entries to the state, and routes
// each result to whoever asked. It is the consensus node's application.
type proposals struct {
	state   *state.Machine
	metrics *metrics
	wake    func()
	// version returns what to stamp entries with. It never falls.
	version func() state.Version
	// bytes is the cost of the commands accepted and not yet answered.
	bytes framedserver.Backlog

	mu      sync.Mutex
	waiting []*batch
}

// batch is one log entry and the askers of its commands, in order.
type batch struct {
	entry  []byte
	askers []asker
	// cost is its part of account, which is one of the counts in proposals.bytes.
	cost    int
	account *atomic.Int64
	// results has the indexes of askers once the entry is applied, and bodies holds their bytes.
	results []state.Result
	bodies  []byte
}

// spareBatches spares the collector most of a leader's garbage. The log has its own copy of an entry.
var spareBatches = sync.Pool{New: func() any { return new(batch) }}

type asker struct {
	replier replier
	ticket  uint32
	arrived time.Time
}

var errOverloaded = refusal.Overloaded.Because("the leader has more than %d MiB of writes waiting", reportQueueBytes>>20)

// admit refuses a command if too much is waiting.
func (p *proposals) admit(kind state.Kind, length int) error {
	waiting := p.bytes.Of(length).Load()
	if waiting > 2*reportQueueBytes || waiting > reportQueueBytes && kind == state.Reports {
		p.metrics.overloads.Add(1)
		return errOverloaded
	}
	return nil
}

// submit queues an admitted command, copying its payload. The replier gets exactly one reply.
func (p *proposals) submit(kind state.Kind, payload []byte, to replier, ticket uint32) {
	cost, account, arrived := len(payload)+commandOverhead, p.bytes.Of(len(payload)), time.Now()
	account.Add(int64(cost))
	p.mu.Lock()
	idle := len(p.waiting) == 0
	// A large command has an entry to itself, since it may fill one.
	if idle || len(payload) > framedserver.LargeBytes || len(p.waiting[len(p.waiting)-1].entry) >= entryBytes {
		p.waiting = append(p.waiting, spareBatches.Get().(*batch))
	}
	b := p.waiting[len(p.waiting)-1]
	b.entry = state.AppendCommand(b.entry, kind, payload)
	b.askers = append(b.askers, asker{replier: to, ticket: ticket, arrived: arrived})
	b.cost, b.account = b.cost+cost, account
	p.mu.Unlock()
	if idle {
		p.wake()
	}
}

// Next hands the oldest batch to the consensus node.
func (p *proposals) Next() (data []byte, waiter any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		return nil, nil
	}
	b := p.waiting[0]
	p.waiting[0], p.waiting = nil, p.waiting[1:]
	state.Stamp(b.entry, p.version(), time.Now().UnixMilli())
	return b.entry, b
}

// Apply runs a committed entry, and only then answers its askers.
func (p *proposals) Apply(index uint64, data []byte, waiter any) error {
	b, mine := waiter.(*batch)
	results, err := p.state.Apply(index, data, mine)
	if !mine {
		return err
	}
	if err != nil {
		p.Lost(b, consensus.ErrStopped)
		return err
	}
	b.results = append(b.results, results...)
	for i := range b.results {
		start := len(b.bodies)
		b.bodies = append(b.bodies, results[i].Body...)
		b.results[i].Body = b.bodies[start:]
	}
	// Waking hundreds of connections would take an eighth of the applying goroutine's time.
	go p.answer(b)
	return nil
}

func (p *proposals) answer(b *batch) {
	b.account.Add(int64(-b.cost))
	now := time.Now()
	for i, a := range b.askers {
		a.replier.Reply(a.ticket, b.results[i].Body, b.results[i].Err)
		p.metrics.latency.observe(now.Sub(a.arrived), b.results[i].Reports)
	}
	clear(b.askers)
	clear(b.results)
	*b = batch{entry: wire.Recycle(b.entry), askers: b.askers[:0], results: b.results[:0], bodies: wire.Recycle(b.bodies)}
	spareBatches.Put(b)
}

// Lost tells a batch's askers that its fate is unknown.
func (p *proposals) Lost(waiter any, err error) {
	b, _ := waiter.(*batch)
	b.account.Add(int64(-b.cost))
	for _, a := range b.askers {
		a.replier.Reply(a.ticket, nil, refused(err))
	}
}

// Version returns the cluster version in force.
func (p *proposals) Version() int { return int(p.state.Version()) }

// Snapshot captures the state.
func (p *proposals) Snapshot() consensus.Snapshot { return p.state.Snapshot() }

// Restore replaces the state.
func (p *proposals) Restore(index uint64, r *bufio.Reader) error { return p.state.Restore(index, r) }
