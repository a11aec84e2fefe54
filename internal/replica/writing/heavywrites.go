package writing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/fairqueue"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// heavyQueueBytes is how much may wait in the fair queue, and as much again in large messages,
// before stores that have some there are refused more. The others are refused at twice that.
const heavyQueueBytes = 16 << 20

// heavyEntryCost is the most that several steps may cost in one entry: about a millisecond of applying.
const heavyEntryCost = 64 << 10

var errOverShare = refusal.Overloaded.Because("this caller sends writes faster than its share of the leader can save them")

// Sender is a connection or stream that carries reports.
type Sender struct {
	*framedserver.Sender
	// Gateway says that it carries many stores' messages, and so is never paused.
	Gateway bool
	// Unordered says that its announcements may go ahead of its earlier heartbeats.
	Unordered bool
	// store is who its last message was charged to.
	store uint64
}

// announcer is a connection, or one store of a gateway's. Its announcements keep their order.
type announcer struct {
	from  *Sender
	store uint64
}

func (s *Sender) announcer(store uint64) announcer {
	if !s.Gateway {
		store = 0
	}
	return announcer{s, store}
}

// heavyWrites holds the reports of stores that send much, and other commands that are long. proposals.mu guards it.
type heavyWrites struct {
	queue fairqueue.Queue[heavyCommand]
	bytes framedserver.Backlog
	// wentLast says that the last entry came from here.
	wentLast bool
	timer    *time.Timer
}

type (
	heavyStep  = fairqueue.Step[heavyCommand]
	heavyStore = fairqueue.Store[heavyCommand]
)

type heavyCommand struct {
	kind    state.Kind
	payload []byte
	asker   asker
	// messageBytes is the length of the message that it is part of.
	messageBytes int
	// after is how many batches had begun when it came. They may hold its store's earlier reports.
	after int
}

// submitReports is submit for a batch of reports. A refusal costs next to nothing.
func (p *proposals) submitReports(from *Sender, payload []byte, to replier, ticket framedserver.Ticket) error {
	id, a := framedserver.StoreOf(from.Caller, payload), asker{ticket: ticket, arrived: time.Now()}
	// A short batch is soon screened, and then needs the lock only once.
	if len(payload) > wire.WholeBatchBytes {
		p.mu.Lock()
		err := p.admitHeavy(from, p.heavy.storeFor(from, id, a.arrived), len(payload))
		p.mu.Unlock()
		if err != nil {
			return err
		}
	}
	reports, err := framedserver.ScreenReports(from.Caller, payload, to)
	if err != nil {
		return err
	}
	from.LogIfDenied(wire.OpReport, reports.Denied)

	p.mu.Lock()
	store := p.heavy.storeFor(from, id, a.arrived)
	ahead := from.Unordered && reports.Full == reports.Count && p.inTurn[from.announcer(id)] == 0 && p.bytes.Load() <= reportQueueBytes*3/2
	light := (ahead || store.Bytes() == 0 && p.bytes.Load() <= reportQueueBytes) && p.heavy.queue.Bypass(store, reports.Cost(), a.arrived)
	if reports.Full > 0 && (!ahead || !light) {
		a.inTurn = from.announcer(id)
	}
	if light {
		a.replier, a.store, a.cost = reports.To, from.store, reports.Cost()
		p.countInTurn(&a, 1)
		p.gather(state.Reports, reports.Payload, reports.Full, a, ahead)
	} else {
		err = p.admitHeavy(from, store, len(payload))
	}
	due := !light || p.batchIsDue()
	p.mu.Unlock()
	if err != nil {
		return err
	}
	if !light {
		p.queueReports(from.store, reports.Slices(partFormatAt(p.version())), len(payload), a)
	}
	if due {
		p.wakeFor(to)
	}
	return nil
}

func partFormatAt(version state.Version) framedserver.PartFormat {
	switch {
	case version >= state.Version9:
		return framedserver.ChainedParts
	case version >= state.Version8:
		return framedserver.PlainParts
	default:
		return framedserver.NoParts
	}
}

