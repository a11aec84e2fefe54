// Package ledger keeps a store host's account of its reports and their answers. From it come the
// heartbeat latencies, the checks of every verdict, and the host's share of the true size of any
// range at any recent log position. Heartbeats never leave their host.
//
// The owner of a Ledger feeds it an Inbox's notes, sends its Harvest to the coordinator, and gives
// it the coordinator's Briefing. A Ledger is not safe for concurrent use.
package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

// longestWait is how long the checks wait for an answer. After that they go on, with the report in doubt.
const longestWait = 3 * time.Second

// Ledger is the account. Its State can be moved to another process, to outlive a killed host.
type Ledger struct {
	State
	keys     *keyspace.Map
	schedule *measure.Schedule
	index    map[uint64]int32 // of lives, by their names' hashes
	free     []int32
	// inTurn is the last initial life that each store reported. Its length is a prime, so that few of a host's stores share one.
	inTurn [8191]int32
	// changed holds the lives with milestones to tell, and ending those that something replaces.
	changed, ending map[int32]struct{}
	marks           []truth.Mark
	sheet           *measure.Sheet
	skews           measure.Skews
	until           time.Duration
	// reserved is the room for reports that is never given back.
	reserved int
	// openFrom is a tag below which every report is answered or in doubt.
	openFrom uint64
	// slack and steadyFor are those of the last briefing.
	slack, steadyFor time.Duration

	// The rest is working space.
	scratch region.Region
	// heartbeats and notices are the sheet's series, while notes are entered.
	heartbeats, notices measure.Series
	// latest holds the index of each life's last listed report, while sums are being made.
	latest []int32
	// touched keeps the compiler from leaving out the reads of touch.
	touched int32
}

// State is the lives that the host has reported, and its recent reports.
type State struct {
	// Lives and Sizes have the same indexes. They are apart because every size check reads all of Sizes.
	Lives []life
	Sizes []size
	// Stories holds more for the lives that are not initial regions, or have ended.
	Stories map[int32]*story
	// Reports is ordered by tag.
	Reports []report
}

type life struct {
	NameHash, ID, Print uint64
	// Counter is that of the report that Sizes holds. Sent and Acked are the highest sent and acknowledged.
	Counter, Sent, Acked uint64
	// Reports counts those of the life that the ledger still lists.
	Reports               int32
	Used, Initial, Ending bool
}

// size is a life's newest report among those that were saved before the horizon.
type size struct {
	First, Last int32 // the slots that the life touches
	Bytes, Keys uint64
	// Changed is when the last report with a new size was answered, or Never if none is saved.
	Changed time.Duration
}

type story struct {
	Region          region.Region
	Milestones, End truth.Milestones
}

type report struct {
	Tag, Counter, Bytes, Keys, Position uint64
	Due, Sent, Answered                 time.Duration
	Life, earlier                       int32
	Store                               uint32
	Replica                             uint16
	Verdict                             region.Verdict
	// Doubted says that the report may have been saved at a position other than Position.
	Doubted bool
	// Behind and Overtaken say that a newer report of the life was acknowledged before this one was
	// sent, and sent before this one was answered.
	Behind, Overtaken bool
	Notice            bool
	Timed, Judged     bool
}

func (r *report) saved() bool { return r.Answered != measure.Never && r.Verdict == region.Saved }

// New returns an empty ledger.
func New(keys *keyspace.Map) *Ledger { return Adopt(keys, State{}) }

// Adopt returns a ledger that goes on from another's state.
func Adopt(keys *keyspace.Map, state State) *Ledger {
	l := &Ledger{
		State: state, keys: keys, sheet: measure.NewSheet(), skews: measure.Skews{},
		index: map[uint64]int32{}, changed: map[int32]struct{}{}, ending: map[int32]struct{}{},
	}
	if l.Stories == nil {
		l.Stories = map[int32]*story{}
	}
	for i := range l.Lives {
		if l.Lives[i].Used {
			l.index[l.Lives[i].NameHash] = int32(i)
		}
	}
	for i, s := range l.Stories {
		if s.End != truth.Unsent {
			l.ending[i] = struct{}{}
		}
	}
	return l
}

