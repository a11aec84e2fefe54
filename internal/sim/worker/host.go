package worker

import (
	"context"
	"encoding/gob"
	"net"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/hugepages"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/storehost"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/server/internal/sim/writetruth"
)

// journalProtocol asks a store host for its journal of the writes to a range, which follows in gob.
const journalProtocol = "QSJ1"

// listedSeconds is more than a ledger lists a report for, while the checks keep up.
const listedSeconds = 2

// Host is a worker that runs simulated stores, and keeps the ledger of their reports.
type Host struct {
	base
	inbox   *ledger.Inbox
	journal *writetruth.Journal // nil without subscribers

	mu     sync.Mutex
	stores *storehost.Host
	ledger *ledger.Ledger
	spare  *ledger.Notes
	work   []storehost.Work // as last told
	events inForce
	// takeovers tells of those of each event that has stopped stores.
	takeovers map[int]func() measure.Takeovers
	rounds    int
	// spacing is nil until the load begins.
	spacing *spacing
	// held says that the inbox is blocked.
	held bool
}

// observer passes what the stores send and hear to the inbox.
type observer struct{ *ledger.Inbox }

func (w observer) Answered(_ uint64, answers []client.Answer) {
	w.Inbox.Answered(len(answers), func(i int) ledger.Answer {
		a := &answers[i]
		return ledger.Answer{Tag: a.Tag, Verdict: a.Verdict, Position: a.Position, Replica: a.Replica, Retried: a.Retried}
	})
}

// Assign makes the ledger. From then on the host can Sync.
func (h *Host) Assign(a *Assignment, _ *None) error {
	if err := h.assign(a); err != nil {
		return err
	}
	debug.SetGCPercent(hostGCPercent(h.workload))
	hugepages.ForHeap(h.keys.OnHost(h.config.Index) * hostBytesPerRegion)
	h.inbox, h.ledger = ledger.NewInbox(h.clock, h.keys), ledger.New(h.keys)
	hops.Watch(h.inbox.Followed)
	if a.Zero > 0 {
		h.ledger.Start(measure.NewSchedule(h.workload, a.Zero))
	}
	regions := h.keys.OnHost(h.config.Index)
	h.ledger.Reserve(regions, int(float64(regions)*min(listedSeconds/float64(h.workload.Heartbeats.Interval), 1)))
	return alarm.Prompt()
}

// Open loads and registers the stores.
func (h *Host) Open(None, *None) error {
	server, err := port.Listen(h.config.Listen, h.config.TLS)
	if err != nil {
		return err
	}
	config := storehost.Config{
		Dir: filepath.Join(h.config.Dir, "stores"), Port: server, Address: h.config.Listen, TLS: h.config.TLS, Client: h.client, Endpoints: h.assigned.Endpoints,
		Workload: h.workload, Keys: h.keys, Index: h.config.Index, Feeds: h.assigned.Feeds, Reports: observer{h.inbox}, Logger: h.config.Logger,
	}
	if len(h.workload.Subscribers) > 0 {
		if h.journal, err = writetruth.Open(h.config.Dir); err != nil {
			return err
		}
		config.Writes = h.journal
		server.Handle(journalProtocol, h.exportJournal)
	}
	stores, err := storehost.Open(h.ctx, config)
	if err != nil {
		return err
	}
	go func() { h.fail(stores.Wait()) }()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stores = stores
	return nil
}

func (h *Host) exportJournal(ctx context.Context, conn net.Conn) {
	err := security.PeerOf(ctx).May("read a store host's journal")
	var keys region.Range
	if err == nil {
		err = gob.NewDecoder(conn).Decode(&keys)
	}
	if err == nil {
		err = h.journal.Export(conn, keys)
	}
	if err != nil {
		h.config.Logger.Error("exporting the journal of writes", "error", err)
	}
}

