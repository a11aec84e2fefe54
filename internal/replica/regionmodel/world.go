package regionmodel

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/region"
)

// Message is reports that travel together.
type Message struct {
	Reports []region.Report
	// Pieces says that they are one split or merge, not independent heartbeats.
	Pieces bool
}

// World is a cluster whose regions really split, merge and move, and a bad network between it and
// the map.
type World struct {
	// Regions is the truth, in key order.
	Regions []region.Report

	rng *rand.Rand
	// roles is nil unless reports name them. It draws apart from rng, so that a seed has the same history either way.
	roles    *rand.Rand
	target   int
	prefix   []byte
	alphabet []byte
	stores   []uint64
	lastID   uint64
	inFlight []Message
}

// NewWorld returns a world of one region, which will grow to about the given number. The seed also
// chooses the style of its keys.
func NewWorld(seed uint64, regions int) *World {
	w := &World{rng: rand.New(rand.NewPCG(seed, 0)), target: regions, lastID: 1}
	w.prefix = bytes.Repeat([]byte("p"), []int{0, 0, 3, 300, region.MaxKeyBytes - maxSuffix}[seed%5])
	w.alphabet = [][]byte{{0, 0xff}, {0, 1, 'a', 0xfe, 0xff}, []byte("abcdefghijklmnopqrstuvwxyz")}[seed%3]
	w.stores = []uint64{1, 2, 3, 4, 5, 6, 1<<21 - 1, 1 << 21, math.MaxUint64}
	first := region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}}}
	w.movePeers(&first)
	w.Regions = []region.Report{first}
	return w
}

const maxSuffix = 16

// WithRoles has the world's reports name learners and lagging peers from now on.
func (w *World) WithRoles(seed uint64) *World {
	w.roles = rand.New(rand.NewPCG(seed, 1))
	return w
}

// drawRoles keeps a region's roles, clears them or draws others.
func (w *World) drawRoles(r *region.Report) {
	if w.roles == nil || w.roles.IntN(2) == 0 && possibleRoles(&r.Region) {
		return
	}
	if r.Roles = nil; w.roles.IntN(2) == 0 {
		return
	}
	r.Roles = new(region.Roles)
	for _, store := range w.stores {
		if !r.Names(store) && w.roles.IntN(4) == 0 {
			r.Roles.Learners = append(r.Roles.Learners, store)
		}
		if r.Names(store) && store != r.Leader && w.roles.IntN(3) == 0 {
			r.Roles.Lagging = append(r.Roles.Lagging, store)
		}
	}
	r.Roles = r.Roles.Clone()
}

// Key draws a key. Keys often repeat, and are often prefixes of each other.
func (w *World) Key() []byte {
	key := slices.Clone(w.prefix)
	for range 1 + w.rng.IntN(maxSuffix) {
		key = append(key, w.alphabet[w.rng.IntN(len(w.alphabet))])
	}
	return key
}

// Range draws a valid range, whose ends may be region boundaries or the ends of the keyspace.
func (w *World) Range() region.Range {
	var ends [2][]byte
	for i := range ends {
		switch w.rng.IntN(5) {
		case 0:
		case 1, 2:
			ends[i] = w.Regions[w.rng.IntN(len(w.Regions))].Range.Start
		default:
			ends[i] = w.Key()
		}
	}
	r := region.Range{Start: ends[0], End: ends[1]}
	if !r.EndsAfter(r.Start) {
		r.Start, r.End = r.End, r.Start
	}
	if !r.EndsAfter(r.Start) {
		r.End = nil
	}
	return r
}

// Next lets things happen until the network delivers a message.
func (w *World) Next() Message {
	for len(w.inFlight) == 0 || w.rng.IntN(2) == 0 {
		w.happen()
	}
	// Most messages overtake the few that are very late.
	i := len(w.inFlight) - 1
	if w.rng.IntN(3) == 0 {
		i = w.rng.IntN(len(w.inFlight))
	}
	message := w.inFlight[i]
	if w.rng.IntN(8) != 0 {
		w.inFlight = slices.Delete(w.inFlight, i, i+1)
	}
	if w.roles != nil && w.roles.IntN(2) == 0 {
		// The order of roles means nothing, even in a repeat.
		message.Reports = slices.Clone(message.Reports)
		r := &message.Reports[0]
		r.Roles = r.Roles.Clone()
		slices.Reverse(r.Learners())
		slices.Reverse(r.Lagging())
	}
	return message
}

// Settle returns a fresh, full and measured heartbeat of every region, after which a map must
// equal Regions whatever else arrives.
func (w *World) Settle() (message Message) {
	for _, i := range w.rng.Perm(len(w.Regions)) {
		w.Regions[i].Counter++
		message.Reports = append(message.Reports, w.Regions[i])
	}
	return message
}

// Flush delivers every message still in flight.
func (w *World) Flush() []Message {
	messages := w.inFlight
	w.inFlight = nil
	return messages
}

