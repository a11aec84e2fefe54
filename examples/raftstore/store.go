package main

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

const (
	maxEvents  = 1024
	retryPause = 20 * time.Millisecond
)

// store is one process. A single goroutine, the loop, runs all its groups. It works in turns: it handles the events that
// wait, saves what they changed in one batch, and only then shows the results to anyone.
type store struct {
	settings
	life    context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	opened  []func()
	tls     *tls.Config
	kit     *storekit.Kit
	folder  *storekit.Folder
	data    *data
	events  chan func()
	// beatsWanted has the links whose stores wait for a new timestamp.
	beatsWanted chan *link

	// The rest is the loop's own.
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
	// questions wait until their leaders are confirmed, and confirming for the end of a turn with a tick.
	questions  []*question
	confirming chan<- region.Timestamp
	// now is the latest timestamp taken, and promised the latest that all leaders were confirmed through.
	now, promised region.Timestamp
	ticked        bool
	ticks         int
	snapshotsOut  int
	// late counts the ticks in a row at which promised was old, though the loop kept up.
	late int
}

func (s *store) loop() {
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
		g.leadOrResign()
	}
	s.answerQuestions()
	s.promise()
}

// save commits the turn's batch. The kit has one that must be synced committed with its own record.
func (s *store) save() error {
	if s.mustSync {
		return s.kit.Synced()
	}
	return s.commit(pebble.NoSync)
}

func (s *store) commit(how *pebble.WriteOptions) error {
	batch := s.batch
	defer func() { _ = batch.Close(); s.batch, s.mustSync = s.data.db.NewIndexedBatch(), false }()
	if !how.Sync {
		return s.data.write(batch, how)
	}
	if err := s.aroundSync(false); err != nil {
		return err
	}
	if err := s.data.write(batch, how); err != nil {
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