// ReportAll reports the initial map, and returns once it is acknowledged.
func (h *Host) ReportAll(None, *None) error {
	if err := h.stores.ReportAll(h.ctx); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enter()
	warmHeap()
	return nil
}

// Start begins the load at a time of the run's clock.
func (h *Host) Start(zero time.Duration, _ *None) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enter()
	h.ledger.Start(measure.NewSchedule(h.workload, zero))
	h.stores.Start(h.clock.Local(zero))
	h.economize(zero)
	h.spacing = &spacing{percent: hostGCPercent(h.workload), least: hostGCPercent(h.workload)}
	return nil
}

// economize puts a host on one processor only where that saves much: if it sends without a tick, or takes many writes.
// With many heartbeats it would save a tenth, and be over 2 ms late. See journal/simulator/simulator-stalls.md.
func (h *Host) economize(zero time.Duration) {
	const mostPerSecond, manyWrites = 50_000, 20_000
	// The loop counts its answers, and not the sending, which is twice as much work.
	const busyLoop = 8000
	switch w := h.workload; {
	case float64(h.keys.OnHost(h.config.Index)) > mostPerSecond*float64(w.Heartbeats.Interval):
		poll.Main.SetFullLoad(busyLoop)
		go h.keepEntering()
	case w.Heartbeats.Tick == 0 || w.WritesPerSecond() >= manyWrites*float64(w.Cluster.StoreHosts):
		h.base.economize(zero)
	}
}

// keepEntering enters the notes a few at a time, while they are in the processor's cache and no round waits for it.
func (h *Host) keepEntering() {
	const period = 20 * time.Millisecond
	for ; h.ctx.Err() == nil; time.Sleep(period) {
		h.mu.Lock()
		if !h.held {
			h.enter()
		}
		h.mu.Unlock()
	}
}

// Comeback tells a store host what happened while it was killed or frozen.
type Comeback struct {
	Since  time.Duration
	Events []Active
}

// Rejoin is ReportAll and Start for a host that was killed and has been opened again.
func (h *Host) Rejoin(c Comeback, _ *None) error {
	h.excuseLag(c.Since)
	if err := h.SetEvents(c.Events, nil); err != nil {
		return err
	}
	h.stores.Start(h.clock.Local(h.assigned.Zero))
	go func() {
		if err := h.stores.ReportAll(h.ctx); err != nil {
			h.fail(err)
		}
		h.economize(h.assigned.Zero)
	}()
	return nil
}

// excuseLag journals that the host's regions have had no leader until now.
func (h *Host) excuseLag(since time.Duration) {
	if h.journal == nil {
		return
	}
	from, now := h.clock.Local(since), time.Now()
	h.stores.Regions(func(r *region.Report) {
		h.journal.Leaderless(r.Range, from)
		h.journal.Led(r.Range, now)
	})
}

// SetEvents begins and ends events, so that just these are in force.
func (h *Host) SetEvents(active []Active, _ *None) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events.set(active, func(a Active) (undo func()) {
		if a.Index == FinalQuiesce || h.workload.Events[a.Index].Do == workload.Quiesce {
			h.stores.Halt()
			return h.stores.Continue
		}
		switch event := &h.workload.Events[a.Index]; {
		case event.Do == workload.Resize:
			return h.stores.Resize(event.Span, *event.RegionBytes)
		case event.Do == workload.Surge:
			return h.stores.Surge(event.Factor)
		case event.Target == workload.TargetStores:
			if h.takeovers == nil {
				h.takeovers = map[int]func() measure.Takeovers{}
			}
			h.takeovers[a.Index] = h.stores.StopStores(a.Stores, event.Do == workload.Pause, event.TakeoverMillis)
			return func() { h.stores.ReturnStores(a.Stores) }
		case event.Target == workload.TargetHistory:
			return h.stores.SlowHistory(a.Stores, event)
		case event.Target == workload.TargetStoreHost:
			return h.stores.HostStopped(a.Host)
		}
		return func() {}
	})
	return nil
}