// Reserve makes room for so many lives and a few more, and keeps room for so many listed reports. Call it first.
func (l *Ledger) Reserve(lives, reports int) {
	l.Reports, l.reserved = make([]report, 0, reports), reports
	lives += lives / 16
	l.Lives, l.Sizes, l.index = make([]life, 0, lives), make([]size, 0, lives), make(map[uint64]int32, lives)
}

// Start says when the load runs. The initial map's reports must all have been entered.
func (l *Ledger) Start(schedule *measure.Schedule) { l.schedule = schedule }

// Enter works through notes.
func (l *Ledger) Enter(n *Notes) {
	l.enterSendings(n)
	l.heartbeats, l.notices = l.sheet.Series(measure.Heartbeat), l.sheet.Series(measure.Notice)
	for i := range n.answers.count {
		l.enterAnswers(n.answers.at(i))
	}
	for i := range n.paths {
		l.enterPath(&n.paths[i])
	}
	for i := range n.skipped.count {
		note := n.skipped.at(i)
		l.heartbeats.RecordFailure(l.schedule, note.due, note.due, uint64(note.count))
	}
	if len(n.abandoned) > 0 {
		lastTags := map[uint32]uint64{}
		for _, note := range n.abandoned {
			lastTags[uint32(note.store)] = note.lastTag
		}
		l.abandon(func(r *report) bool { return r.Tag <= lastTags[r.Store] })
	}
	l.until = n.until
}

func (l *Ledger) enterSendings(n *Notes) {
	keys, peers, next := n.keys, n.peers, 0
	lateness := l.sheet.Series(measure.StoreLateness)
	for s := range n.sendings.count {
		sending := n.sendings.at(s)
		for piece := range sending.count {
			alarm.Yield(next)
			note := n.sent.at(next)
			next++
			i, known := l.lifeOf(note)
			if !known {
				shape := region.Region{Range: region.Range{Start: keys[:note.startLen], End: keys[note.startLen:][:note.endLen]}, Peers: peers[:note.peerCount]}
				i = l.addLife(note, &shape, sending.at)
			}
			keys, peers = keys[int(note.startLen)+int(note.endLen):], peers[note.peerCount:]
			life := &l.Lives[i]
			life.Sent = max(life.Sent, note.counter)
			life.Reports++
			l.Reports = append(withRoom(l.Reports), report{
				Tag: sending.firstTag + uint64(piece), Counter: note.counter, Bytes: note.bytes, Keys: note.keys,
				Due: sending.due, Sent: sending.at, Answered: measure.Never,
				Life: i, Store: note.store, Behind: life.Acked > note.counter, Notice: sending.notice,
			})
		}
		if sending.count > 0 {
			lateness.Record(l.schedule, sending.due, sending.at, uint64(sending.count))
		}
	}
}

// lifeOf finds a report's life. A store goes round its regions in the order in which it first
// reported them, so most follow its last one closely, and need no cache miss in the index.
func (l *Ledger) lifeOf(note *sentNote) (i int32, known bool) {
	const lookAhead = 3
	hash, inTurn := note.name.Hash(), &l.inTurn[note.store%uint32(len(l.inTurn))]
	for i = *inTurn + 1; i <= *inTurn+lookAhead && int(i) < len(l.Lives) && note.slot != truth.NoSlot; i++ {
		if l.Lives[i].NameHash == hash && l.Lives[i].Used {
			*inTurn = i
			return i, true
		}
	}
	i, known = l.index[hash]
	// A late report is of a life that its store has passed.
	if known && l.Lives[i].Initial && note.counter > l.Lives[i].Sent && (i > *inTurn || int(*inTurn-i) > len(l.Lives)/2) {
		*inTurn = i
	}
	return i, known
}

