package main

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

const (
	maxEvents  = 1024
	retryPause = 20 * time.Millisecond
)

// store is one process. A single goroutine, the loop, runs all its groups. It works in turns: it handles the events that
// wait, saves what they changed in one batch, and only then shows the results to anyone.
type store struct {
	settings
	life     context.Context
	stop     context.CancelCauseFunc
	running  sync.WaitGroup
	opened   []func()
	tls      *tls.Config
	cluster  *client.Client
	reporter *client.Reporter
	refusals refusals
	meter    client.Meter
	feed     *storefeed.Store
	data     *data
	book     addressBook
	events   chan func()
	requests chan *request
	txns     atomic.Uint64
	standing atomic.Pointer[client.Standing]
	vacant   atomic.Bool
	// leaderOf and voterOf are what count last found.
	leaderOf, voterOf atomic.Int64
	// asking has the stores that sweep is asking.
	asking sync.Map

	// The rest is the loop's own.
	folder   folder
	batch    *pebble.Batch
	mustSync bool
	// results are called once the batch is saved.
	results []func()

	groups map[uint64]*group
	// copies has the groups that hold keys, in key order. No two overlap.
	copies []*group
	// A group is touched until the end of the turn, and in the queue of those that are awake until a tick finds that it has nothing to do.
	touched map[*group]bool
	awake   []*group
	links   map[uint64]*link
	reads   []*request
	// absent has the stores that have not come back since a restore, or have been removed.
	absent map[uint64]bool
	// now is the latest timestamp taken, and promised the latest that feeds were given.
	now, promised region.Timestamp
	ticked        bool
	ticks         int
	snapshotsOut  int
	reports       uint64
	// late counts the ticks in a row at which promised was old, though the loop kept up.
	late int
}

func (s *store) loop() {
	s.awaitOpening()
	for s.endTurn(); s.life.Err() == nil; s.endTurn() {
		if len(s.touched) == 0 {
			select {
			case event := <-s.events:
				event()
			case <-s.life.Done():
			}
		}
		s.excuseIfBusy()
		for left := len(s.events); left > 0 && s.life.Err() == nil; left-- {
			(<-s.events)()
		}
	}
}

func (s *store) endTurn() {
	if s.life.Err() != nil {
		return
	}
	touched := s.touched
	s.touched = map[*group]bool{}
	for g := range touched {
		g.advance()
	}
	if err := s.save(); err != nil {
		s.stop(err)
		return
	}
	for _, show := range s.results {
		show()
	}
	s.results = nil
	for g := range touched {
		g.serveOrRelease()
		g.report()
	}
	s.answerReads()
	s.promise()
	s.vacant.Store(len(s.copies) == 0 && !s.folder.Standing.Paused)
}

// save commits the turn's batch. If that must be synced, it also gives the replicas its mark, so that no copy of the
// folder without it can start. Raft is safe only if a peer never forgets a vote or an acknowledgement.
func (s *store) save() error {
	batch := s.batch
	defer func() { _ = batch.Close(); s.batch, s.mustSync = s.data.db.NewIndexedBatch(), false }()
	if !s.mustSync {
		return batch.Commit(pebble.NoSync)
	}
	s.folder.Mark.Saves++
	s.put([]byte{folderPrefix}, &s.folder)
	if err := s.sync(); err != nil {
		return err
	}
	return s.giveMark(s.folder.Mark)
}

// giveMark fails only if the store has been fenced, or stops.
func (s *store) giveMark(mark region.Mark) error {
	for ; ; time.Sleep(retryPause) {
		if err := s.cluster.SaveMark(s.life, mark); err == nil || errors.Is(err, client.ErrFenced) || s.life.Err() != nil {
			return err
		}
	}
}

func (s *store) sync() error {
	defer s.meter.Saving()()
	if err := s.aroundSync(false); err != nil {
		return err
	}
	if err := s.batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return s.aroundSync(true)
}

// whenSaved puts off something that others can see.
func (s *store) whenSaved(show func()) { s.results = append(s.results, show) }

// post has the loop call event, unless the store stops first.
func (s *store) post(event func()) {
	select {
	case s.events <- event:
	case <-s.life.Done():
	}
}

// ask has the loop call question, and returns the answer once the turn is saved.
func ask[T any](s *store, question func() (T, error)) (none T, _ error) {
	answered := make(chan func() (T, error), 1)
	s.post(func() {
		answer, err := question()
		s.whenSaved(func() { answered <- func() (T, error) { return answer, err } })
	})
	select {
	case answer := <-answered:
		return answer()
	case <-s.life.Done():
		return none, context.Cause(s.life)
	}
}

// do is ask with no answer.
func (s *store) do(event func() error) error {
	_, err := ask(s, func() (any, error) { return nil, event() })
	return err
}

// every runs a chore beside the loop.
func (s *store) every(pause time.Duration, chore func()) {
	s.running.Go(func() {
		for ; s.life.Err() == nil; s.rest(pause) {
			chore()
		}
	})
}

// readEach keeps a chore to about a tenth of the disk's time. A read that took long may only have been held up, so none earns over a second of rest.
func (s *store) readEach(copies []state, read func(state)) {
	var earned time.Duration
	for _, st := range copies {
		began := time.Now()
		if read(st); s.life.Err() != nil {
			return
		}
		earned += min(9*time.Since(began), time.Second)
	}
	s.rest(earned)
}

func (s *store) rest(length time.Duration) {
	select {
	case <-time.After(length):
	case <-s.life.Done():
	}
}
