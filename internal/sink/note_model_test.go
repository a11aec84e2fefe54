package sink

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// The model has one part, and one change at each timestamp. Other parts show only in that the operator's word, which is the lowest
// of their last markers, may be lower than this one's. Any step may be the last of its run, which stands for a kill, and an
// earlier run may go on beside a later one, which stands for a part that has changed hands.
const (
	modelChanges = 2
	modelRuns    = 2
	// modelFiles is the most that one run publishes: a change and a marker for each timestamp.
	modelFiles = 2 * modelChanges
)

type tick uint8

// modelFile is a change, a marker, or neither if it is absent.
type modelFile struct{ change, marker tick }

// visible is what a copy takes at one moment: the files, and what readers have had or can have.
type visible struct {
	files [modelRuns][modelFiles]modelFile
	// had has a bit for each change that has been in the folder, and top is the highest marker that has.
	had uint8
	top tick
}

// hidden is what it takes at another. writer is the run whose staging folder is there, counted from 1.
type hidden struct {
	noted                     tick
	followsRun, follows       uint8
	writer                    uint8
	sealed, operatorHasSpoken bool
}

type position struct{ checkpoint, bookmark tick }

type modelStep uint8

const (
	gone modelStep = iota
	toFence
	toSettle
	toSaveFirst
	toWrite
	toNote
	toSave
	toMark
)

type modelRun struct {
	step            modelStep
	word, at, reach tick
	files           uint8
}

type world struct {
	visible
	hidden
	position
	runs [modelRuns]modelRun
	// begun counts the runs, and token is the one whose saves are taken.
	begun, token uint8

	listing             visible
	notes               hidden
	listed, read, whole bool
	backup              position
	backedUp, restored  bool
	// replaced says that the copy has been put back. mayRepeat says that nobody knew how far readers had got in it.
	replaced, mayRepeat bool
}

// rule is sighting.reach, or a wrong one.
type rule func(s sighting, word, needed region.Timestamp) (region.Timestamp, error)

type model struct {
	rule rule
	seen map[world]struct{}
	// worlds are in the order in which they were found, each from the one at its index in parents.
	worlds  []world
	parents []int32
	at      int32
	// faults has the shortest history of each.
	faults map[string]string
	// met has the outcomes that a search must come to, or it has proved nothing.
	met map[string]bool
}

var modelStems = func() (stems [modelRuns + 1][modelFiles + 1]string) {
	for run := range stems {
		for number := range stems[run] {
			stems[run][number] = fileStem(region.Timestamp(run), number)
		}
	}
	return stems
}()

func (w world) sighting() sighting {
	s := sighting{sealed: w.sealed, copied: !w.sealed && !w.operatorHasSpoken, follows: modelStems[w.followsRun][w.follows]}
	for run := range w.files {
		for i, file := range w.files[run] {
			if file != (modelFile{}) {
				s.names = append(s.names, modelStems[run+1][i+1])
			}
			if file.marker != 0 {
				s.marker = region.Timestamp(file.marker)
			}
		}
	}
	s.noted = max(region.Timestamp(w.noted), s.marker)
	return s
}

func (m *model) add(w world) {
	// A run that can neither save nor write again is as good as dead.
	for i, r := range w.runs {
		if id := uint8(i + 1); id != w.token && (r.step == toFence || id != w.writer && id != w.notes.writer) {
			w.runs[i] = modelRun{}
		}
	}
	if _, is := m.seen[w]; !is {
		m.seen[w] = struct{}{}
		m.worlds, m.parents = append(m.worlds, w), append(m.parents, m.at)
	}
}

func (m *model) fault(name string) {
	if m.faults[name] != "" {
		return
	}
	for at := m.at; at != 0; at = m.parents[at] {
		m.faults[name] = fmt.Sprintln(m.worlds[at]) + m.faults[name]
	}
}