func (l *Ledger) addLife(note *sentNote, shape *region.Region, sent time.Duration) int32 {
	first, last := int(note.slot), int(note.slot)
	if note.slot == truth.NoSlot {
		shape.ID, shape.Epoch, shape.Term, shape.Leader = note.name.ID, note.name.Epoch, note.name.Term, uint64(note.store)
		first, last = l.keys.Touched(shape.Range)
	} else {
		shape = &l.scratch
		l.keys.FillShape(shape, first)
	}
	if len(l.free) == 0 {
		l.free = append(l.free, int32(len(l.Lives)))
		l.Lives, l.Sizes = append(withRoom(l.Lives), life{}), append(withRoom(l.Sizes), size{})
	}
	i := l.free[len(l.free)-1]
	l.free = l.free[:len(l.free)-1]
	l.Lives[i] = life{NameHash: note.name.Hash(), ID: note.name.ID, Print: truth.Print(shape), Used: true, Initial: true}
	l.Sizes[i] = size{First: int32(first), Last: int32(last), Changed: measure.Never}
	l.index[note.name.Hash()] = i
	// Once the load runs, an initial region that is not listed has been replaced and forgotten.
	if l.schedule != nil || note.slot == truth.NoSlot {
		l.Lives[i].Initial = false
		l.Stories[i] = &story{Region: shape.Clone(), Milestones: truth.Unsent, End: truth.Unsent}
		milestones := truth.Unsent
		milestones.Sent = sent
		l.tell(i, milestones)
	}
	return i
}

// tell adds to a life's milestones, which the coordinator must then hear of.
func (l *Ledger) tell(i int32, milestones truth.Milestones) {
	if !l.Lives[i].Initial && l.Stories[i].Milestones.Merge(milestones) {
		l.changed[i] = struct{}{}
	}
}

const touchedAtOnce = 128

// touch brings the lives of some reports into the processor's cache. In a loop of their own, the misses overlap.
func (l *Ledger) touch(first, count int, sizes bool) {
	var sum int32
	for i := first; i < min(first+count, len(l.Reports)); i++ {
		if sum += l.Lives[l.Reports[i].Life].Reports; sizes {
			sum += l.Sizes[l.Reports[i].Life].First
		}
	}
	l.touched = sum
}

func (l *Ledger) find(tag uint64) *report {
	if i, ok := l.search(tag); ok {
		return &l.Reports[i]
	}
	return nil
}

func (l *Ledger) search(tag uint64) (i int, found bool) {
	// Recent tags are consecutive.
	if n := uint64(len(l.Reports)); n > 0 {
		if i := n - 1 - (l.Reports[n-1].Tag - tag); i < n && l.Reports[i].Tag == tag {
			return int(i), true
		}
	}
	return sort.Find(len(l.Reports), func(i int) int { return cmp.Compare(tag, l.Reports[i].Tag) })
}

func (l *Ledger) enterAnswers(note *answerNote) {
	// Reports that were due together and answered together are timed together.
	var timed *report
	var alike uint64
	var saved bool
	if first, listed := l.search(note.Tag); listed && note.count > 1 {
		l.touch(first, int(note.count), false)
	}
	for tag := note.Tag; tag < note.Tag+note.count; tag++ {
		alarm.Yield(int(tag))
		r := l.find(tag)
		if r == nil || r.Answered != measure.Never {
			continue
		}
		l.enterAnswer(r, note)
		saved = r.saved()
		if r.Timed { // It was abandoned.
			continue
		}
		if timed == nil || r.Due != timed.Due || r.Notice != timed.Notice {
			l.timeAnswers(timed, alike)
			timed, alike = r, 0
		}
		alike++
		r.Timed = true
		l.checkGrace(r, r.Answered)
	}
	l.timeAnswers(timed, alike)
	if saved {
		l.mark(note)
	}
}

