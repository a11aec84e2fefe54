package capture

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/previous"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const (
	// A round is for at most roundChanges, and asks the stores for roundBytes between them.
	roundChanges, roundBytes = 8 << 10, 4 << 20
	// It waits up to tickPatience for a store to tick past its changes, and roundPatience in all.
	tickPatience, roundPatience = 300 * time.Millisecond, time.Second
)

// Previous yields the answer for each change of a question, in order. It is otherwise like History.
//
// An answer is the Contents of one key, just before its change. Rounds only read many of those at once, where nothing is in the way.
func (r *Reader) Previous(ctx context.Context, q previous.Question, yield func(*region.Change) error) error {
	for size := roundChanges; len(q) > 0; {
		rd := &round{Reader: r}
		for _, c := range q.All() {
			if rd.changes = append(rd.changes, answer{Change: c}); len(rd.changes) == size {
				break
			}
		}
		done, err := rd.run(ctx, yield)
		if done < rd.planned {
			size = 0
		}
		if err == nil && done < len(rd.changes) {
			err = r.answerAlone(ctx, rd.changes[done].Change, yield)
			done++
		}
		if err != nil {
			return err
		}
		// After reading in vain, the next round is twice as long as what this one could use, if its values have room.
		q, size = q.Rest(done), max(min(max(size, 2*done), roundChanges, done*roundBytes/max(int(rd.bytes.Load()), 1)), 1)
	}
	return nil
}

func (r *Reader) answerAlone(ctx context.Context, c region.Change, yield func(*region.Change) error) error {
	found := false
	err := r.Contents(ctx, keymap.Point(c.Key), c.Timestamp-1, func(before *region.Change) error {
		found = true
		return yield(&region.Change{Key: c.Key, Timestamp: c.Timestamp, Value: before.Value, Deleted: before.Deleted})
	})
	if err != nil || found {
		return err
	}
	return yield(&region.Change{Key: c.Key, Timestamp: c.Timestamp, Deleted: true})
}

// round is one try at some changes of a question.
type round struct {
	*Reader
	changes []answer
	// planned is how many of them the stores were asked about.
	planned int
	// bytes is the length of what the stores had to send.
	bytes atomic.Int64
}

type answer struct {
	region.Change
	known bool
}

// lookup is a round's changes to some keys of one store. They are all later than after, and none is later than newest.
type lookup struct {
	store         uint64
	ranges        []storewire.Asked
	changes       [][]answer
	keyBytes      int
	after, newest region.Timestamp
	charges       [2]charge
}

// run yields the answers up to the first that it could not get, and returns how many those are.
func (rd *round) run(ctx context.Context, yield func(*region.Change) error) (done int, _ error) {
	if len(rd.changes) == 1 {
		return 0, nil
	}
	asking, cancel := context.WithTimeout(ctx, roundPatience)
	defer cancel()
	var running sync.WaitGroup
	for _, l := range rd.plan() {
		defer l.charges[0].release()
		defer l.charges[1].release()
		running.Go(func() { rd.look(asking, l) })
	}
	for running.Wait(); done < len(rd.changes) && rd.changes[done].known; done++ {
		if err := yield(&rd.changes[done].Change); err != nil {
			return done, err
		}
	}
	return done, nil
}

// plan shares the changes out to their stores, up to the first whose key has none.
func (rd *round) plan() (all []*lookup) {
	open := map[uint64]*lookup{}
	for rest := rd.changes; len(rest) > 0; {
		n := 1
		for n < len(rest) && bytes.Equal(rest[n].Key, rest[0].Key) {
			n++
		}
		key, newest := keymap.Point(rest[0].Key), rest[n-1].Timestamp
		store := rd.owners(key, newest-1, 1)[0].Leader
		if store == 0 {
			break
		}
		l := open[store]
		if l == nil || len(l.ranges) == storewire.MaxRanges || l.keyBytes > storewire.MaxKeyBytes/2 {
			l = &lookup{store: store, after: newest, charges: [2]charge{{pool: &rd.memory}, {pool: &rd.memory}}}
			open[store], all = l, append(all, l)
		}
		l.ranges, l.changes, l.keyBytes = append(l.ranges, storewire.Asked{Keys: key}), append(l.changes, rest[:n]), l.keyBytes+2*len(key.End)
		rd.planned += n
		l.after, l.newest, rest = min(l.after, rest[0].Timestamp-1), max(l.newest, newest), rest[n:]
	}
	return all
}

// look reads what the keys held at one timestamp, and all their changes since. A scan has only one timestamp to read at.
func (rd *round) look(ctx context.Context, l *lookup) {
	var since, held []*storewire.Part
	if l.newest-1 > l.after {
		if since = rd.scan(ctx, l, storewire.History, l.newest-1, &l.charges[0]); since == nil {
			return
		}
	}
	held = rd.scan(ctx, l, storewire.Contents, l.after, &l.charges[1])
	for i, part := range held {
		if part == nil || since != nil && since[i] == nil {
			continue
		}
		var later []byte
		if since != nil {
			later = since[i].Changes
		}
		last := region.Change{Deleted: true}
		feedwire.ReadChange(part.Changes, &last)
		for j := range l.changes[i] {
			a := &l.changes[i][j]
			for len(later) > 0 && feedwire.TimestampOf(later) < a.Timestamp {
				later = later[feedwire.ReadChange(later, &last):]
			}
			a.Value, a.Deleted, a.known = last.Value, last.Deleted, true
		}
	}
}

// scan returns each key's part if that is complete, or nil if the store gave no answer.
func (rd *round) scan(ctx context.Context, l *lookup, purpose storewire.Purpose, through region.Timestamp, held *charge) []*storewire.Part {
	for i := range l.ranges {
		l.ranges[i].Purpose, l.ranges[i].After = purpose, l.after
	}
	count := 0
	for _, changes := range l.changes {
		count += len(changes)
	}
	request := &storewire.Scan{Ranges: l.ranges, Through: through, MaxBytes: min(max(roundBytes*count/len(rd.changes), leastBytes), aheadBytes)}
	unresolved := func(part storewire.Part) bool { return part.Outcome == storewire.Unresolved }
	for began := time.Now(); ; {
		answer, length, err := rd.ask(ctx, l, request, held)
		if err == nil && slices.ContainsFunc(answer.Parts, unresolved) && time.Since(began) < tickPatience && wake.Sleep(ctx, tickPatience/15) {
			continue
		}
		if rd.bytes.Add(int64(length)); err != nil {
			return nil
		}
		parts := make([]*storewire.Part, len(l.ranges))
		for i, part := range answer.Parts {
			if part.Outcome == storewire.Complete && part.Keys.Equal(l.ranges[part.Asked].Keys) {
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
		if length = bytes; length > 2*aheadBytes || !held.takeSpare(length+len(l.ranges)*partBytes) {
			refuse()
			return nil, errUncharged
		}
		return storewire.ReceiveAll(ctx, length, body)
	})
	return answer, length, err
}
