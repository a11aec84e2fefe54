// Command replay shows that two builds apply a log alike. It compiles both here and in the last release.
//
//	replay record SEEDS   writes seeded logs, with their answers and snapshots, to standard output
//	replay check          applies those logs, and fails at the first difference
//
// Each log starts at some cluster version, and rises to the newest that its writer knows. Before version 5 nobody waits for an answer.
package main

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
)

// history is a log, whose first entry has position 1.
type history struct {
	Seed    uint64
	Entries []entry
}

type entry struct {
	// Data is nil where the cluster is restored. Only the release that wrote the log can do that as it did.
	Data []byte
	// Answers is empty before version 5. Snapshot is the state after the entry, if one was taken, and Reads what it shows.
	Answers         string
	Snapshot, Reads []byte
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	// Each new state takes most of a small heap, so collecting took two thirds of the time.
	debug.SetGCPercent(800)
	if os.Args[1] == "record" {
		out := gob.NewEncoder(os.Stdout)
		for seed := range must(strconv.ParseUint(os.Args[2], 10, 64)) {
			must(0, out.Encode(record(seed)))
		}
		return
	}
	for in, count := gob.NewDecoder(bufio.NewReader(os.Stdin)), 0; ; count++ {
		var h history
		err := in.Decode(&h)
		if errors.Is(err, io.EOF) {
			fmt.Println(count, "logs agree")
			return
		}
		must(0, err)
		check(h)
	}
}

// check replays a log from its start and from the other build's snapshots, with restarts, and then enters the newest version.
func check(h history) {
	random := rand.New(rand.NewPCG(h.Seed, 2))
	var first []byte
	for from := range h.Entries {
		if from > 0 && (h.Entries[from-1].Snapshot == nil || random.IntN(8) > 0) {
			continue
		}
		m := newMachine()
		if from > 0 {
			m.restore(uint64(from), h.Entries[from-1].Snapshot)
		}
		same := func(what string, want, got []byte) {
			at := 0
			for at < min(len(want), len(got)) && want[at] == got[at] {
				at++
			}
			if at = max(at-100, 0); !bytes.Equal(want, got) {
				log.Fatalf("seed %d, replayed from %d: at %d the %s differ:\n%.250q\n%.250q", h.Seed, from, m.position, what, want[at:], got[at:])
			}
		}
		sameState := func(what string, want []byte) {
			if got := m.snapshot(); !bytes.Equal(want, got) {
				same(what, bySection(want), bySection(got))
			}
		}
		for _, e := range h.Entries[from:] {
			if e.Data == nil {
				m.restore(m.position+1, e.Snapshot)
				continue
			}
			same("answers", []byte(e.Answers), []byte(m.apply(e.Data)))
			if e.Reads != nil {
				same("reads", e.Reads, m.reads())
				sameState("snapshots", e.Snapshot)
			}
			if from > 0 && random.IntN(50) == 0 {
				m.restore(m.position, m.snapshot())
			}
		}
		tick := state.AppendCommand(nil, state.Tick, nil)
		state.Stamp(tick, state.Newest, startMillis)
		m.apply(tick)
		if first == nil {
			first = m.snapshot()
		}
		sameState("states at the newest version", first)
		m.Map.Close()
	}
}

type machine struct {
	*state.Machine
	position uint64
	results  []state.Result
}

func newMachine() *machine { return &machine{Machine: state.New(slog.New(slog.DiscardHandler))} }

func (m *machine) apply(data []byte) (answers string) {
	m.position++
	m.results = must(m.Apply(m.position, data, true))
	for _, r := range m.results {
		if m.Version() >= state.Version5 {
			answers += fmt.Sprintf("%x %d", r.Body, r.Reports)
			if r.Err != nil {
				cause := wire.RefusalBody(r.Err)
				if m.Version() == state.Version5+1 {
					// Version 7 gives other advice about an old folder, whichever version's log it replays.
					cause, _, _ = bytes.Cut(cause, []byte("if that is lost"))
				}
				answers += fmt.Sprintf(" %q", cause)
			}
		}
	}
	return answers
}

func (m *machine) snapshot() []byte {
	for m.Map.Step() {
	}
	var buf bytes.Buffer
	s := m.Snapshot()
	defer s.Close()
	must(s.WriteTo(&buf))
	return buf.Bytes()
}

func (m *machine) restore(position uint64, snapshot []byte) {
	m.position = position
	must(0, m.Restore(position, bufio.NewReader(bytes.NewReader(snapshot))))
}

func (m *machine) reads() []byte {
	all := append(slices.Concat(laterReads(m), eighthReads(m)), m.FeedDirectory(), m.DescribeRetention())
	stores, _ := m.ListStores(0, true, math.MaxInt)
	changed, _ := m.Stores(0, m.position/2, math.MaxInt)
	for _, s := range append(stores, changed...) {
		all = append(all, s)
	}
	orders, _ := m.Orders(0, math.MaxInt)
	ended, _ := m.EndedOrders(0, math.MaxInt)
	for _, o := range append(orders, ended...) {
		all = append(all, o)
	}
	subscriptions, _ := m.Subscriptions("", math.MaxInt, startMillis)
	for _, s := range subscriptions {
		all = append(all, s)
	}
	text := fmt.Appendln(nil, m.Issued(), m.Uptime(), m.StoreCount())
	for _, message := range all {
		text = append(must(proto.MarshalOptions{Deterministic: true}.MarshalAppend(text, message)), '\n')
	}
	return text
}

// bySection spells a snapshot's tables out, so that a difference shows where it is.
func bySection(snapshot []byte) (text []byte) {
	whole := wire.Decode(snapshot[1:])
	d := wire.Decode(whole.Bytes())
	text = fmt.Appendln(text, snapshot[0], d.Uint(), d.Uint(), d.Uint(), d.Uint(), d.Uint())
	for list := range 3 {
		for range d.Uint() {
			text = fmt.Appendf(text, "list %d: %x\n", list, d.Bytes())
		}
	}
	for d.More() {
		number := d.Uint()
		for line := range slices.Chunk(d.Bytes(), 24) {
			text = fmt.Appendf(text, "section %d: %x\n", number, line)
		}
	}
	return append(text, snapshot...)
}
