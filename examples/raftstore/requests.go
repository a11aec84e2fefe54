package main

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

var (
	errNotLeader = errors.New("this store does not lead the key now, and has written nothing")
	errUnknown   = errors.New("the region has a new leader, and the write may or may not have been made")
)

// request is a user's write, or a read, whose answer replaces the change.
type request struct {
	change region.Change
	// txn is 0 for a read.
	txn uint64
	// beatFor is set if the request is for a peer's read, and only needs a timestamp.
	beatFor *link
	done    chan error
}

// write returns the commit timestamp. After any error but errNotLeader, the write may have been made.
func (s *store) write(ctx context.Context, change region.Change) (region.Timestamp, error) {
	r := &request{change: change, txn: s.txns.Add(1), done: make(chan error, 1)}
	if s.feed.Begin(r.txn, change.Key) != nil {
		return 0, errNotLeader
	}
	change, err := s.await(ctx, r)
	return change.Timestamp, err
}

// read returns a key's last change.
func (s *store) read(ctx context.Context, key []byte) (region.Change, error) {
	return s.await(ctx, &request{change: region.Change{Key: key}, done: make(chan error, 1)})
}

func (s *store) enqueue(r *request) {
	select {
	case s.requests <- r:
	default:
		s.refuse(r, client.ErrOverloaded)
	}
}

func (s *store) await(ctx context.Context, r *request) (region.Change, error) {
	s.enqueue(r)
	select {
	case err := <-r.done:
		return r.change, err
	case <-ctx.Done():
		return region.Change{}, ctx.Err()
	case <-s.life.Done():
		return region.Change{}, context.Cause(s.life)
	}
}

// refuse ends a request. A write must be one that can never commit, or whose keys have been released.
func (s *store) refuse(r *request, err error) {
	s.feed.Abort(r.txn, r.change.Key)
	r.done <- err
}

// stamp takes timestamps for all requests that wait, and for ticks, and passes them to the loop. So each log has its writes in timestamp order.
func (s *store) stamp() {
	// Ticks must not pile up behind a slow disk, or the store would blame its links.
	var ticking atomic.Bool
	for ticks := time.Tick(storefeed.TickInterval); ; {
		var waiting []*request
		select {
		case r := <-s.requests:
			waiting = append(waiting, r)
			for range len(s.requests) {
				waiting = append(waiting, <-s.requests)
			}
		case <-ticks:
		case <-s.life.Done():
			return
		}
		first, err := s.cluster.Timestamps(s.life, uint64(len(waiting)+1))
		if errors.Is(err, client.ErrFenced) {
			s.stop(err)
		}
		if err != nil {
			for _, r := range waiting {
				s.refuse(r, err)
			}
			continue
		}
		isTick := len(waiting) == 0 && !ticking.Swap(true)
		s.post(func() {
			s.now = first + region.Timestamp(len(waiting))
			s.cover(s.now)
			for i, r := range waiting {
				r.change.Timestamp = first + region.Timestamp(i)
				s.take(r)
			}
			if isTick {
				s.tick()
				ticking.Store(false)
			}
		})
	}
}

func (s *store) take(r *request) {
	switch g := s.at(r.change.Key); {
	case r.beatFor != nil:
		r.beatFor.beat()
	case g == nil || !g.serving:
		s.refuse(r, errNotLeader)
	case r.txn == 0:
		s.reads = append(s.reads, r)
		for id := range g.heard {
			s.links[id].askForBeat()
		}
	case s.feed.Stamp(r.txn, r.change.Key, r.change.Timestamp) != nil || g.propose(command{Write: &r.change}) != nil:
		s.refuse(r, errNotLeader)
	default:
		g.writes[r.change.Timestamp] = r
		s.meter.Write(g.ID, r.change.Key, len(r.change.Value))
	}
}

func (g *group) applyWrite(change region.Change) {
	s, r := g.s, g.writes[change.Timestamp]
	delete(g.writes, change.Timestamp)
	// A split or a freeze may have got into the log first.
	fits := g.Frozen == nil && g.Range.Contains(change.Key)
	if fits {
		putChange(s.batch, change)
	}
	if r != nil && !fits {
		s.refuse(r, errNotLeader)
	} else if r != nil {
		s.whenSaved(func() {
			// If the keys have been released since, feeds get the change from their next owner's history.
			_ = s.feed.Commit(r.txn, change)
			r.done <- nil
		})
	}
}

// failWrites is for a group that no longer serves.
func (g *group) failWrites(err error) {
	for _, r := range g.writes {
		g.s.refuse(r, err)
	}
	clear(g.writes)
}

// answerReads answers those whose leader has been confirmed since they began.
func (s *store) answerReads() {
	s.reads = slices.DeleteFunc(s.reads, func(r *request) bool {
		err := errNotLeader
		if g := s.at(r.change.Key); g != nil && g.serving {
			if g.confirmed() < r.change.Timestamp {
				return false
			}
			r.change, err = s.data.newest(r.change.Key)
			s.meter.Read(g.ID, r.change.Key, len(r.change.Value))
		}
		r.done <- err
		return true
	})
}