// judge is run.checkContinues.
func (m *model) judge(w world, word tick) (tick, error) {
	found := w.sighting()
	if found.noted < region.Timestamp(w.bookmark) {
		return 0, errLost
	}
	reach, err := m.rule(found, region.Timestamp(word), region.Timestamp(max(w.checkpoint, w.bookmark)))
	return tick(reach), err
}

// checkRefusal tries what the refusal advises: a subscription that is made again at the readers' last marker.
func (m *model) checkRefusal(w world, cause error) {
	m.met[cmp.Or(errors.Unwrap(cause), cause).Error()] = true
	if !w.replaced {
		m.fault("a sound folder is refused")
	}
	if w.whole && !errors.Is(cause, errLost) && w.operatorHasSpoken {
		m.fault("a whole copy is refused though the operator has vouched for it")
	}
	w.position = position{checkpoint: w.top}
	if _, err := m.judge(w, w.top); err != nil && w.top != 0 && !errors.Is(err, errHole) {
		m.fault("the advice is refused")
	}
}

func (m *model) publish(w *world, index int, file modelFile) {
	r := &w.runs[index]
	w.files[index][r.files] = file
	r.files++
	if file.change != 0 && file.change <= w.top && !w.mayRepeat {
		m.fault("a change follows its marker")
	}
	if w.had |= 1 << file.change &^ 1; file.marker != 0 {
		if all := uint8(2<<file.marker - 2); w.had&all != all {
			m.fault("a marker passes a gap")
		}
		w.top = max(w.top, file.marker)
		m.met[fmt.Sprint("a marker ", w.replaced, w.restored)] = true
	}
}

// advance takes one run's next step.
func (m *model) advance(w world, index int) {
	r, id := &w.runs[index], uint8(index+1)
	maySave, mayWrite := id == w.token, id == w.writer
	switch {
	case r.step == gone:
		return
	case r.step == toFence && maySave:
		w.writer, r.step = id, toSettle
	case r.step == toSettle && mayWrite:
		reach, err := m.judge(w, r.word)
		if err != nil {
			m.checkRefusal(w, err)
			return
		}
		// The note is older than the readers' last marker, or the word is another part's.
		w.mayRepeat = w.mayRepeat || !w.sealed && !w.operatorHasSpoken && (w.noted < w.top || r.word != 0 && r.word < w.top)
		if !w.sealed {
			w.hidden = hidden{noted: reach, writer: id, sealed: true}
		}
		if reach != 0 {
			r.at = min(r.at, max(reach, r.word)) // It is refilled.
		} else if w.replaced && w.bookmark == 0 {
			w.had |= 2<<r.at - 2 // With no note and no bookmark it is a new destination, which gets only what follows the checkpoint.
		}
		r.step, r.reach, r.word = toSaveFirst, reach, 0
	case r.step == toSaveFirst && maySave:
		w.bookmark, r.step = max(w.bookmark, r.reach), toWrite
	case r.step == toWrite && mayWrite && w.sealed && r.at < modelChanges:
		if r.at++; r.at > r.reach {
			m.publish(&w, index, modelFile{change: r.at})
		}
		r.step = toNote
	case r.step == toNote && mayWrite && w.sealed:
		if r.at > w.noted {
			w.noted, w.followsRun, w.follows = r.at, id, r.files
		}
		r.step = toSave
	case r.step == toSave && maySave:
		w.position, r.step = position{max(w.checkpoint, r.at), max(w.bookmark, r.at, r.reach)}, toMark
	case r.step == toMark && mayWrite && w.sealed:
		if r.at > r.reach {
			m.publish(&w, index, modelFile{marker: r.at})
		}
		r.step = toWrite
	default:
		*r = modelRun{}
	}
	m.add(w)
}

