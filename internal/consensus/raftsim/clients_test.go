package raftsim

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state"
)

// keys is how many one-byte keys the regions are cut from.
const keys = 16

// paddingMark starts the part of an entry that only takes up room.
const paddingMark = "padding follows"

// told is the highest acknowledged or read so far.
type told struct {
	index    uint64
	versions [keys]uint64
}

// oracle is what clients have been told, and what every replica must agree on.
type oracle struct {
	entries   map[uint64]uint64 // index to hash of data
	answers   map[uint64]uint64 // index to hash of the commands' results
	states    map[uint64]uint64 // index to hash of the state, where one was taken
	leaders   map[uint64]uint64 // term to replica
	addresses map[uint64]uint64 // replica to hash of its address
	told      told
	issued    map[state.Kind]uint64

	nextVersion uint64
	acks, reads int
	// lastAck and longestPause measure the times without an acknowledgement.
	lastAck, longestPause time.Duration
	lost                  int
}

func newOracle() oracle {
	return oracle{
		entries: map[uint64]uint64{}, states: map[uint64]uint64{}, leaders: map[uint64]uint64{}, addresses: map[uint64]uint64{},
		answers: map[uint64]uint64{}, issued: map[state.Kind]uint64{},
	}
}

// agree requires everyone who names a key to give it the same value.
func (w *world) agree(what string, m map[uint64]uint64, key, value uint64) {
	if earlier, ok := m[key]; ok && earlier != value {
		w.fail("replicas disagree on the %s %d", what, key)
	}
	m[key] = value
}

func (w *world) checkLeadership(p *process) {
	if p.core.Gate() == core.Accept {
		s := p.core.Status()
		p.agree("leader of term", w.oracle.leaders, s.Term, s.ID)
	}
}

// application is the real replicated state, checked as it is applied.
type application struct {
	process *process
	machine *state.Machine
	index   uint64
	entries int // applied by this process
	open    int // proposals that have no outcome yet
}

// request is one entry: a region that takes over some keys, an ID and a timestamp.
type request struct {
	first, last int
	version     uint64
	issued      [2]uint64 // what had been handed out when it was sent
	entry       []byte
	answered    bool
}

var allocations = [2]state.Kind{state.AllocateIDs, state.AllocateTimestamps}

func newApplication(p *process) *application {
	return &application{process: p, machine: state.New(slog.New(slog.DiscardHandler))}
}

func (a *application) close() { a.machine.Map.Close() }

func (a *application) Apply(index uint64, data []byte, waiter any) error {
	w := a.process.world
	if index != a.index+1 {
		w.fail("%s applies entry %d after %d", a.process.address, index, a.index)
	}
	a.index = index
	a.entries++
	a.process.applying += a.process.applyDelay
	if r, mine := waiter.(*request); mine {
		// The service reuses an entry's buffer, which is safe only while the Raft library copies proposals.
		clear(r.entry)
	}
	a.process.agree("entry at", w.oracle.entries, index, xxhash.Sum64(data))
	data, _, _ = bytes.Cut(data, []byte(paddingMark))
	results, err := a.machine.Apply(index, data, true)
	w.must(err)
	answers := xxhash.New()
	for _, result := range results {
		fmt.Fprintln(answers, xxhash.Sum64(result.Body), result.Err)
	}
	a.process.agree("answers at", w.oracle.answers, index, answers.Sum64())
	for range a.process.sweepSteps {
		a.machine.Map.Step()
	}
	if waiter != nil {
		w.acknowledge(a.settle(waiter), index, results)
	}
	return nil
}

func (*application) Appended(uint64, []byte) {}
func (*application) Expect(uint64, []byte)   {}

func (a *application) Lost(waiter any, _ error) {
	a.settle(waiter)
	a.process.oracle.lost++
}

func (a *application) settle(waiter any) *request {
	r := waiter.(*request)
	if r.answered {
		a.process.fail("a proposal was answered twice")
	}
	r.answered = true
	a.open--
	return r
}

func (a *application) allowedFor(fork uint64) bool { return fork != unfinishedFork }

func (r *replica) wallClock() int64 {
	return 1_800_000_000_000 + (r.now + r.clockOffset).Milliseconds()
}

func (a *application) Snapshot() core.Snapshot { return a.machine.Snapshot() }

func (a *application) Restore(index uint64, r *bufio.Reader) error {
	a.index = index
	return a.machine.Restore(index, r)
}

func keyRange(first, last int) region.Range {
	return region.Range{Start: []byte{byte(first)}, End: []byte{byte(last + 1)}}
}

// write proposes a request to a replica, unless it would have to wait.
func (w *world) write(r *replica) {
	p := r.process
	if p == nil || p.paused() || p.core.Gate() == core.Hold {
		return
	}
	w.oracle.nextVersion++
	req := &request{first: w.random.IntN(keys), version: w.oracle.nextVersion}
	req.last = min(req.first+w.random.IntN(3), keys-1)
	store, err := proto.Marshal(&quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}})
	w.must(err)
	var reports wire.ReportEncoder
	reports.Add(&region.Report{Region: region.Region{
		ID: req.version, Range: keyRange(req.first, req.last), Epoch: region.Epoch{Version: req.version},
		Leader: 1, Peers: []uint64{1}, Bytes: w.random.Uint64N(1000),
	}}, false)
	entry := state.AppendCommand(state.AppendCommand(nil, state.RegisterStore, store), state.Reports, reports.Buf)
	for i, kind := range allocations {
		entry, req.issued[i] = state.AppendCommand(entry, kind, wire.AppendUints(nil, 1)), w.oracle.issued[kind]
	}
	state.Stamp(entry, w.version, r.wallClock())
	if w.padding > 0 {
		entry = append(append(entry, paddingMark...), make([]byte, w.padding)...)
	}
	p.app.open++
	req.entry = entry
	p.do(func() { p.core.Propose(entry, req) })
}

