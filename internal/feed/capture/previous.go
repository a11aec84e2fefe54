package capture

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const (
	// A round is for at most roundChanges, and asks the stores for about roundBytes between them. It costs each store two scans,
	// however few changes that has, so up to longestRound times as much is shared out among the questions under way.
	roundChanges, roundBytes, longestRound = 8 << 10, 4 << 20, 4
	// It waits up to tickPatience for a store to tick past its changes, and holds memory for roundPatience in all.
	tickPatience, roundPatience = 300 * time.Millisecond, time.Second
	tickPause                   = tickPatience / 15
)

// Previous yields the answer for each change of a question, in order. It is otherwise like History, or with leavesOut like HistorySoFar.
//
// An answer is the Contents of one key, just before its change. Rounds only read many of those at once, where nothing is in the way.
func (r *Reader) Previous(ctx context.Context, q previous.Question, leavesOut bool, yield func(*region.Change) error) error {
	var leeway *leeway
	if leavesOut {
		leeway = newLeeway()
	}
	r.questions.Add(1)
	defer r.questions.Add(-1)
	for size := longestRound * roundChanges; len(q) > 0; {
		length := max(longestRound/int(r.questions.Load()), 1)
		rd := &round{Reader: r, yield: yield, leeway: leeway, room: length * roundBytes}
		size = min(size, length*roundChanges)
		for _, c := range q.All() {
			if rd.changes = append(rd.changes, answer{Change: c}); len(rd.changes) == size {
				break
			}
		}
		err := rd.run(ctx)
		if err == nil && rd.done == 0 {
			_, err = rd.answerAlone(ctx)
		}
		if err != nil {
			return err
		}
		// The next round is as long as values like these have room for.
		q, size = q.Rest(rd.done), max(min(2*size, rd.done*rd.room/max(int(rd.bytes.Load()), 1)), 1)
	}
	return nil
}

// round is one try at some changes of a question. The first done have been yielded, or left out.
type round struct {
	*Reader
	changes []answer
	done    int
	yield   func(*region.Change) error
	// leeway is nil unless changes may be left out.
	leeway *leeway
	// bytes is the length of what the stores had to send, and room what they are asked for.
	room  int
	bytes atomic.Int64
}

// leeway is a question's that may leave changes out.
type leeway struct {
	// lost has the stores that have failed it.
	lost map[uint64]bool
	// pauses is how often it will still wait for a tick, a move or an open write. Those usually end soon.
	pauses int
}

func newLeeway() *leeway {
	return &leeway{lost: map[uint64]bool{}, pauses: int(roundPatience / tickPause)}
}

// hasLost may be called on nil.
func (l *leeway) hasLost(store uint64) bool { return l != nil && l.lost[store] }

type answer struct {
	region.Change
	known bool
}

// run asks every store at once, and yields as far as they have answered. It then waits for the change that is in the way, which has
// usually moved, and asks again about those that are still unknown.
func (rd *round) run(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, roundPatience)
	defer cancel()
	var held []*charge
	defer func() {
		for _, c := range held {
			c.release()
		}
	}()
	for rd.done+1 < len(rd.changes) && rd.bytes.Load() < 2*int64(rd.room) && asking.Err() == nil {
		var running sync.WaitGroup
		for _, l := range rd.plan() {
			held = append(held, &l.charges[0], &l.charges[1])
			running.Go(func() { rd.look(asking, l) })
		}
		running.Wait()
		if err := rd.yieldKnown(asking); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return nil
}

// yieldKnown goes on up to and including the first change that has to be read alone, and is not left out.
func (rd *round) yieldKnown(ctx context.Context) error {
	for rd.done < len(rd.changes) {
		if next := &rd.changes[rd.done]; next.known {
			if err := rd.yield(&next.Change); err != nil {
				return err
			}
			rd.done++
		} else if leftOut, err := rd.answerAlone(ctx); !leftOut {
			return err
		}
	}
	return nil
}

// answerAlone yields the next answer. It waits out whatever is in its way, unless it may leave the change out.
func (rd *round) answerAlone(ctx context.Context) (leftOut bool, err error) {
	c, yielded := rd.changes[rd.done], false
	give := func(before *region.Change) (err error) {
		yielded = true
		if err = rd.yield(&region.Change{Key: c.Key, Timestamp: c.Timestamp, Value: before.Value, Deleted: before.Deleted}); err == nil {
			rd.done++
		}
		return err
	}
	if rd.leeway == nil {
		err = rd.Contents(ctx, keymap.Point(c.Key), c.Timestamp-1, give)
	} else {
		leftOut, err = rd.readOrLeaveOut(ctx, keymap.Point(c.Key), c.Timestamp-1, give)
	}
	switch {
	case err != nil || yielded:
		return false, err
	case !leftOut:
		return false, give(&region.Change{Deleted: true})
	}
	// The key's later changes could not be passed on before this one.
	for rd.done < len(rd.changes) && bytes.Equal(rd.changes[rd.done].Key, c.Key) {
		rd.done++
	}
	return true, nil
}

// readOrLeaveOut is Contents for one key. It waits for no store that has failed, and for anything else only while the leeway lasts.
func (rd *round) readOrLeaveOut(ctx context.Context, key region.Range, at region.Timestamp, yield func(*region.Change) error) (leftOut bool, err error) {
	l := rd.leeway
	for !l.hasLost(rd.owners(key, at, 1)[0].Leader) {
		leftOut = false
		alone := &reading{Reader: rd.Reader, left: storewire.Asked{Keys: key, Purpose: storewire.Contents}, through: at, yield: yield, lost: l.lost}
		alone.skip = func(region.Range) { leftOut = true }
		if err := alone.run(ctx); err != nil || !leftOut || l.pauses == 0 {
			return leftOut, err
		}
		if l.pauses--; !wake.Sleep(ctx, tickPause) {
			return false, context.Cause(ctx)
		}
	}
	return true, nil
}