// Drained is the state of a host whose work is finished.
type Drained struct {
	// Quiet says that it has done nothing since its last Drain.
	Quiet      bool
	LastCommit region.Timestamp
}

// Drain waits until a quiesced host's work is finished, for no longer than patience.
func (h *Host) Drain(patience time.Duration, d *Drained) (err error) {
	ctx, cancel := context.WithTimeout(h.ctx, patience)
	defer cancel()
	d.Quiet, err = h.stores.Drain(ctx)
	d.Quiet, d.LastCommit = d.Quiet && err == nil, h.stores.LastCommit()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// Synced is a host's reply to a briefing.
type Synced struct {
	ledger.Harvest
	Shares []ledger.Share
	// Takeovers are by the index of their event.
	Takeovers map[int]measure.Takeovers
}

// Sync brings the ledger and the coordinator up to date with each other.
func (h *Host) Sync(b *ledger.Briefing, s *Synced) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enter()
	s.Shares = h.ledger.Brief(b)
	s.Harvest = h.ledger.Harvest()
	if h.stores != nil {
		s.Sheet.Merge(h.newWork(h.stores.Work()))
		s.Takeovers = map[int]measure.Takeovers{}
		for event, done := range h.takeovers {
			s.Takeovers[event] = done()
		}
	}
	if h.rounds++; (h.rounds+h.config.Index)%collectingRounds == 0 {
		if h.spacing != nil {
			h.spacing.look()
		}
		collectEarly()
	}
	return nil
}

func (h *Host) enter() {
	h.spare = h.inbox.Take(h.spare)
	h.ledger.Enter(h.spare)
}

// newWork returns how the counts of work have changed since they were last told.
func (h *Host) newWork(work []storehost.Work) *measure.Sheet {
	sheet := measure.NewSheet()
	h.work = append(h.work, make([]storehost.Work, len(work)-len(h.work))...)
	for i := range work {
		sheet.Counts[measure.Offered(i)], sheet.Counts[measure.Done(i)] = work[i].Offered-h.work[i].Offered, work[i].Done-h.work[i].Done
	}
	h.work, sheet.Counts[measure.HistoryBytes] = work, h.stores.TakeHistoryBytes()
	return sheet
}

// Held is a host's last word before it is killed or frozen.
type Held struct {
	ledger.Harvest
	// State is the whole ledger, if the host is to be killed.
	State ledger.State
}

// Hold blocks the host's reports, so that it can be killed or frozen with none left untold. The
// stores get no warning, and finish nothing.
func (h *Host) Hold(kill bool, held *Held) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	count := h.stores.LastWork
	if !kill {
		h.stores.Halt()
		count = h.stores.Work
	}
	work := h.newWork(count())
	h.held = true
	h.ledger.Enter(h.inbox.Hold(nil))
	h.ledger.AbandonAll()
	held.Harvest = h.ledger.Harvest()
	held.Sheet.Merge(work)
	if kill {
		held.State = h.ledger.State
	}
	return nil
}

// Release ends the Hold of a host that has been thawed.
func (h *Host) Release(c Comeback, _ *None) error {
	h.inbox.Release()
	h.mu.Lock()
	h.held = false
	h.mu.Unlock()
	h.excuseLag(c.Since)
	defer h.stores.Continue()
	return h.SetEvents(c.Events, nil)
}

// Digests returns the digests of the regions that the map must hold for this host, by district.
func (h *Host) Digests(_ None, digests *[]ledger.Digest) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	*digests = h.ledger.Digests()
	return nil
}

// Expected returns those regions themselves, for some districts.
func (h *Host) Expected(districts []int, expected *map[int][]ledger.Expected) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	*expected = h.ledger.Expected(districts)
	return nil
}

// GiveUp counts the reports that are still open as never answered.
func (h *Host) GiveUp(None, *None) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.enter()
	h.ledger.GiveUp()
	return nil
}