func (l *Ledger) enterAnswer(r *report, note *answerNote) {
	life := &l.Lives[r.Life]
	r.Answered, r.Verdict, r.Position, r.Replica = note.at, note.Verdict, note.Position, uint16(note.Replica)
	r.Overtaken, r.Doubted = life.Sent > r.Counter, false
	if note.Retried || note.Verdict == region.Superseded {
		l.doubt(r)
	}
	if r.saved() {
		life.Acked = max(life.Acked, r.Counter)
		milestones := truth.Unsent
		milestones.Acked, milestones.Position = note.at, note.Position
		l.tell(r.Life, milestones)
	}
}

// mark notes that a position has been acknowledged.
func (l *Ledger) mark(note *answerNote) {
	at := note.at.Truncate(truth.MarkStep) + truth.MarkStep
	if len(l.marks) == 0 || l.marks[len(l.marks)-1].At != at {
		l.marks = append(l.marks, truth.Mark{At: at})
	}
	mark := &l.marks[len(l.marks)-1]
	mark.Position = max(mark.Position, note.Position)
}

func (l *Ledger) doubt(r *report) {
	r.Doubted = true
	milestones := truth.Unsent
	milestones.Doubted = r.Sent
	l.tell(r.Life, milestones)
}

// abandon stops waiting for some of the open reports. A stopped store has nothing due.
func (l *Ledger) abandon(stopped func(*report) bool) {
	for i := range l.Reports {
		alarm.Yield(i)
		if r := &l.Reports[i]; r.Answered == measure.Never && stopped(r) {
			r.Timed = true
			l.doubt(r)
		}
	}
}

// AbandonAll stops waiting for every open report, because the host is about to be stopped.
func (l *Ledger) AbandonAll() { l.abandon(func(*report) bool { return true }) }

// Harvest is what a ledger has to tell the coordinator.
type Harvest struct {
	// Records are in key order, in which the coordinator takes them in fastest.
	Records []truth.Record
	Marks   []truth.Mark
	Sheet   *measure.Sheet
	// Complete is a time such that every report sent before it is answered or in doubt, and told of.
	Complete time.Duration
	// Listed counts the reports that the ledger holds. The sum of each size sample goes through them all.
	Listed int
}

// Harvest returns what is new.
func (l *Ledger) Harvest() Harvest {
	h := Harvest{Marks: l.marks, Complete: l.until, Listed: len(l.Reports)}
	for i, _ := l.search(l.openFrom); i < len(l.Reports); i++ {
		alarm.Yield(i)
		r := &l.Reports[i]
		l.openFrom = r.Tag
		if r.Answered != measure.Never || r.Doubted {
			continue
		}
		if r.Sent >= l.until-longestWait {
			h.Complete = min(h.Complete, r.Sent)
			break
		}
		l.doubt(r)
	}
	h.Records = make([]truth.Record, 0, len(l.changed))
	for i := range l.changed {
		alarm.Yield(len(h.Records))
		h.Records = append(h.Records, truth.Record{Region: l.Stories[i].Region, Milestones: l.Stories[i].Milestones})
	}
	compared := 0
	slices.SortFunc(h.Records, func(a, b truth.Record) int {
		compared++
		alarm.Yield(compared)
		return bytes.Compare(a.Region.Range.Start, b.Region.Range.Start)
	})
	l.changed = map[int32]struct{}{}
	l.marks, h.Sheet = nil, l.sheet.Take()
	return h
}

// rangeOf returns a life's keys, which are valid until the next call.
func (l *Ledger) rangeOf(i int32) region.Range {
	if !l.Lives[i].Initial {
		return l.Stories[i].Region.Range
	}
	l.keys.FillShape(&l.scratch, int(l.Sizes[i].First))
	return l.scratch.Range
}

// endOf returns the milestones of the reports that replace a life.
func (l *Ledger) endOf(i int32) truth.Milestones {
	if l.Lives[i].Ending {
		return l.Stories[i].End
	}
	return truth.Unsent
}

func within(inner, outer region.Range) bool {
	return bytes.Compare(inner.Start, outer.Start) >= 0 &&
		(len(outer.End) == 0 || len(inner.End) > 0 && bytes.Compare(inner.End, outer.End) <= 0)
}
