package writing

import (
	"bufio"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/stage"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

const (
	// entryBytes ends a log entry, which bounds one hold of the tree's lock: about 4,000 heartbeats.
	entryBytes = 64 << 10
	// entryFullReports ends one too, since each takes as long as a few dozen heartbeats: about a millisecond for them all.
	entryFullReports = 512
	// reportQueueBytes is how much may bypass the fair queue and not yet be applied. Announcements get half as much
	// again, and commands other than reports twice as much, so that they survive a flood of reports.
	reportQueueBytes = 16 << 20
	// commandOverhead is what a queued command takes beyond its payload.
	commandOverhead = 64
	// An entry of busyBytes from busyCommands or more is followed by no other for gatherFor, unless one fills. Each costs every
	// replica a sync and a dozen wake-ups, whatever its size. See journal/requests/busy-leader.md.
	busyBytes, busyCommands, gatherFor = 12 << 10, 16, 1250 * time.Microsecond
)

// replier receives the result of a command.
type replier = framedserver.Replier

// proposals gathers commands into log entries, applies committed entries to the state, and routes
// each result to whoever asked. It is the consensus node's application.
type proposals struct {
	// Overloads counts the writes that were refused for lack of room.
	Overloads atomic.Uint64

	state   *state.Machine
	latency histogram
	// proposing measures the gathering of each entry, and answering the handing out of its results.
	proposing, answering stage.Meter
	committing           commitMeter
	// wake has the node ask for an entry. Each of wakers does so at the end of its loop's sweep.
	wake   func()
	wakers map[*poll.Loop]func()
	// gathering holds back a batch that is not full. gatherAWhile has endGathering called after gatherFor.
	gathering    atomic.Bool
	gatherAWhile func()
	// version returns what to stamp entries with. It never falls.
	version func() state.Version
	// stamp returns the time for a new entry, and followStamp takes that of each as it is applied.
	stamp       func() int64
	followStamp func(int64)
	lastStamp   atomic.Int64
	// bytes is the memory of the commands that bypassed the fair queue and are not yet answered.
	bytes atomic.Int64

	mu      sync.Mutex
	waiting []*batch
	// begun counts the batches ever put in waiting.
	begun int
	heavy heavyWrites
	// inTurn counts the waiting commands that have announcements, and did not go ahead. Nor may later ones, until those have gone.
	inTurn map[announcer]int
}

// batch is one log entry and the askers of its commands, in order.
type batch struct {
	entry  []byte
	askers []asker
	// bytes is its part of proposals.bytes, and heavyCost its part of the fair queue's window.
	bytes, heavyCost int
	// fullReports counts those with keys, of the commands that bypassed the fair queue.
	fullReports int
	// results has the indexes of askers once the entry is applied, and bodies holds their bytes.
	results []state.Result
	bodies  []byte
	// answered is room for the askers' repliers.
	answered []replier
}

// fills reports whether a batch takes no more. It is never ended while it is so short that the log would pause after it.
func (b *batch) fills(room int) bool {
	return len(b.entry) >= room || b.fullReports >= entryFullReports && len(b.entry) >= consensus.LargeEntryBytes
}

// spareBatches spares the collector most of a leader's garbage. The log has its own copy of an entry.
var spareBatches = sync.Pool{New: func() any { return new(batch) }}

type asker struct {
	replier replier
	ticket  framedserver.Ticket
	arrived time.Time
	// inTurn is set if the command counts in proposals.inTurn.
	inTurn announcer
	// store is whose account a batch of reports was charged to, and cost what for.
	store uint64
	cost  int
}

var errOverloaded = refusal.Overloaded.Because("the leader has more than %d MiB of writes waiting", reportQueueBytes>>20)

// submit queues a short command other than reports, copying its payload. Unless it is refused, the
// replier gets exactly one reply.
func (p *proposals) submit(kind state.Kind, payload []byte, to replier, ticket framedserver.Ticket) error {
	if p.bytes.Load() > 2*reportQueueBytes {
		p.Overloads.Add(1)
		return errOverloaded
	}
	a := asker{replier: to, ticket: ticket, arrived: time.Now()}
	p.mu.Lock()
	p.gather(kind, payload, 0, a, true)
	due := p.batchIsDue()
	p.mu.Unlock()
	if due {
		p.wakeFor(to)
	}
	return nil
}

// wakeFor is wake at the end of the sweep, if any, that is reading the asker's connection.
func (p *proposals) wakeFor(to replier) {
	if conn, framed := to.(*framedserver.Conn); framed && conn.Writes {
		p.wakers[conn.Loop()]()
	} else {
		p.wake()
	}
}

// gather adds a command to the last waiting batch. One that goes ahead joins the first that has room, and such commands
// may double a batch, so they keep their own order and leave half of the log to the rest. The caller holds mu.
func (p *proposals) gather(kind state.Kind, payload []byte, fullReports int, a asker, ahead bool) {
	at, room := max(len(p.waiting)-1, 0), entryBytes
	if ahead {
		at, room = 0, 2*entryBytes
	}
	for at < len(p.waiting) && p.waiting[at].fills(room) {
		at++
	}
	if at == len(p.waiting) {
		p.waiting = append(p.waiting, spareBatches.Get().(*batch))
		p.begun++
	}
	b := p.waiting[at]
	b.entry, b.askers = state.AppendCommand(b.entry, kind, payload), append(b.askers, a)
	b.bytes, b.fullReports = b.bytes+len(payload)+commandOverhead, b.fullReports+fullReports
	p.bytes.Add(int64(len(payload) + commandOverhead))
}

// batchIsDue reports whether the oldest batch that waits may go. The caller holds mu.
func (p *proposals) batchIsDue() bool {
	return len(p.waiting) > 0 && (!p.gathering.Load() || p.waiting[0].fills(entryBytes))
}

func (p *proposals) endGathering() {
	p.gathering.Store(false)
	p.wake()
}

// Next hands a batch to the consensus node: in turn the oldest that waits, and steps from the fair queue.
func (p *proposals) Next() (data []byte, waiter any) {
	began := time.Now()
	b, steps := p.take(began)
	if len(steps) > 0 {
		b = spareBatches.Get().(*batch)
	}
	// A step may be 16 MiB, so they are copied without the lock.
	for _, step := range steps {
		b.entry = state.AppendCommand(b.entry, step.Item.kind, step.Item.payload)
		b.askers, b.heavyCost = append(b.askers, step.Item.asker), b.heavyCost+step.Cost
	}
	if b == nil {
		return nil, nil
	}
	state.Stamp(b.entry, p.version(), p.stamp())
	p.proposing.Record(began.Sub(b.askers[0].arrived), time.Since(began))
	return b.entry, b
}

func (p *proposals) take(now time.Time) (*batch, []heavyStep) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due := p.batchIsDue()
	if !p.heavy.wentLast || !due {
		if steps := p.heavy.next(now, p.begun-len(p.waiting), p.wake); len(steps) > 0 {
			// The queue's window is all that a split's parts wait for, or each would wait out the pause after a short entry.
			p.heavy.wentLast = steps[len(steps)-1].Rest == 0
			for i := range steps {
				p.countInTurn(&steps[i].Item.asker, -1)
			}
			return nil, steps
		}
	}
	if !due {
		return nil, nil
	}
	b := p.waiting[0]
	if len(b.entry) >= busyBytes && len(b.askers) >= busyCommands && !p.gathering.Swap(true) {
		p.gatherAWhile()
	}
	p.waiting[0], p.waiting, p.heavy.wentLast = nil, p.waiting[1:], false
	for i := 0; i < len(b.askers) && len(p.inTurn) > 0; i++ {
		p.countInTurn(&b.askers[i], -1)
	}
	return b, nil
}