// Lie returns a report that is valid by itself but that no honest store would make.
func (w *World) Lie() Message {
	r := w.Regions[w.rng.IntN(len(w.Regions))]
	r.Counter++
	switch w.rng.IntN(6) {
	case 0:
		r.Range = w.Range()
	case 1:
		r.Range, r.Epoch.Version = w.Range(), r.Epoch.Version+w.rng.Uint64N(3)
	case 2:
		r.ID = 1 + w.rng.Uint64N(w.lastID)
		r.Epoch.Version++
	case 3:
		w.movePeers(&r)
		r.Epoch.ConfVer--
		w.drawRoles(&r)
	case 4:
		r.Short, r.Range, r.Peers, r.Leader = true, region.Range{}, nil, w.stores[w.rng.IntN(len(w.stores))]
	default:
		r.Bytes, r.Keys = math.MaxUint64>>w.rng.IntN(3), math.MaxUint64>>w.rng.IntN(3)
	}
	if w.roles != nil && w.roles.IntN(4) == 0 {
		// Other roles at a counter that has been used, perhaps for stores that the map's peers rule out.
		r = w.Regions[w.roles.IntN(len(w.Regions))]
		r.Peers, r.Roles = r.Peers[w.roles.IntN(2):], nil
		w.drawRoles(&r)
		r.Short, r.Range, r.Peers = true, region.Range{}, nil
	}
	return Message{Reports: []region.Report{r}}
}

func (w *World) happen() {
	i := w.rng.IntN(len(w.Regions))
	switch r := &w.Regions[i]; w.rng.IntN(8) {
	case 0, 1, 2:
		if len(w.Regions) <= w.rng.IntN(w.target)+w.target/2 {
			w.split()
		} else if i+1 < len(w.Regions) {
			w.merge(i)
		}
	case 3:
		w.movePeers(r)
		w.send(Message{Reports: []region.Report{w.report(r)}})
	case 4:
		r.Leader, r.Term, r.Counter = r.Peers[w.rng.IntN(len(r.Peers))], r.Term+1, 0
		w.send(Message{Reports: []region.Report{w.report(r)}})
	default:
		var message Message
		for range 1 + w.rng.IntN(1<<w.rng.IntN(8)) {
			beat := w.report(&w.Regions[w.rng.IntN(len(w.Regions))])
			if w.rng.IntN(3) != 0 {
				beat.Short, beat.Range, beat.Peers = true, region.Range{}, nil
			}
			message.Reports = append(message.Reports, beat)
		}
		w.send(message)
	}
}

// send loses some messages, so that the map must learn of splits and merges from heartbeats.
func (w *World) send(message Message) {
	if w.rng.IntN(10) != 0 {
		w.inFlight = append(w.inFlight, message)
	}
}

func (w *World) report(r *region.Report) region.Report {
	r.Counter++
	w.drawRoles(r)
	report := *r
	if w.rng.IntN(8) == 0 {
		report.Unmeasured = true
		return report
	}
	r.Bytes, r.Keys = w.rng.Uint64N(4)<<w.rng.IntN(40), w.rng.Uint64N(1000)
	return *r
}

func (w *World) movePeers(r *region.Report) {
	r.Peers = nil
	for _, i := range w.rng.Perm(len(w.stores))[:1+w.rng.IntN(5)] {
		r.Peers = append(r.Peers, w.stores[i])
	}
	r.Leader = r.Peers[w.rng.IntN(len(r.Peers))]
	r.Epoch.ConfVer++
	r.Term++
}

func (w *World) split() {
	key := w.Key()
	i := slices.IndexFunc(w.Regions, func(r region.Report) bool { return r.Range.Contains(key) })
	parent := w.Regions[i]
	starts := [][]byte{parent.Range.Start, key}
	for range w.rng.IntN(6) {
		if key := w.Key(); parent.Range.Contains(key) {
			starts = append(starts, key)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	pieces, heir := make([]region.Report, len(starts)), w.rng.IntN(len(starts))
	for j, start := range starts {
		pieces[j] = parent
		pieces[j].Range.Start = start
		pieces[j].Epoch.Version++
		if j > 0 {
			pieces[j-1].Range.End = start
		}
		if j != heir {
			w.lastID++
			pieces[j].ID = w.lastID
		}
	}
	w.replace(i, i+1, pieces)
}

func (w *World) merge(i int) {
	left, right := &w.Regions[i], &w.Regions[i+1]
	merged := w.Regions[i+w.rng.IntN(2)]
	merged.Range = region.Range{Start: left.Range.Start, End: right.Range.End}
	merged.Epoch.Version = max(left.Epoch.Version, right.Epoch.Version) + 1
	w.replace(i, i+2, []region.Report{merged})
}

func (w *World) replace(from, to int, pieces []region.Report) {
	message := Message{Pieces: true}
	for i := range pieces {
		message.Reports = append(message.Reports, w.report(&pieces[i]))
	}
	w.Regions = slices.Replace(w.Regions, from, to, pieces...)
	w.send(message)
}