func (w *world) acknowledge(r *request, index uint64, results []state.Result) {
	o, told := &w.oracle, &w.oracle.told
	for _, result := range results {
		w.must(result.Err)
	}
	_, exceptions, err := wire.DecodeVerdicts(results[1].Body, 1)
	w.must(err)
	for key := r.first; key <= r.last && len(exceptions) == 0; key++ {
		told.versions[key] = max(told.versions[key], r.version)
	}
	for i, kind := range allocations {
		got := new(wire.Decode(results[2+i].Body)).Uint()
		if got <= r.issued[i] {
			w.fail("an ID or timestamp went back from %d to %d", r.issued[i], got)
		}
		o.issued[kind] = max(o.issued[kind], got)
	}
	told.index = max(told.index, index)
	o.acks++
	o.longestPause, o.lastAck = max(o.longestPause, w.now-o.lastAck), w.now
}

// outcome is filled in when a read is answered.
type outcome struct {
	done bool
	err  error
}

// read asks a replica for a linearizable read, and checks all it then holds.
func (w *world) read(r *replica) *outcome {
	result := &outcome{}
	p := r.process
	if p == nil {
		return &outcome{done: true, err: core.ErrUnavailable}
	}
	before, lastID := w.oracle.told, w.oracle.issued[state.AllocateIDs]
	p.whenRunning(func() {
		p.do(func() {
			p.core.Read(func(at uint64, err error) {
				*result = (outcome{done: true, err: err})
				if err != nil {
					return
				}
				if known := p.app.machine.Issued().ID; known < lastID {
					w.fail("stale read: %s knows the IDs up to %d, after %d was handed out", r.address, known, lastID)
				}
				if at < before.index || p.app.index < at {
					w.fail("stale read: %s answers at %d, having applied %d, after %d was acknowledged", r.address, at, p.app.index, before.index)
				}
				w.oracle.told.index = max(w.oracle.told.index, at)
				w.oracle.reads++
				p.app.checkMap(before.versions)
			})
		})
	})
	return result
}

// checkMap holds the tree against what was acknowledged, and the index against the tree.
func (a *application) checkMap(versions [keys]uint64) {
	w, m := a.process.world, a.machine.Map
	var total uint64
	m.Read(func(reader *regionmap.Reader) {
		for key, version := range versions {
			reader.Lookup([]region.Query{{Key: []byte{byte(key)}}}, func(span *region.Span) {
				if !span.IsGap() && span.Epoch.Version < version {
					w.fail("%s has version %d of key %d after %d was acknowledged", a.process.address, span.Epoch.Version, key, version)
				}
			})
		}
		reader.Scan(region.Range{}, func(span *region.Span) bool {
			total += span.Bytes
			return true
		})
	})
	building := m.Step()
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	size, err := m.Size(ended, a.index, region.Range{})
	if err == nil && size.Bytes != total || err != nil && !building {
		w.fail("%s: the index says %d bytes (%v), the tree %d", a.process.address, size.Bytes, err, total)
	}
}

// checkState compares a replica's whole state with the others' at its index.
func (a *application) checkState() {
	var encoded bytes.Buffer
	snapshot := a.machine.Snapshot()
	defer snapshot.Close()
	_, err := snapshot.WriteTo(&encoded)
	a.process.must(err)
	a.process.agree("state at", a.process.oracle.states, a.index, xxhash.Sum64(encoded.Bytes()))
}

// load writes and reads on every replica until stop is called.
func (w *world) load(mean time.Duration) (stop func()) {
	running := true
	w.every(mean, func() bool {
		// A deposed leader gets its share, as it would from clients that lag.
		for _, r := range w.replicas {
			if running && (r.leads() || w.chance(0.02)) {
				w.write(r)
			}
		}
		if running && w.chance(0.5) {
			w.read(pick(w, w.replicas))
		}
		return running
	})
	return func() { running = false }
}

// commit waits until several new writes have been acknowledged.
func (w *world) commit() {
	w.t.Helper()
	defer w.load(2 * ms)()
	wanted := w.oracle.acks + 20
	w.await("writes to be acknowledged", func() bool { return w.oracle.acks >= wanted })
}

// converge requires the replicas to answer reads, all with the same state, and
// to have answered every proposal.
func (w *world) converge(replicas ...*replica) {
	w.t.Helper()
	w.awaitServing(replicas...)
	w.commit()
	w.run(time.Second)
	for _, r := range replicas {
		result := w.read(r)
		w.await(r.address+" to answer a read", func() bool {
			if result.done && result.err != nil && r.serving() {
				w.run(10 * ms)
				result = w.read(r)
			}
			return result.done && result.err == nil
		})
		if r.process.app.open != 0 {
			w.fail("%s never answered %d proposals", r.address, r.process.app.open)
		}
		r.process.app.checkState()
	}
}