// lookup is a round's changes to some keys of one store. They are all later than after, and none is later than newest.
type lookup struct {
	store           uint64
	keys            []region.Range
	changes         [][]answer
	count, keyBytes int
	after, newest   region.Timestamp
	charges         [2]charge
}

// plan shares the changes that are unknown out to their stores. It leaves out those whose keys have none.
func (rd *round) plan() (all []*lookup) {
	open := map[uint64]*lookup{}
	for rest := rd.changes[rd.done:]; len(rest) > 0; {
		n := 1
		for n < len(rest) && bytes.Equal(rest[n].Key, rest[0].Key) {
			n++
		}
		changes := rest[:n]
		if rest = rest[n:]; changes[0].known {
			continue
		}
		key, newest := keymap.Point(changes[0].Key), changes[n-1].Timestamp
		store := rd.owners(key, newest-1, 1)[0].Leader
		if store == 0 || rd.leeway.hasLost(store) {
			continue
		}
		l := open[store]
		if l == nil || len(l.keys) == storewire.MaxRanges || l.keyBytes > storewire.MaxKeyBytes/2 {
			l = &lookup{store: store, after: newest, charges: [2]charge{{pool: &rd.memory}, {pool: &rd.memory}}}
			open[store], all = l, append(all, l)
		}
		l.keys, l.changes, l.count, l.keyBytes = append(l.keys, key), append(l.changes, changes), l.count+n, l.keyBytes+2*len(key.End)
		l.after, l.newest = min(l.after, changes[0].Timestamp-1), max(l.newest, newest)
	}
	return all
}

// look reads what the keys held at one timestamp, and all their changes since. A scan has only one timestamp to read at.
func (rd *round) look(ctx context.Context, l *lookup) {
	var reading sync.WaitGroup
	var since []*storewire.Part
	if l.newest-1 > l.after {
		reading.Go(func() { since = rd.scan(ctx, l, storewire.History, l.newest-1, &l.charges[0]) })
	}
	held := rd.scan(ctx, l, storewire.Contents, l.after, &l.charges[1])
	reading.Wait()
	for i, part := range held {
		if part == nil || part.Outcome != storewire.Complete || since != nil && since[i] == nil {
			continue
		}
		var later storewire.Part
		if since != nil {
			later = *since[i]
		}
		fillIn(l.changes[i], part.Changes, later)
	}
}

// fillIn answers one key's changes, from what it held before them all and its history since, as far as that goes.
func fillIn(changes []answer, held []byte, since storewire.Part) {
	last, later := region.Change{Deleted: true}, since.Changes
	feedwire.ReadChange(held, &last)
	for i := range changes {
		a := &changes[i]
		for len(later) > 0 && feedwire.TimestampOf(later) < a.Timestamp {
			later = later[feedwire.ReadChange(later, &last):]
		}
		if len(later) == 0 && since.Outcome == storewire.Partial {
			return
		}
		a.Value, a.Deleted, a.known = last.Value, last.Deleted, true
	}
}

// scan returns each key's part, or nil for one that could not be read.
func (rd *round) scan(ctx context.Context, l *lookup, purpose storewire.Purpose, through region.Timestamp, held *charge) []*storewire.Part {
	request := &storewire.Scan{Through: through, MaxBytes: min(max(rd.room*l.count/len(rd.changes), leastBytes), aheadBytes)}
	for _, key := range l.keys {
		request.Ranges = append(request.Ranges, storewire.Asked{Keys: key, Purpose: purpose, After: l.after})
	}
	unresolved := func(part storewire.Part) bool { return part.Outcome == storewire.Unresolved }
	parts := make([]*storewire.Part, len(l.keys))
	for began := time.Now(); ; {
		answer, length, err := rd.ask(ctx, l, request, held)
		if err == nil && slices.ContainsFunc(answer.Parts, unresolved) && time.Since(began) < tickPatience && wake.Sleep(ctx, tickPause) {
			continue
		}
		if rd.bytes.Add(int64(length)); err != nil {
			return parts
		}
		for i, part := range answer.Parts {
			if part.Outcome <= storewire.Partial && part.Keys.Equal(l.keys[part.Asked]) {
				parts[part.Asked] = &answer.Parts[i]
			}
		}
		return parts
	}
}

// ask takes only an answer that is short, and for which there is spare memory.
func (rd *round) ask(ctx context.Context, l *lookup, request *storewire.Scan, held *charge) (_ *storewire.Answer, length int, _ error) {
	leave, err := rd.shareOf(l.store).scans.Enter(ctx, request.From())
	if err != nil {
		return nil, 0, err
	}
	defer leave()
	ctx, refuse := context.WithCancel(ctx)
	defer refuse()
	answer, err := ask(ctx, rd.routes, rd.retention, l.store, request, func(ctx context.Context, bytes int, body io.Reader) ([]byte, error) {
		if length = bytes; length > 2*aheadBytes || !held.takeSpare(length+len(l.keys)*partBytes) {
			refuse()
			return nil, errUncharged
		}
		return storewire.ReceiveAll(ctx, length, body)
	})
	return answer, length, err
}