// begin starts a run with each word that is true. One before the checkpoint needs the subscription to be made again.
func (m *model) begin(from world) {
	for word := tick(0); from.begun < modelRuns && word <= from.top; word++ {
		w := from
		if word != 0 && word < w.checkpoint {
			w.position = position{checkpoint: word}
		}
		w.checkpoint = max(w.checkpoint, word)
		w.runs[w.begun] = modelRun{step: toFence, word: word, at: w.checkpoint}
		w.begun++
		w.token = w.begun
		m.add(w)
	}
}

// meddle takes each step of a reader, a copy, a backup or a restore.
func (m *model) meddle(from world) {
	try := func(can bool, step func(w *world)) {
		if w := from; can {
			step(&w)
			m.add(w)
		}
	}
	for run := range from.files {
		for i, file := range from.files[run] {
			try(file != modelFile{}, func(w *world) { w.files[run][i] = modelFile{} })
		}
	}
	try(!from.listed && !from.replaced, func(w *world) {
		w.listing, w.listed, w.whole = w.visible, true, w.read && w.notes == w.hidden && w.top <= w.notes.noted
	})
	try(!from.read && !from.replaced, func(w *world) { w.notes, w.read, w.whole = w.hidden, true, w.listed && w.listing == w.visible })
	try(from.listed && from.read, func(w *world) {
		w.visible, w.hidden, w.replaced = w.listing, w.notes, true
		w.sealed, w.listing, w.notes, w.listed, w.read = false, visible{}, hidden{}, false, false
		for i := range w.runs {
			w.runs[i].word = 0 // It was given for the folder that the sink found at its start.
		}
	})
	try(from.replaced && from.whole && !from.sealed, func(w *world) { w.operatorHasSpoken = true })
	try(!from.backedUp && !from.restored, func(w *world) { w.backup, w.backedUp = w.position, true })
	try(from.backedUp, func(w *world) {
		w.position, w.backup, w.backedUp, w.restored, w.token = w.backup, position{}, false, true, 0
	})
}

// search ends at the first fault that is wanted, if any is.
func search(r rule, wanted string) *model {
	m := &model{rule: r, seen: map[world]struct{}{}, faults: map[string]string{}, met: map[string]bool{}}
	for m.add(world{hidden: hidden{sealed: true}}); int(m.at) < len(m.worlds) && m.faults[wanted] == ""; m.at++ {
		w := m.worlds[m.at]
		for index := range w.runs {
			m.advance(w, index)
		}
		m.begin(w)
		m.meddle(w)
	}
	return m
}

func TestEveryShortHistoryOfAFolder(t *testing.T) {
	t.Parallel()
	m := search(sighting.reach, "")
	t.Log(len(m.seen), "states")
	for fault, history := range m.faults {
		t.Errorf("%s after:\n%s", fault, history)
	}
	for _, outcome := range []string{errLost.Error(), errUnshown.Error(), errHole.Error(), "a marker true true", "a marker false true"} {
		require.True(t, m.met[outcome], outcome)
	}
}

func TestTheModelFaultsTheEarlierRulesForANote(t *testing.T) {
	t.Parallel()
	for _, wrong := range []struct {
		name, fault string
		rule        rule
	}{
		{"believe it", "a marker passes a gap", func(s sighting, _, _ region.Timestamp) (region.Timestamp, error) { return s.noted, nil }},
		{"believe it if no marker is left", "a marker passes a gap", func(s sighting, word, needed region.Timestamp) (region.Timestamp, error) {
			s.copied = s.copied && s.marker != 0
			return s.reach(word, needed)
		}},
		{"go by any marker that is left", "a change follows its marker", func(s sighting, _, _ region.Timestamp) (region.Timestamp, error) {
			if s.marker != 0 {
				return s.marker, nil
			}
			return s.noted, nil
		}},
		{"doubt it", "a sound folder is refused", func(s sighting, word, needed region.Timestamp) (region.Timestamp, error) {
			s.copied = true
			return s.reach(word, needed)
		}},
	} {
		require.NotEmpty(t, search(wrong.rule, wrong.fault).faults[wrong.fault], wrong.name)
	}
}