// release gives back the room that a batch took.
func (p *proposals) release(b *batch) {
	p.bytes.Add(int64(-b.bytes))
	if b.heavyCost == 0 {
		return
	}
	p.mu.Lock()
	more := p.heavy.queue.Done(b.heavyCost)
	p.mu.Unlock()
	if more {
		p.wake()
	}
}

// Appended is the state's.
func (p *proposals) Appended(index uint64, data []byte) {
	p.committing.noteAppended(index)
	p.state.Appended(index, data)
}

// Expect is the state's.
func (p *proposals) Expect(index uint64, data []byte) {
	p.committing.noteCommitted(index)
	p.state.Expect(index, data)
}

// Apply runs a committed entry, and only then answers its askers.
func (p *proposals) Apply(index uint64, data []byte, waiter any) error {
	b, mine := waiter.(*batch)
	if stamp, stamped := state.StampOf(data); stamped {
		p.lastStamp.Store(stamp)
		p.followStamp(stamp)
	}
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
	// Writing to hundreds of connections takes several times as long as applying.
	go p.answer(b, time.Now())
	return nil
}

func (p *proposals) answer(b *batch, applied time.Time) {
	for i := range b.askers {
		p.surcharge(&b.askers[i], &b.results[i], applied)
	}
	p.release(b)
	now := time.Now()
	defer func() { p.answering.Record(now.Sub(applied), time.Since(now)) }()
	for i, a := range b.askers {
		b.results[i].Complete()
		a.replier.Reply(a.ticket, b.results[i].Body, b.results[i].Err)
		p.latency.observe(now.Sub(a.arrived), b.results[i].Reports)
		b.answered = append(b.answered, a.replier)
	}
	framedserver.FlushAll(slices.Compact(b.answered))
	clear(b.answered)
	clear(b.askers)
	clear(b.results)
	*b = batch{entry: wire.Recycle(b.entry), askers: b.askers[:0], results: b.results[:0], bodies: wire.Recycle(b.bodies), answered: b.answered[:0]}
	spareBatches.Put(b)
}

// Lost tells a batch's askers that its fate is unknown. This replica no longer leads, so those in
// the fair queue are told too, rather than at the pace of their turns.
func (p *proposals) Lost(waiter any, err error) {
	b, _ := waiter.(*batch)
	p.mu.Lock()
	askers := slices.Concat(b.askers, p.heavy.drain())
	for i := len(b.askers); i < len(askers); i++ {
		p.countInTurn(&askers[i], -1)
	}
	p.mu.Unlock()
	p.release(b)
	for _, a := range askers {
		a.replier.Reply(a.ticket, nil, consensus.Refusal(err))
		a.replier.Flush()
	}
}

// LastStamp returns the time of the last entry that this process has applied, in Unix milliseconds, or 0.
func (p *proposals) LastStamp() int64 { return p.lastStamp.Load() }

// Version returns the cluster version in force.
func (p *proposals) Version() int { return int(p.state.Version()) }

// Snapshot captures the state.
func (p *proposals) Snapshot() consensus.Snapshot { return p.state.Snapshot() }

// Restore replaces the state.
func (p *proposals) Restore(index uint64, r *bufio.Reader) error { return p.state.Restore(index, r) }