func (p *proposals) queueReports(id uint64, parts []framedserver.Reports, messageBytes int, a asker) {
	steps, split, rest := make([]heavyStep, len(parts)), rand.Uint64(), 0
	for i, part := range slices.Backward(parts) {
		a.replier, a.store, a.cost = part.To, id, part.Cost()
		command := heavyCommand{kind: state.Reports, payload: part.Payload, asker: a, messageBytes: messageBytes}
		if part.Part.Total > 0 {
			command.kind, command.payload = state.SplitPart, state.AppendSplitPart(nil, split, part.Part.Total, part.Part.First, part.Payload)
		}
		steps[i] = heavyStep{Item: command, Cost: part.Cost(), Rest: rest, InParts: part.Part.Total > 0}
		if rest += part.Cost(); part.Part.First == 0 {
			split, rest = split+1, 0
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	store := p.heavy.queue.Store(id, a.arrived)
	for _, step := range steps {
		step.Item.after = p.begun
		p.countInTurn(&step.Item.asker, 1)
		p.heavy.add(store, step)
	}
}

// surcharge has a store pay for reports that took longer to apply than their cost said.
func (p *proposals) surcharge(a *asker, result *state.Result, now time.Time) {
	if result.Singly+result.Searched == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	account := p.heavy.queue.Store(a.store, now)
	account.Surcharge(result.Singly, now)
	account.Searched(result.Searched, max(a.cost, 1), now)
}

// countInTurn notes that a command has begun or ceased to wait. The caller holds mu.
func (p *proposals) countInTurn(a *asker, change int) {
	if a.inTurn.from == nil {
		return
	}
	if p.inTurn == nil {
		p.inTurn = map[announcer]int{}
	}
	if p.inTurn[a.inTurn] += change; p.inTurn[a.inTurn] == 0 {
		delete(p.inTurn, a.inTurn)
	}
}

// submitLong is submit for a command that takes its turn, as a heavy store's reports do.
func (p *proposals) submitLong(caller uint64, kind state.Kind, payload []byte, to replier) error {
	command := heavyCommand{kind: kind, payload: bytes.Clone(payload), asker: asker{replier: to, arrived: time.Now()}, messageBytes: len(payload)}
	p.mu.Lock()
	account := p.heavy.queue.Store(caller, command.asker.arrived)
	err := p.heavy.admit(account, len(payload))
	if err == nil {
		p.heavy.add(account, heavyStep{Item: command, Cost: len(payload)})
	}
	p.mu.Unlock()
	if err != nil {
		p.Overloads.Add(1)
		return err
	}
	p.wake()
	return nil
}

func (h *heavyWrites) add(account *heavyStore, step heavyStep) {
	step.Bytes = len(step.Item.payload) + heavyOverhead
	h.queue.Add(account, step)
	h.bytes.Of(step.Item.messageBytes).Add(int64(step.Bytes))
}

// heavyOverhead is what a step in the fair queue takes beyond its payload.
const heavyOverhead = 128

// admit refuses a message for which the fair queue has no room.
func (h *heavyWrites) admit(account *heavyStore, length int) error {
	switch waiting := h.bytes.Of(length).Load(); {
	case account.Bytes() > framedserver.StoreBytes:
		return errOverShare
	case waiting > 2*heavyQueueBytes || waiting > heavyQueueBytes && account.Bytes() > 0:
		return errOverloaded
	default:
		return nil
	}
}

// admitHeavy is admit for reports, and pauses a sender that it refuses.
func (p *proposals) admitHeavy(from *Sender, store *heavyStore, length int) error {
	err := p.heavy.admit(store, length)
	if err == nil {
		return nil
	}
	p.Overloads.Add(1)
	if !from.Gateway {
		from.Refused(from.store, length)
	}
	return err
}

// storeFor returns the account to charge for a message that names store id. A connection stays with
// one while that is busy, which keeps its messages in order, and gives it one share whomever it names.
func (h *heavyWrites) storeFor(from *Sender, id uint64, now time.Time) *heavyStore {
	if from.store != id && from.store != 0 && !from.Gateway {
		if last := h.queue.Store(from.store, now); last.Busy(now) {
			return last
		}
	}
	from.store = id
	return h.queue.Store(id, now)
}

// next returns the steps for one entry, of those that may go now that so many batches have gone.
// They share it because commits, not bytes, are scarce when every store has a backlog. If a step
// will be due later, wake is called then.
func (h *heavyWrites) next(now time.Time, gone int, wake func()) (steps []heavyStep) {
	cost := 0
	ready := func(step *heavyStep) bool {
		return step.Item.after <= gone && (cost == 0 || cost+step.Cost <= heavyEntryCost)
	}
	for {
		step, ok, retry := h.queue.Next(now, ready)
		switch {
		case ok:
			h.bytes.Of(step.Item.messageBytes).Add(int64(-step.Bytes))
			steps, cost = append(steps, step), cost+step.Cost
			continue
		case retry.IsZero():
		case h.timer == nil:
			h.timer = time.AfterFunc(retry.Sub(now), wake)
		default:
			h.timer.Reset(retry.Sub(now))
		}
		return steps
	}
}

func (h *heavyWrites) drain() (askers []asker) {
	for _, step := range h.queue.Drain() {
		h.bytes.Of(step.Item.messageBytes).Add(int64(-step.Bytes))
		askers = append(askers, step.Item.asker)
	}
	return askers
}
